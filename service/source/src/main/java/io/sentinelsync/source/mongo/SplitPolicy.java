package io.sentinelsync.source.mongo;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.errorprone.annotations.concurrent.GuardedBy;

/**
 * Decides whether a shared cursor is {@linkplain SplitEventReader split}. That costs the source more CPU time per write, so
 * it lasts only while one server thread is not enough. Thread-safe.
 */
final class SplitPolicy {
    /** A cursor that keeps up gets the writes of one round trip in each reply, which are fewer than this. */
    private static final int BACKLOG_EVENT_COUNT = 500;

    private static final long SPLIT_WINDOW_NANOS = SECONDS.toNanos(2);

    /** Outlasts a stall of the source, which a backlog follows. */
    private static final long JOIN_WINDOW_NANOS = SECONDS.toNanos(20);

    /** During a backlog, mongos sends empty replies while it waits for a source shard's next batch, which took up to 0.8 s. */
    private static final long MAX_ROUTER_GAP_NANOS = SECONDS.toNanos(2);

    @GuardedBy("this")
    private boolean isSharded;

    @GuardedBy("this")
    private long lastEventNanos;

    /** The events per nanosecond that the unsplit cursor delivered during its backlog, or 0 while it is not split. */
    @GuardedBy("this")
    private double unsplitRate;

    @GuardedBy("this")
    private long windowStartNanos;

    @GuardedBy("this")
    private long windowEventCount;

    @GuardedBy("this")
    private boolean isLagging;

    synchronized void markSharded() {
        isSharded = true;
    }

    synchronized boolean isSplit() {
        return unsplitRate > 0;
    }

    /** Returns whether the cursor that opens now is split. Parts with no token would start at different events. */
    synchronized boolean beginCursor(boolean hasToken, long nowNanos) {
        unsplitRate = hasToken ? unsplitRate : 0;
        startWindow(nowNanos);
        return isSplit();
    }

    /** Splits after a window of nothing but large batches. */
    synchronized void recordBatch(int eventCount, boolean hasFurtherEvents, long nowNanos) {
        if (eventCount > 0) {
            lastEventNanos = nowNanos;
        } else if (isSharded && windowEventCount > 0 && nowNanos - lastEventNanos < MAX_ROUTER_GAP_NANOS) {
            return;
        }
        isLagging = hasFurtherEvents;
        windowEventCount += eventCount;
        if (!isSplit() && eventCount < BACKLOG_EVENT_COUNT) {
            startWindow(nowNanos);
        } else if (!isSplit() && nowNanos - windowStartNanos >= SPLIT_WINDOW_NANOS) {
            unsplitRate = computeRate(nowNanos);
            startWindow(nowNanos);
        }
    }

    /**
     * Records a new sentinel event, and joins after a window with under half of the unsplit rate. At any other time, the next
     * cursor would repeat the backlog since the last sentinel event, and split again. A source that has slowed down delivers few events too, so a cursor that still lags stays split.
     */
    synchronized void recordProgress(long nowNanos) {
        if (isSplit() && nowNanos - windowStartNanos >= JOIN_WINDOW_NANOS) {
            if (!isLagging && computeRate(nowNanos) < unsplitRate / 2) {
                unsplitRate = 0;
            }
            startWindow(nowNanos);
        }
    }

    @GuardedBy("this")
    private double computeRate(long nowNanos) {
        return (double) windowEventCount / (nowNanos - windowStartNanos);
    }

    @GuardedBy("this")
    private void startWindow(long nowNanos) {
        windowStartNanos = nowNanos;
        windowEventCount = 0;
    }
}
