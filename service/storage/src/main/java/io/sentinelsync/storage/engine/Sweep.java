package io.sentinelsync.storage.engine;

/** Selects the entries that a run of unswept operations makes obsolete, and records the progress in the head. */
final class Sweep {
    private final Superseders superseders = new Superseders();
    private final long sweptOpId;
    private final long compactedOpId;
    private final long horizonOpId;
    private EntryTotals newlyCompacted = EntryTotals.ZERO;
    private boolean truncated;

    Sweep(BucketHead head, long horizonOpId) {
        sweptOpId = head.sweptOpId;
        compactedOpId = head.compactedOpId;
        // An interrupted sweep, here or on the source of a copy, can have used a higher horizon.
        this.horizonOpId = Math.max(horizonOpId, compactedOpId);
    }

    long getHorizonOpId() {
        return horizonOpId;
    }

    /** Takes the bucket's entries in ID order. */
    void addEntry(IndexEntry entry) {
        if (entry.opId() > sweptOpId && entry.opId() <= horizonOpId) {
            superseders.addEntry(entry);
            if (entry.opId() > compactedOpId) {
                newlyCompacted = newlyCompacted.plus(new EntryTotals(1, entry.payloadBytes()));
            }
        }
    }

    /** Adds {@code entry} and returns false once the sweep holds {@code maxRowCount} rows, which ends it there. */
    boolean addEntryWithLimit(IndexEntry entry, int maxRowCount) {
        addEntry(entry);
        truncated = superseders.getRowCount() >= maxRowCount;
        return !truncated;
    }

    /** Returns whether entries below the horizon can remain for another sweep. */
    boolean isTruncated() {
        return truncated;
    }

    long getThroughOpId() {
        return truncated ? superseders.getLastOpId() : Math.max(compactedOpId, superseders.getLastOpId());
    }

    /** Entries must be deleted in ID order, so that a REMOVE outlives the PUTs that it supersedes. */
    boolean isObsolete(IndexEntry entry) {
        return entry.isRemove() ? entry.opId() <= getThroughOpId() : superseders.isSuperseded(entry);
    }

    /** Must commit no later than the first deletion, so that reads below the sweep are refused (I8). */
    void markStarted(BucketHead head) {
        head.compactedOpId = Math.max(head.compactedOpId, getThroughOpId());
        head.unswept = head.unswept.minus(newlyCompacted);
        if (head.sweptSpan.throughOpId() <= head.compactedOpId) {
            head.sweptSpan = SnapshotSpan.NONE;
        }
    }

    void markFinished(BucketHead head) {
        head.sweptOpId = getThroughOpId();
    }
}
