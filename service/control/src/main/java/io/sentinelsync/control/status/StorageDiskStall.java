package io.sentinelsync.control.status;

import io.sentinelsync.core.DiskBudget;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.replicator.ReplicatorError;
import io.sentinelsync.replicator.StreamStatus;
import io.sentinelsync.storage.placement.PartitionMap;
import java.util.List;
import java.util.Map;

/** Names full storage disks as the cause of a stream's wait for storage. A leader knows only the disks of its log's members. */
final class StorageDiskStall {
    private StorageDiskStall() {}

    /** Replaces STORAGE_LAGGING by DISK_FULL if every reachable copy of a partition is on a disk that is in its reserve. */
    static StreamStatus explainLag(StreamStatus status, PartitionMap partitions, Map<NodeId, NodeReport> reports) {
        if (!status.reasonCode().equals(ReplicatorError.STORAGE_LAGGING.name())) {
            return status;
        }
        List<NodeId> fullNodes = partitions.assignments().stream()
                .map(assignment -> assignment.listNodes().stream()
                        .filter(reports::containsKey)
                        .toList())
                .filter(nodes -> nodes.stream().map(reports::get).allMatch(StorageDiskStall::usesReserve))
                .flatMap(List::stream)
                .distinct()
                .sorted()
                .toList();
        return fullNodes.isEmpty()
                ? status
                : status.withReason(
                        ReplicatorError.DISK_FULL.name(),
                        "The disks of nodes=%s are nearly full and hold every reachable copy of a partition, so the stream waits for storage. It resumes by itself. Remedy: free or enlarge those disks."
                                .formatted(fullNodes));
    }

    private static boolean usesReserve(NodeReport report) {
        return report.freeDiskBytes() < DiskBudget.computeReserveBytes(report.totalDiskBytes());
    }
}
