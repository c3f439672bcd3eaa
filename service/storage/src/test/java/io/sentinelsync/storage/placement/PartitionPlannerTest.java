package io.sentinelsync.storage.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import io.sentinelsync.cluster.metadata.NodeLifecycle;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.cluster.metadata.Role;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.Buckets;
import io.sentinelsync.core.NodeId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PartitionPlannerTest {
    private final List<NodeRecord> nodes = new ArrayList<>();
    private PartitionMap map = PartitionMap.EMPTY;

    @Test
    void addedNodeReceivesOnlyItsShare() {
        addNodes(3, "");
        planMap();
        for (int nodeCount = 4; nodeCount <= 60; nodeCount++) {
            addNodes(1, "");
            int share = 3 * Buckets.PARTITION_COUNT / nodeCount;

            assertThat(planMap()).as("copies made for nodeCount=%d", nodeCount).isBetween(share, share + 1);
            assertThat(nodes).allSatisfy(node -> assertThat(countOwned(node)).isBetween(share, share + 1));
        }
    }

    @Test
    void failedNodeLosesItsPartitionsAndStaysListedAsLeaving() {
        addNodes(12, "");
        planMap();
        nodes.set(0, nodes.get(0).withFailed(true));

        assertThat(planMap()).isEqualTo(64);
        assertThat(countOwned(nodes.get(0))).isZero();
        assertThat(map.findAssignedPartitions(nodes.get(0).id()).cardinality()).isEqualTo(64);
    }

    @Test
    void drainingNodeKeepsItsPartitionsAndReceivesNone() {
        addNodes(6, "");
        planMap();
        BitSet expected = map.findOwnedPartitions(nodes.get(0).id());
        nodes.set(0, nodes.get(0).withLifecycle(NodeLifecycle.DRAINING));
        nodes.set(1, nodes.get(1).withLifecycle(NodeLifecycle.REMOVING));
        planMap();

        assertThat(map.findOwnedPartitions(nodes.get(0).id())).isEqualTo(expected);
    }

    @Test
    void spreadsCopiesOverZonesOfUnequalSize() {
        addNodes(5, "a");
        planMap();
        addNodes(2, "b");
        addNodes(1, "c");
        planMap();

        assertThat(map.assignments())
                .allSatisfy(assignment -> assertThat(assignment.owners())
                        .extracting(owner -> owner.value().substring(0, 1))
                        .containsExactlyInAnyOrder("a", "b", "c"));
        assertThat(nodes).extracting(this::countOwned).containsOnly(51, 52, 128, 256);
    }

    @Test
    void keepsTheMapWhenNoNodeAcceptsPartitions() {
        addNodes(2, "");
        planMap();
        nodes.replaceAll(node -> node.withLifecycle(NodeLifecycle.REMOVING));

        assertThat(PartitionPlanner.planOwners(map, nodes, 3)).isSameAs(map);
    }

    private void addNodes(int count, String zone) {
        for (int index = 0; index < count; index++) {
            nodes.add(NodeRecord.createActive(
                    new NodeId(zone + nodes.size()), new Address("localhost", 1), zone, Set.of(Role.STORAGE)));
        }
    }

    /** Returns the number of new copies, and asserts that the result is stable. */
    private int planMap() {
        PartitionMap previous = map;
        map = PartitionPlanner.planOwners(previous, nodes, 3);
        assertThat(PartitionPlanner.planOwners(map, nodes, 3)).isSameAs(map);
        return IntStream.range(0, Buckets.PARTITION_COUNT)
                .map(partition -> Sets.difference(
                                Set.copyOf(map.assignments().get(partition).owners()),
                                Set.copyOf(previous.assignments().get(partition).owners()))
                        .size())
                .sum();
    }

    private int countOwned(NodeRecord node) {
        return map.findOwnedPartitions(node.id()).cardinality();
    }
}
