package io.sentinelsync.gateway.sync;

/**
 * Decides at which ticks failed storage reads are repeated. The first retry follows at the next tick. While reads keep failing,
 * the interval doubles up to a second, so that the retries do not keep an overloaded storage node overloaded. Not thread-safe.
 */
final class ReadRetryTimer {
    private static final int MAX_INTERVAL_TICKS = 10;

    private int intervalTicks = 1;
    private long ticksSinceRetry;

    /** Advances by one tick, and returns whether the failed reads are due. */
    boolean advanceTick(boolean hasFailedReads) {
        ticksSinceRetry++;
        if (!hasFailedReads && ticksSinceRetry > MAX_INTERVAL_TICKS) {
            intervalTicks = 1;
        }
        if (!hasFailedReads || ticksSinceRetry < intervalTicks) {
            return false;
        }
        ticksSinceRetry = 0;
        intervalTicks = Math.min(MAX_INTERVAL_TICKS, 2 * intervalTicks);
        return true;
    }
}
