package io.sentinelsync.core;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.primitives.Doubles;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.Arrays;

/**
 * The token bucket from which all background work of one node takes its bytes. It has no I/O and no clock. Thread-safe.
 *
 * <p>The rate falls while this node's threads wait for a core or its logs wait for the disk, and otherwise grows. No signal
 * includes the source or another node, because less work on this node would not make those faster. Work that must keep up
 * with the source's writes is never charged. journal/background-budget.md has the measurements.
 */
public final class BackgroundBudget {
    /** The period at which the node calls {@link #recordDelays}. */
    public static final long SAMPLE_PERIOD_NANOS = MILLISECONDS.toNanos(20);

    /** The kinds of work, in descending priority. Each gets its floor even if the bucket is empty. */
    public enum Work {
        RESNAPSHOT(2, 2e6),
        /** Copies of storage partitions. */
        REPAIR(1, 2e6),
        FIRST_SNAPSHOT(0, 1e6);

        private final int priority;
        private final double floorBytesPerCoreSecond;

        Work(int priority, double floorBytesPerCoreSecond) {
            this.priority = priority;
            this.floorBytesPerCoreSecond = floorBytesPerCoreSecond;
        }

        /** Work of a higher priority may run the bucket further into debt, so it leaves no tokens for a lower one. */
        private long getAllowedDebtNanos() {
            return priority * BURST_NANOS;
        }
    }

    private static final double MIN_BYTES_PER_CORE_SECOND = 1e6;
    private static final double MAX_BYTES_PER_CORE_SECOND = 1e9;

    /** The capacity of the bucket, as a time at the current rate. It exceeds the period of its users' timers. */
    private static final long BURST_NANOS = MILLISECONDS.toNanos(100);

    /** Concurrent requests that a floor has admitted can overdraw the bucket. Debt beyond this is dropped. */
    private static final long MAX_DEBT_NANOS = SECONDS.toNanos(2);

    private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(200);
    private static final long HIGH_SCHEDULING_DELAY_NANOS = MILLISECONDS.toNanos(3);
    private static final long HIGH_SYNC_DELAY_NANOS = MILLISECONDS.toNanos(15);

    /** One sample counts as at most this multiple of its threshold, so that a single pause is not contention. */
    private static final double MAX_SAMPLE_LOAD = 4;

    private static final double GROWTH_FACTOR = 1.15;
    private static final double BACKOFF_FACTOR = 0.7;

    private final int coreCount;

    /** For each priority, the time at which its floor has paid for the bytes that it admitted. */
    @GuardedBy("this")
    private final long[] floorPaidAtNanos = new long[Work.values().length];

    @GuardedBy("this")
    private long paidAtNanos;

    @GuardedBy("this")
    private double bytesPerSecond;

    @GuardedBy("this")
    private long intervalStartNanos;

    @GuardedBy("this")
    private long intervalBytes;

    @GuardedBy("this")
    private double loadSum;

    @GuardedBy("this")
    private int sampleCount;

    public BackgroundBudget(int coreCount, long nowNanos) {
        this.coreCount = coreCount;
        bytesPerSecond = MAX_BYTES_PER_CORE_SECOND * coreCount;
        paidAtNanos = nowNanos - BURST_NANOS;
        intervalStartNanos = nowNanos;
        Arrays.fill(floorPaidAtNanos, nowNanos);
    }

    /** Returns 0 if {@code work} may proceed now, and otherwise the delay after which the caller should ask again. */
    public synchronized long getWaitNanos(Work work, long nowNanos) {
        return Math.max(0, Math.min(getBucketWaitNanos(work, nowNanos), floorPaidAtNanos[work.priority] - nowNanos));
    }

    /** Charges {@code work} that {@link #getWaitNanos} has admitted, either before it runs or once its size is known. */
    public synchronized void chargeBytes(Work work, long byteCount, long nowNanos) {
        int index = work.priority;
        if (getBucketWaitNanos(work, nowNanos) > 0 && floorPaidAtNanos[index] - nowNanos <= 0) {
            floorPaidAtNanos[index] =
                    addDebt(floorPaidAtNanos[index], byteCount, work.floorBytesPerCoreSecond * coreCount, nowNanos);
        } else {
            paidAtNanos = addDebt(paidAtNanos, byteCount, bytesPerSecond, nowNanos);
            intervalBytes += byteCount;
        }
    }

    /**
     * Records one sample of the node's signals.
     *
     * @param schedulingDelayNanos how much later than requested a sleeping thread has run
     * @param syncDelayNanos how long an entry of a local log has been waiting for the disk
     */
    public synchronized void recordDelays(long schedulingDelayNanos, long syncDelayNanos, long nowNanos) {
        double load = Math.max(
                (double) schedulingDelayNanos / HIGH_SCHEDULING_DELAY_NANOS,
                (double) syncDelayNanos / HIGH_SYNC_DELAY_NANOS);
        loadSum += Math.min(load, MAX_SAMPLE_LOAD);
        sampleCount++;
        long elapsedNanos = nowNanos - intervalStartNanos;
        if (elapsedNanos < INTERVAL_NANOS) {
            return;
        }
        // The backoff starts from the rate that was used, so that it takes effect at once however high the limit was.
        double rate = loadSum >= sampleCount
                ? BACKOFF_FACTOR * Math.min(bytesPerSecond, intervalBytes * 1e9 / elapsedNanos)
                : GROWTH_FACTOR * bytesPerSecond;
        bytesPerSecond = Doubles.constrainToRange(
                rate, MIN_BYTES_PER_CORE_SECOND * coreCount, MAX_BYTES_PER_CORE_SECOND * coreCount);
        intervalStartNanos = nowNanos;
        intervalBytes = 0;
        loadSum = 0;
        sampleCount = 0;
    }

    /** Returns the rate of the bucket. The floors are in addition to it. */
    public synchronized double getBytesPerSecond() {
        return bytesPerSecond;
    }

    @GuardedBy("this")
    private long getBucketWaitNanos(Work work, long nowNanos) {
        return paidAtNanos - nowNanos - work.getAllowedDebtNanos();
    }

    /** Returns the time at which a bucket that is paid at {@code paidAtNanos} has also paid for {@code byteCount}. */
    private static long addDebt(long paidAtNanos, long byteCount, double bytesPerSecond, long nowNanos) {
        long debtNanos = Math.min(MAX_DEBT_NANOS, Math.max(-BURST_NANOS, paidAtNanos - nowNanos));
        return nowNanos + debtNanos + (long) (byteCount * 1e9 / bytesPerSecond);
    }
}
