package io.sentinelsync.gateway.sync;

import static java.util.Objects.requireNonNull;

import io.sentinelsync.cluster.metadata.MetadataSnapshot;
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
 * Follows a rule set's routing record: keeps a view of each stream that may serve a tablet, and decides which one does.
 *
 * <p>A connected tablet moves only after the new stream has committed a barrier that was requested after the routing
 * change. Without that wait, a stream that is stalled, or has not noticed a restore of the source, could complete a
 * high checkpoint that lacks a write which the other stream has confirmed.
 */
final class StreamRouter {
    /** How long a connect or a checkpoint request waits for a stream to which its user is not routed. */
    static final Duration UNROUTED_STREAM_TIMEOUT = Duration.ofMillis(500);

    /** A barrier is a checkpoint request of no user, because every stream of the rule set reports those in its feed. */
    private static final long BARRIER_USER_KEY = 0;

    private static final int BARRIER_RESEND_TICKS = 5;

    private final String name;
    private final SyncEnvironment environment;
    private final SessionScheduler scheduler;
    private final StreamView.Listener viewListener;
    private final Map<StreamId, StreamView> views = new LinkedHashMap<>();
    private final Set<StreamId> streamsPastBarrier = new HashSet<>();
    private final Set<StreamId> streamsAwaitingBarrier = new HashSet<>();

    private volatile RuleSetRecord routing;
    private SentinelEpoch epoch = SentinelEpoch.NONE;
    private long metadataVersion = -1;
    private long barrierNonce;
    private int ticksSinceBarrierRequest;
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

    /** Applies {@code snapshot} unless a newer one was applied, and returns whether the routing changed. */
    boolean updateRouting(MetadataSnapshot snapshot) {
        if (snapshot.getVersion() <= metadataVersion) {
            return false;
        }
        metadataVersion = snapshot.getVersion();
        epoch = SentinelEpoch.readFrom(snapshot);
        RuleSetRecord latest = snapshot.get(RuleSetRecord.TABLE.getKey(name)).orElse(routing);
        if (latest.equals(routing) && !views.isEmpty()) {
            updateRules(snapshot);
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
        updateRules(snapshot);
        barrierNonce = environment.nonceSource().getAsLong();
        streamsPastBarrier.clear();
        streamsAwaitingBarrier.clear();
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
                                BARRIER_USER_KEY,
                                environment.nonceSource().getAsLong());
            }
        }
        session.startSync(firstView, minimumCheckpointId);
    }

    /** Returns the routed view of {@code session} if it may move there, and otherwise {@code currentView}. */
    StreamView selectView(Session session, StreamView currentView) {
        StreamView routedView = getView(routing.getRoutedStream(session.getUserKey()));
        if (routedView == currentView || streamsPastBarrier.contains(routedView.getStreamId())) {
            return routedView;
        }
        if (streamsAwaitingBarrier.add(routedView.getStreamId())) {
            requestBarrier();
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

    /** Returns whether {@code request} is the barrier and lets sessions move to {@code streamId}. */
    boolean observeBarrier(StreamId streamId, ObservedRequest request) {
        if (request.nonce() != barrierNonce) {
            return false;
        }
        streamsPastBarrier.add(streamId);
        return streamsAwaitingBarrier.remove(streamId);
    }

    void onTick() {
        isCheckpointRequested = false;
        if (!streamsAwaitingBarrier.isEmpty() && ++ticksSinceBarrierRequest >= BARRIER_RESEND_TICKS) {
            requestBarrier();
        }
        views.values().forEach(StreamView::onTick);
    }

    private void updateRules(MetadataSnapshot snapshot) {
        views.forEach((streamId, view) ->
                snapshot.get(StreamRecord.TABLE.getKey(streamId)).ifPresent(view::updateRules));
    }

    private void requestBarrier() {
        ticksSinceBarrierRequest = 0;
        environment.sentinel().requestCheckpoint(name, BARRIER_USER_KEY, barrierNonce);
    }
}
