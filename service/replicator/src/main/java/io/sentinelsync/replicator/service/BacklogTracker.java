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

    /** The measured lag falls in steps and rises between them, so it is compared with its maximum in this time. */
    private static final long WINDOW_NANOS = SECONDS.toNanos(10);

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
        boolean isLagFalling = samples.stream().anyMatch(sample -> sample.lagNanos() > health.lagNanos());
        samples.add(new Sample(health.lagNanos(), nowNanos));
        // The lag cannot fall before the next sentinel event, and a successor would read all events since the last one
        // again.
        boolean isBetweenSentinels =
                nowNanos - counterChangedAtNanos >= MIN_LAG_NANOS && nowNanos - deliveredAtNanos < MAX_IDLE_NANOS;
        isReducingBacklog =
                (health.lagNanos() >= MIN_LAG_NANOS || !hasObservedBarrier) && (isLagFalling || isBetweenSentinels);
    }

    boolean isReducingBacklog() {
        return isReducingBacklog;
    }
}
