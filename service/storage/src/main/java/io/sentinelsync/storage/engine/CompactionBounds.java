package io.sentinelsync.storage.engine;

/**
 * What a replica may discard.
 *
 * @param horizonOpId a published checkpoint; an operation may be dropped if its superseder is at or below it
 * @param floorOpId resume data up to this ID may be dropped, and no page contains it
 */
public record CompactionBounds(long horizonOpId, long floorOpId) {
    public static final CompactionBounds NONE = new CompactionBounds(0, 0);

    /** Returns the ID through which history chunks can be deleted, which requires a sweep through that ID. */
    long getExpiryOpId() {
        return Math.min(horizonOpId, floorOpId);
    }
}
