package io.sentinelsync.source.mongo;

import com.mongodb.ClientSessionOptions;
import com.mongodb.MongoException;
import com.mongodb.MongoSocketReadTimeoutException;
import com.mongodb.MongoTimeoutException;
import com.mongodb.ServerAddress;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoClient;
import com.mongodb.connection.ClusterDescription;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.source.RawBson;
import org.bson.BsonDocument;
import org.bson.RawBsonDocument;
import org.jspecify.annotations.Nullable;

/** A logical session whose commands all go to the server that took the first one. Not thread-safe. */
final class PinnedSession implements AutoCloseable {
    static final String ADMIN_DATABASE = "admin";

    /** Azure DocumentDB rejects the afterClusterTime that a causally consistent session sends. */
    private static final ClientSessionOptions SESSION_OPTIONS =
            ClientSessionOptions.builder().causallyConsistent(false).build();

    private final MongoClient client;
    private final String database;
    private final PinningServerSelector.Pin pin;
    private final @Nullable TimeoutLevel timeout;
    private final ClientSession session;

    PinnedSession(MongoClient client, String database, PinningServerSelector.Pin pin, @Nullable TimeoutLevel timeout) {
        this.client = client;
        this.database = database;
        this.pin = pin;
        this.timeout = timeout;
        this.session = client.startSession(SESSION_OPTIONS);
    }

    /** Returns the name of the replicated database. */
    String getDatabase() {
        return database;
    }

    @Nullable
    ServerAddress getServer() {
        return pin.getServer();
    }

    ClusterDescription getCluster() {
        return client.getClusterDescription();
    }

    /** Runs {@code command} on the replicated database. */
    RawBsonDocument runCommand(BsonDocument command) {
        return runCommand(database, command);
    }

    RawBsonDocument runCommand(String commandDatabase, BsonDocument command) {
        long startNanos = System.nanoTime();
        try {
            Bytes reply = pin.runPinned(readPreference ->
                    client.getDatabase(commandDatabase).runCommand(session, command, readPreference, Bytes.class));
            if (timeout != null) {
                timeout.recordReply(startNanos, System.nanoTime());
            }
            return RawBson.wrapDocument(reply);
        } catch (MongoException e) {
            if (e instanceof MongoSocketReadTimeoutException) {
                recordTimeout();
            }
            pin.recordFailure();
            throw e instanceof MongoTimeoutException selectionTimeout
                    ? DriverErrors.translateSelectionTimeout(
                            command.getFirstKey(), client.getClusterDescription(), selectionTimeout)
                    : DriverErrors.translateError(command.getFirstKey(), database, e);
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
}
