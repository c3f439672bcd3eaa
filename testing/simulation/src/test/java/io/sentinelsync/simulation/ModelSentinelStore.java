package io.sentinelsync.simulation;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.Stamp;
import io.sentinelsync.source.RawBson;
import io.sentinelsync.source.Round;
import io.sentinelsync.source.RoundRequest;
import io.sentinelsync.source.SentinelStore;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonInt64;
import org.bson.BsonNumber;

/**
 * One node's connection to the model source's sentinel. Each call blocks its coroutine for a round trip. A read can be stale, and
 * a write can lose its acknowledgement or be applied again later.
 */
final class ModelSentinelStore implements SentinelStore {
    private static final List<String> OWNER_FIELDS = List.of(VERSION_FIELD, CLUSTER_FIELD);

    final ModelRounds rounds;

    private final Simulation simulation;
    private final EventLoop loop;
    private final ModelSource source;
    private ModelSource.Commit unacknowledgedBump;
    private boolean isDisconnected;

    /** Sends the write of a repair. A test replaces it to pause the node at that point. */
    Executor repairSender;

    /** Sends a bump that follows a round. A test replaces it to delay that bump. */
    Executor checkedBumpSender;

    /** Sends a bump without a round. */
    Executor uncheckedBumpSender;

    ModelSentinelStore(Simulation simulation) {
        this.simulation = simulation;
        loop = simulation.loop;
        source = simulation.source;
        repairSender = loop::sendMessage;
        checkedBumpSender = loop::sendMessage;
        uncheckedBumpSender = loop::sendMessage;
        rounds = new ModelRounds(simulation);
    }

    /** Ends the node's process: calls in transit still arrive, and no further one is sent or returns. */
    void disconnect() {
        isDisconnected = true;
    }

    /** Adds {@code request} to a bump that the source has applied but not yet acknowledged, and returns whether there is one. */
    boolean addToBumpInFlight(Stamp.CheckpointRequest request) {
        if (unacknowledgedBump == null) {
            return false;
        }
        BsonDocument bump = copyDocument(unacknowledgedBump.sentinel);
        bump.getArray("requests")
                .addAll(SentinelDocument.encodeBumpFields(0, List.of(request)).getArray("requests"));
        unacknowledgedBump.sentinel = RawBson.encodeDocument(bump);
        return true;
    }

    @Override
    public Bytes readSentinel() {
        return callSource(loop::sendMessage, () -> source.drawServerState().sentinel);
    }

    @Override
    public Bytes readLatestSentinel() {
        return simulation.defect == Defect.DAMAGE_IS_CONFIRMED_BY_STALE_READ
                ? readSentinel()
                : callSource(loop::sendMessage, () -> source.getLastCommit().sentinel);
    }

    @Override
    public OptionalLong bumpSentinel(
            long epoch, long minCounter, long ceiling, BsonDocument fields, BooleanSupplier acceptsConnection) {
        return bumpAfterRound(null, epoch, minCounter, ceiling, fields, acceptsConnection);
    }

    @Override
    public CompletableFuture<Round> startRound(RoundRequest request) {
        return rounds.startRound(request);
    }

    @Override
    public OptionalLong bumpAfterRound(
            Round round,
            long epoch,
            long minCounter,
            long ceiling,
            BsonDocument fields,
            BooleanSupplier acceptsConnection) {
        if (!acceptsConnection.getAsBoolean()) {
            throw new SourceException(SourceError.SOURCE_UNAVAILABLE, "The connection was not accepted.");
        }
        replaceNonce(fields);
        if (simulation.drawMessageFault() && loop.drawChance(0.2)) {
            // A deposed primary reports that the bump matches nothing.
            return callSource(loop::sendMessage, OptionalLong::empty);
        }
        try {
            return round == null
                    ? writeSource(uncheckedBumpSender, () -> applyBump(epoch, minCounter, ceiling, fields))
                    : writeSource(checkedBumpSender, () -> {
                        rounds.checkConnection(round);
                        return applyBump(epoch, minCounter, ceiling, fields);
                    });
        } finally {
            unacknowledgedBump = null;
        }
    }

