package io.sentinelsync.gateway.sync;

import static java.util.Objects.requireNonNull;

import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.RuleSetRecord;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.sentinel.SentinelEpoch;
import io.sentinelsync.stream.ObservedRequest;
import io.sentinelsync.stream.StreamHead;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Follows a rule set's routing record: keeps a view of each stream that may serve a client, and decides which one does.
 *
 * <p>A connected client moves only after the new stream has committed a cutover request that was sent after the routing
 * change. Without that wait, a stream that is stalled, or has not noticed a restore of the source, could complete a
 * high checkpoint that lacks a write which the other stream has confirmed.
 */
final class StreamRouter {
    /** How long a connect or a checkpoint request waits for a stream to which its user is not routed. */
    static final Duration UNROUTED_STREAM_TIMEOUT = Duration.ofMillis(500);

    /** A cutover request is a checkpoint request of no user, because every stream of the rule set reports those in its feed. */
    private static final long CUTOVER_USER_KEY = 0;

    private static final int CUTOVER_RESEND_TICKS = 5;

    private final String name;
    private final SyncEnvironment environment;
    private final SessionScheduler scheduler;
    private final StreamView.Listener viewListener;
    private final Map<StreamId, StreamView> views = new LinkedHashMap<>();
    private final Set<StreamId> streamsPastCutover = new HashSet<>();
    private final Set<StreamId> streamsAwaitingCutover = new HashSet<>();

    private volatile RuleSetRecord routing;
    private SentinelEpoch epoch = SentinelEpoch.NONE;
    private long metadataVersion = -1;
    private long cutoverNonce;
    private int ticksSinceCutoverRequest;
    private boolean isCheckpointRequested;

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
        RuleSetRecord latest = metadata.get(RuleSetRecord.TABLE.getKey(name)).orElse(routing);
        if (latest.equals(routing) && !views.isEmpty()) {
            updateRules(metadata);
            return false;
        }
        routing = latest;
        // User key 0 is in every share, so its possible streams are all that serve anyone.
        List<StreamId> servingStreams = latest.getPossibleStreams(0);
        for (StreamId streamId : servingStreams) {
            views.computeIfAbsent(streamId, ignored -> new StreamView(streamId, environment, scheduler, viewListener));
        }
        views.values().stream()
                .filter(view -> !servingStreams.contains(view.getStreamId()))
                .forEach(StreamView::close);
        views.keySet().retainAll(servingStreams);
        updateRules(metadata);
        cutoverNonce = environment.nonceSource().getAsLong();
        streamsPastCutover.clear();
        streamsAwaitingCutover.clear();
        return true;
    }

    /**
     * Admits {@code session} at a checkpoint no lower than any that its user can have seen (I7).
     *
     * @param minimumCheckpointId the result of {@link AdmissionBounds}
     * @param heads the heads from which it was computed
     */
    void admitSession(Session session, long minimumCheckpointId, Map<StreamId, StreamHead> heads) {
        StreamView firstView = getView(routing.getRoutedStream(session.getUserKey()));
        StreamHead routedHead = heads.getOrDefault(firstView.getStreamId(), StreamHead.INITIAL);
        if (routedHead.checkpointId() < minimumCheckpointId) {
            if (routedHead.hasIncompleteSnapshot()) {
                // The routed stream cannot reach the minimum until its snapshot ends, so start on the one that has.
                firstView = views.values().stream()
                        .filter(view -> heads.getOrDefault(view.getStreamId(), StreamHead.INITIAL)
                                        .checkpointId()
                                >= minimumCheckpointId)
                        .findFirst()
                        .orElse(firstView);
            } else if (!isCheckpointRequested) {
                // An idle stream would otherwise pass the minimum only at its next keepalive.
                isCheckpointRequested = true;
                environment
                        .sentinel()
                        .requestCheckpoint(
                                name,
                                CUTOVER_USER_KEY,
                                environment.nonceSource().getAsLong());
            }
        }
        session.startSync(firstView, minimumCheckpointId);
    }

    /** Returns the routed view of {@code session} if it may move there, and otherwise {@code currentView}. */
    StreamView selectView(Session session, StreamView currentView) {
        StreamView routedView = getView(routing.getRoutedStream(session.getUserKey()));
        if (routedView == currentView || streamsPastCutover.contains(routedView.getStreamId())) {
            return routedView;
        }
        if (streamsAwaitingCutover.add(routedView.getStreamId())) {
            sendCutoverRequest();
        }
        return currentView;
    }

    /** Returns whether {@code streamId} has a fence according to this node's copy of the metadata, which can be stale. */
    boolean isFenced(StreamId streamId) {
        return epoch.findMaxCheckpointId(streamId).isPresent();
    }

    boolean isMisrouted(Session session) {
        return session.getView() != getView(routing.getRoutedStream(session.getUserKey()));
    }

    /** Returns whether {@code request} is the cutover request and lets sessions move to {@code streamId}. */
    boolean observeCutoverRequest(StreamId streamId, ObservedRequest request) {
        if (request.nonce() != cutoverNonce) {
            return false;
        }
        streamsPastCutover.add(streamId);
        return streamsAwaitingCutover.remove(streamId);
    }

    void onTick() {
        isCheckpointRequested = false;
        if (!streamsAwaitingCutover.isEmpty() && ++ticksSinceCutoverRequest >= CUTOVER_RESEND_TICKS) {
            sendCutoverRequest();
        }
        views.values().forEach(StreamView::onTick);
    }

    private void updateRules(MetadataView metadata) {
        views.forEach((streamId, view) ->
                metadata.get(StreamRecord.TABLE.getKey(streamId)).ifPresent(view::updateRules));
    }

    private void sendCutoverRequest() {
        ticksSinceCutoverRequest = 0;
        environment.sentinel().requestCheckpoint(name, CUTOVER_USER_KEY, cutoverNonce);
    }
}
