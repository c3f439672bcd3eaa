package io.sentinelsync.storage.placement;

import io.sentinelsync.cluster.metadata.MetadataKey;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.core.Buckets;
import io.sentinelsync.core.NodeId;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The nodes of each partition, for all streams. The map says which nodes should have a copy. Only each node itself
 * knows whether it has one yet.
 *
 * @param version increases with every change
 * @param assignments indexed by partition
 */
public record PartitionMap(long version, List<Assignment> assignments) {
    public static final MetadataKey<PartitionMap> KEY = new MetadataKey<>("partition-map", PartitionMap.class);
    public static final PartitionMap EMPTY =
            new PartitionMap(0, Collections.nCopies(Buckets.PARTITION_COUNT, new Assignment(List.of(), List.of())));

    /**
     * The nodes of one partition.
     *
     * @param owners the nodes that must obtain and keep a copy
     * @param leaving former owners, which keep their copy current until every owner has one
     */
    public record Assignment(List<NodeId> owners, List<NodeId> leaving) {
        public Assignment {
            owners = List.copyOf(owners);
            leaving = List.copyOf(leaving);
        }

        /** Returns every node that can have a copy, owners first. */
        public List<NodeId> listNodes() {
            return leaving.isEmpty()
                    ? owners
                    : Stream.concat(owners.stream(), leaving.stream()).toList();
        }
    }

    public PartitionMap {
        assignments = List.copyOf(assignments);
    }

    public static PartitionMap readFrom(MetadataView metadata) {
        return metadata.get(KEY).orElse(EMPTY);
    }

    public BitSet findOwnedPartitions(NodeId nodeId) {
        return findPartitions(assignment -> assignment.owners().contains(nodeId));
    }

    /** Returns the partitions that {@code nodeId} owns or is leaving. */
    public BitSet findAssignedPartitions(NodeId nodeId) {
        return findPartitions(assignment -> assignment.listNodes().contains(nodeId));
    }

    public int countMovingPartitions() {
        return findPartitions(assignment -> !assignment.leaving().isEmpty()).cardinality();
    }

    /** Returns this map if {@code newAssignments} equals its assignments, otherwise the next version. */
    PartitionMap withAssignments(List<Assignment> newAssignments) {
        return newAssignments.equals(assignments) ? this : new PartitionMap(version + 1, newAssignments);
    }

    private BitSet findPartitions(Predicate<Assignment> condition) {
        var partitions = new BitSet();
        for (int partition = 0; partition < assignments.size(); partition++) {
            partitions.set(partition, condition.test(assignments.get(partition)));
        }
        return partitions;
    }
}
