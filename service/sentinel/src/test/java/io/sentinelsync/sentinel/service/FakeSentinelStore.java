package io.sentinelsync.sentinel.service;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.source.CatalogExpectation;
import io.sentinelsync.source.RawBson;
import io.sentinelsync.source.Round;
import io.sentinelsync.source.RoundRequest;
import io.sentinelsync.source.RoundResult;
import io.sentinelsync.source.SentinelStore;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.bson.BsonDocument;
import org.bson.BsonInt64;

/** One node's connection to a sentinel in memory. */
final class FakeSentinelStore implements SentinelStore {
    /** The source's side, shared by all connections. */
    static final class Database {
        private final List<SentinelDocument> events = new ArrayList<>();
        final Map<String, Long> markers = new ConcurrentHashMap<>();
        volatile String collectionUuid = "original";
        private Bytes sentinel;

        synchronized Bytes getSentinel() {
            return sentinel;
        }

        /** Changes the sentinel without an event, as a restore from backup does. */
        synchronized void restoreSentinel(Bytes backup) {
            sentinel = backup;
        }

        synchronized SentinelDocument getLastEvent() {
            return events.get(events.size() - 1);
        }

        synchronized List<SentinelDocument> getEvents() {
            return List.copyOf(events);
        }

        private void writeSentinel(BsonDocument document) {
            sentinel = RawBson.encodeDocument(document);
            events.add((SentinelDocument) SentinelDocument.parse(sentinel));
        }
    }

    final AtomicInteger readCount = new AtomicInteger();
    volatile Database database;
    volatile Runnable beforeRead = () -> {};
    volatile Runnable beforeWrite = () -> {};
    volatile Runnable afterMismatch = () -> {};
    volatile Runnable afterBump = () -> {};
    volatile Runnable beforeMarkerWrite = () -> {};
    volatile CompletableFuture<?> roundEnd = CompletableFuture.allOf();
    volatile long connectionGeneration;
    volatile boolean reachable = true;
    volatile Duration clockOffset = Duration.ZERO;

    /** Whether each write of a marker times out, and becomes visible only at the next one. */
    volatile boolean delaysMarkers;

    private volatile Runnable delayedMarkerWrite = () -> {};

    FakeSentinelStore(Database database) {
        this.database = database;
    }

    @Override
    public Bytes readSentinel() {
        beforeRead.run();
        readCount.incrementAndGet();
        return database.getSentinel();
    }

    @Override
    public OptionalLong bumpSentinel(
            long epoch, long minCounter, long ceiling, BsonDocument fields, BooleanSupplier acceptsConnection) {
        beforeWrite.run();
        Database connected = database;
        if (!acceptsConnection.getAsBoolean()) {
            throw new SourceException(SourceError.SOURCE_UNAVAILABLE, "The connection was not accepted.");
        }
        synchronized (connected) {
            if (!(SentinelDocument.parse(connected.getSentinel()) instanceof SentinelDocument current)
                    || current.epoch() != epoch
                    || current.counter() < minCounter
                    || current.counter() >= ceiling
                    || !RawBson.wrapDocument(connected.getSentinel())
                            .get(CLUSTER_FIELD, fields.get(CLUSTER_FIELD))
                            .equals(fields.get(CLUSTER_FIELD))) {
                afterMismatch.run();
                return OptionalLong.empty();
            }
            BsonDocument next = current.toBsonDocument()
                    .append(COUNTER_FIELD, new BsonInt64(current.counter() + 1))
                    .append(COMPLEMENT_FIELD, new BsonInt64(-current.counter() - 1));
            next.putAll(fields);
            RawBson.wrapDocument(connected.getSentinel()).forEach((name, stored) -> {
                if (GENERATION_FIELDS.contains(name)
                        && stored.asNumber().longValue()
                                > fields.getNumber(name, new BsonInt64(0)).longValue()) {
                    next.put(name, stored);
                }
            });
            connected.writeSentinel(next);
            afterBump.run();
            return OptionalLong.of(current.counter() + 1);
        }
    }

    /** Every expectation holds. */
    @Override
    public CompletableFuture<Round> startRound(RoundRequest request) {
        Set<Long> hashes =
                request.awaited().stream().map(CatalogExpectation::getHash).collect(Collectors.toSet());
        return roundEnd.thenApply(
                unused -> new Round(CompletableFuture.completedFuture(new RoundResult(hashes, Set.of())), this));
    }

    @Override
    public boolean replaceSentinel(Bytes expected, BsonDocument replacement) {
        beforeWrite.run();
        Database connected = database;
        synchronized (connected) {
            Bytes current = connected.getSentinel();
            boolean matches = (current == null) == (expected == null)
                    && SentinelDocument.parse(current).epoch()
                            == SentinelDocument.parse(expected).epoch();
            if (matches) {
                connected.writeSentinel(replacement);
            }
            return matches;
        }
    }

    @Override
    public Bytes readLatestSentinel() {
        beforeMarkerWrite.run();
        return readSentinel();
    }

    @Override
    public void writeMarker(String markerId, long nonce) {
        beforeMarkerWrite.run();
        if (delaysMarkers) {
            delayedMarkerWrite.run();
            delayedMarkerWrite = () -> database.markers.put(markerId, nonce);
            throw new SourceException(SourceError.SOURCE_TIMEOUT, "No majority has the marker yet.");
        }
        database.markers.put(markerId, nonce);
    }

    @Override
    public boolean hasMarker(String markerId, long nonce) {
        return Long.valueOf(nonce).equals(database.markers.get(markerId));
    }

    @Override
    public void deleteMarker(String markerId) {
        database.markers.remove(markerId);
    }

    @Override
    public Optional<String> readCollectionUuid(long epoch) {
        return Optional.of(database.collectionUuid)
                .filter(uuid -> SentinelDocument.parse(readSentinel()).epoch() == epoch);
    }

    @Override
    public long getConnectionGeneration() {
        return connectionGeneration;
    }

    @Override
    public Duration getClockOffset() {
        return clockOffset;
    }

    @Override
    public boolean isReachable() {
        return reachable;
    }
}
