package io.sentinelsync.storage.placement;

import io.sentinelsync.cluster.Liveness;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.NodeLifecycle;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.cluster.metadata.Role;
import io.sentinelsync.cluster.metadata.StreamPlacement;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.core.Buckets;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.storage.LostStream;
import io.sentinelsync.storage.NodeStatistics;
import io.sentinelsync.storage.ReplicaStatistics;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Evaluates the statistics of the reachable storage nodes against the partition map.
 *
 * @param statistics has no entry for a node that did not answer
 */
public record CopyInventory(MetadataView metadata, Map<NodeId, NodeStatistics> statistics, Liveness liveness) {
    /**
     * Drops the leaving nodes of each partition whose owners all have a current copy for every stream.
     *
     * @param recentIndexes a recent log index of each shard. A replica below it can be behind the purged log
     */
    public PartitionMap releaseLeavingNodes(Map<ShardId, Long> recentIndexes) {
        PartitionMap map = PartitionMap.readFrom(metadata);
        List<PartitionMap.Assignment> assignments = new ArrayList<>(map.assignments());
        for (int partition = 0; partition < assignments.size(); partition++) {
            PartitionMap.Assignment assignment = assignments.get(partition);
            if (!assignment.leaving().isEmpty() && hasCurrentCopies(partition, assignment.owners(), recentIndexes)) {
                assignments.set(partition, new PartitionMap.Assignment(assignment.owners(), List.of()));
            }
        }
        return map.withAssignments(assignments);
    }

    /** Returns the partitions whose nodes all lack a usable copy, or are unreachable and due for replacement. */
    public List<Integer> findLostPartitions(StreamRecord stream) {
        PartitionMap map = PartitionMap.readFrom(metadata);
        return IntStream.range(0, Buckets.PARTITION_COUNT)
                .filter(partition -> {
                    List<NodeId> nodes = map.assignments().get(partition).listNodes();
                    return !nodes.isEmpty()
                            && nodes.stream()
                                    .allMatch(nodeId -> isCopyAbsent(nodeId, stream.getShard(partition), partition));
                })
                .boxed()
                .toList();
    }

    /**
     * Counts the partitions of which some stream has fewer reachable copies than {@code copyCount}, or than the number of
     * storage nodes if that is lower.
     */
    public int countUnderReplicatedPartitions(int copyCount) {
        long nodeCount = metadata.list(NodeRecord.TABLE).stream()
                .filter(node -> node.hasRole(Role.STORAGE) && node.lifecycle() != NodeLifecycle.REMOVING)
                .count();
        var underReplicated = new BitSet();
        for (ShardId shardId : StreamRecord.listAllShards(metadata)) {
            int[] copyCounts = new int[Buckets.PARTITION_COUNT];
            List<ReplicaStatistics> replicas = statistics.values().stream()
                    .flatMap(node -> node.findReplica(shardId).stream())
                    .toList();
            // A replica on an empty disk claims its partitions at index 0, until it learns that the log is purged.
            boolean isNewStream = replicas.stream().allMatch(replica -> replica.appliedIndex() == 0);
            replicas.stream()
                    .filter(replica -> !replica.behindLog() && (isNewStream || replica.appliedIndex() > 0))
                    .forEach(replica -> replica.partitions().forEach(partition -> copyCounts[partition]++));
            IntStream.range(0, copyCounts.length)
                    .filter(shardId::ownsPartition)
                    .filter(partition -> copyCounts[partition] < Math.min(copyCount, nodeCount))
                    .forEach(underReplicated::set);
        }
        return underReplicated.cardinality();
    }

    private boolean hasCurrentCopies(int partition, List<NodeId> owners, Map<ShardId, Long> recentIndexes) {
        long mapVersion = PartitionMap.readFrom(metadata).version();
        for (NodeId owner : owners) {
            // An owner that has this version of the map also takes the partition for a stream that is created later.
            NodeStatistics node = statistics.get(owner);
            if (node == null || node.mapVersion() != mapVersion) {
                return false;
            }
            for (StreamRecord stream : metadata.list(StreamRecord.TABLE)) {
                long recentIndex = recentIndexes.getOrDefault(stream.getShard(partition), Long.MAX_VALUE);
                boolean isCurrent = findReplica(owner, stream.getShard(partition))
                        .filter(replica ->
                                replica.partitions().contains(partition) && replica.appliedIndex() >= recentIndex)
                        .isPresent();
                boolean isLost = metadata.get(LostStream.TABLE.getKey(stream.id()))
                        .filter(lost -> lost.partitions().contains(partition))
                        .isPresent();
                if (!isCurrent && !isLost) {
                    return false;
                }
            }
        }
        return true;
    }

    private boolean isCopyAbsent(NodeId nodeId, ShardId shardId, int partition) {
        if (!statistics.containsKey(nodeId)) {
            return metadata.get(NodeRecord.TABLE.getKey(nodeId))
                    .map(NodeRecord::needsReplacement)
                    .orElse(true);
        }
        return findReplica(nodeId, shardId)
                .filter(replica -> (replica.behindLog() && canReachAllMembers(shardId))
                        || (!replica.partitions().contains(partition)
                                && !replica.copyingPartitions().contains(partition)))
                .isPresent();
    }

    private boolean canReachAllMembers(ShardId shardId) {
        return metadata.get(StreamPlacement.TABLE.getKey(shardId)).stream()
                .flatMap(placement -> placement.members().stream())
                .allMatch(member -> liveness.isAlive(member.id()));
    }

    /** Ignores a replica that follows another version of the map, because it can be about to take or drop partitions. */
    private Optional<ReplicaStatistics> findReplica(NodeId nodeId, ShardId shardId) {
        return Optional.ofNullable(statistics.get(nodeId))
                .flatMap(node -> node.findReplica(shardId))
                .filter(replica ->
                        replica.mapVersion() == PartitionMap.readFrom(metadata).version());
    }
}
