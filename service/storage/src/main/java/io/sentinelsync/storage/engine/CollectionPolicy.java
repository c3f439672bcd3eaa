package io.sentinelsync.storage.engine;

import java.util.List;
import java.util.function.Predicate;

/** Decides which extents have enough deleted payloads to be worth rewriting by {@link PackCollector}. */
final class CollectionPolicy {
    /** A lower share saves disk and costs CPU; the journal entry on the cost of storage has the figures. */
    private static final double MAX_GARBAGE_SHARE = 0.25;

    /** A collection reads at most this fraction of all packs, and at most this many full extents. */
    private static final int JOB_SIZE_FACTOR = 16;

    private CollectionPolicy() {}

    /**
     * Returns adjacent extents, or none while the garbage is within its budget.
     *
     * @param extents in ID order, which puts the relocated ones first
     * @param unpackedBytes the size of the other payloads, half of which adds to the budget
     */
    static List<Extent> selectExtents(List<Extent> extents, long unpackedBytes, EngineLimits limits) {
        long totalBytes = extents.stream().mapToLong(Extent::totalBytes).sum();
        long garbageBytes = extents.stream().mapToLong(Extent::garbageBytes).sum();
        if (garbageBytes <= limits.extentBytes() / JOB_SIZE_FACTOR
                || garbageBytes <= MAX_GARBAGE_SHARE * (totalBytes + unpackedBytes / 2.0)) {
            return List.of();
        }
        long jobBytes = Math.max(
                limits.extentBytes(), Math.min(totalBytes / JOB_SIZE_FACTOR, JOB_SIZE_FACTOR * limits.extentBytes()));
        int relocatedCount = (int) extents.stream().filter(Extent::relocated).count();
        int start = findBestStart(extents, relocatedCount);
        int end = start + 1;
        long selectedBytes = extents.get(start).totalBytes();
        double minShare = 0.9 * extents.get(start).getGarbageShare();
        // Small neighbors are included so that the number of extents and files stays bounded.
        Predicate<Extent> isWorthMerging =
                extent -> extent.getLiveBytes() <= jobBytes / 8 || extent.getGarbageShare() >= minShare;
        boolean collectsNewPacks = start == relocatedCount;
        while (end < extents.size()
                && selectedBytes < jobBytes
                && (collectsNewPacks || (end < relocatedCount && isWorthMerging.test(extents.get(end))))) {
            selectedBytes += extents.get(end++).totalBytes();
        }
        if (start > 0 && extents.get(start - 1).getLiveBytes() <= jobBytes / 8) {
            start--;
        }
        return extents.subList(start, end);
    }

    /** New extents share blob files, so they are collected oldest first, and rated by the best share of any prefix. */
    private static int findBestStart(List<Extent> extents, int relocatedCount) {
        int bestIndex = 0;
        double bestShare = -1;
        var prefix = new Extent(0, 0, 0, false);
        for (int index = 0; index < extents.size(); index++) {
            Extent extent = extents.get(index);
            if (!extent.relocated()) {
                prefix = prefix.plusPayloads(extent.totalBytes()).plusGarbage(extent.garbageBytes());
            }
            double share = (extent.relocated() ? extent : prefix).getGarbageShare();
            if (share > bestShare) {
                bestShare = share;
                bestIndex = Math.min(index, relocatedCount);
            }
        }
        return bestIndex;
    }
}
