package io.sentinelsync.source.mongo;

import com.mongodb.ClientSessionOptions;
import com.mongodb.MongoException;
import com.mongodb.MongoSocketReadTimeoutException;
import com.mongodb.MongoTimeoutException;
import com.mongodb.ReadPreference;
import com.mongodb.ServerAddress;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoClient;
import com.mongodb.connection.ClusterDescription;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.source.RawBson;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import org.bson.BsonDocument;
import org.bson.BsonInt64;
import org.bson.BsonTimestamp;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;
import org.jspecify.annotations.Nullable;

/** A logical session whose commands all go to the server that took the first one. Not thread-safe. */
final class PinnedSession implements AutoCloseable {
    static final String ADMIN_DATABASE = "admin";

    /** Azure DocumentDB rejects the afterClusterTime that a causally consistent session sends. */
    private static final ClientSessionOptions SESSION_OPTIONS =
            ClientSessionOptions.builder().causallyConsistent(false).build();

    /** Lets the read timeout expire before maxTimeMS, because only the former raises the {@link TimeoutLevel}. */
    private static final Duration TIME_LIMIT_MARGIN = Duration.ofMillis(500);

    /**
     * The commands that can wait for a lock or a majority. The server notices no closed socket meanwhile, so without maxTimeMS
     * each retry would occupy another of its connections. A limit on a change stream's aggregate would end its long skips.
     */
    private static final Set<String> TIME_LIMITED_COMMANDS =
            Set.of("count", "create", "delete", "find", "findAndModify", "insert", "listCollections", "update");

    private final MongoClient client;
    private final Duration readTimeout;
    private final String database;
    private final PinningServerSelector.Pin pin;
    private final @Nullable TimeoutLevel timeout;
    private final ClientRecovery recovery;
    private final SocketInspector sockets;
    private final BooleanSupplier isSharded;
    private final ClientSession session;

    private ReadPreference aggregatePreference = ReadPreference.primary();

    PinnedSession(
            MongoClient client,
            Duration readTimeout,
            String database,
            PinningServerSelector.Pin pin,
            @Nullable TimeoutLevel timeout,
            ClientRecovery recovery,
            SocketInspector sockets,
            BooleanSupplier isSharded) {
        this.client = client;
        this.readTimeout = readTimeout;
        this.database = database;
        this.pin = pin;
        this.timeout = timeout;
        this.recovery = recovery;
        this.sockets = sockets;
        this.isSharded = isSharded;
        session = startSession();
    }

    private ClientSession startSession() {
        try {
            return client.startSession(SESSION_OPTIONS);
        } catch (IllegalStateException e) {
            throw DriverErrors.createClosedError(e);
        }
    }

    /** Returns the name of the replicated database. */
    String getDatabase() {
        return database;
    }

    @Nullable
    ServerAddress getServer() {
        return pin.getServer();
    }

    /** Returns the {@code lsid.id} of this session's commands. */
    BsonValue getSessionId() {
        return session.getServerSession().getIdentifier().getBinary("id");
    }

    ReadPreference getAggregatePreference() {
        return aggregatePreference;
    }

    Duration getReadTimeout() {
        return readTimeout;
    }

    ClusterDescription getCluster() {
        return client.getClusterDescription();
    }

    /** Chooses the members of the source shards for this session's change cursor. Every other command reads their primaries. */
    void setAggregatePreference(ReadPreference preference) {
        aggregatePreference = preference;
    }

    /** Makes MongoDB order this session's later writes after the reply that had {@code clusterTime}. */
    void advanceClusterTime(BsonDocument clusterTime) {
        session.advanceClusterTime(clusterTime);
    }

    /** Returns the {@code $clusterTime} of MongoDB's replies so far, which the service does not interpret. */
    BsonDocument getClusterTime() {
        return requireTime(session.getClusterTime());
    }

    /** Returns the {@code operationTime} of MongoDB's replies so far, which the service does not interpret. */
    BsonTimestamp getOperationTime() {
        return requireTime(session.getOperationTime());
    }

    /** Mongos omits the times until it has the config server's keys. */
    private <T> T requireTime(@Nullable T time) {
        if (time == null) {
            throw new SourceException(
                    SourceError.SOURCE_UNAVAILABLE,
                    "The reply of server=%s has no cluster time.".formatted(getServer()));
        }
        return time;
    }

