package io.sentinelsync.control.clients;

import io.sentinelsync.core.StreamId;
import io.sentinelsync.replicator.StreamStatus;
import io.sentinelsync.replicator.service.HeadTimeline;
import io.sentinelsync.sentinel.CheckpointIds;
import io.sentinelsync.stream.StreamState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The time up to which each stream has the source's changes. A client that has the last checkpoint of a stalled stream is as stale
 * as that stream. No I/O, and not thread-safe.
 */
final class LaggingStreams {
    private Map<StreamId, Long> reachedMillis = Map.of();
    private Map<StreamId, String> causes = Map.of();

    /** Returns the time of each stream that lags. */
    Map<StreamId, Long> applyStatuses(List<StreamStatus> statuses, HeadTimeline timeline, long nowMillis) {
        Map<StreamId, Long> newReachedMillis = new HashMap<>();
        Map<StreamId, Long> lagging = new HashMap<>();
        causes = new HashMap<>();
        for (StreamStatus status : statuses) {
            boolean isStreaming = status.state() == StreamState.STREAMING;
            Long knownMillis =
                    isStreaming ? Long.valueOf(nowMillis - status.lagMillis()) : reachedMillis.get(status.id());
            if (knownMillis != null) {
                newReachedMillis.put(status.id(), knownMillis);
            }
            long timeMillis = knownMillis != null ? knownMillis : estimateTime(status, timeline, nowMillis);
            if (!isStreaming || status.lagMillis() > StreamStatus.MAX_HEALTHY_LAG_MILLIS) {
                lagging.put(status.id(), timeMillis);
                causes.put(
                        status.id(),
                        isStreaming
                                ? "Stream %s lags.".formatted(status.id())
                                : "Stream %s is %s (%s).".formatted(status.id(), status.state(), status.reasonCode()));
            }
        }
        reachedMillis = newReachedMillis;
        return lagging;
    }

    /** Estimates the time of a stream that this process has not seen streaming. Returns 0 if nothing dates its last checkpoint. */
    private static long estimateTime(StreamStatus status, HeadTimeline timeline, long nowMillis) {
        boolean isScanning = status.snapshot() != null || status.state() == StreamState.RESNAPSHOTTING;
        if (status.leader() != null && (!isScanning || status.checkpointId() == 0)) {
            return nowMillis - status.lagMillis();
        }
        // A stream that scans reads changes without a lag, but creates no checkpoint (I4). Only a leader measures the
        // lag.
        return timeline.findTimeBefore(CheckpointIds.toCounter(status.checkpointId()))
                .orElse(0);
    }

    /** Returns an empty text unless {@code stream} lags. */
    String describeLag(@Nullable StreamId stream) {
        return stream == null ? "" : causes.getOrDefault(stream, "");
    }
}
