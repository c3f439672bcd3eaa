package io.sentinelsync.control.migration;

import io.sentinelsync.core.DiskBudget;
import java.util.List;
import java.util.Optional;
import java.util.function.DoubleSupplier;

/** Judges what a staged deployment would cost the disks and the clients. No I/O. */
final class StagingCosts {
    private static final int COPY_COUNT = 3;

    /** The time for which a paced migration may send as much as the switch sends at once. */
    private static final int COMPARED_MIGRATION_SECONDS = 60;

    private StagingCosts() {}

    /**
     * Describes a node that lacks its share of {@code rowBytes}. It must keep twice its reserve, because a stream whose disks are
     * in their reserve stalls, and could then not remove the staged rows.
     */
    static Optional<String> findDiskShortage(List<ClusterResources.Disk> disks, long rowBytes) {
        long shareBytes = rowBytes * COPY_COUNT / Math.max(COPY_COUNT, disks.size());
        for (ClusterResources.Disk disk : disks) {
            long requiredBytes = shareBytes + 2 * DiskBudget.computeReserveBytes(disk.totalBytes());
            if (disk.freeBytes() < requiredBytes) {
                return Optional.of("The disk of node %s has freeBytes=%d, and staging needs requiredBytes=%d there."
                        .formatted(disk.nodeId(), disk.freeBytes(), requiredBytes));
            }
        }
        return Optional.empty();
    }

    /**
     * Returns a recommendation of a paced migration, or an empty string.
     *
     * @param newShare returns the part of all clients' rows that is in new buckets; called only if many clients are connected
     */
    static String formatPaceAdvice(long connectionCount, DoubleSupplier newShare) {
        double maxSliceCount = Migration.Pace.CLIENTS_PER_SECOND * COMPARED_MIGRATION_SECONDS;
        if (connectionCount <= maxSliceCount || connectionCount * newShare.getAsDouble() <= maxSliceCount) {
            return "";
        }
        return " At the switch, connectionCount=%d clients download the new buckets at once, which can be more than a migration sends in a minute. To spread that load, deploy with --migrate-over %ds instead."
                .formatted(connectionCount, (long) Math.ceil(connectionCount / Migration.Pace.CLIENTS_PER_SECOND));
    }
}
