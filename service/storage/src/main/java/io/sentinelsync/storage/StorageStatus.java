package io.sentinelsync.storage;

import io.sentinelsync.core.NodeId;
import java.util.List;

/**
 * The storage of the whole cluster, for operators.
 *
 * @param nodes the storage nodes that answered
 * @param underReplicatedPartitionCount the partitions of which some stream has too few reachable copies
 * @param movingPartitionCount the partitions that a former owner still keeps
 */
public record StorageStatus(List<Node> nodes, int underReplicatedPartitionCount, int movingPartitionCount) {
    /**
     * One node's totals over all streams.
     *
     * @param partitionCount the partitions that it owns
     * @param diskBytes the size of its files, {@code resumeDataBytes} included
     * @param copiesInProgress the (stream, partition) pairs that it is receiving or waiting to receive
     */
    public record Node(NodeId id, int partitionCount, long diskBytes, long resumeDataBytes, int copiesInProgress) {}
}
