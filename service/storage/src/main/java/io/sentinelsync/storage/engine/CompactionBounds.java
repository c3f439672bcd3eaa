package io.sentinelsync.storage.engine;

/**
 * What a replica may discard.
 *
 * @param horizonOpId a published checkpoint; an operation may be dropped if its superseder is at or below it
 * @param floorOpId resume data up to this ID may be dropped, and no page contains it
 * @param snapshotSpan above the horizon; needs feature level 7 unless it is empty
 */
public record CompactionBounds(long horizonOpId, long floorOpId, SnapshotSpan snapshotSpan) {
    public static final CompactionBounds NONE = new CompactionBounds(0, 0);

    public CompactionBounds(long horizonOpId, long floorOpId) {
        this(horizonOpId, floorOpId, SnapshotSpan.NONE);
    }

    /** Returns the ID through which history chunks can be deleted, which requires a sweep through that ID. */
    long getExpiryOpId() {
        return Math.min(horizonOpId, floorOpId);
    }
}
