package io.sentinelsync.core;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Divides the free space of a node's data disk among its logs, its storage and its spool, and says when they must stop
 * growing. A failed write stops the node, so they stop while a reserve is left for flushes, purges and the metadata. It
 * has no I/O. One thread records the space, and any thread reads.
 */
public final class DiskBudget {
    private static final long MAX_RESERVE_BYTES = 2L << 30;

    /** Exceeds one request of a log's leader and the preallocation of a segment. */
    private static final long MIN_FREE_BYTES = 2 << 20;

    private final AtomicLong writtenBytes = new AtomicLong();
    private long writtenBytesAtLastSample;

    /** The part of {@link #writtenBytes} that {@link #freeBytes} reflects. It lags by one sample, because writes are queued. */
    private volatile long measuredWrittenBytes;

    private volatile long totalBytes = Long.MAX_VALUE;
    private volatile long freeBytes = Long.MAX_VALUE;
    private volatile boolean isLow;
    private volatile boolean isExhausted;

    /** Returns the free space below which a disk of {@code totalBytes} is low. */
    public static long computeReserveBytes(long totalBytes) {
        return Math.min(MAX_RESERVE_BYTES, totalBytes / 8);
    }

    /** Returns the free space at which a low disk of {@code totalBytes} stops being low. */
    public static long computeRecoveryBytes(long totalBytes) {
        long reserveBytes = computeReserveBytes(totalBytes);
        return reserveBytes + reserveBytes / 4;
    }

    /** Each state ends a quarter of the reserve above its threshold, so that the files of one flush do not toggle it. */
    public void recordSpace(long newTotalBytes, long newFreeBytes) {
        totalBytes = newTotalBytes;
        freeBytes = newFreeBytes;
        long reserveBytes = computeReserveBytes(newTotalBytes);
        isLow = newFreeBytes < (isLow ? computeRecoveryBytes(newTotalBytes) : reserveBytes);
        isExhausted = newFreeBytes < reserveBytes / 2 + (isExhausted ? reserveBytes / 4 : 0);
        measuredWrittenBytes = writtenBytesAtLastSample;
        writtenBytesAtLastSample = writtenBytes.get();
    }

    /** Reports that a log or a flush of storage is about to write {@code byteCount} bytes. Any thread may call it. */
    public void recordWrite(long byteCount) {
        writtenBytes.addAndGet(byteCount);
    }

    /** Returns whether a log or a store may accept entries. One that catches up can write more than the reserve between two samples. */
    public boolean admitsWrites() {
        long unmeasuredBytes = writtenBytes.get() - measuredWrittenBytes;
        return !isExhausted && unmeasuredBytes <= getSpareBytes();
    }

    /**
     * Returns whether a log whose entries lead to its deletion may write more, after it has written {@code usedBytes} although
     * {@link #admitsWrites} was false.
     */
    public boolean admitsReserveWrites(long usedBytes) {
        return usedBytes < (freeBytes - MIN_FREE_BYTES) / 4;
    }

    /** Returns whether the node has begun to use its reserve. It then leads no stream if another can, and copies no partition. */
    public boolean isLow() {
        return isLow;
    }

    /** Returns whether half of the reserve is used. The node then accepts no entry for a stream's log or storage. */
    public boolean isExhausted() {
        return isExhausted;
    }

    /** Returns the free space that a compaction may take while it runs. */
    public long getSpareBytes() {
        return Math.max(0, freeBytes - computeReserveBytes(totalBytes) / 2);
    }

    /** Returns the most log that one stream keeps for its readers, however much of the disk is free. */
    public long getMaxLogBytes() {
        return totalBytes / 16;
    }

    /**
     * Returns how much each of {@code logCount} logs may keep for nodes that are behind. The logs reduce the free space, so
     * together they settle at a third of the space above the reserve that other files leave.
     */
    public long getLogShareBytes(int logCount) {
        return Math.max(0, freeBytes - computeReserveBytes(totalBytes)) / (2L * Math.max(1, logCount));
    }

    /**
     * Returns how many applied bytes each of {@code storeCount} stores may leave unflushed. Their flushes then take at most a
     * quarter of the free space.
     */
    public long getMaxUnflushedBytes(int storeCount) {
        return freeBytes / (4L * Math.max(1, storeCount));
    }

    /** Returns the space of which a spool of {@code spoolBytes} takes its share. It excludes half of the reserve. */
    public static long computeSpoolSpaceBytes(long totalBytes, long freeBytes, long spoolBytes) {
        return Math.max(0, spoolBytes + freeBytes - computeReserveBytes(totalBytes) / 2);
    }
}
