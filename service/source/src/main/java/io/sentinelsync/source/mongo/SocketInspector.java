package io.sentinelsync.source.mongo;

import com.mongodb.ServerAddress;
import com.mongodb.connection.ConnectionId;
import com.mongodb.event.ConnectionCheckedOutEvent;
import com.mongodb.event.ConnectionClosedEvent;
import com.mongodb.event.ConnectionCreatedEvent;
import com.mongodb.event.ConnectionPoolListener;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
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
 * socket is replaced with hello, or with the probe of {@link RouterSockets}. Thread-safe.
 */
final class SocketInspector implements ConnectionPoolListener {
    /** Another thread can take the socket that an attempt has identified. This is the driver's default size of a pool. */
    private static final int MAX_ATTEMPT_COUNT = 100;

    private static final class Attempt {
        final BsonDocument command = new BsonDocument();
        final @Nullable Supplier<BsonDocument> sentinelProbe;
        final BooleanSupplier acceptsConnection;
        final IntConsumer replyListener;

        /** False during the handshake of a new socket. */
        boolean hasSocket;

        /** The socket that received a probe instead of the command. */
        @Nullable
        ConnectionId probedSocket;

        /** Present if that probe reads the sentinel. */
        OptionalLong requiredCounter = OptionalLong.empty();

        /** The router that received the command, and the connection generation in which it did. */
        @Nullable
        ServerAddress router;

        long generation;

        Attempt(
                BsonDocument original,
                @Nullable Supplier<BsonDocument> sentinelProbe,
                BooleanSupplier acceptsConnection,
                IntConsumer replyListener) {
            command.putAll(original);
            this.sentinelProbe = sentinelProbe;
            this.acceptsConnection = acceptsConnection;
            this.replyListener = replyListener;
        }

        void replaceCommand(ConnectionId socket, BsonDocument probe) {
            probedSocket = socket;
            command.clear();
            command.putAll(probe);
        }
    }

    private final ReconnectionDetector reconnections;
    private final RouterSockets routerSockets = new RouterSockets();

    /** By the driver's number of each open socket, which is unique across clients. BSON null means unidentified. */
    private final Map<Long, BsonValue> processIds = new ConcurrentHashMap<>();

    @SuppressWarnings("ThreadLocalUsage") // The value is removed after each command.
    private final ThreadLocal<Attempt> currentAttempt = new ThreadLocal<>();

    SocketInspector(ReconnectionDetector reconnections) {
        this.reconnections = reconnections;
    }

    /**
     * If the socket leads to another process or database, runs {@code onMismatch} and fails without sending {@code command}.
     * It also fails unsent if the socket leads directly to a member of a sharded cluster.
     *
     * @param sentinelProbe creates the probe of {@link RouterSockets}; null if {@code command} is not for the sentinel's database
     * @param replyListener receives the size of the reply to {@code command} when that begins to arrive, and never that of a probe's reply
     */
    RawBsonDocument runCommand(
            BsonDocument command,
            @Nullable Supplier<BsonDocument> sentinelProbe,
            Function<BsonDocument, RawBsonDocument> sendCommand,
            BooleanSupplier acceptsConnection,
            Runnable onMismatch,
            IntConsumer replyListener) {
        for (int count = 0; count < MAX_ATTEMPT_COUNT; count++) {
            var attempt = new Attempt(command, sentinelProbe, acceptsConnection, replyListener);
            RawBsonDocument reply;
            currentAttempt.set(attempt);
            try {
                reply = sendCommand.apply(attempt.command);
            } finally {
                currentAttempt.remove();
            }
            ConnectionId socket = attempt.probedSocket;
            if (socket == null) {
                if (attempt.router != null) {
                    routerSockets.observeReply(attempt.router, attempt.generation, command, reply);
                }
                return reply;
            }
            if (!acceptProbe(socket, attempt.requiredCounter, reply)) {
                onMismatch.run();
                throw new SourceException(
                        SourceError.SOURCE_UNAVAILABLE,
                        "The sockets to server=%s lead to different servers or databases, so this node reconnects."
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

    /** The driver calls this on the thread that is about to receive a reply of {@code replyBytes}. */
    void recordReplyStart(int replyBytes) {
        Attempt attempt = currentAttempt.get();
        if (attempt != null && attempt.hasSocket && attempt.probedSocket == null) {
            attempt.replyListener.accept(replyBytes);
        }
    }

    private boolean acceptProbe(ConnectionId socket, OptionalLong requiredCounter, RawBsonDocument reply) {
        if (requiredCounter.isPresent()) {
            return routerSockets.acceptProbe(socket, requiredCounter.getAsLong(), reply);
        }
        // A process cannot change its role, and the socket stays unidentified, so it never carries a command.
        SourceDialect.checkNotShardMember(socket.getServerId().getAddress(), reply);
        BsonValue processId = ReconnectionDetector.readProcessId(reply);
        processIds.replace(socket.getLocalValue(), processId);
        return reconnections.isCurrentProcess(socket.getServerId().getAddress(), processId);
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
        attempt.hasSocket = true;
        ConnectionId socket = event.getConnectionId();
        BsonValue processId = processIds.getOrDefault(socket.getLocalValue(), BsonNull.VALUE);
        ServerAddress server = socket.getServerId().getAddress();
        if (!reconnections.isCurrentProcess(server, processId) || !attempt.acceptsConnection.getAsBoolean()) {
            attempt.replaceCommand(socket, new BsonDocument("hello", new BsonInt32(1)));
        } else if (attempt.sentinelProbe != null && reconnections.isRouter(server)) {
            attempt.router = server;
            attempt.generation = reconnections.getGeneration();
            attempt.requiredCounter = routerSockets.findRequiredCounter(socket, attempt.generation);
            if (attempt.requiredCounter.isPresent()) {
                attempt.replaceCommand(socket, attempt.sentinelProbe.get());
            }
        }
    }

    @Override
    public void connectionClosed(ConnectionClosedEvent event) {
        processIds.remove(event.getConnectionId().getLocalValue());
        routerSockets.removeSocket(event.getConnectionId());
    }
}
