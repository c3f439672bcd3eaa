package io.sentinelsync.storage.engine;

import java.util.List;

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
        // A head has room for only one span, so it must lose that of an earlier snapshot.
        if (head.sweptOpId < head.compactedOpId
                || (!head.sweptSpan.isEmpty() && head.sweptSpan.throughOpId() <= bounds.horizonOpId())) {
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

    /** A copy from another replica can be compacted beyond {@code span}. */
    static boolean allowsSpanSweep(BucketHead head, SnapshotSpan span) {
        return !span.isEmpty()
                && head.compactedOpId <= span.afterOpId()
                && head.sweptSpan.throughOpId() < span.throughOpId()
                && (head.sweptSpan.isEmpty() || head.sweptSpan.afterOpId() == span.afterOpId());
    }

    /** Each sweep of a span reads all of its entries again, so one is due only when the bucket has grown by half. */
    static boolean needsSpanSweep(BucketHead head, SnapshotSpan span) {
        if (!allowsSpanSweep(head, span)) {
            return false;
        }
        List<IndexEntry> tail = head.getTailThrough(span.throughOpId());
        long lastOpId =
                tail.isEmpty() ? head.sealed.opId() : tail.get(tail.size() - 1).opId();
        EntryTotals kept = head.sweptSpan.isEmpty() ? head.stored.minus(head.unswept) : head.storedAfterSpanSweep;
        EntryTotals added = head.stored.plus(EntryTotals.sumEntries(tail)).minus(kept);
        return lastOpId > Math.max(span.afterOpId(), head.sweptSpan.throughOpId())
                && (added.count() >= Math.max(SMALL_BUCKET_BATCH, kept.count() / 2)
                        || added.bytes() >= kept.bytes() / 2);
    }

    static boolean needsExpiry(BucketHead head, CompactionBounds bounds) {
        long expiryOpId = bounds.getExpiryOpId();
        return head.oldestChunkOpId == 0
                ? !head.getTailThrough(expiryOpId).isEmpty()
                : head.oldestChunkOpId <= expiryOpId;
    }
}
