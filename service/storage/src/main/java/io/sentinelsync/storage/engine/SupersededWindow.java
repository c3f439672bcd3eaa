package io.sentinelsync.storage.engine;

import com.google.common.primitives.ImmutableLongArray;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * The first superseding operation of each PUT in a range of one bucket's operation IDs. A bucket's history does not change, so
 * one scan serves the pages of all clients in that range, at any read point. Immutable.
 */
final class SupersededWindow {
    private static final long NOT_SUPERSEDED = Long.MAX_VALUE;

    private final long afterOpId;
    private final long lastOpId;
    private final long scannedOpId;
    private final long compactedOpId;
    private final SnapshotSpan sweptSpan;
    private final long[] putOpIds;
    private final long[] supersederOpIds;

    /** Covers up to {@code maxEntryCount} PUTs of {@code view} above {@code afterOpId}, and scans the later unswept ones. */
    SupersededWindow(BucketView view, long afterOpId, int maxEntryCount) {
        this.afterOpId = afterOpId;
        scannedOpId = view.throughOpId();
        compactedOpId = view.head().compactedOpId;
        sweptSpan = view.head().sweptSpan;
        // The index of each row's last PUT in the window, until an operation supersedes it.
        Map<RowHash, Integer> putIndexes = new HashMap<>();
        var opIds = ImmutableLongArray.builder();
        var superseders = new long[maxEntryCount];
        Arrays.fill(superseders, NOT_SUPERSEDED);
        int[] putCount = {0};
        view.visitEntries(afterOpId, entry -> {
            recordSuperseder(entry, putIndexes, superseders);
            if (!entry.isRemove()) {
                putIndexes.put(entry.rowHash(), putCount[0]++);
                opIds.add(entry.opId());
            }
            return putCount[0] < maxEntryCount;
        });
        putOpIds = opIds.build().toArray();
        lastOpId = putOpIds.length == maxEntryCount ? putOpIds[maxEntryCount - 1] : scannedOpId;
        view.visitEntries(Math.max(lastOpId, view.head().sweptOpId), entry -> {
            recordSuperseder(entry, putIndexes, superseders);
            return !putIndexes.isEmpty();
        });
        supersederOpIds = Arrays.copyOf(superseders, putOpIds.length);
    }

    private static void recordSuperseder(IndexEntry entry, Map<RowHash, Integer> putIndexes, long[] superseders) {
        Integer index = putIndexes.remove(entry.rowHash());
        if (index != null) {
            superseders[index] = entry.opId();
        }
    }

    /**
     * Returns whether {@link #isSuperseded} holds for the PUTs from {@code firstPageOpId} through {@code lastPageOpId}. The scan
     * did not see what a sweep had deleted, so it does not describe a read point below that sweep.
     */
    boolean coversPage(long firstPageOpId, long lastPageOpId, long readOpId) {
        return afterOpId < firstPageOpId
                && lastPageOpId <= lastOpId
                && compactedOpId <= readOpId
                && !sweptSpan.isDividedBy(readOpId);
    }

    /** Returns the ID through which the window has all superseding operations. */
    long getScannedOpId() {
        return scannedOpId;
    }

    /** Returns whether a scanned operation up to {@code readOpId} supersedes the PUT with {@code putOpId}. */
    boolean isSuperseded(long putOpId, long readOpId) {
        int index = Arrays.binarySearch(putOpIds, putOpId);
        // The reader's view can be older than the scan's, from which a sweep had already deleted the superseded PUT.
        return index < 0 || supersederOpIds[index] <= readOpId;
    }

    int estimateSize() {
        return 2 * Long.BYTES * putOpIds.length;
    }
}
