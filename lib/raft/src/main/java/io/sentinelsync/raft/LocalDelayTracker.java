package io.sentinelsync.raft;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sentinelsync.core.FailureTimeouts;
import java.time.Duration;

/**
 * Derives from the delays of this node's own heartbeat ticks how long a connected peer may be silent. A silence that this node
 * could have had itself is no reason to change a leader, because this node would do no better. A node without delays tolerates
 * nothing beyond the fixed timeouts. No I/O or clock. Thread-safe. journal/cluster/leaders-under-overload.md has the measurements.
 */
final class LocalDelayTracker {
    /** The RPC layer closes a connection that is silent for this long. */
    static final Duration MAX_TOLERATED_SILENCE = FailureTimeouts.scaleMillis(5000);

    /** A delay counts for one to two windows. */
    static final Duration WINDOW = Duration.ofSeconds(15);

    /** A heartbeat and its reply can be delayed at the sender, at the receiver and at the sender again. */
    private static final int DELAYS_PER_ROUND_TRIP = 3;

    private final long tickIntervalNanos;

    @GuardedBy("this")
    private boolean hasTicked;

    @GuardedBy("this")
    private long tickedAtNanos;

    @GuardedBy("this")
    private long windowStartNanos;

    @GuardedBy("this")
    private long maxDelayNanos;

    @GuardedBy("this")
    private long previousMaxDelayNanos;

    LocalDelayTracker(Duration tickInterval) {
        tickIntervalNanos = tickInterval.toNanos();
    }

    synchronized void recordTick(long nowNanos) {
        if (!hasTicked || nowNanos - windowStartNanos >= WINDOW.toNanos()) {
            previousMaxDelayNanos = maxDelayNanos;
            maxDelayNanos = 0;
            windowStartNanos = nowNanos;
        }
        maxDelayNanos = Math.max(maxDelayNanos, computeCurrentDelayNanos(nowNanos));
        tickedAtNanos = nowNanos;
        hasTicked = true;
    }

    /** Includes a delay that has not ended, because the caller's thread can resume before the tick's. */
    synchronized long computeToleratedSilenceNanos(long nowNanos) {
        long delayNanos = Math.max(computeCurrentDelayNanos(nowNanos), Math.max(maxDelayNanos, previousMaxDelayNanos));
        return Math.min(DELAYS_PER_ROUND_TRIP * delayNanos, MAX_TOLERATED_SILENCE.toNanos());
    }

    int computeToleratedTicks(long nowNanos) {
        return (int) (computeToleratedSilenceNanos(nowNanos) / tickIntervalNanos);
    }

    @GuardedBy("this")
    private long computeCurrentDelayNanos(long nowNanos) {
        return hasTicked ? Math.max(0, nowNanos - tickedAtNanos - tickIntervalNanos) : 0;
    }
}
