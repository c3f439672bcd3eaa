package io.sentinelsync.source.mongo;

import com.mongodb.ServerAddress;
import com.mongodb.connection.ConnectionId;
import io.sentinelsync.source.SentinelStore;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import org.bson.BsonArray;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonNumber;
import org.bson.BsonString;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * Identifies the sockets to a router by the sentinel, because a router's hello does not identify its database. A server never
 * returns a lower counter than it just has (A5), and a copy receives no later bump. So a socket carries a command only if it
 * has returned the counter that its address returned last, or has shown a counter that rose. That takes at most two reads for
 * each socket. Thread-safe.
 */
final class RouterSockets {
    private static final long NO_COUNTER = Long.MIN_VALUE;
    private static final BsonString COLLECTION = new BsonString(SentinelStore.COLLECTION);
    private static final BsonString DOCUMENT_ID = new BsonString(SentinelStore.DOCUMENT_ID);
    private static final BsonDocument SENTINEL_FILTER = new BsonDocument("_id", DOCUMENT_ID);

    /** A restore from backup lowers the counter, so it holds only within one connection generation. */
    private record ServerCounter(long generation, long counter) {}

    /** The counters that a socket returned to its first and its last probe. */
    private record ProbedCounters(long first, long last) {}

    private final Map<ServerAddress, ServerCounter> countersByServer = new ConcurrentHashMap<>();

    /** By the driver's number of each open socket that has passed a probe. */
    private final Map<Long, ProbedCounters> countersBySocket = new ConcurrentHashMap<>();

    static BsonDocument createProbe() {
        return new BsonDocument("find", COLLECTION)
                .append("filter", SENTINEL_FILTER)
                .append("singleBatch", BsonBoolean.TRUE);
    }

    /** Returns the counter that a probe of {@code socket} must show, or nothing if the socket needs no probe. */
    OptionalLong findRequiredCounter(ConnectionId socket, long generation) {
        ServerCounter server = countersByServer.get(socket.getServerId().getAddress());
        if (server == null || server.generation() != generation || server.counter() == NO_COUNTER) {
            return OptionalLong.empty();
        }
        ProbedCounters probed = countersBySocket.get(socket.getLocalValue());
        return probed != null && (probed.last() > probed.first() || probed.last() >= server.counter())
                ? OptionalLong.empty()
                : OptionalLong.of(server.counter());
    }

    /** Returns whether {@code reply} to {@link #createProbe} shows at least {@code requiredCounter}. */
    boolean acceptProbe(ConnectionId socket, long requiredCounter, RawBsonDocument reply) {
        long counter = readFoundCounter(reply);
        if (counter < requiredCounter) {
            return false;
        }
        countersBySocket.merge(
                socket.getLocalValue(),
                new ProbedCounters(counter, counter),
                (previous, latest) -> new ProbedCounters(previous.first(), latest.last()));
        return true;
    }

    /** Records the counter in {@code reply} if {@code command}, which was sent in {@code generation}, read or wrote the sentinel. */
    void observeReply(ServerAddress server, long generation, BsonDocument command, RawBsonDocument reply) {
        if (COLLECTION.equals(command.get("find")) && SENTINEL_FILTER.equals(command.get("filter"))) {
            countersByServer.put(server, new ServerCounter(generation, readFoundCounter(reply)));
        } else if (COLLECTION.equals(command.get("findAndModify"))) {
            // A bump that matches nothing has found damage, which other sockets then show too.
            countersByServer.put(server, new ServerCounter(generation, readCounter(reply.get("value"))));
        }
    }

    void removeSocket(ConnectionId socket) {
        countersBySocket.remove(socket.getLocalValue());
    }

    private static long readFoundCounter(RawBsonDocument reply) {
        return reply.get("cursor") instanceof BsonDocument cursor
                        && cursor.get("firstBatch") instanceof BsonArray batch
                        && !batch.isEmpty()
                ? readCounter(batch.get(0))
                : NO_COUNTER;
    }

    private static long readCounter(@Nullable BsonValue sentinel) {
        return sentinel instanceof BsonDocument document
                        && document.get(SentinelStore.COUNTER_FIELD) instanceof BsonNumber counter
                ? counter.longValue()
                : NO_COUNTER;
    }
}
