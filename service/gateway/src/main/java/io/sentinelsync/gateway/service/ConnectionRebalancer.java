package io.sentinelsync.gateway.service;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sentinelsync.cluster.ClusterContext;
import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.cluster.metadata.MetadataSnapshot;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.cluster.metadata.Role;
import io.sentinelsync.core.Codec;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.PeriodicTasks;
import io.sentinelsync.rpc.Lane;
import io.sentinelsync.rpc.RpcMethod;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;

/** Compares this gateway's stream count with the others', and moves the clients that {@link RebalancePlanner} decides. */
public final class ConnectionRebalancer implements AutoCloseable {
    private static final int UNAVAILABLE = -1;
    private static final RpcMethod<Boolean, Integer> GET_STREAM_COUNT = new RpcMethod<>(
            "gateway.getStreamCount", Lane.CONTROL, RpcMethod.ACKNOWLEDGEMENT, Codec.ofJson(Integer.class));
    private static final Duration ROUND_INTERVAL = Duration.ofSeconds(5);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

    private final ClusterContext cluster;
    private final GatewayService gateway;
    private final BooleanSupplier isNodeReady;
    private final RebalancePlanner planner = new RebalancePlanner();
    private final Future<?> timer;

    /** {@code isNodeReady} must be false while a load balancer would send this node no clients. */
    public ConnectionRebalancer(ClusterContext cluster, GatewayService gateway, BooleanSupplier isNodeReady) {
        this.cluster = cluster;
        this.gateway = gateway;
        this.isNodeReady = isNodeReady;
        cluster.getRpc().register(GET_STREAM_COUNT, unused -> CompletableFuture.completedFuture(countStreams()));
        long intervalMillis = ROUND_INTERVAL.toMillis();
        timer = PeriodicTasks.scheduleTask(
                cluster.getRpc().getEventLoops(), this::startRound, intervalMillis, intervalMillis, MILLISECONDS);
    }

    @Override
    public void close() {
        timer.cancel(false);
    }

    private int countStreams() {
        return isNodeReady.getAsBoolean() ? gateway.getConnections().getStreamCount() : UNAVAILABLE;
    }

    private void startRound() {
        MetadataSnapshot snapshot = cluster.getMetadata().getSnapshot();
        if (!snapshot.isEnabled(FeatureLevel.LEVEL_2)) {
            return;
        }
        Map<NodeId, Integer> peerCounts = new ConcurrentHashMap<>();
        CompletableFuture.allOf(snapshot.list(NodeRecord.TABLE).stream()
                        .filter(node -> node.hasRole(Role.GATEWAY) && !node.id().equals(cluster.getNodeId()))
                        .map(node -> cluster.getRpc()
                                .call(node.address(), GET_STREAM_COUNT, true, CALL_TIMEOUT)
                                .exceptionally(failure -> UNAVAILABLE)
                                .thenAccept(count -> peerCounts.put(node.id(), count)))
                        .toArray(CompletableFuture<?>[]::new))
                .thenRunAsync(() -> finishRound(peerCounts));
    }

    private synchronized void finishRound(Map<NodeId, Integer> peerCounts) {
        peerCounts.values().removeIf(count -> count == UNAVAILABLE);
        gateway.getConnections()
                .shedStreams(planner.planRound(Math.max(0, countStreams()), peerCounts), ROUND_INTERVAL);
    }
}
