package io.sentinelsync.storage.client;

import com.google.common.primitives.Longs;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Decides how long a replica has to answer before the next one is asked as well. When many clients reconnect, all
 * replicas are slow, and a fixed delay would make each of them serve every read. The delay therefore grows with the
 * latency of recent answers, up to a limit. No I/O or clock. Thread-safe.
 */
public final class HedgeDelay {
    private static final int LATENCY_FACTOR = 4;
    private static final int MAX_GROWTH_FACTOR = 4;
    private static final int SMOOTHING_DIVISOR = 16;

    private final long minNanos;
    private final AtomicLong meanLatencyNanos = new AtomicLong();

    public HedgeDelay(Duration minDelay) {
        minNanos = minDelay.toNanos();
    }

    Duration getDelay() {
        return Duration.ofNanos(Longs.constrainToRange(
                LATENCY_FACTOR * meanLatencyNanos.get(), minNanos, MAX_GROWTH_FACTOR * minNanos));
    }

    /** One very late answer, such as that of a node that was paused, counts only up to the current delay. */
    void recordLatency(long latencyNanos) {
        long sampleNanos = Math.min(latencyNanos, getDelay().toNanos());
        meanLatencyNanos.updateAndGet(mean -> mean + (sampleNanos - mean) / SMOOTHING_DIVISOR);
    }
}
