package io.sentinelsync.gateway.sync;

import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.sentinel.CheckpointIds;
import io.sentinelsync.sentinel.SentinelEpoch;
import io.sentinelsync.sentinel.StreamFence;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Protects the answers with which other gateways bypassed a stream, under a routing that this gateway may never see (P3).
 *
 * <p>Such an answer precedes the lift of a fence, and exceeds that fence. A stream lifts its fence without a catalog check, so after each
 * lift the affected sessions await a cutover request. A fence that this gateway does not know is at least at the ceiling that it knows, so
 * sessions receive a higher checkpoint only after newer metadata.
 */
final class FenceMonitor {
    private final SyncEnvironment environment;
    private final SessionScheduler scheduler;
    private final StreamRouter router;
    private final Consumer<MetadataView> metadataListener;
    /** The head that preceded the last read of the metadata. Metadata from an old disk can stay below that head. */
    private final Map<StreamView, Long> verifiedCheckpointIds = new HashMap<>();

    private SentinelEpoch epoch = SentinelEpoch.NONE;
    private long metadataVersion = -1;
    private boolean isReading;
    private boolean hasReadSinceTick;

    FenceMonitor(
            SyncEnvironment environment,
            SessionScheduler scheduler,
            StreamRouter router,
            Consumer<MetadataView> metadataListener) {
        this.environment = environment;
        this.scheduler = scheduler;
        this.router = router;
        this.metadataListener = metadataListener;
    }

    void resetMetadataVersion() {
        metadataVersion = -1;
    }

    /** Applies {@code metadata}, which the router has received already, unless a newer one was applied. */
    void updateFences(MetadataView metadata, Collection<Session> sessions) {
        if (metadata.getVersion() <= metadataVersion) {
            return;
        }
        metadataVersion = metadata.getVersion();
        List<StreamView> withheldViews =
                router.getViews().stream().filter(this::isMetadataStale).toList();
        SentinelEpoch previous = epoch;
        epoch = SentinelEpoch.readFrom(metadata);
        for (StreamView view : router.getViews()) {
            StreamId streamId = view.getStreamId();
            if (countLifts(epoch, streamId) != countLifts(previous, streamId)) {
                sessions.stream()
                        .filter(session -> session.getView() != null
                                && router.getRoutedView(session) == view
                                && router.mayHaveBypassed(session, view))
                        .forEach(Session::restartCutover);
            }
        }
        withheldViews.forEach(StreamView::scheduleCheckpointWaiters);
    }

    /** Returns whether the head of {@code view} can be above a fence whose lift this gateway has not seen. */
    boolean isMetadataStale(StreamView view) {
        long checkpointId = view.getHead().checkpointId();
        return checkpointId > computeMaxCheckpointId(view.getStreamId())
                && checkpointId > verifiedCheckpointIds.getOrDefault(view, 0L);
    }

    /** Reads the metadata, at most once a tick, if the head of {@code view} shows that the applied version is stale. */
    void refreshMetadataIfStale(StreamView view) {
        if (isReading || hasReadSinceTick || !isMetadataStale(view)) {
            return;
        }
        isReading = true;
        hasReadSinceTick = true;
        long checkpointId = view.getHead().checkpointId();
        Futures.onCompletion(
                environment.metadataReader().get(),
                (metadata, failure) -> {
                    isReading = false;
                    if (failure == null) {
                        metadataListener.accept(metadata);
                        verifiedCheckpointIds.put(view, checkpointId);
                        view.scheduleCheckpointWaiters();
                    }
                },
                scheduler);
    }

    void onTick() {
        hasReadSinceTick = false;
        verifiedCheckpointIds.keySet().retainAll(router.getViews());
        router.getViews().forEach(this::refreshMetadataIfStale);
    }

    private long computeMaxCheckpointId(StreamId streamId) {
        if (epoch.epoch() == SentinelEpoch.NONE.epoch()) {
            // No ceiling exists before the cluster's first epoch.
            return Long.MAX_VALUE;
        }
        // This runs for every step of a session, so it allocates no stream.
        for (StreamFence fence : epoch.fences()) {
            if (!fence.lifted() && fence.streamId().equals(streamId)) {
                return fence.getMaxCheckpointId();
            }
        }
        return CheckpointIds.fromCounter(epoch.ceiling());
    }

    private static long countLifts(SentinelEpoch epoch, StreamId streamId) {
        return epoch.findFence(streamId)
                .map(fence -> fence.lifted() ? fence.generation() : fence.generation() - 1)
                .orElse(0L);
    }
}
