package io.sentinelsync.storage.replica;

import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import io.sentinelsync.core.BackgroundBudget;
import io.sentinelsync.core.BackgroundBudget.Work;
import java.util.concurrent.TimeUnit;

/** Limits the copies that a node sends, or those that it receives, to the operator's rate and the node's budget. Thread-safe. */
final class CopyThrottle {
    private final BackgroundBudget budget;
    private final RateLimiter limiter;

    CopyThrottle(BackgroundBudget budget, long maxBytesPerSecond) {
        this.budget = budget;
        limiter = RateLimiter.create((double) maxBytesPerSecond);
    }

    /** Blocks until both limits allow {@code byteCount} more bytes. */
    void acquireBytes(int byteCount) {
        limiter.acquire(byteCount);
        long waitNanos;
        while ((waitNanos = budget.getWaitNanos(Work.REPAIR, System.nanoTime())) > 0) {
            Uninterruptibles.sleepUninterruptibly(waitNanos, TimeUnit.NANOSECONDS);
        }
        budget.chargeBytes(Work.REPAIR, byteCount, System.nanoTime());
    }
}
