package io.sentinelsync.gateway.service;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.cluster.metadata.Role;
import io.sentinelsync.cluster.metadata.StreamPlacement;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.core.Codec;
import io.sentinelsync.core.FailureTimeouts;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.rpc.RpcMethod;
import io.sentinelsync.rpc.TrafficClass;
import io.sentinelsync.stream.feed.Feeds;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Finds out whether another gateway can serve a stream whose leader this one cannot reach. Only a ready gateway that also
 * has all of this one's live feeds counts, so two gateways never defer to each other. That gateway must read the stream's
 * head from a leader with a quorum, so a stream that is down for all gateways affects none.
 */
final class PeerFeedCheck {
    record Query(List<StreamId> liveStreams, List<StreamId> lostStreams) {}

    /** Returns whether the called gateway serves all live streams and one of the lost ones. */
    private static final RpcMethod<Query, Boolean> COMPARE_FEEDS = new RpcMethod<>(
            "gateway.compareFeeds", TrafficClass.CONTROL, Codec.ofJson(Query.class), RpcMethod.ACKNOWLEDGEMENT);

    /** Returns whether the called gateway fails to call the sender. */
    private static final RpcMethod<NodeId, Boolean> CHECK_INBOUND = new RpcMethod<>(
            "gateway.checkInbound", TrafficClass.CONTROL, Codec.ofJson(NodeId.class), RpcMethod.ACKNOWLEDGEMENT);

    private static final Duration TIMEOUT = FailureTimeouts.scaleMillis(2000);
    private static final Duration CALLBACK_TIMEOUT = TIMEOUT.dividedBy(2);

    /** Sends one query at a time to all reachable gateways. */
    private final class Comparison<Q> {
        private final RpcMethod<Q, Boolean> method;
        private CompletableFuture<Boolean> result = completedFuture(false);
        private boolean hasPositiveAnswer;

        Comparison(RpcMethod<Q, Boolean> method) {
            this.method = method;
        }

        /** Returns whether a gateway answered the last query with true. Unless {@code isNeeded}, it discards that result. */
        boolean pollPeers(boolean isNeeded, Supplier<Q> queryFactory) {
            if (!isNeeded) {
                result = completedFuture(false);
                hasPositiveAnswer = false;
            } else if (result.isDone()) {
                hasPositiveAnswer = result.join();
                Q query = queryFactory.get();
                result = Futures.collectResults(
                                cluster.metadata().getView().list(NodeRecord.TABLE).stream()
                                        .filter(node -> node.hasRole(Role.GATEWAY)
                                                && cluster.liveness().isAlive(node.id()))
                                        .map(node -> cluster.rpc().call(node.address(), method, query, TIMEOUT)),
                                isBetter -> isBetter)
                        .thenApply(answers -> answers.contains(true));
            }
            return hasPositiveAnswer;
        }
    }

    private final ClusterClient cluster;
    private final Feeds feeds;
    private final Supplier<Map<StreamId, Boolean>> feedLiveness;
    private final BooleanSupplier isReady;
    private final Comparison<Query> feedComparison = new Comparison<>(COMPARE_FEEDS);
    private final Comparison<NodeId> callbackCheck = new Comparison<>(CHECK_INBOUND);
    private final Comparison<Query> inboundComparison = new Comparison<>(COMPARE_FEEDS);

    /** {@code feedLiveness} returns whether each of this gateway's feeds is live. */
    PeerFeedCheck(
            ClusterClient cluster,
            Feeds feeds,
            Supplier<Map<StreamId, Boolean>> feedLiveness,
            BooleanSupplier isReady) {
        this.cluster = cluster;
        this.feeds = feeds;
        this.feedLiveness = feedLiveness;
        this.isReady = isReady;
        cluster.rpc().register(COMPARE_FEEDS, this::answerQuery);
        cluster.rpc().register(CHECK_INBOUND, this::answerInboundQuery);
    }

    /** Returns the result of the last comparison, and starts the next. Call it once per tick, always on the same thread. */
    boolean detectBetterPeer() {
        MetadataView metadata = cluster.metadata().getView();
        Map<StreamId, Boolean> liveness = feedLiveness.get();
        // If all members answer heartbeats, the feed is silent because of an overload, which moving clients would
        // spread.
        List<StreamId> lostStreams = liveness.keySet().stream()
                .filter(streamId -> !liveness.getOrDefault(streamId, false) && hasUnreachableMember(metadata, streamId))
                .toList();
        return feedComparison.pollPeers(
                !lostStreams.isEmpty(), () -> new Query(listStreams(liveness, true), lostStreams));
    }

    /**
     * Like {@link #detectBetterPeer}, but some gateway must be unable to call this one. A member pushes a feed on a connection
     * that it opens, so this node's own heartbeats and reads do not show that fault.
     */
    boolean detectInboundFailure() {
        Map<StreamId, Boolean> liveness = feedLiveness.get();
        boolean hasFailedCallback = callbackCheck.pollPeers(liveness.containsValue(false), cluster::nodeId);
        return inboundComparison.pollPeers(
                hasFailedCallback, () -> new Query(listStreams(liveness, true), listStreams(liveness, false)));
    }

    private static List<StreamId> listStreams(Map<StreamId, Boolean> liveness, boolean isLive) {
        return liveness.keySet().stream()
                .filter(streamId -> liveness.getOrDefault(streamId, false) == isLive)
                .toList();
    }

    private CompletableFuture<Boolean> answerInboundQuery(NodeId senderId) {
        return cluster.metadata()
                .getView()
                .get(NodeRecord.TABLE.getKey(senderId))
                .map(sender -> cluster.rpc()
                        .call(sender.address(), PeerReadinessCheck.GET_READINESS, true, CALLBACK_TIMEOUT)
                        .thenApply(ignored -> false)
                        .exceptionally(failure -> true))
                .orElseGet(() -> completedFuture(false));
    }

    private boolean hasUnreachableMember(MetadataView metadata, StreamId streamId) {
        return StreamRecord.listShards(metadata, streamId).stream()
                .flatMap(shardId -> metadata.get(StreamPlacement.TABLE.getKey(shardId)).stream())
                .flatMap(placement -> metadata.list(NodeRecord.TABLE).stream()
                        .map(NodeRecord::id)
                        .filter(placement::hasMember))
                .anyMatch(member -> !cluster.liveness().isAlive(member));
    }

    private CompletableFuture<Boolean> answerQuery(Query query) {
        Map<StreamId, Boolean> liveness = feedLiveness.get();
        if (!isReady.getAsBoolean()
                || !query.liveStreams().stream().allMatch(streamId -> liveness.getOrDefault(streamId, false))) {
            return completedFuture(false);
        }
        return query.lostStreams().stream()
                .filter(streamId -> liveness.getOrDefault(streamId, false))
                .findFirst()
                .map(streamId -> feeds.readLatestHead(
                                streamId,
                                StreamRecord.listShards(cluster.metadata().getView(), streamId)
                                        .size())
                        .thenApply(head -> true))
                .orElseGet(() -> completedFuture(false));
    }
}
