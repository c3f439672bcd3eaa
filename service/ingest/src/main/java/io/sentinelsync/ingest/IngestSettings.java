package io.sentinelsync.ingest;

import static com.google.common.base.Preconditions.checkArgument;

import io.sentinelsync.core.DiskBudget;
import java.nio.file.Path;

/**
 * The configuration of one node's spool.
 *
 * @param directory holds the spool, and nothing else
 * @param database the source database, against which rules are compiled
 * @param diskPercent the share of the file system that the spool may fill for streams that are behind
 */
public record IngestSettings(Path directory, String database, double diskPercent) {
    public IngestSettings {
        checkArgument(
                diskPercent > 0 && diskPercent <= 90, "diskPercent=%s must be above 0 and at most 90.", diskPercent);
    }

    /**
     * Returns the spool's size limit. A full disk stops the node, so the spool also leaves a part of {@code
     * spaceBytes}, the result of {@link DiskBudget#computeSpoolSpaceBytes}.
     *
     * <p>Streams stall below the disk reserve and then consume no backlog, so the spool leaves the free space at which that
     * stall ends. It may still keep its share of half of the reserve, for the streams that other files have stalled.
     */
    public long computeMaxBytes(long diskBytes, long spaceBytes) {
        double share = Math.max(0.5, diskPercent / 100);
        long maxBytes = (long) Math.min((double) diskBytes * diskPercent / 100, (double) spaceBytes * share);
        long halfReserveBytes = DiskBudget.computeReserveBytes(diskBytes) / 2;
        long spareBytes = spaceBytes - DiskBudget.computeRecoveryBytes(diskBytes) + halfReserveBytes;
        return Math.min(maxBytes, Math.max(spareBytes, (long) ((double) halfReserveBytes * share)));
    }

    public static IngestSettings createDefault(Path directory, String database) {
        return new IngestSettings(directory, database, 20);
    }
}
