package io.sentinelsync.ingest;

import static com.google.common.base.Preconditions.checkArgument;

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
     * availableBytes}, the free space plus its own files.
     */
    public long computeMaxBytes(long diskBytes, long availableBytes) {
        return (long) Math.min(
                (double) diskBytes * diskPercent / 100, (double) availableBytes * Math.max(0.5, diskPercent / 100));
    }

    public static IngestSettings createDefault(Path directory, String database) {
        return new IngestSettings(directory, database, 20);
    }
}
