package io.sentinelsync.storage.engine;

/** Decides from a bucket's head which maintenance is worth its cost. */
final class CompactionPolicy {
    /** Amortizes the fixed cost of a sweep, which dominates in a small bucket. */
    private static final int SMALL_BUCKET_BATCH = 16;

    private CompactionPolicy() {}

    static boolean needsMaintenance(BucketHead head, CompactionBounds bounds, EngineLimits limits) {
        return needsSweep(head, bounds, limits)
                || needsExpiry(head, bounds)
                || hasLongTail(head, limits)
                || head.getTailThrough(bounds.horizonOpId()).size() >= limits.tailEntryCount() / 2;
    }

    static boolean hasLongTail(BucketHead head, EngineLimits limits) {
        return head.tail.size() >= limits.tailEntryCount();
    }

    /**
     * Each unswept operation supersedes at most one other, so their number and size estimate the superseded share. A
     * sweep is due at a fifth of the swept entries, or at half of them in a small bucket, or at half of their bytes.
     * It is also due once the unswept entries exceed a page's lookahead, because downloads then need a {@link SupersededWindow}.
     */
    static boolean needsSweep(BucketHead head, CompactionBounds bounds, EngineLimits limits) {
        if (head.sweptOpId >= bounds.horizonOpId()) {
            return false;
        }
        if (head.sweptOpId < head.compactedOpId) {
            return true;
        }
        EntryTotals swept = head.stored.minus(head.unswept);
        EntryTotals unswept = head.unswept.plus(EntryTotals.sumEntries(head.getTailThrough(bounds.horizonOpId())));
        long countThreshold = Math.max(swept.count() / 5, Math.min(SMALL_BUCKET_BATCH, swept.count() / 2));
        return unswept.count() > 0
                && (unswept.count() >= Math.min(countThreshold, limits.getLookaheadEntryCount())
                        || unswept.bytes() >= swept.bytes() / 2
                        || needsExpiry(head, bounds));
    }

    static boolean needsExpiry(BucketHead head, CompactionBounds bounds) {
        long expiryOpId = bounds.getExpiryOpId();
        return head.oldestChunkOpId == 0
                ? !head.getTailThrough(expiryOpId).isEmpty()
                : head.oldestChunkOpId <= expiryOpId;
    }
}
