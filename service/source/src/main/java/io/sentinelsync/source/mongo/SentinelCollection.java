package io.sentinelsync.source.mongo;

import com.mongodb.ServerAddress;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Futures;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.RawBson;
import io.sentinelsync.source.Round;
import io.sentinelsync.source.SentinelStore;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.bson.BsonArray;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonInt64;
import org.bson.BsonNull;
import org.bson.BsonNumber;
import org.bson.BsonString;
import org.bson.BsonType;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;
import org.jspecify.annotations.Nullable;

/** The commands behind {@link SentinelStore}. Thread-safe. */
final class SentinelCollection {
    static final BsonDocument MAJORITY_READ = RawBsonDocument.parse("{level: 'majority'}");
    private static final BsonDocument MAJORITY_WRITE = RawBsonDocument.parse("{w: 'majority'}");
    private static final BsonString NAME = new BsonString(SentinelStore.COLLECTION);

    private static final List<String> OWNER_FIELDS = List.of(SentinelStore.VERSION_FIELD, SentinelStore.CLUSTER_FIELD);

    private final SourceClients clients;
    private final ShardRounds shardRounds;

    /** Other writes keep the base timeout: they take effect without an acknowledgement, and confirmations wait behind them. */
    private final TimeoutLevel latestReadTimeout;

    /** One ID per process, so that calls which fail before the deletion leave at most one document. */
    private final String readMarkerId = "temporary-read-" + UUID.randomUUID();

    /** Writes stay on one server until it fails, so that the failure of any other does not delay them. */
    private volatile @Nullable ServerAddress lastServer;

    SentinelCollection(SourceClients clients, ShardRounds shardRounds) {
        this.shardRounds = shardRounds;
        this.clients = clients;
        latestReadTimeout = new TimeoutLevel(clients.getBaseTimeout(), 0);
    }

    static @Nullable Bytes readSentinel(PinnedSession session) {
        return findDocument(session, createIdQuery());
    }

    private static @Nullable Bytes findDocument(PinnedSession session, BsonDocument query) {
        BsonDocument find = new BsonDocument("find", NAME)
                .append("filter", query)
                .append("limit", new BsonInt32(1))
                .append("singleBatch", BsonBoolean.TRUE)
                .append("readConcern", MAJORITY_READ);
        List<Bytes> documents = CommandCursor.readAll(session, session.getDatabase(), find);
        return documents.isEmpty() ? null : documents.get(0);
    }

    /** Returns the server that acknowledged the last write, to which the next one goes unless it fails. */
    @Nullable
    ServerAddress getLastServer() {
        return lastServer;
    }

    OptionalLong bumpAfterRound(
            Round round,
            long epoch,
            long minCounter,
            long ceiling,
            BsonDocument fields,
            BooleanSupplier acceptsConnection) {
        if (round.getConnection() instanceof ShardRounds.ShardRound shardRound) {
            return writeBump(
                    shardRound, epoch, minCounter, ceiling, fields, server -> acceptsConnection.getAsBoolean());
        }
        var isOtherConnection = new AtomicBoolean();
        try {
            return bumpSentinel(epoch, minCounter, ceiling, fields, server -> {
                if (!round.getConnection().equals(clients.describeWriteConnection(server))) {
                    isOtherConnection.set(true);
                }
                return !isOtherConnection.get() && acceptsConnection.getAsBoolean();
            });
        } catch (SourceException e) {
            if (!isOtherConnection.get()) {
                throw e;
            }
            round.discardResult();
            return bumpSentinel(epoch, minCounter, ceiling, fields, server -> acceptsConnection.getAsBoolean());
        }
    }

    /** The bump fails unsent unless {@code acceptsServer} is true after the selection of a server, and of a socket to it. */
    OptionalLong bumpSentinel(
            long epoch,
            long minCounter,
            long ceiling,
            BsonDocument fields,
            Predicate<@Nullable ServerAddress> acceptsServer) {
        if (!isSharded()) {
            return writeBump(null, epoch, minCounter, ceiling, fields, acceptsServer);
        }
        // The caller has chosen the stamps in fields, so this round follows them all.
        OptionalLong counter = writeBump(shardRounds.runRound(), epoch, minCounter, ceiling, fields, acceptsServer);
        // If this round fails, the one of the next bump delivers the event.
        Futures.ignoreResult(shardRounds.startRound());
        return counter;
    }

    private boolean isSharded() {
        if (clients.findLastDialect() == null) {
            try (PinnedSession session = openSession()) {
                clients.detectDialect(session);
            }
        }
        return clients.isSharded();
    }

