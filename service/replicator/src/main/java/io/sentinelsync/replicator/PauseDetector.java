package io.sentinelsync.replicator;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Tells a periodic task that its process has just resumed from a pause. Everything that the process last heard from
 * other nodes is then as old as the pause, so without this detector all of them would appear to be behind. No I/O or
 * clock. Not thread-safe.
 */
public final class PauseDetector {
    private static final long MIN_PAUSE_NANOS = SECONDS.toNanos(1);

    /** Covers a failure detector's round, storage's progress reports and the step-down of a deposed leader. */
    private static final long SETTLE_NANOS = SECONDS.toNanos(2);

    private static final int MAX_CONSECUTIVE_PAUSE_COUNT = 4;

    private long lastRunNanos;
    private long resumedAtNanos;
    private int pauseCount;

    /** Starts as if after a pause, because a pause of the whole cluster often ends with an election. */
    public PauseDetector(long nowNanos) {
        resumedAtNanos = nowNanos;
        pauseCount = 1;
        lastRunNanos = nowNanos;
    }

    /** Only a limited number of pauses in a row extend the wait, so a task that is always late still sees a real stall. */
    public boolean checkViewStale(long nowNanos) {
        if (nowNanos - lastRunNanos >= MIN_PAUSE_NANOS) {
            pauseCount++;
            resumedAtNanos = nowNanos;
        }
        if (pauseCount > MAX_CONSECUTIVE_PAUSE_COUNT || nowNanos - resumedAtNanos >= SETTLE_NANOS) {
            pauseCount = 0;
        }
        lastRunNanos = nowNanos;
        return pauseCount > 0;
    }
}
