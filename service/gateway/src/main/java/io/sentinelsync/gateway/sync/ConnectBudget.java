package io.sentinelsync.gateway.sync;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.primitives.Ints;
import com.google.errorprone.annotations.concurrent.GuardedBy;

/**
 * Limits the connects that all rule sets of a node start at one tick. When a node fails, its clients reconnect at once.
 * Without this limit their reads would saturate every core, and each step of every confirmation would wait for one.
 *
 * <p>The limit follows the machine's spare capacity. It grows while connects use it up and ticks are punctual, and halves at a late
 * tick, which shows that threads wait for a core. journal/gateway/cost-of-reconnections.md has the measurements.
 * Thread-safe.
 */
public final class ConnectBudget {
    static final int MIN_CONNECTS_PER_CORE_AND_TICK = 1;

    /** Takes half a core or more, including the storage reads. */
    static final int MAX_CONNECTS_PER_CORE_AND_TICK = 50;

    /** A confirmation passes about twelve threads, each of which waits about as long as the tick. */
    static final long MAX_TICK_DELAY_NANOS = MILLISECONDS.toNanos(3);

    private final int coreCount;

    @GuardedBy("this")
    private int connectsPerTick;

    @GuardedBy("this")
    private int availableCount;

    public ConnectBudget(int coreCount) {
        this.coreCount = coreCount;
    }

    /** Must be called just before {@link RuleSetActor#onTimer}, with the time by which this tick is late. */
    public synchronized void onTimer(long delayNanos) {
        int nextCount;
        if (delayNanos > MAX_TICK_DELAY_NANOS) {
            nextCount = connectsPerTick / 2;
        } else if (availableCount == 0) {
            nextCount = connectsPerTick + 1 + connectsPerTick / 4;
        } else {
            // Capacity that was spare in the past says little about the next failure.
            nextCount = connectsPerTick - 1;
        }
        connectsPerTick = Ints.constrainToRange(
                nextCount, coreCount * MIN_CONNECTS_PER_CORE_AND_TICK, coreCount * MAX_CONNECTS_PER_CORE_AND_TICK);
        availableCount = connectsPerTick;
    }

    /**
     * Returns how many of {@code requestedCount} connects may start. The first caller can take the whole budget, because
     * only connects of the same rule set share their reads.
     */
    synchronized int takeConnects(int requestedCount) {
        int takenCount = Math.min(requestedCount, availableCount);
        availableCount -= takenCount;
        return takenCount;
    }
}
