package io.sentinelsync.ingest.protocol;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.sentinelsync.core.ServiceException;
import io.sentinelsync.source.SourceError;

/**
 * Tells a reader whose source is slow from one that is stuck or cut off. Other cursors replace only the second kind,
 * because each of them would make a slow source slower. Not thread-safe.
 */
final class ReaderLiveness {
    /** Allows two read timeouts with their reopens, and leaves most of the source's retention to other cursors. */
    private static final long STUCK_TIMEOUT_NANOS = SECONDS.toNanos(5);

    /** Since when the reader has expected events and received no new ones. It is in the future on an idle source. */
    private long waitingSinceNanos;

    // Since the last new sentinel event.
    private long cursorEventCount;
    private long maxEventCount;
    private boolean isRefused;

    ReaderLiveness(long nowNanos) {
        waitingSinceNanos = nowNanos;
    }

    boolean isLive(long nowNanos) {
        return !isRefused && nowNanos - waitingSinceNanos < STUCK_TIMEOUT_NANOS;
    }

    /** Records that a sentinel event is due now, because a stream waits for its barrier. */
    void expectSentinel(long nowNanos) {
        if (waitingSinceNanos - nowNanos > 0) {
            waitingSinceNanos = nowNanos;
        }
    }

    /** Records a sentinel event that the reader has not seen before. The next one is due at {@code nextDueNanos}. */
    void recordNewSentinel(long nextDueNanos) {
        waitingSinceNanos = nextDueNanos;
        cursorEventCount = 0;
        maxEventCount = 0;
        isRefused = false;
    }

    /**
     * Records a batch with no new sentinel event. An {@code eventCount} of 0 means that the source skipped other writes.
     * A reopened cursor first repeats events, which is no progress: the source may fail at the same event every time.
     */
    void recordBatch(int eventCount, long nowNanos) {
        cursorEventCount += eventCount;
        if ((eventCount == 0 || cursorEventCount > maxEventCount) && nowNanos - waitingSinceNanos > 0) {
            waitingSinceNanos = nowNanos;
        }
        maxEventCount = Math.max(maxEventCount, cursorEventCount);
    }

    void recordReopen() {
        cursorEventCount = 0;
    }

    /** A timeout can come from a slow source. Any other failure shows that the source does not serve this reader. */
    void recordFailure(ServiceException failure, long nowNanos) {
        expectSentinel(nowNanos);
        isRefused = !ServiceException.hasCode(failure, SourceError.SOURCE_TIMEOUT);
    }
}