    /** {@code shardRound} is null unless the source is sharded. */
    private OptionalLong writeBump(
            ShardRounds.@Nullable ShardRound shardRound,
            long epoch,
            long minCounter,
            long ceiling,
            BsonDocument fields,
            Predicate<@Nullable ServerAddress> acceptsServer) {
        BsonDocument query = createIdQuery()
                .append(SentinelStore.EPOCH_FIELD, new BsonInt64(epoch))
                .append(
                        SentinelStore.COUNTER_FIELD,
                        new BsonDocument("$gte", new BsonInt64(minCounter)).append("$lt", new BsonInt64(ceiling)));
        for (String name : OWNER_FIELDS) {
            if (fields.containsKey(name)) {
                // The null alternative matches a sentinel that lacks the field.
                query.append(name, new BsonDocument("$in", new BsonArray(List.of(fields.get(name), BsonNull.VALUE))));
            }
        }

        // On a sharded source, only an acknowledged bump gets the listing that releases its transactions.
        Duration timeout = shardRound == null ? clients.getBaseTimeout() : shardRounds.getTimeout();
        try (PinnedSession session =
                clients.openWriteSession(server -> server.equals(lastServer), acceptsServer, timeout)) {
            BsonDocument written = modifySentinel(
                    session,
                    query,
                    createUpdate(shardRound == null ? fields : shardRounds.prepareBump(session, shardRound, fields)));
            if (shardRound != null && !written.isEmpty()) {
                shardRounds.recordBump(session, fields);
            }
            // A query also matches an array that contains the epoch, and $inc keeps a fraction.
            if (written.get(SentinelStore.EPOCH_FIELD) instanceof BsonNumber
                    && written.get(SentinelStore.COUNTER_FIELD) instanceof BsonNumber counter
                    && DocumentKey.fromBsonValue(counter).toBsonValue() instanceof BsonInt64 integer) {
                return OptionalLong.of(integer.getValue());
            }
            return OptionalLong.empty();
        } catch (SourceException e) {
            if (DriverErrors.hasServerCode(e, DriverErrors.TYPE_MISMATCH)) {
                return OptionalLong.empty();
            }
            throw e;
        }
    }

    private static BsonDocument createUpdate(BsonDocument fields) {
        BsonDocument increments = new BsonDocument(SentinelStore.COUNTER_FIELD, new BsonInt64(1))
                .append(SentinelStore.COMPLEMENT_FIELD, new BsonInt64(-1));
        var assignments = new BsonDocument();
        var maxima = new BsonDocument();
        fields.forEach((name, value) ->
                (SentinelStore.GENERATION_FIELDS.contains(name) ? maxima : assignments).append(name, value));
        BsonDocument update = new BsonDocument("$inc", increments).append("$set", assignments);
        return maxima.isEmpty() ? update : update.append("$max", maxima);
    }

    boolean replaceSentinel(@Nullable Bytes expected, BsonDocument replacement) {
        try (PinnedSession session = openSession()) {
            new Catalog(session, clients.detectDialect(session)).prepareSentinelCollection();
            if (expected == null) {
                return insertSentinel(session, replacement);
            }
            BsonDocument observed = RawBson.wrapDocument(expected);
            BsonDocument query = createIdQuery()
                    .append(
                            SentinelStore.EPOCH_FIELD,
                            createEqualityCondition(observed.get(SentinelStore.EPOCH_FIELD)));
            OWNER_FIELDS.forEach(name -> query.append(name, createEqualityCondition(observed.get(name))));
            return !modifySentinel(session, query, replacement).isEmpty();
        }
    }

    @Nullable
    Bytes readLatestSentinel() {
        try (PinnedSession session =
                clients.openSlowWriteSession(server -> server.equals(lastServer), latestReadTimeout)) {
            writeMarker(session, readMarkerId, ThreadLocalRandom.current().nextLong());
            deleteMarker(session, readMarkerId);
            Bytes sentinel = readSentinel(session);
            latestReadTimeout.recordOnlyQuery(System.nanoTime());
            return sentinel;
        }
    }

    void writeMarker(String markerId, long nonce) {
        try (PinnedSession session = openSession()) {
            writeMarker(session, markerId, nonce);
        }
    }

    boolean hasMarker(String markerId, long nonce) {
        try (PinnedSession session = openSession()) {
            return findDocument(session, createMarker(markerId, nonce)) != null;
        }
    }

    void deleteMarker(String markerId) {
        try (PinnedSession session = openSession()) {
            deleteMarker(session, markerId);
        }
    }

