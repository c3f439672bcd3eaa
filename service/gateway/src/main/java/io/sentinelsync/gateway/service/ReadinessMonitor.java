package io.sentinelsync.gateway.service;

import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.cluster.metadata.MetadataRoute;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.gateway.GatewayError;
import io.sentinelsync.gateway.service.EvictionPolicy.Action;
import io.sentinelsync.gateway.service.IsolationDetector.Suspicion;
import io.sentinelsync.gateway.sync.RuleSetActor;
import io.sentinelsync.gateway.transport.ConnectionRegistry;
import io.sentinelsync.gateway.transport.TransportContext;
import io.sentinelsync.sentinel.SentinelClient;
import io.sentinelsync.sentinel.SentinelError;
import io.sentinelsync.stream.feed.Feeds;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fails a gateway's readiness while its node is isolated from the cluster, or from a stream's leader that another gateway
 * reaches, and applies the {@link EvictionPolicy}. It sends all clients away while another cluster owns the source, because that cluster
 * may have served later checkpoints.
 */
final class ReadinessMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(ReadinessMonitor.class);

    private final ClusterClient cluster;
    private final SentinelClient sentinel;
    private final TransportContext transport;
    private final Map<String, RuleSetActor> actors;
    private final IsolationDetector isolationDetector;
    private final PeerFeedCheck peerFeedCheck;
    private final PeerReadinessCheck peerReadinessCheck;
    private final IsolationDetector streamIsolationDetector;
    /** No call of this node can refute that fault, so the probe never completes. */
    private final IsolationDetector inboundFailureDetector = new IsolationDetector(CompletableFuture::new);

    private final EvictionPolicy evictionPolicy = new EvictionPolicy();
    private boolean isEvicting;
    private boolean isRefusing;
    private boolean isDisplaced;

    ReadinessMonitor(
            ClusterClient cluster,
            Feeds feeds,
            SentinelClient sentinel,
            TransportContext transport,
            Map<String, RuleSetActor> actors) {
        this.cluster = cluster;
        this.sentinel = sentinel;
        this.transport = transport;
        this.actors = actors;
        isolationDetector = new IsolationDetector(this::probeCluster);
        peerFeedCheck =
                new PeerFeedCheck(cluster, feeds, this::collectFeedLiveness, transport.connections()::isAvailable);
        peerReadinessCheck = new PeerReadinessCheck(cluster, transport.connections()::isAvailable);
        streamIsolationDetector =
                new IsolationDetector(() -> CompletableFuture.allOf(collectFeedLiveness().keySet().stream()
                        .map(streamId -> feeds.readLatestHead(
                                streamId,
                                StreamRecord.listShards(cluster.metadata().getView(), streamId)
                                        .size()))
                        .toArray(CompletableFuture<?>[]::new)));
        updateReadiness(false);
    }

    void recordReadyNodeCount(int count, boolean isAuthenticated) {
        evictionPolicy.recordReadyNodeCount(count, isAuthenticated);
    }

    /** Runs once per tick, always on the same thread. */
    void onTimer() {
        boolean lacksStream = streamIsolationDetector.detectIsolation(
                peerFeedCheck.detectBetterPeer() ? Suspicion.PARTIAL : Suspicion.NONE);
        lacksStream |= inboundFailureDetector.detectIsolation(
                peerFeedCheck.detectInboundFailure() ? Suspicion.PARTIAL : Suspicion.NONE);
        boolean isIsolated = isolationDetector.detectIsolation(assessIsolation()) || lacksStream;
        updateReadiness(isIsolated);
        Action action =
                evictionPolicy.selectAction(isIsolated, peerReadinessCheck.countPeers(isIsolated), System.nanoTime());
        boolean wasDisplaced = isDisplaced;
        isDisplaced = sentinel.findRefusal()
                .filter(refusal -> ServiceException.hasCode(refusal, SentinelError.SOURCE_OWNED))
                .isPresent();
        boolean shouldEvict =
                action == Action.EVICT_CLIENTS || cluster.liveness().awaitsInboundTraffic();
        // Another gateway serves the lost stream, which this one's checkpoint requests would keep fencing.
        updateRefusal(shouldEvict || isDisplaced || lacksStream);
        transport.connections().setEvicting(shouldEvict);
        if (isDisplaced && !wasDisplaced) {
            transport.connections().closeAllStreams();
            logEviction("has lost its source to another cluster");
        } else if (shouldEvict && !isEvicting) {
            logEviction(lacksStream ? "cannot reach the leader of a stream" : "cannot reach its cluster");
        } else if (action == Action.CLOSE_UNSERVED_STREAMS) {
            LOG.warn(
                    "{}: This node cannot reach its cluster, and closes streamCount={} sync streams whose feed is silent.",
                    GatewayError.GATEWAY_UNAVAILABLE,
                    transport.connections().closeUnservedStreams());
        }
        isEvicting = shouldEvict;
    }

    private static void logEviction(String cause) {
        LOG.warn("{}: This node {} and sends its clients to other nodes.", GatewayError.GATEWAY_UNAVAILABLE, cause);
    }

    private void updateRefusal(boolean shouldRefuse) {
        if (shouldRefuse == isRefusing) {
            return;
        }
        isRefusing = shouldRefuse;
        transport.connections().setClusterReachable(!isRefusing);
        if (isRefusing) {
            ServiceException failure = ConnectionRegistry.createEvictionError();
            LOG.warn("{}: This node refuses new clients. {}", failure.getCode(), failure.getMessage());
            actors.values().forEach(actor -> actor.failRequests(failure));
        } else {
            LOG.info("This node accepts clients again.");
        }
    }

    private void updateReadiness(boolean isIsolated) {
        transport
                .connections()
                .setReady(!isIsolated
                        && sentinel.isReady()
                        && !transport.tokenVerifier().awaitsKeys());
    }

    private Map<StreamId, Boolean> collectFeedLiveness() {
        Map<StreamId, Boolean> liveness = new HashMap<>();
        actors.values().forEach(actor -> liveness.putAll(actor.getStatus().feedLiveness()));
        return liveness;
    }

    /** A relay carries only metadata calls, so a relayed read does not show that this node can serve its streams. */
    private CompletableFuture<?> probeCluster() {
        Metadata metadata = cluster.metadata();
        return metadata.readLatest().thenRun(() -> {
            if (metadata.getRoute() == MetadataRoute.RELAYED && !reachesPeersAndStreams()) {
                throw ConnectionRegistry.createEvictionError();
            }
        });
    }

    private boolean reachesPeersAndStreams() {
        return assessPeers() == Suspicion.NONE && !collectFeedLiveness().containsValue(false);
    }

    private Suspicion assessIsolation() {
        Suspicion suspicion = assessPeers();
        return suspicion == Suspicion.NONE && cluster.metadata().getRoute() != MetadataRoute.DIRECT
                ? Suspicion.PARTIAL
                : suspicion;
    }

    private Suspicion assessPeers() {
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
