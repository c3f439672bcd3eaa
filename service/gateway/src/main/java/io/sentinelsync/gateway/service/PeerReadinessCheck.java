package io.sentinelsync.gateway.service;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.cluster.metadata.Role;
import io.sentinelsync.core.FailureTimeouts;
import io.sentinelsync.core.Futures;
import io.sentinelsync.gateway.service.EvictionPolicy.PeerCounts;
import io.sentinelsync.rpc.RpcMethod;
import io.sentinelsync.rpc.TrafficClass;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Asks the other gateways that answer heartbeats for their readiness. One that does not answer the call counts neither as ready nor as unready. */
final class PeerReadinessCheck {
    /** The request has no meaning. */
    static final RpcMethod<Boolean, Boolean> GET_READINESS = new RpcMethod<>(
            "gateway.getReadiness", TrafficClass.CONTROL, RpcMethod.ACKNOWLEDGEMENT, RpcMethod.ACKNOWLEDGEMENT);

    private static final Duration TIMEOUT = FailureTimeouts.scaleMillis(1000);

    /** In an outage every gateway asks every other one. */
    private static final int QUERY_INTERVAL_TICKS = 5;

    private final ClusterClient cluster;
    private CompletableFuture<List<Boolean>> query = completedFuture(List.of());
    private List<Boolean> answers = List.of();
    private int ticksUntilQuery;

    PeerReadinessCheck(ClusterClient cluster, BooleanSupplier isReady) {
        this.cluster = cluster;
        cluster.rpc().register(GET_READINESS, ignored -> completedFuture(isReady.getAsBoolean()));
    }

    /**
     * Returns the answers to the last query, and starts the next if it is due. Call it once per tick, always on the same
     * thread. Unless {@code isEnabled}, it discards the answers.
     */
    PeerCounts countPeers(boolean isEnabled) {
        List<NodeRecord> peers = cluster.metadata().getView().list(NodeRecord.TABLE).stream()
                .filter(node -> node.hasRole(Role.GATEWAY)
                        && node.acceptsPlacement()
                        && !node.id().equals(cluster.nodeId()))
                .toList();
        List<NodeRecord> reachablePeers = peers.stream()
                .filter(node -> cluster.liveness().isAlive(node.id()))
                .toList();
        ticksUntilQuery = Math.max(0, ticksUntilQuery - 1);
        if (!isEnabled) {
            query = completedFuture(List.of());
            answers = List.of();
        } else if (query.isDone()) {
            answers = query.join();
            if (ticksUntilQuery == 0) {
                ticksUntilQuery = QUERY_INTERVAL_TICKS;
                query = Futures.collectResults(reachablePeers.stream()
                        .map(node -> cluster.rpc().call(node.address(), GET_READINESS, true, TIMEOUT)));
            }
        }
        int readyCount = Collections.frequency(answers, true);
        return new PeerCounts(peers.size(), reachablePeers.size(), readyCount, answers.size() - readyCount);
    }
}