    @Override
    public boolean replaceSentinel(Bytes expected, BsonDocument replacement) {
        replaceNonce(replacement);
        return writeSource(repairSender, () -> {
            Bytes current = source.getLastCommit().sentinel;
            boolean isMatch = (current == null || expected == null)
                    ? Objects.equals(current, expected)
                    : Stream.concat(Stream.of(EPOCH_FIELD), OWNER_FIELDS.stream())
                            .allMatch(name -> Objects.equals(
                                    RawBson.wrapDocument(current).get(name),
                                    RawBson.wrapDocument(expected).get(name)));
            if (isMatch) {
                source.writeSentinel(replacement);
            }
            return isMatch;
        });
    }

    @Override
    public void writeMarker(String markerId, long nonce) {
        throw new UnsupportedOperationException("The simulation has one database, so nodes verify no connection.");
    }

    @Override
    public boolean hasMarker(String markerId, long nonce) {
        return false;
    }

    @Override
    public void deleteMarker(String markerId) {}

    @Override
    public Optional<String> readCollectionUuid(long epoch) {
        return Optional.of("");
    }

    @Override
    public long getConnectionGeneration() {
        return 0;
    }

    @Override
    public Duration getClockOffset() {
        return Duration.ZERO;
    }

    @Override
    public boolean isReachable() {
        return source.outageCount == 0;
    }

    /** Like the source, it compares single fields, so it also increments a sentinel that is malformed. */
    private OptionalLong applyBump(long epoch, long minCounter, long ceiling, BsonDocument fields) {
        Bytes current = source.getLastCommit().sentinel;
        BsonDocument document = current == null ? new BsonDocument() : copyDocument(current);
        if (!new BsonInt64(epoch).equals(document.get(EPOCH_FIELD))
                || !(document.get(COUNTER_FIELD) instanceof BsonNumber counter)
                || counter.longValue() < minCounter
                || counter.longValue() >= ceiling
                || !OWNER_FIELDS.stream()
                        .allMatch(name -> fields.get(name).equals(document.get(name, fields.get(name))))) {
            return OptionalLong.empty();
        }
        document.put(COUNTER_FIELD, new BsonInt64(counter.longValue() + 1));
        document.put(
                COMPLEMENT_FIELD,
                new BsonInt64(document.getInt64(COMPLEMENT_FIELD).getValue() - 1));
        fields.forEach((name, value) -> {
            if (!GENERATION_FIELDS.contains(name)
                    || !(document.get(name) instanceof BsonNumber stored)
                    || stored.longValue() < value.asNumber().longValue()) {
                document.put(name, value);
            }
        });
        unacknowledgedBump = source.writeSentinel(document);
        return OptionalLong.of(counter.longValue() + 1);
    }

    /** The caller's nonce is from a generator that the seed does not determine. */
    private void replaceNonce(BsonDocument fields) {
        fields.put(NONCE_FIELD, new BsonInt64(loop.getRandom().nextLong()));
    }

    private static BsonDocument copyDocument(Bytes encoded) {
        var document = new BsonDocument();
        document.putAll(RawBson.wrapDocument(encoded));
        return document;
    }

    private <T> T writeSource(Executor sender, Supplier<T> write) {
        return callSource(sender, () -> {
            T result = write.get();
            if (simulation.drawMessageFault()) {
                loop.sendMessage(() -> {
                    T unused = write.get();
                });
            }
            if (simulation.drawMessageFault()) {
                throw new SourceException(SourceError.SOURCE_TIMEOUT, "The acknowledgement was lost.");
            }
            return result;
        });
    }

    private <T> T callSource(Executor sender, Supplier<T> call) {
        CompletableFuture<Supplier<T>> reply = loop.coroutines.createFuture();
        Executor connection = isDisconnected ? task -> {} : sender;
        connection.execute(() -> {
            try {
                source.checkAvailable();
                T result = call.get();
                loop.sendMessage(() -> reply.complete(() -> result));
            } catch (SourceException e) {
                loop.sendMessage(() -> reply.complete(() -> {
                    throw e;
                }));
            }
        });
        return reply.join().get();
    }
}
