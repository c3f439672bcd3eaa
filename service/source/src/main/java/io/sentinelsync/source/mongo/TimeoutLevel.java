package io.sentinelsync.source.mongo;

import com.google.common.math.LongMath;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sentinelsync.core.Backoff;
import java.time.Duration;
import java.util.Collections;
import java.util.List;

/**
 * Chooses a read timeout. A short one detects a frozen socket quickly, but would retry forever a reply that the server
 * needs longer to produce. So repeated timeouts raise the level, each level multiplying the timeout by four, and
 * progress without slow replies resets it. Thread-safe.
 */
final class TimeoutLevel {
    private static final long SLOW_REPLY_MEMORY_NANOS = Duration.ofMinutes(10).toNanos();

    private final Duration baseTimeout;
    private final Backoff backoff;

    @GuardedBy("this")
    private Duration timeout;

    @GuardedBy("this")
    private boolean hasTimedOut;

    @GuardedBy("this")
    private long timedOutAtNanos;

    @GuardedBy("this")
    private boolean hasSlowReply;

    @GuardedBy("this")
    private long resetAtNanos;

    @GuardedBy("this")
    private long lastCounter;

    @GuardedBy("this")
    private long counterAtTimeout;

    TimeoutLevel(Duration baseTimeout, int minLevel) {
        this.baseTimeout = baseTimeout;
        timeout = baseTimeout.multipliedBy(LongMath.pow(4, minLevel));
        backoff = Backoff.createExponential(timeout, 4, baseTimeout.multipliedBy(256));
    }

    synchronized Duration getTimeout() {
        return timeout;
    }

    /** Returns how long the server may hold an empty getMore: well within the shortest timeout. */
    Duration getAwaitTime() {
        return Collections.min(List.of(baseTimeout.dividedBy(4), Duration.ofMillis(250)));
    }

    /**
     * Records a timeout on a server that still answers heartbeats. It is attributed to a frozen socket unless it
     * repeats before a later sentinel event, as the timeout of a slow event does. A command that began before the previous
     * timeout is no repetition.
     */
    synchronized void recordTimeout(long nowNanos) {
        if (hasTimedOut && lastCounter <= counterAtTimeout) {
            if (nowNanos - timedOutAtNanos < timeout.toNanos()) {
                return;
            }
            timeout = backoff.computeNext(timeout);
        }
        hasTimedOut = true;
        timedOutAtNanos = nowNanos;
        hasSlowReply = false;
        counterAtTimeout = lastCounter;
        resetAtNanos = nowNanos + getTimeout().toNanos();
    }

    synchronized void recordReply(long startNanos, long nowNanos) {
        if (!timeout.equals(backoff.initial())
                && nowNanos - startNanos > backoff.initial().toNanos()) {
            hasSlowReply = true;
            resetAtNanos = nowNanos + SLOW_REPLY_MEMORY_NANOS;
        }
    }

    /** Records a sentinel event. A reopened cursor first repeats those before the slow event, which is no progress. */
    synchronized void recordSentinel(long counter, long nowNanos) {
        lastCounter = counter;
        if (counter > counterAtTimeout) {
            recordProgress(nowNanos);
        }
    }

    /** Records the success of the only query that uses this level. Without a slow reply, its timeouts came from frozen sockets. */
    synchronized void recordOnlyQuery(long nowNanos) {
        if (!hasSlowReply) {
            resetAtNanos = nowNanos;
        }
        recordProgress(nowNanos);
    }

    /** Records work that a retry would not repeat: a sentinel event or a completed query. */
    synchronized void recordProgress(long nowNanos) {
        if (hasTimedOut && nowNanos - resetAtNanos >= 0) {
            hasTimedOut = false;
            timeout = backoff.initial();
        }
    }
}
