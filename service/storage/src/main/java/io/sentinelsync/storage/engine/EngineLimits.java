package io.sentinelsync.storage.engine;

/**
 * Sizes that bound the memory and duration of each step. Tests use small values to reach every path with few operations.
 *
 * @param tailEntryCount the tail length from which a bucket is sealed
 * @param segmentEntryCount the maximum length of a segment or history chunk
 * @param pageEntryCount the entries that a page or a sweep's transaction examines
 * @param sweepRowCount the distinct rows that a sweep holds in memory
 * @param packBytes the size of a pack, all of which is decompressed to read one payload
 * @param extentBytes the size at which an extent of new packs is closed
 */
public record EngineLimits(
        int tailEntryCount,
        int segmentEntryCount,
        int pageEntryCount,
        int sweepRowCount,
        int packBytes,
        long extentBytes) {
    public static final EngineLimits DEFAULT = new EngineLimits(128, 512, 2048, 200_000, 8 << 10, 8 << 20);

    /** Returns how many unswept entries after a page are searched for superseding operations without a {@link SupersededWindow}. */
    int getLookaheadEntryCount() {
        return 16 * pageEntryCount;
    }
}
