package io.sentinelsync.storage.engine;

import java.util.Arrays;

/**
 * Tracks the writes to bucket heads in fixed memory, so that a store can tell that a head is unchanged, or that its
 * tail is short, without reading it. Such a read merges the bucket's records from every sorted run, and costs as much
 * as ten appends. Buckets share slots by hash. The caller holds the store's write lock.
 */
final class HeadWriteTracker {
    private static final int WRITE_SLOT_COUNT = 1 << 13;
    private static final int APPEND_SLOT_COUNT = 1 << 16;

    /** For each slot, the {@link #writeCount} after the last write to one of its buckets. */
    private final long[] lastWriteNumbers = new long[WRITE_SLOT_COUNT];

    private final short[] appendCounts = new short[APPEND_SLOT_COUNT];
    private final int tailEntryCount;
    private long writeCount;

    HeadWriteTracker(int tailEntryCount) {
        this.tailEntryCount = Math.min(tailEntryCount, Short.MAX_VALUE);
    }

    long getWriteCount() {
        return writeCount;
    }

    /** Returns true only if the head has not been written since {@link #getWriteCount} returned {@code earlierCount}. */
    boolean isUnchangedSince(BucketKeys keys, long earlierCount) {
        return lastWriteNumbers[keys.getNameHash() & (WRITE_SLOT_COUNT - 1)] <= earlierCount;
    }

    void recordWrite(BucketKeys keys) {
        lastWriteNumbers[keys.getNameHash() & (WRITE_SLOT_COUNT - 1)] = ++writeCount;
    }

    /**
     * Returns whether the caller should check the length of the bucket's tail. That is the case once for every {@code
     * tailEntryCount} entries of a slot, so the buckets of a slot are checked in proportion to their writes.
     */
    boolean recordAppend(BucketKeys keys, int entryCount) {
        recordWrite(keys);
        int slot = keys.getNameHash() & (APPEND_SLOT_COUNT - 1);
        int appendCount = appendCounts[slot] + entryCount;
        boolean isCheckDue = appendCount >= tailEntryCount;
        appendCounts[slot] = (short) (isCheckDue ? 0 : appendCount);
        return isCheckDue;
    }

    /** Reports that a compaction pass has checked every tail. Most buckets get too few entries for a check between two. */
    void resetAppendCounts() {
        Arrays.fill(appendCounts, (short) 0);
    }
}
