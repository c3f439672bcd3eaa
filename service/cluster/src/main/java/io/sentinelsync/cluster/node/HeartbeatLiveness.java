package io.sentinelsync.cluster.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.sentinelsync.cluster.ClusterSettings;
import io.sentinelsync.cluster.Liveness;
import io.sentinelsync.cluster.Slowness;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.cluster.metadata.ReplicatedMetadata;
import io.sentinelsync.cluster.metadata.Role;
import io.sentinelsync.cluster.placement.NodeHealth;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.Codec;
import io.sentinelsync.core.FailureTimeouts;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.PeriodicTasks;
import io.sentinelsync.rpc.Rpc;
import io.sentinelsync.rpc.RpcMethod;
import io.sentinelsync.rpc.TrafficClass;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledFuture;
import java.util.stream.Collectors;

/**
 * Calls the other nodes in turn, a bounded number per tick, so the interval grows with the cluster. No failover waits for
 * a node that holds no data, so those send and receive few heartbeats.
 */
final class HeartbeatLiveness implements Liveness, AutoCloseable {
    private record Heartbeat(long clusterId, String senderAddress, boolean fromCoordinator) {}

    private static final RpcMethod<Heartbeat, Boolean> HEARTBEAT = new RpcMethod<>(
            "cluster.heartbeat",
            TrafficClass.LIVENESS,
            new Codec<>(
                    (heartbeat, writer) -> writer.writeLong(heartbeat.clusterId())
                            .writeString(heartbeat.senderAddress())
                            .writeBoolean(heartbeat.fromCoordinator()),
                    reader -> new Heartbeat(reader.readLong(), reader.readString(), reader.readBoolean())),
            RpcMethod.ACKNOWLEDGEMENT);
    private static final Duration TIMEOUT = FailureTimeouts.scaleMillis(450);
    static final Duration PROBE_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration TICK_INTERVAL = Duration.ofMillis(100);
    private static final int MAX_HEARTBEATS_PER_TICK = 20;
    private static final int MAX_HEARTBEATS_FROM_GATEWAY_PER_TICK = 3;

    private final ClusterSettings settings;
    private final Rpc rpc;
    private final ReplicatedMetadata metadata;
    private final Map<NodeId, PeerLiveness> peers = new ConcurrentHashMap<>();
    private final ScheduledFuture<?> timer;
    private final SlowNodeMonitor slowNodeMonitor;
    private long tickCount;
    private volatile long tickedAtNanos = System.nanoTime();
    private volatile long recoveredAtNanos = tickedAtNanos;
    private volatile boolean hasReceivedHeartbeat;

    HeartbeatLiveness(ClusterSettings settings, Rpc rpc, ReplicatedMetadata metadata, FoundingGuard foundingGuard) {
        this.settings = settings;
        this.rpc = rpc;
        this.metadata = metadata;
        timer = PeriodicTasks.scheduleAligned(rpc.getLivenessLoop(), this::sendHeartbeats, TICK_INTERVAL);
        slowNodeMonitor = new SlowNodeMonitor(settings.nodeId(), rpc, metadata, this::isAlive);
        rpc.register(HEARTBEAT, heartbeat -> {
            hasReceivedHeartbeat = true;
            long clusterId = metadata.getClusterId();
            if (clusterId == 0) {
                // A founder with an empty disk detects here that its cluster exists.
                metadata.addContact(Address.parse(heartbeat.senderAddress()));
            } else if (clusterId != heartbeat.clusterId() && heartbeat.clusterId() != 0) {
                foundingGuard.handleForeignHeartbeat(
                        Address.parse(heartbeat.senderAddress()), heartbeat.fromCoordinator());
            }
            return completedFuture(!timer.isCancelled()
                    && !rpc.hasStalledLoop()
                    && (clusterId == 0 || clusterId == heartbeat.clusterId()));
        });
    }

    @Override
    public boolean isAlive(NodeId nodeId) {
        if (nodeId.equals(settings.nodeId())) {
            return true;
        }
        PeerLiveness peer = peers.get(nodeId);
        return peer != null
                ? peer.isAlive()
                : metadata.getView()
                        .get(NodeRecord.TABLE.getKey(nodeId))
                        .filter(node -> !node.failed())
                        .isPresent();
    }

