package io.sentinelsync.gateway.service;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.cluster.metadata.Role;
import io.sentinelsync.core.FailureTimeouts;
import io.sentinelsync.core.Futures;
import io.sentinelsync.rpc.RpcMethod;
import io.sentinelsync.rpc.TrafficClass;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Asks the other gateways that answer heartbeats for their readiness. One that does not answer the call counts as ready. */
final class PeerReadinessCheck {
    /** The request has no meaning. */
    static final RpcMethod<Boolean, Boolean> GET_READINESS = new RpcMethod<>(
            "gateway.getReadiness", TrafficClass.CONTROL, RpcMethod.ACKNOWLEDGEMENT, RpcMethod.ACKNOWLEDGEMENT);

    private static final Duration TIMEOUT = FailureTimeouts.scaleMillis(1000);

    private final ClusterClient cluster;
    private CompletableFuture<Boolean> query = completedFuture(false);
    private boolean lacksReadyPeer;

    PeerReadinessCheck(ClusterClient cluster, BooleanSupplier isReady) {
        this.cluster = cluster;
        cluster.rpc().register(GET_READINESS, ignored -> completedFuture(isReady.getAsBoolean()));
    }

    /**
     * Returns whether the last query found no ready gateway, and starts the next. Call it once per tick, always on the same
     * thread. Unless {@code isEnabled}, it discards the result and returns false.
     */
    boolean detectOutage(boolean isEnabled) {
        if (!isEnabled) {
            query = completedFuture(false);
            lacksReadyPeer = false;
        } else if (query.isDone()) {
            lacksReadyPeer = query.join();
            query = Futures.collectResults(
                            cluster.metadata().getView().list(NodeRecord.TABLE).stream()
                                    .filter(node -> node.hasRole(Role.GATEWAY)
                                            && !node.id().equals(cluster.nodeId())
                                            && cluster.liveness().isAlive(node.id()))
                                    .map(node -> cluster.rpc()
                                            .call(node.address(), GET_READINESS, true, TIMEOUT)
                                            .exceptionally(failure -> true)),
                            isReady -> isReady)
                    .thenApply(answers -> !answers.contains(true));
        }
        return lacksReadyPeer;
    }
}
