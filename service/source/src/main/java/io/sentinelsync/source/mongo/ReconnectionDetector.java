package io.sentinelsync.source.mongo;

import com.mongodb.ServerAddress;
import com.mongodb.event.ServerHeartbeatSucceededEvent;
import com.mongodb.event.ServerMonitorListener;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.bson.BsonDocument;
import org.bson.BsonNull;

/**
 * Counts the heartbeats after which an address may lead to another writable server. The driver reports a heartbeat
 * before it selects that server again. Thread-safe.
 */
final class ReconnectionDetector {
    private record Monitor(Object clientKey, ServerAddress server) {}

    private final Map<Monitor, Object> identities = new ConcurrentHashMap<>();
    private final Set<ServerAddress> writableServers = ConcurrentHashMap.newKeySet();

    /** The random start keeps apart the generations of different processes. */
    private final AtomicLong generation =
            new AtomicLong(ThreadLocalRandom.current().nextLong(Long.MAX_VALUE / 2));

    /** Returns the listener for one driver client. A client that replaces another must have an equal {@code clientKey}. */
    ServerMonitorListener createListener(Object clientKey) {
        return new ServerMonitorListener() {
            @Override
            public void serverHeartbeatSucceeded(ServerHeartbeatSucceededEvent event) {
                if (ServerHealth.isWritable(event.getReply())) {
                    ServerAddress server = event.getConnectionId().getServerId().getAddress();
                    recordIdentity(new Monitor(clientKey, server), getIdentity(event));
                }
            }
        };
    }

    long getGeneration() {
        return generation.get();
    }

    private void recordIdentity(Monitor monitor, Object identity) {
        Object previous = identities.put(monitor, identity);
        if (writableServers.add(monitor.server()) || (previous != null && !previous.equals(identity))) {
            generation.incrementAndGet();
        }
    }

    /** MongoDB names its process and its election. Of any other server, only the connection is known. */
    private static Object getIdentity(ServerHeartbeatSucceededEvent event) {
        BsonDocument hello = event.getReply();
        return hello.containsKey("electionId") && hello.get("topologyVersion") instanceof BsonDocument version
                ? List.of(version.get("processId", BsonNull.VALUE), hello.get("electionId"))
                : event.getConnectionId();
    }
}
