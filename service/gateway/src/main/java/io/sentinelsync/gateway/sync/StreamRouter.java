package io.sentinelsync.gateway.sync;

import static java.util.Objects.requireNonNull;

import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.RuleSetOptions;
import io.sentinelsync.cluster.metadata.RuleSetRecord;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.gateway.GatewayError;
import io.sentinelsync.sentinel.SentinelEpoch;
import io.sentinelsync.sentinel.StreamFence;
import io.sentinelsync.stream.CommonHead;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Follows a rule set's routing record: keeps a view of each stream that may serve a client, and decides which one does.
 *
 * <p>A connected client moves only after the new stream has committed a cutover request that was sent after the routing
 * change. Without that wait, a stream that is stalled, or has not noticed a restore of the source, could complete a
 * high checkpoint that lacks a write which the other stream has confirmed. Meanwhile the client receives nothing,
 * because the rules of its previous stream no longer apply to it. A client that connects with another stream's buckets
 * waits in the same way.
 */
final class StreamRouter {
    /** How long a connect or a checkpoint request waits for a stream to which its user is not routed. */
    static final Duration UNROUTED_STREAM_TIMEOUT = Duration.ofMillis(500);

    private final String name;
    private final SyncEnvironment environment;
    private final SessionScheduler scheduler;
    private final StreamView.Listener viewListener;
    private final Map<StreamId, StreamView> views = new LinkedHashMap<>();
    private final CutoverRequests cutoverRequests;

    private volatile RuleSetRecord routing;

    private SentinelEpoch epoch = SentinelEpoch.NONE;
    private long metadataVersion = -1;

    /** Whether every leader checks the catalog before it publishes above a fence. One of feature level 5 does not. */
    private boolean areLiftsChecked;

    StreamRouter(
            RuleSetRecord routing,
            SyncEnvironment environment,
            SessionScheduler scheduler,
            StreamView.Listener viewListener) {
        this.name = routing.name();
        this.routing = routing;
        this.environment = environment;
        this.scheduler = scheduler;
        this.viewListener = viewListener;
        this.cutoverRequests = new CutoverRequests(name, environment);
    }

    /** Thread-safe, unlike the other methods. */
    RuleSetRecord getRouting() {
        return routing;
    }

    Collection<StreamView> getViews() {
        return views.values();
    }

    /** Returns the view of one of the current routing's possible streams. */
    StreamView getView(StreamId streamId) {
        return requireNonNull(views.get(streamId));
    }

    void resetMetadataVersion() {
        metadataVersion = -1;
    }

    /** Applies {@code metadata} unless a newer one was applied, and returns whether the routing changed. */
    boolean updateRouting(MetadataView metadata) {
        if (metadata.getVersion() <= metadataVersion) {
            return false;
        }
        metadataVersion = metadata.getVersion();

        epoch = SentinelEpoch.readFrom(metadata);
        areLiftsChecked = metadata.isEnabled(FeatureLevel.LEVEL_6);
        RuleSetRecord latest = metadata.get(RuleSetRecord.TABLE.getKey(name)).orElse(routing);
        if (latest.equals(routing) && !views.isEmpty()) {
            updateRules(metadata);
            return false;
        }
        routing = latest;
        // User key 0 is in every share, so its possible streams are all that serve anyone.
        List<StreamId> servingStreams = latest.getPossibleStreams(0);
        for (StreamId streamId : servingStreams) {
            views.computeIfAbsent(
                    streamId,
                    ignored -> new StreamView(
                            streamId,
                            StreamRecord.listShards(metadata, streamId).size(),
                            environment,
                            scheduler,
                            viewListener));
        }
        views.values().stream()
                .filter(view -> !servingStreams.contains(view.getStreamId()))
                .forEach(StreamView::close);
        views.keySet().retainAll(servingStreams);
        updateRules(metadata);
        cutoverRequests.forEachWaiter((awaitedView, session) -> {
            if (awaitedView != getRoutedView(session)) {
                scheduler.scheduleSession(session);
            }
        });
        return true;
    }