    @Override
    public boolean awaitsInboundTraffic() {
        return !hasReceivedHeartbeat
                && metadata.getView().list(NodeRecord.TABLE).stream()
                        .anyMatch(node -> !node.id().equals(settings.nodeId()) && isAlive(node.id()));
    }

    @Override
    public long getRecoveryNanos() {
        long nowNanos = System.nanoTime();
        // The caller's thread can resume before the timer's.
        return isTickOverdue(nowNanos) ? TIMEOUT.toNanos() : Math.max(0, recoveredAtNanos - nowNanos);
    }

    @Override
    public Optional<Slowness> findSlowness() {
        return slowNodeMonitor.findSlowness();
    }

    /**
     * Returns the replicators that answer a heartbeat within {@link #PROBE_TIMEOUT}. Blocks. On a starting node, {@link #isAlive}
     * is true before the first heartbeat, and false after one that the node itself has delayed.
     */
    Set<NodeId> probeReplicators() {
        var heartbeat = new Heartbeat(metadata.getClusterId(), rpc.getAddress().toString(), metadata.isCoordinator());
        Map<NodeId, CompletableFuture<Boolean>> answers = metadata.getView().list(NodeRecord.TABLE).stream()
                .filter(node -> node.hasRole(Role.REPLICATOR))
                .collect(Collectors.toMap(
                        NodeRecord::id,
                        node -> rpc.call(node.address(), HEARTBEAT, heartbeat, PROBE_TIMEOUT)
                                .exceptionally(failure -> false)));
        return Set.copyOf(Maps.filterValues(answers, CompletableFuture::join).keySet());
    }

    NodeHealth getHealth(NodeId nodeId) {
        PeerLiveness peer = peers.get(nodeId);
        if (peer == null) {
            return isAlive(nodeId) ? NodeHealth.STABLE : NodeHealth.UNREACHABLE;
        }
        return peer.getHealth(settings.settleTime(), settings.replacementTimeout(), System.nanoTime());
    }

    @Override
    public void close() {
        timer.cancel(false);
        slowNodeMonitor.close();
    }

    private boolean isTickOverdue(long nowNanos) {
        return nowNanos - tickedAtNanos > TIMEOUT.toNanos();
    }

    private void sendHeartbeats() {
        long nowNanos = System.nanoTime();
        if (isTickOverdue(nowNanos)) {
            recoveredAtNanos = nowNanos + TIMEOUT.toNanos();
        }
        tickedAtNanos = nowNanos;
        tickCount++;
        List<NodeRecord> nodes = metadata.getView().list(NodeRecord.TABLE);
        peers.keySet().retainAll(Set.copyOf(Lists.transform(nodes, NodeRecord::id)));
        var heartbeat = new Heartbeat(metadata.getClusterId(), rpc.getAddress().toString(), metadata.isCoordinator());
        callNodes(
                nodes.stream().filter(NodeRecord::holdsData).toList(),
                settings.roles().equals(Set.of(Role.GATEWAY))
                        ? MAX_HEARTBEATS_FROM_GATEWAY_PER_TICK
                        : MAX_HEARTBEATS_PER_TICK,
                heartbeat);
        callNodes(nodes.stream().filter(node -> !node.holdsData()).toList(), 1, heartbeat);
    }

    private void callNodes(List<NodeRecord> nodes, int maxCount, Heartbeat heartbeat) {
        for (int offset = 0; offset < Math.min(nodes.size(), maxCount); offset++) {
            NodeRecord node = nodes.get(Math.floorMod(tickCount * maxCount + offset, nodes.size()));
            if (!node.id().equals(settings.nodeId())) {
                sendHeartbeatIfNeeded(node, heartbeat);
            }
        }
    }

    private void sendHeartbeatIfNeeded(NodeRecord node, Heartbeat heartbeat) {
        long nowNanos = System.nanoTime();
        PeerLiveness peer = peers.computeIfAbsent(
                node.id(), id -> new PeerLiveness(!node.failed(), settings.settleTime(), TIMEOUT, nowNanos));
        peer.startHeartbeat(rpc.findReceivedAtNanos(node.address()), nowNanos)
                .ifPresent(timeout -> Futures.onCompletion(
                        rpc.call(node.address(), HEARTBEAT, heartbeat, timeout),
                        (accepted, failure) ->
                                peer.recordOutcome(nowNanos, failure == null && accepted, System.nanoTime())));
    }
}
