package io.sentinelsync.replicator.leader;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.sentinelsync.sentinel.SentinelDocument;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Spaces the reads of a stream's cursor, because a round trip costs as much CPU as dozens of events. Reads are frequent
 * only while an announced stamp has not arrived. It affects latency, never an answer. Thread-safe.
 */
public final class FetchPacer {
    private static final long URGENT_INTERVAL_NANOS = MILLISECONDS.toNanos(2);
    private static final long ANNOUNCEMENT_TIMEOUT_NANOS = SECONDS.toNanos(1);
    private static final int MAX_EXPECTED_STAMPS = 1024;

    private final long intervalNanos;
    /** In the order of announcement. */
    private final Map<Long, Long> deadlinesByNonce = new LinkedHashMap<>();

    public FetchPacer(Duration interval) {
        intervalNanos = interval.toNanos();
    }

    /** Reports that a barrier or checkpoint request with {@code nonce} has been sent to the sentinel writer. */
    public synchronized void expectStamp(long nonce, long nowNanos) {
        if (deadlinesByNonce.isEmpty()) {
            notifyAll();
        } else if (deadlinesByNonce.size() == MAX_EXPECTED_STAMPS) {
            deadlinesByNonce.remove(deadlinesByNonce.keySet().iterator().next());
        }
        deadlinesByNonce.put(nonce, nowNanos + ANNOUNCEMENT_TIMEOUT_NANOS);
    }

    synchronized void observeBump(SentinelDocument bump) {
        bump.barriers().forEach(barrier -> deadlinesByNonce.remove(barrier.nonce()));
        bump.requests().forEach(request -> deadlinesByNonce.remove(request.nonce()));
    }

    /** Returns the time until the read that follows the one that started at {@code lastFetchNanos}. */
    synchronized long computeDelayNanos(long lastFetchNanos, long nowNanos) {
        deadlinesByNonce.values().removeIf(deadlineNanos -> nowNanos - deadlineNanos >= 0);
        long spacingNanos = deadlinesByNonce.isEmpty() ? intervalNanos : Math.min(intervalNanos, URGENT_INTERVAL_NANOS);
        return Math.max(0, lastFetchNanos + spacingNanos - nowNanos);
    }

    synchronized void awaitNextFetch(long lastFetchNanos) throws InterruptedException {
        long delayNanos;
        while ((delayNanos = computeDelayNanos(lastFetchNanos, System.nanoTime())) > 0) {
            NANOSECONDS.timedWait(this, delayNanos);
        }
    }
}