    Optional<String> readCollectionUuid(long epoch) {
        try (PinnedSession session = openSession()) {
            SourceDialect dialect = clients.getDialect(session);
            if (dialect != SourceDialect.DOCUMENTDB) {
                return Optional.of("");
            }
            // A stale server can list the collection of an earlier epoch.
            BsonDocument query = createIdQuery().append(SentinelStore.EPOCH_FIELD, new BsonInt64(epoch));
            return findDocument(session, query) == null
                    ? Optional.empty()
                    : new Catalog(session, dialect)
                            .findEntry(SentinelStore.COLLECTION)
                            .map(Catalog.Entry::identity);
        }
    }

    private void writeMarker(PinnedSession session, String markerId, long nonce) {
        // The upsert would create the collection without post-images, which the role readWrite cannot enable later.
        new Catalog(session, clients.getDialect(session)).prepareSentinelCollection();
        BsonDocument update = new BsonDocument("q", createMarkerQuery(markerId))
                .append("u", createMarker(markerId, nonce))
                .append("upsert", BsonBoolean.TRUE);
        runStatement(session, "update", "updates", update);
    }

    private void deleteMarker(PinnedSession session, String markerId) {
        BsonDocument deletion = new BsonDocument("q", createMarkerQuery(markerId)).append("limit", new BsonInt32(1));
        runStatement(session, "delete", "deletes", deletion);
    }

    private void runStatement(PinnedSession session, String commandName, String listField, BsonDocument statement) {
        BsonDocument command = new BsonDocument(commandName, NAME).append(listField, new BsonArray(List.of(statement)));
        BsonArray errors = runWrite(session, command).getArray("writeErrors", new BsonArray());
        if (!errors.isEmpty()) {
            throw createWriteError(errors.get(0).asDocument());
        }
    }

    private static BsonDocument createMarkerQuery(String markerId) {
        return new BsonDocument("_id", new BsonString(markerId));
    }

    private static BsonDocument createMarker(String markerId, long nonce) {
        return createMarkerQuery(markerId).append("nonce", new BsonInt64(nonce));
    }

    private boolean insertSentinel(PinnedSession session, BsonDocument document) {
        BsonDocument reply = runWrite(
                session, new BsonDocument("insert", NAME).append("documents", new BsonArray(List.of(document))));
        BsonArray errors = reply.getArray("writeErrors", new BsonArray());
        if (!errors.isEmpty()
                && errors.get(0).asDocument().getNumber("code").intValue() != DriverErrors.DUPLICATE_KEY) {
            throw createWriteError(errors.get(0).asDocument());
        }
        return errors.isEmpty();
    }

    /** Returns the epoch and counter after the update, or an empty document if nothing matched. */
    private BsonDocument modifySentinel(PinnedSession session, BsonDocument query, BsonDocument update) {
        BsonDocument projection = new BsonDocument(SentinelStore.EPOCH_FIELD, new BsonInt32(1))
                .append(SentinelStore.COUNTER_FIELD, new BsonInt32(1));
        BsonDocument command = new BsonDocument("findAndModify", NAME)
                .append("query", query)
                .append("update", update)
                .append("new", BsonBoolean.TRUE)
                .append("fields", projection);
        return runWrite(session, command).get("value") instanceof BsonDocument written ? written : new BsonDocument();
    }

    private BsonDocument runWrite(PinnedSession session, BsonDocument command) {
        BsonDocument reply = session.runCommand(command.append("writeConcern", MAJORITY_WRITE));
        if (reply.get("writeConcernError") instanceof BsonDocument error) {
            throw createWriteError(error);
        }
        lastServer = session.getServer();
        return reply;
    }

    private PinnedSession openSession() {
        return clients.openWriteSession(server -> server.equals(lastServer));
    }

    private static BsonDocument createEqualityCondition(@Nullable BsonValue value) {
        if (value == null) {
            return new BsonDocument("$exists", BsonBoolean.FALSE);
        }
        // The server rejects a comparison with undefined.
        return value.getBsonType() == BsonType.UNDEFINED
                ? new BsonDocument("$type", new BsonString("undefined"))
                : new BsonDocument("$eq", value);
    }

    private static BsonDocument createIdQuery() {
        return new BsonDocument("_id", new BsonString(SentinelStore.DOCUMENT_ID));
    }

    private static SourceException createWriteError(BsonDocument error) {
        return new SourceException(
                SourceError.SOURCE_UNAVAILABLE, "A write to the sentinel failed: %s.".formatted(error.toJson()));
    }
}
