package io.sentinelsync.gateway.service;

import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.gateway.GatewayError;
import io.sentinelsync.gateway.service.IsolationDetector.Suspicion;
import io.sentinelsync.gateway.sync.RuleSetActor;
import io.sentinelsync.gateway.transport.TransportContext;
import io.sentinelsync.stream.feed.Feeds;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fails a gateway's readiness while its node is isolated from the cluster, or from a stream's leader that another gateway
 * reaches, and sends its clients to other nodes.
 */
final class ReadinessMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(ReadinessMonitor.class);

    private final ClusterClient cluster;
    private final TransportContext transport;
    private final Map<String, RuleSetActor> actors;
    private final IsolationDetector isolationDetector;
    private final PeerFeedCheck peerFeedCheck;
    private final IsolationDetector streamIsolationDetector;
    private final EvictionPolicy evictionPolicy = new EvictionPolicy();
    private boolean isEvicting;

    ReadinessMonitor(ClusterClient cluster, Feeds feeds, TransportContext transport, Map<String, RuleSetActor> actors) {
        this.cluster = cluster;
        this.transport = transport;
        this.actors = actors;
        isolationDetector = new IsolationDetector(cluster.metadata()::readLatest);
        peerFeedCheck =
                new PeerFeedCheck(cluster, feeds, this::collectFeedLiveness, transport.connections()::isAvailable);
        streamIsolationDetector =
                new IsolationDetector(() -> CompletableFuture.allOf(collectFeedLiveness().keySet().stream()
                        .map(feeds::readLatestHead)
                        .toArray(CompletableFuture<?>[]::new)));
        transport.connections().setReady(!transport.tokenVerifier().awaitsKeys());
    }

    void recordReadyNodeCount(int count) {
        evictionPolicy.recordReadyNodeCount(count);
    }

    /** Runs once per tick, always on the same thread. */
    void onTimer() {
        boolean lacksStream = streamIsolationDetector.detectIsolation(
                peerFeedCheck.detectBetterPeer() ? Suspicion.PARTIAL : Suspicion.NONE);
        boolean isIsolated = isolationDetector.detectIsolation(assessIsolation()) || lacksStream;
        transport
                .connections()
                .setReady(!isIsolated && !transport.tokenVerifier().awaitsKeys());
        boolean shouldEvict = evictionPolicy.shouldEvictClients(isIsolated, System.nanoTime())
                || cluster.liveness().awaitsInboundTraffic();
        if (shouldEvict == isEvicting) {
            return;
        }
        isEvicting = shouldEvict;
        transport.connections().setClusterReachable(!isEvicting);
        if (isEvicting) {
            ServiceException failure = GatewayError.GATEWAY_UNAVAILABLE.createException(
                    "This node cannot reach its cluster. Retry at another node.");
            LOG.warn(
                    "{}: This node cannot reach {} and sends its clients to other nodes.",
                    failure.getCode(),
                    lacksStream ? "the leader of a stream" : "its cluster");
            actors.values().forEach(actor -> actor.failRequests(failure));
        } else {
            LOG.info("This node reaches its cluster again and accepts clients.");
        }
    }

    private Map<StreamId, Boolean> collectFeedLiveness() {
        Map<StreamId, Boolean> liveness = new HashMap<>();
        actors.values().forEach(actor -> liveness.putAll(actor.getStatus().feedLiveness()));
        return liveness;
    }

    private Suspicion assessIsolation() {
        List<NodeRecord> nodes = cluster.metadata().getView().list(NodeRecord.TABLE).stream()
                .filter(NodeRecord::holdsData)
                .toList();
        long unreachableCount = nodes.stream()
                .filter(node -> !cluster.liveness().isAlive(node.id()))
                .count();
        if (unreachableCount > 0
                && nodes.stream()
                                .filter(node -> !node.id().equals(cluster.nodeId()))
                                .count()
                        == unreachableCount) {
            return Suspicion.TOTAL;
        }
        boolean lacksFeeds = !actors.isEmpty() && !collectFeedLiveness().containsValue(true);
        return lacksFeeds || (unreachableCount > 0 && 2 * unreachableCount >= nodes.size())
                ? Suspicion.PARTIAL
                : Suspicion.NONE;
    }
}