    /**
     * Admits {@code session} at a checkpoint no lower than any that its user can have seen (I7). Throws
     * TOKEN_AUDIENCE_MISMATCH unless the rules that serve the user accept the token.
     *
     * @param minimumCheckpointId the result of {@link AdmissionBounds}
     * @param heads the heads from which it was computed
     */
    void admitSession(Session session, ClientOrigin origin, long minimumCheckpointId, Map<StreamId, CommonHead> heads) {
        StreamView routedView = getRoutedView(session);
        CommonHead routedHead = heads.getOrDefault(routedView.getStreamId(), routedView.getHead());
        checkAccess(session, routedView, routedHead.rules().published());
        if (routedHead.checkpointId() < minimumCheckpointId && !routedHead.hasIncompleteSnapshot()) {
            // An idle stream would otherwise pass the minimum only at its next keepalive.
            cutoverRequests.scheduleRequest();
        }
        session.startSync(
                routedView,
                minimumCheckpointId,
                needsCutover(origin, routedView, minimumCheckpointId)
                        || (origin.hasBuckets() && mayHaveBypassed(session, routedView)));
    }

    /**
     * Returns whether the session's user can hold an answer that bypassed {@code routedView}, and that no catalog check of that
     * stream has followed. Only a leader of feature level 5 publishes above a fence without a check. The lifted fence stays in the metadata.
     */
    boolean mayHaveBypassed(Session session, StreamView routedView) {
        // Below feature level 6, every stream has one shard.
        StreamFence fence =
                epoch.findFence(ShardId.of(routedView.getStreamId(), 0, 1)).orElse(null);
        if (fence == null || areLiftsChecked) {
            return false;
        }
        if (routing.getPossibleStreams(session.getUserKey()).size() > 1) {
            return true;
        }
        // Such an answer of a deleted stream is above a fence, and at most the lower bound.
        long lowerBound = routing.checkpointLowerBound();
        return (fence.generation() > 1 || fence.getMaxCheckpointId() < lowerBound)
                && routedView.getLastRequestCheckpointId() < lowerBound;
    }

    /**
     * A high checkpoint ID does not show that the stream has noticed a rename without events. A committed request does,
     * because a catalog check follows its bump. A deleted stream has confirmed nothing above the rule set's lower bound, so
     * any request from that ID on suffices for its clients. A position above {@code minimumCheckpointId} is from a stream that no
     * bound covers, because the metadata was restored or another cluster ran it.
     */
    private boolean needsCutover(ClientOrigin origin, StreamView routedView, long minimumCheckpointId) {
        return origin.streamIds().stream()
                .map(StreamId::parse)
                .filter(streamId -> !streamId.equals(routedView.getStreamId()))
                .anyMatch(streamId -> views.containsKey(streamId)
                        || origin.highestOpId() > minimumCheckpointId
                        || routedView.getLastRequestCheckpointId() < routing.checkpointLowerBound());
    }

    /** Throws TOKEN_AUDIENCE_MISMATCH unless both the rule set and {@code revision} of {@code view} accept the session's token. */
    void checkAccess(Session session, StreamView view, int revision) {
        session.getUser().checkPolicy(name, routing.tokenPolicy());
        if (!view.findTokenPolicy(revision)
                .map(session.getUser()::satisfiesPolicy)
                .orElse(true)) {
            throw GatewayError.TOKEN_AUDIENCE_MISMATCH.createException(
                    "The version of ruleSet=%s that serves this user was deployed for another audience or required claim than the token with aud=%s has."
                            .formatted(name, session.getUser().audiences()));
        }
    }

    StreamView getRoutedView(Session session) {
        return getView(routing.getRoutedStream(session.getUserKey()));
    }

    CutoverRequests getCutoverRequests() {
        return cutoverRequests;
    }

    /** Returns whether {@code streamId} has a fence according to this node's copy of the metadata, which can be stale. */
    boolean isFenced(StreamId streamId) {
        return epoch.findMaxCommonCheckpointId(streamId).isPresent();
    }

    boolean isMisrouted(Session session) {
        return session.getView() != getRoutedView(session);
    }

    void onTick() {
        cutoverRequests.onTick();
        views.values().forEach(StreamView::onTick);
    }

    private void updateRules(MetadataView metadata) {
        RuleSetOptions options = RuleSetOptions.readFrom(metadata, name);
        views.forEach((streamId, view) -> {
            view.updateOptions(options);
            metadata.get(StreamRecord.TABLE.getKey(streamId)).ifPresent(view::updateRules);
        });
    }
}
