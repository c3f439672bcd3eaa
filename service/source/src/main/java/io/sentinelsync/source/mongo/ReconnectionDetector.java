package io.sentinelsync.source.mongo;

import com.mongodb.ServerAddress;
import com.mongodb.connection.ClusterDescription;
import com.mongodb.connection.ConnectionId;
import com.mongodb.connection.ServerDescription;
import com.mongodb.connection.ServerType;
import com.mongodb.connection.TopologyVersion;
import com.mongodb.event.ServerHeartbeatStartedEvent;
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
import org.bson.BsonObjectId;
import org.bson.BsonString;
import org.bson.BsonValue;
import org.bson.types.ObjectId;

/**
 * Counts the changes after which an address may lead to another writable server. The driver selects a server as soon as
 * its monitor's handshake ends, and reports only later heartbeats, so every selection is inspected too. Thread-safe.
 */
final class ReconnectionDetector {
    private record Monitor(Object clientKey, ServerAddress server) {}

    private final Map<Monitor, Object> identities = new ConcurrentHashMap<>();
    private final Map<Monitor, Long> connectionNumbers = new ConcurrentHashMap<>();
    private final Set<ServerAddress> writableServers = ConcurrentHashMap.newKeySet();

    /** The process that each monitor last saw. */
    private final Map<Monitor, BsonValue> monitoredProcessIds = new ConcurrentHashMap<>();

    /** For each address, the process that a monitor has most recently connected to. */
    private final Map<ServerAddress, BsonValue> currentProcessIds = new ConcurrentHashMap<>();

    /** The random start keeps apart the generations of different processes. */
    private final AtomicLong generation =
            new AtomicLong(ThreadLocalRandom.current().nextLong(Long.MAX_VALUE / 2));

    /** Returns the listener for one driver client. A client that replaces another must have an equal {@code clientKey}. */
    ServerMonitorListener createListener(Object clientKey) {
        monitoredProcessIds.keySet().removeIf(monitor -> monitor.clientKey().equals(clientKey));
        return new ServerMonitorListener() {
            @Override
            public void serverHearbeatStarted(ServerHeartbeatStartedEvent event) {
                ConnectionId connection = event.getConnectionId();
                connectionNumbers.put(
                        new Monitor(clientKey, connection.getServerId().getAddress()), connection.getLocalValue());
            }

            @Override
            public void serverHeartbeatSucceeded(ServerHeartbeatSucceededEvent event) {
                var monitor = new Monitor(
                        clientKey, event.getConnectionId().getServerId().getAddress());
                recordProcess(monitor, readProcessId(event.getReply()));
                if (ServerHealth.isWritable(event.getReply())) {
                    recordIdentity(monitor, getIdentity(event));
                }
            }
        };
    }

    /** Must precede each selection among the servers of {@code cluster} by the client with {@code clientKey}. */
    void inspectServers(Object clientKey, ClusterDescription cluster) {
        for (ServerDescription server : cluster.getServerDescriptions()) {
            var monitor = new Monitor(clientKey, server.getAddress());
            TopologyVersion version = server.getTopologyVersion();
            if (server.isOk()) {
                recordProcess(
                        monitor,
                        version == null || server.getType() == ServerType.SHARD_ROUTER
                                ? BsonNull.VALUE
                                : new BsonObjectId(version.getProcessId()));
            }
            if (server.isPrimary()) {
                ObjectId electionId = server.getElectionId();
                recordIdentity(
                        monitor,
                        version != null && electionId != null
                                ? List.of(new BsonObjectId(version.getProcessId()), new BsonObjectId(electionId))
                                : connectionNumbers.getOrDefault(monitor, 0L));
            }
        }
    }

    long getGeneration() {
        return generation.get();
    }

    /** Returns whether the current generation is about the process with {@code processId}. Does not block. */
    boolean isCurrentProcess(ServerAddress server, BsonValue processId) {
        return currentProcessIds.getOrDefault(server, processId).equals(processId);
    }

    /** Returns whether the monitors know {@code server} as one whose hello identifies no database. Does not block. */
    boolean isRouter(ServerAddress server) {
        return BsonNull.VALUE.equals(currentProcessIds.get(server));
    }

    /** Returns BSON null for a router, such as Azure DocumentDB, because its process does not identify a database. */
    static BsonValue readProcessId(BsonDocument hello) {
        return !new BsonString("isdbgrid").equals(hello.get("msg"))
                        && hello.get("topologyVersion") instanceof BsonDocument version
                ? version.get("processId", BsonNull.VALUE)
                : BsonNull.VALUE;
    }

    private synchronized void recordProcess(Monitor monitor, BsonValue processId) {
        if (processId.equals(monitoredProcessIds.put(monitor, processId))) {
            return;
        }
        // The generation rises before any socket to the new process is accepted.
        if (writableServers.contains(monitor.server()) && !isCurrentProcess(monitor.server(), processId)) {
            generation.incrementAndGet();
        }
        currentProcessIds.put(monitor.server(), processId);
    }

    private synchronized void recordIdentity(Monitor monitor, Object identity) {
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
                : event.getConnectionId().getLocalValue();
    }
}
