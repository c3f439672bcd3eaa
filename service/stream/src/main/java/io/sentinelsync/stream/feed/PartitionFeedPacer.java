package io.sentinelsync.stream.feed;

import com.google.common.primitives.Longs;
import java.time.Duration;

/**
 * Decides how long a storage node that has caught up waits before its next read. No confirmation waits for storage, so
 * a longer wait is acceptable and yields fewer, larger writes. The wait is shortened while a download waits for storage
 * to apply the log. No I/O or clock. Not thread-safe.
 */
final class PartitionFeedPacer {
    static final long MIN_INTERVAL_NANOS = Duration.ofMillis(120).toNanos();
    static final long MAX_INTERVAL_NANOS = Duration.ofMillis(360).toNanos();

    /** A larger batch saves little more, and delays the confirmations that share its network path. */
    static final int TARGET_BATCH_BYTES = 512 << 10;

    private long receivedIndex;
    private long receivedAtNanos;
    private long requestedIndex;
    private long intervalNanos = MIN_INTERVAL_NANOS;

    PartitionFeedPacer(long nowNanos) {
        receivedAtNanos = nowNanos;
    }

    void recordBatch(long lastIndex, int batchBytes, long nowNanos) {
        double nanosPerByte = (double) (nowNanos - receivedAtNanos) / Math.max(1, batchBytes);
        intervalNanos = Longs.constrainToRange(
                (long) (nanosPerByte * TARGET_BATCH_BYTES), MIN_INTERVAL_NANOS, MAX_INTERVAL_NANOS);
        receivedIndex = lastIndex;
        receivedAtNanos = nowNanos;
    }

    void requestIndex(long logIndex) {
        requestedIndex = Math.max(requestedIndex, logIndex);
    }

    /** Returns the time until the next read is due, which is negative if it is overdue. */
    long computeDelayNanos(long nowNanos) {
        return receivedAtNanos - nowNanos + (requestedIndex > receivedIndex ? MIN_INTERVAL_NANOS : intervalNanos);
    }
}
