package io.sentinelsync.replicator.service;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.sentinelsync.replicator.protocol.StreamHealth;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Decides whether the leader of one term is behind the source and catching up. No I/O or clock. Only {@link #isReducingBacklog}
 * is thread-safe.
 */
final class BacklogTracker {
    /** A stream with less lag is current. */
    private static final long MIN_LAG_NANOS = SECONDS.toNanos(1);

    /** The measured lag falls in steps and rises between them, so its recent minimum is compared with that of the rest of this time. */
    private static final long WINDOW_NANOS = SECONDS.toNanos(10);

    private static final long RECENT_NANOS = SECONDS.toNanos(3);

    private static final long MAX_IDLE_NANOS = SECONDS.toNanos(2);

    private record Sample(long lagNanos, long sampledAtNanos) {}

    private final Deque<Sample> samples = new ArrayDeque<>();
    private long receivedCounter;
    private long counterChangedAtNanos;
    private volatile boolean isReducingBacklog = true;

    BacklogTracker(long nowNanos) {
        counterChangedAtNanos = nowNanos - MIN_LAG_NANOS;
    }

    /** @param deliveredAtNanos when the leader last received an event, or else when it started */
    void recordSample(StreamHealth health, boolean hasObservedBarrier, long deliveredAtNanos, long nowNanos) {
        if (health.receivedCounter() != receivedCounter) {
            // The first counter is the log's.
            counterChangedAtNanos = receivedCounter == 0 ? counterChangedAtNanos : nowNanos;
            receivedCounter = health.receivedCounter();
        }
        samples.removeIf(sample -> nowNanos - sample.sampledAtNanos() > WINDOW_NANOS);
        samples.add(new Sample(health.lagNanos(), nowNanos));
        // A constant lag fluctuates, so a fall must have the size of a backlog. A new leader has no earlier sample yet.
        boolean isLagFalling = findMinLag(false, nowNanos) - findMinLag(true, nowNanos) >= MIN_LAG_NANOS;
        // The lag cannot fall before the next sentinel event, and a successor would read all events since the last one
        // again.
        boolean isBetweenSentinels =
                nowNanos - counterChangedAtNanos >= MIN_LAG_NANOS && nowNanos - deliveredAtNanos < MAX_IDLE_NANOS;
        isReducingBacklog =
                (health.lagNanos() >= MIN_LAG_NANOS || !hasObservedBarrier) && (isLagFalling || isBetweenSentinels);
    }

    /** Returns {@link Long#MAX_VALUE} if that part of the window has no sample. */
    private long findMinLag(boolean isRecent, long nowNanos) {
        return samples.stream()
                .filter(sample -> (nowNanos - sample.sampledAtNanos() < RECENT_NANOS) == isRecent)
                .mapToLong(Sample::lagNanos)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    boolean isReducingBacklog() {
        return isReducingBacklog;
    }
}
