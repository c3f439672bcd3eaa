package io.sentinelsync.storage.engine;

/**
 * Sizes that bound the memory and duration of each step. Tests use small values to reach every path with few operations.
 *
 * @param tailEntryCount the tail length from which a bucket is sealed
 * @param segmentEntryCount the maximum length of a segment or history chunk
 * @param pageEntryCount the entries that a page or a sweep's transaction examines
 * @param sweepRowCount the distinct rows that a sweep holds in memory
 */
public record EngineLimits(int tailEntryCount, int segmentEntryCount, int pageEntryCount, int sweepRowCount) {
    public static final EngineLimits DEFAULT = new EngineLimits(128, 512, 2048, 200_000);
}
