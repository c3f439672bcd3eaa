package io.sentinelsync.source.mongo;

import com.mongodb.connection.ConnectionId;
import com.mongodb.event.ConnectionCheckedOutEvent;
import com.mongodb.event.ConnectionClosedEvent;
import com.mongodb.event.ConnectionCreatedEvent;
import com.mongodb.event.ConnectionPoolListener;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonNull;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * Sends commands only through pooled sockets that lead to the process which the monitors know at their address. After a change
 * of a DNS entry or proxy, old and new sockets lead to different servers. The driver cannot address one socket, but it
 * checks the socket out on the calling thread before it encodes the command. At that point, the command for an unidentified
 * socket is replaced with hello. Thread-safe.
 */
final class SocketInspector implements ConnectionPoolListener {
    /** Another thread can take the socket that an attempt has identified. This is the driver's default size of a pool. */
    private static final int MAX_ATTEMPT_COUNT = 100;

    private static final class Attempt {
        final BsonDocument command = new BsonDocument();
        final BooleanSupplier acceptsConnection;

        /** The socket that received hello instead of the command. */
        @Nullable
        ConnectionId probedSocket;

        Attempt(BsonDocument original, BooleanSupplier acceptsConnection) {
            command.putAll(original);
            this.acceptsConnection = acceptsConnection;
        }
    }

    private final ReconnectionDetector reconnections;

    /** By the driver's number of each open socket, which is unique across clients. BSON null means unidentified. */
    private final Map<Long, BsonValue> processIds = new ConcurrentHashMap<>();

    @SuppressWarnings("ThreadLocalUsage") // The value is removed after each command.
    private final ThreadLocal<Attempt> currentAttempt = new ThreadLocal<>();

    SocketInspector(ReconnectionDetector reconnections) {
        this.reconnections = reconnections;
    }

    /** If the socket leads to another process, runs {@code onMismatch} and fails without sending {@code command}. */
    RawBsonDocument runCommand(
            BsonDocument command,
            Function<BsonDocument, RawBsonDocument> sendCommand,
            BooleanSupplier acceptsConnection,
            Runnable onMismatch) {
        for (int count = 0; count < MAX_ATTEMPT_COUNT; count++) {
            var attempt = new Attempt(command, acceptsConnection);
            RawBsonDocument reply;
            currentAttempt.set(attempt);
            try {
                reply = sendCommand.apply(attempt.command);
            } finally {
                currentAttempt.remove();
            }
            ConnectionId socket = attempt.probedSocket;
            if (socket == null) {
                return reply;
            }
            BsonValue processId = ReconnectionDetector.readProcessId(reply);
            processIds.replace(socket.getLocalValue(), processId);
            if (!reconnections.isCurrentProcess(socket.getServerId().getAddress(), processId)) {
                onMismatch.run();
                throw new SourceException(
                        SourceError.SOURCE_UNAVAILABLE,
                        "The sockets to server=%s lead to different processes, so this node reconnects."
                                .formatted(socket.getServerId().getAddress()),
                        "if this recurs, make each host of source.uri lead to one server.");
            }
        }
        throw new SourceException(
                SourceError.SOURCE_UNAVAILABLE,
                "The command=%s got a new socket in each of attemptCount=%d attempts."
                        .formatted(command.getFirstKey(), MAX_ATTEMPT_COUNT),
                "raise maxLifeTimeMS and maxIdleTimeMS in source.uri.");
    }

    @Override
    public void connectionCreated(ConnectionCreatedEvent event) {
        processIds.put(event.getConnectionId().getLocalValue(), BsonNull.VALUE);
    }

    /** An exception would leak the socket. After the hello, the next selection of a server fails a connection that is not accepted. */
    @Override
    public void connectionCheckedOut(ConnectionCheckedOutEvent event) {
        Attempt attempt = currentAttempt.get();
        if (attempt == null) {
            return;
        }
        ConnectionId socket = event.getConnectionId();
        BsonValue processId = processIds.getOrDefault(socket.getLocalValue(), BsonNull.VALUE);
        if (!reconnections.isCurrentProcess(socket.getServerId().getAddress(), processId)
                || !attempt.acceptsConnection.getAsBoolean()) {
            attempt.probedSocket = socket;
            attempt.command.clear();
            attempt.command.put("hello", new BsonInt32(1));
        }
    }

    @Override
    public void connectionClosed(ConnectionClosedEvent event) {
        processIds.remove(event.getConnectionId().getLocalValue());
    }
}
