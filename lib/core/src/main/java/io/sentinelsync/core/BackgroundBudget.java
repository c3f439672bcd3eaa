package io.sentinelsync.core;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.primitives.Doubles;
import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.EnumMap;
import java.util.Map;

/**
 * The rate at which one node scans the source and copies partitions. It has no I/O and no clock. Thread-safe.
 *
 * <p>The rate falls while this node's threads wait for a core or its logs wait for the disk, and otherwise grows. No signal
 * includes the source or another node, because less work on this node would not make those faster. Only work of a fixed size
 * may be charged: work that must keep up with the source's writes would never end at a lower rate than theirs.
 * journal/cluster/background-budget.md has the measurements.
 */
public final class BackgroundBudget {
    /** The period at which the node calls {@link #recordDelays} while the budget {@link #isInUse}. */
    public static final long SAMPLE_PERIOD_NANOS = MILLISECONDS.toNanos(20);

    /** The kinds of work. Each may use its own multiple of the rate, so none starves another. */
    public enum Work {
        RESNAPSHOT(2),
        /** Copies of storage partitions. */
        REPAIR(1.5),
        FIRST_SNAPSHOT(1);

        private final double weight;

        Work(double weight) {
            this.weight = weight;
        }
    }

    private static final double MIN_BYTES_PER_CORE_SECOND = 2e6;

    /** Several times what a core can scan, so that only contention that lasts for several intervals delays any work. */
    private static final double MAX_BYTES_PER_CORE_SECOND = 100e6;

    /** How much unused time carries over. It exceeds the period of the callers' timers. */
    private static final long MAX_CREDIT_NANOS = MILLISECONDS.toNanos(100);

    /** Concurrent requests can overdraw the budget. Debt beyond this is dropped. */
    private static final long MAX_DEBT_NANOS = SECONDS.toNanos(2);

    /** Work that the budget has admitted can still be in the logs' queues for this long. */
    private static final long IDLE_TIMEOUT_NANOS = SECONDS.toNanos(2);

    private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(200);
    private static final long HIGH_SCHEDULING_DELAY_NANOS = MILLISECONDS.toNanos(3);
    private static final long HIGH_SYNC_DELAY_NANOS = MILLISECONDS.toNanos(15);

    private static final double GROWTH_FACTOR = 1.15;
    private static final double BACKOFF_FACTOR = 0.7;

    private final int coreCount;

    /** For each kind of work, the time at which its rate has paid for the bytes that it was charged. */
    @GuardedBy("this")
    private final Map<Work, Long> paidAtNanos = new EnumMap<>(Work.class);

    @GuardedBy("this")
    private double bytesPerSecond;

    @GuardedBy("this")
    private long intervalStartNanos;

    /** The sum of the interval's loads, each minus 1. A load is a delay as a multiple of its threshold. */
    @GuardedBy("this")
    private double excessLoad;

    public BackgroundBudget(int coreCount, long nowNanos) {
        this.coreCount = coreCount;
        bytesPerSecond = MAX_BYTES_PER_CORE_SECOND * coreCount;
        intervalStartNanos = nowNanos;
    }

    /** Returns 0 if {@code work} may proceed now, and otherwise the delay after which the caller should ask again. */
    public synchronized long getWaitNanos(Work work, long nowNanos) {
        return Math.max(0, paidAtNanos.getOrDefault(work, nowNanos) - nowNanos);
    }

    /** Charges {@code work} that {@link #getWaitNanos} has admitted, either before it runs or once its size is known. */
    public synchronized void chargeBytes(Work work, long byteCount, long nowNanos) {
        long debtNanos = Longs.constrainToRange(
                paidAtNanos.getOrDefault(work, nowNanos) - nowNanos, -MAX_CREDIT_NANOS, MAX_DEBT_NANOS);
        paidAtNanos.put(work, nowNanos + debtNanos + (long) (byteCount * 1e9 / (work.weight * bytesPerSecond)));
    }

    /** Returns whether work has been charged recently. Otherwise it cannot be the cause of a delay. */
    public synchronized boolean isInUse(long nowNanos) {
        return paidAtNanos.values().stream().anyMatch(nanos -> nowNanos - nanos < IDLE_TIMEOUT_NANOS);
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
        excessLoad += load - 1;
        if (nowNanos - intervalStartNanos >= INTERVAL_NANOS) {
            double factor = excessLoad >= 0 && isInUse(nowNanos) ? BACKOFF_FACTOR : GROWTH_FACTOR;
            bytesPerSecond = Doubles.constrainToRange(
                    factor * bytesPerSecond,
                    MIN_BYTES_PER_CORE_SECOND * coreCount,
                    MAX_BYTES_PER_CORE_SECOND * coreCount);
            intervalStartNanos = nowNanos;
            excessLoad = 0;
        }
    }

    /** Returns the rate for first snapshots. */
    public synchronized double getBytesPerSecond() {
        return bytesPerSecond;
    }
}
