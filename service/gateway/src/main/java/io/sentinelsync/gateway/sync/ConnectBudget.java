package io.sentinelsync.gateway.sync;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * Limits the connects that all rule sets of a node start at one tick. When a node fails, its clients reconnect at once.
 * Without this limit their reads would saturate every core, and each step of every confirmation would wait for one.
 * Thread-safe.
 */
public final class ConnectBudget {
    /** Takes about a quarter of a core, including the storage reads. journal/cost-of-reconnections.md has the profile. */
    static final int CONNECTS_PER_CORE_AND_TICK = 50;

    private final int connectsPerTick;
    private final AtomicInteger availableCount = new AtomicInteger();

    public ConnectBudget(int coreCount) {
        connectsPerTick = coreCount * CONNECTS_PER_CORE_AND_TICK;
    }

    /** Must be called just before {@link RuleSetActor#onTimer}. */
    public void onTimer() {
        availableCount.set(connectsPerTick);
    }

    /**
     * Returns how many of {@code requestedCount} connects may start. The first caller can take the whole budget, because
     * only connects of the same rule set share their reads.
     */
    int takeConnects(int requestedCount) {
        return Math.min(requestedCount, availableCount.getAndUpdate(count -> Math.max(0, count - requestedCount)));
    }
}
