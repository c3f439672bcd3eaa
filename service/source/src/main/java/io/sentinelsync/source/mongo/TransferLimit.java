package io.sentinelsync.source.mongo;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sentinelsync.core.Bytes;
import java.time.Duration;
import java.util.List;

/**
 * Limits the batchSize of successive cursors after a large reply took long to arrive. The caller takes such a reply for silence
 * and reopens its cursor. With the same batchSize, the abandoned replies would fill a slow link. It also limits the replies that a
 * {@link GetMorePipeline} receives at once, because on such a link each delays the others. Thread-safe.
 */
final class TransferLimit {
    /** The time of a smaller reply comes from the server or the round trip, which a lower batchSize does not shorten. */
    private static final long MIN_LARGE_REPLY_BYTES = 1 << 20;

    static final int MAX_REPLY_COUNT = 6;

    private final long targetNanos;

    @GuardedBy("this")
    private int maxEventCount = Integer.MAX_VALUE;

    @GuardedBy("this")
    private int maxReplyCount = 1;

    @GuardedBy("this")
    private boolean hasReadAheadFailed;

    TransferLimit(Duration baseTimeout) {
        targetNanos = baseTimeout.toNanos() / 4;
    }

    synchronized int getMaxEventCount() {
        return maxEventCount;
    }

    synchronized int getMaxReplyCount() {
        return hasReadAheadFailed ? 1 : maxReplyCount;
    }

    /** Records the time from the first to the last byte of a reply. */
    synchronized void recordTransfer(long transferNanos) {
        maxReplyCount = transferNanos > 2 * targetNanos
                ? Math.max(1, maxReplyCount / 2)
                : Math.min(MAX_REPLY_COUNT, maxReplyCount + 1);
    }

    /** Ends the read-ahead until {@link #recordProgress}, so that a server which refuses it cannot make every cursor fail at the same event. */
    synchronized void recordReadAheadFailure() {
        hasReadAheadFailed = true;
    }

    /** Records a new sentinel event. */
    synchronized void recordProgress() {
        hasReadAheadFailed = false;
    }

    /** {@code elapsedNanos} can include the server's wait for the first event, which is at most {@code targetNanos}. */
    void recordBatch(List<Bytes> rawEvents, long elapsedNanos) {
        boolean isLarge = rawEvents.stream().mapToLong(Bytes::length).sum() >= MIN_LARGE_REPLY_BYTES;
        synchronized (this) {
            if (isLarge && elapsedNanos > 2 * targetNanos) {
                maxEventCount =
                        (int) Math.max(1, Math.min(maxEventCount, rawEvents.size() * targetNanos / elapsedNanos));
            } else if (rawEvents.size() >= maxEventCount && (!isLarge || elapsedNanos < targetNanos)) {
                maxEventCount *= 2;
            }
        }
    }
}
