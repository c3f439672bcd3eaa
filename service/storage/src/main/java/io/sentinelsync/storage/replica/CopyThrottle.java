package io.sentinelsync.storage.replica;

import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import io.sentinelsync.core.BackgroundBudget;
import io.sentinelsync.core.BackgroundBudget.Work;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Limits the copies that a node sends, or those that it receives, to the operator's rate and the node's budget. Thread-safe. */
final class CopyThrottle {
    private static final Duration MAX_WAIT = Duration.ofSeconds(5);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(2);

    private final BackgroundBudget budget;
    private final RateLimiter limiter;

    CopyThrottle(BackgroundBudget budget, long maxBytesPerSecond) {
        this.budget = budget;
        limiter = RateLimiter.create((double) maxBytesPerSecond);
    }

    /**
     * Blocks until both limits allow {@code byteCount} more bytes. A large record can put the rate limit minutes in debt,
     * which exceeds a session's timeouts, so the method then returns false after {@link #RETRY_DELAY}.
     */
    boolean tryAcquireBytes(int byteCount) {
        if (!limiter.tryAcquire(byteCount, MAX_WAIT)) {
            Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
            return false;
        }
        long waitNanos;
        while ((waitNanos = budget.getWaitNanos(Work.REPAIR, System.nanoTime())) > 0) {
            Uninterruptibles.sleepUninterruptibly(waitNanos, TimeUnit.NANOSECONDS);
        }
        budget.chargeBytes(Work.REPAIR, byteCount, System.nanoTime());
        return true;
    }
}