    /** Runs {@code command} on the replicated database. */
    RawBsonDocument runCommand(BsonDocument command) {
        return runCommand(database, command);
    }

    RawBsonDocument runCommand(String commandDatabase, BsonDocument command) {
        return runCommand(session, commandDatabase, command, false, replyBytes -> {});
    }

    /**
     * Runs {@code getMore}, and passes the size of its reply to {@code replyListener} when that begins to arrive. With {@code isConcurrent}, it may
     * run while other threads receive the replies to earlier calls.
     */
    RawBsonDocument runGetMore(
            String commandDatabase, BsonDocument getMore, boolean isConcurrent, IntConsumer replyListener) {
        if (!isConcurrent) {
            return runCommand(session, commandDatabase, getMore, false, replyListener);
        }
        try (ClientSession concurrentSession = DriverInternals.shareSessionId(startSession(), session)) {
            return runCommand(concurrentSession, commandDatabase, getMore, false, replyListener);
        }
    }

    /** Returns nothing if the server refuses {@code command}. That is no failure of the server, so later sessions do not avoid it. */
    Optional<RawBsonDocument> runOptionalCommand(String commandDatabase, BsonDocument command) {
        try {
            return Optional.of(runCommand(session, commandDatabase, command, true, replyBytes -> {}));
        } catch (SourceException e) {
            if (DriverErrors.isRefusal(e)) {
                return Optional.empty();
            }
            throw e;
        }
    }

    private RawBsonDocument runCommand(
            ClientSession driverSession,
            String commandDatabase,
            BsonDocument command,
            boolean isOptional,
            IntConsumer replyListener) {
        // Mongos passes the read preference on to the source shards, whose secondaries would fail the probe of a
        // socket.
        ReadPreference shardPreference =
                command.getFirstKey().equals("aggregate") ? aggregatePreference : ReadPreference.primary();
        boolean canProbe = commandDatabase.equals(database) && shardPreference.equals(ReadPreference.primary());
        long startNanos = System.nanoTime();
        try {
            RawBsonDocument reply = pin.runPinned(readPreference -> sockets.runCommand(
                    addTimeLimit(command),
                    canProbe ? () -> addTimeLimit(RouterSockets.createProbe()) : null,
                    attempted -> sendCommand(
                            driverSession,
                            commandDatabase,
                            attempted,
                            isSharded.getAsBoolean() ? shardPreference : readPreference),
                    pin::isConnectionAccepted,
                    () -> recovery.recordChangedRoute(client),
                    replyListener));
            if (timeout != null) {
                timeout.recordReply(startNanos, System.nanoTime());
            }
            return reply;
        } catch (MongoException e) {
            if (e instanceof MongoSocketReadTimeoutException) {
                recordTimeout();
            } else if (DriverErrors.isLogout(e)) {
                recovery.recordLogout(client);
            }
            SourceException failure = e instanceof MongoTimeoutException selectionTimeout
                    ? DriverErrors.translateSelectionTimeout(
                            command.getFirstKey(), client.getClusterDescription(), selectionTimeout)
                    : DriverErrors.translateError(command.getFirstKey(), database, e);
            if (!isOptional || !DriverErrors.isRefusal(failure)) {
                pin.recordFailure();
            }
            throw failure;
        } catch (IllegalStateException e) {
            throw DriverErrors.createClosedError(e);
        }
    }

    boolean isServerSilent() {
        return pin.isServerSilent();
    }

    /** Reports a timeout to the session's {@link TimeoutLevel}, unless the server also misses its heartbeats. */
    void recordTimeout() {
        if (timeout != null && !isServerSilent()) {
            timeout.recordTimeout(System.nanoTime());
        }
    }

    @Override
    public void close() {
        session.close();
    }

    private RawBsonDocument sendCommand(
            ClientSession driverSession, String commandDatabase, BsonDocument command, ReadPreference readPreference) {
        return RawBson.wrapDocument(
                client.getDatabase(commandDatabase).runCommand(driverSession, command, readPreference, Bytes.class));
    }

    private BsonDocument addTimeLimit(BsonDocument command) {
        if (!TIME_LIMITED_COMMANDS.contains(command.getFirstKey())) {
            return command;
        }
        var limited = new BsonDocument();
        limited.putAll(command);
        limited.putIfAbsent(
                "maxTimeMS", new BsonInt64(readTimeout.plus(TIME_LIMIT_MARGIN).toMillis()));
        return limited;
    }
}
