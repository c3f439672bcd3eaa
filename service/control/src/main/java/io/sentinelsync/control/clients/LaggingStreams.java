package io.sentinelsync.control.clients;

import io.sentinelsync.core.StreamId;
import io.sentinelsync.replicator.StreamStatus;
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
    Map<StreamId, Long> applyStatuses(List<StreamStatus> statuses, long nowMillis) {
        Map<StreamId, Long> newReachedMillis = new HashMap<>();
        Map<StreamId, Long> lagging = new HashMap<>();
        causes = new HashMap<>();
        for (StreamStatus status : statuses) {
            boolean isStreaming = status.state() == StreamState.STREAMING;
            long estimatedMillis = Math.max(1, nowMillis - status.lagMillis());
            // A stream that scans reads changes without a lag, but creates no checkpoint (I4).
            long timeMillis = isStreaming ? estimatedMillis : reachedMillis.getOrDefault(status.id(), estimatedMillis);
            newReachedMillis.put(status.id(), timeMillis);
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

    /** Returns an empty text unless {@code stream} lags. */
    String describeLag(@Nullable StreamId stream) {
        return stream == null ? "" : causes.getOrDefault(stream, "");
    }
}
