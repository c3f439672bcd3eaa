package io.sentinelsync.gateway.transport;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.sentinelsync.core.RateLimitedLogger;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.gateway.ClientObservation;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The trackers of a gateway's open sync streams, and the clients that have disconnected since the last observation. Thread-safe. */
public final class DeliveryTrackers {
    private static final RateLimitedLogger LOG = new RateLimitedLogger(DeliveryTrackers.class);

    private static final int MAX_REFUSAL_BYTES = 1 << 20;

    /** The last refusal of each user's device since the last observation. A refused client retries, so an evicted one returns. */
    private final Cache<List<String>, ClientObservation> refusals = CacheBuilder.newBuilder()
            .maximumWeight(MAX_REFUSAL_BYTES)
            .<List<String>, ClientObservation>weigher((ids, refusal) -> Character.BYTES
                    * (refusal.userId().length()
                            + refusal.clientId().length()
                            + refusal.closeCause().length()))
            .build();

    private final Set<DeliveryTracker> trackers = ConcurrentHashMap.newKeySet();
    private final ClosedClients closedClients;
    private final long maxClosedBytes;

    /** Null until the first observation. Any stream can lag then, so no checkpoint counts as recent. */
    private volatile @Nullable Map<StreamId, Long> laggingStreams;

    public DeliveryTrackers(long maxClosedBytes) {
        this.maxClosedBytes = maxClosedBytes;
        closedClients = new ClosedClients(maxClosedBytes);
    }

    /** See {@code GatewayService.observeClients}. */
    public void observeClients(Map<StreamId, Long> newLaggingStreams, Consumer<ClientObservation> consumer) {
        laggingStreams = Map.copyOf(newLaggingStreams);
        trackers.forEach(tracker -> consumer.accept(tracker.observeClient()));
        closedClients.takeObservations().forEach(consumer);
        refusals.asMap().forEach((ids, refusal) -> {
            refusals.asMap().remove(ids, refusal);
            consumer.accept(refusal);
        });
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

    void addRefusal(ClientObservation refusal) {
        refusals.put(List.of(refusal.userId(), refusal.clientId()), refusal);
    }

    void addTracker(DeliveryTracker tracker) {
        trackers.add(tracker);
    }

    void closeTracker(DeliveryTracker tracker, String cause) {
        tracker.recordClose(cause);
        // In this order, a concurrent observation finds the client in at least one of the two.
        boolean isAdded = closedClients.addObservation(tracker.observeClient());
        trackers.remove(tracker);
        if (!isAdded) {
            LOG.atWarn()
                    .log(
                            "The list of clients misses closed connections, because they exceed maxClosedBytes={}",
                            maxClosedBytes);
        }
    }
}
