package io.sentinelsync.gateway.transport;

import io.sentinelsync.core.RateLimitedLogger;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.gateway.ClientObservation;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The trackers of a gateway's open sync streams, and of those that have closed since the last observation. Thread-safe. */
public final class DeliveryTrackers {
    private static final RateLimitedLogger LOG = new RateLimitedLogger(DeliveryTrackers.class);

    private final Set<DeliveryTracker> trackers = ConcurrentHashMap.newKeySet();
    private final AtomicLong closedBytes = new AtomicLong();
    private final long maxClosedBytes;

    /** Null until the first observation. Any stream can lag then, so no checkpoint counts as recent. */
    private volatile @Nullable Map<StreamId, Long> laggingStreams;

    public DeliveryTrackers(long maxClosedBytes) {
        this.maxClosedBytes = maxClosedBytes;
    }

    /** See {@code GatewayService.observeClients}. */
    public void observeClients(Map<StreamId, Long> newLaggingStreams, Consumer<ClientObservation> consumer) {
        laggingStreams = Map.copyOf(newLaggingStreams);
        for (DeliveryTracker tracker : trackers) {
            ClientObservation observation = tracker.observeClient();
            if (observation.state().equals(ClientObservation.OFFLINE)) {
                removeClosedTracker(tracker);
            }
            consumer.accept(observation);
        }
    }

    /** Returns {@code timeMillis}, or the earlier time up to which the stream of {@code connection} has the source's changes. */
    long limitToStream(long timeMillis, StreamConnection connection) {
        Map<StreamId, Long> limits = laggingStreams;
        if (limits == null) {
            return 0;
        }
        StreamId stream = limits.isEmpty() ? null : connection.getSessionProgress().stream();
        return stream == null ? timeMillis : Math.min(timeMillis, limits.getOrDefault(stream, timeMillis));
    }

    void addTracker(DeliveryTracker tracker) {
        trackers.add(tracker);
    }

    void closeTracker(DeliveryTracker tracker, String cause) {
        tracker.recordClose(cause);
        if (closedBytes.addAndGet(tracker.estimateRetainedBytes()) > maxClosedBytes) {
            removeClosedTracker(tracker);
            LOG.atWarn()
                    .log(
                            "The list of clients misses closed connections, because they exceed maxClosedBytes={}",
                            maxClosedBytes);
        }
    }

    private void removeClosedTracker(DeliveryTracker tracker) {
        if (trackers.remove(tracker)) {
            closedBytes.addAndGet(-tracker.estimateRetainedBytes());
        }
    }
}
