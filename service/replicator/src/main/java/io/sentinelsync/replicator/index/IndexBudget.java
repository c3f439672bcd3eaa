package io.sentinelsync.replicator.index;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sentinelsync.core.MemoryBudget;
import java.util.function.IntSupplier;

/**
 * The heap that the document indexes of one node share, however many it has. Caches and write buffers follow an equal share. A key
 * filter cannot shrink, so its bits are reserved from one pool before it is built. Thread-safe.
 */
public final class IndexBudget {
    private static final int MAX_BATCH_BYTES = 2 << 20;

    /** A write-behind buffer takes up to this many batches, with its hash tables and unused capacity. */
    private static final int BATCHES_PER_BUFFER = 8;

    private final long heapBytes;
    private final IntSupplier indexCount;
    private final long maxFilterBits;

    @GuardedBy("this")
    private long freeFilterBits;

    public IndexBudget(long heapBytes, IntSupplier indexCount) {
        this.heapBytes = heapBytes;
        this.indexCount = indexCount;
        maxFilterBits = Byte.SIZE
                * (MemoryBudget.KEY_FILTER.computeBytes(heapBytes)
                        - (long) BATCHES_PER_BUFFER * computeBatchBytes(MemoryBudget.KEY_FILTER_COUNT));
        freeFilterBits = MemoryBudget.KEY_FILTER_COUNT * maxFilterBits;
    }

    long getLocationCacheBytes() {
        return MemoryBudget.LOCATION_CACHE.computeBytes(heapBytes) / Math.max(1, indexCount.getAsInt());
    }

    int getBatchBytes() {
        return computeBatchBytes(Math.max(MemoryBudget.KEY_FILTER_COUNT, indexCount.getAsInt()));
    }

    /** Returns the limit for the filters of one index, which keeps the first index from taking the whole pool. */
    long getMaxFilterBits() {
        return maxFilterBits;
    }

    /**
     * Replaces a reservation of {@code previousBits} by the largest free one from {@code minBits} to {@code maxBits}.
     *
     * @return its size, or 0 if the previous one stays
     */
    synchronized long replaceFilterBits(long previousBits, long minBits, long maxBits) {
        long bitCount = Math.min(maxBits, freeFilterBits + previousBits);
        if (bitCount < minBits) {
            return 0;
        }
        freeFilterBits += previousBits - bitCount;
        return bitCount;
    }

    synchronized void releaseFilterBits(long bitCount) {
        freeFilterBits += bitCount;
    }

    /** The buffers of {@code shareCount} indexes take at most a quarter of the budget. */
    private int computeBatchBytes(int shareCount) {
        long totalBytes = MemoryBudget.KEY_FILTER_COUNT * MemoryBudget.KEY_FILTER.computeBytes(heapBytes);
        return (int)
                (Math.min((long) MemoryBudget.KEY_FILTER_COUNT * MAX_BATCH_BYTES, totalBytes / 4 / BATCHES_PER_BUFFER)
                        / shareCount);
    }
}
