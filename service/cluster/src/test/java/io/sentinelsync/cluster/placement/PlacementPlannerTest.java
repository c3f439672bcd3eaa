package io.sentinelsync.cluster.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.cluster.metadata.GroupPlacement;
import io.sentinelsync.cluster.metadata.MetadataChanges;
import io.sentinelsync.cluster.metadata.MetadataKey;
import io.sentinelsync.cluster.metadata.MetadataPlacement;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.NodeLifecycle;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.cluster.metadata.Role;
import io.sentinelsync.cluster.metadata.SpoolPlacement;
import io.sentinelsync.cluster.metadata.StreamPlacement;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.StreamId;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PlacementPlannerTest {
    private static final NodeId FIRST_NODE = new NodeId("n0");

    private final Map<NodeId, NodeHealth> health = new HashMap<>();
    private MetadataView metadata = MetadataView.EMPTY;
    private int movedMemberCount;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 7, 12, 60})
    void spreadsMembersAndLeadersEvenly(int nodeCount) {
        createCluster(nodeCount);
        assertBalanced(nodeCount);
        assertThat(metadata.get(MetadataPlacement.KEY).orElseThrow().members()).hasSize(Math.min(5, nodeCount));
        assertThat(movedMemberCount).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4, 16})
    void spreadsTheLeadersOfEachStreamsShards(int nodeCount) {
        createCluster(3, 1);
        for (int shardCount : List.of(2, 4, 8)) {
            var stream =
                    new StreamRecord(new StreamId(100 + shardCount), "rules", 1, "", false).withShardCount(shardCount);
            applyUpdate(changes -> changes.put(StreamRecord.TABLE.getKey(stream.id()), stream));
            runUntilSettled();
        }
        IntStream.range(3, nodeCount).forEach(index -> addNode(index, "a", EnumSet.allOf(Role.class)));
        runUntilSettled();
        for (StreamRecord stream : metadata.list(StreamRecord.TABLE)) {
            List<NodeId> leaders = stream.listShards().stream()
                    .map(shardId -> metadata.get(StreamPlacement.TABLE.getKey(shardId))
                            .orElseThrow()
                            .preferredLeader())
                    .toList();
            assertThat(leaders)
                    .as("leaders of shardCount=%d", stream.shardCount())
                    .allMatch(leader -> Collections.frequency(leaders, leader)
                            <= (stream.shardCount() + nodeCount - 1) / nodeCount);
        }
    }

    @Test
    void movesOnlyTheNewNodesShareWhenClusterGrows() {
        createCluster(3);
        IntStream.range(3, 9).forEach(index -> addNode(index, "a", EnumSet.allOf(Role.class)));
        runUntilSettled();
        assertBalanced(9);
        assertThat(movedMemberCount).isEqualTo(24);
    }

    @Test
    void coversAllZonesAndAvoidsGatewayOnlyNodes() {
        createCluster(4);
        addNode(4, "b", EnumSet.allOf(Role.class));
        addNode(5, "c", EnumSet.allOf(Role.class));
        addNode(6, "d", Set.of(Role.GATEWAY));
        runUntilSettled();
        assertThat(Stream.<GroupPlacement>concat(
                        listPlacements().stream(), metadata.get(MetadataPlacement.KEY).stream()))
                .allSatisfy(group -> assertThat(group.members())
                        .map(member -> member.id().value())
                        .contains("n4", "n5")
                        .doesNotContain("n6"));
    }

    @ParameterizedTest
    @ValueSource(ints = {9, 21, 60})
    void spreadsLeadersOverZonesThatJoinLater(int nodeCount) {
        createCluster(nodeCount / 3);
        IntStream.range(nodeCount / 3, nodeCount)
                .forEach(index -> addNode(index, index % 2 == 0 ? "b" : "c", EnumSet.allOf(Role.class)));

        runUntilSettled();

        assertThat(listPlacements().stream()
                        .map(placement -> metadata.get(NodeRecord.TABLE.getKey(placement.preferredLeader()))
                                .orElseThrow())
                        .collect(Collectors.groupingBy(NodeRecord::zone, Collectors.counting())))
                .isEqualTo(Map.of("a", 4L, "b", 4L, "c", 4L));
    }

    @Test
    void spreadsSpoolsOverZonesAndKeepsLeavingOneWhileItIsReachable() {
        createCluster(3);
        applyUpdate(changes -> changes.put(SpoolPlacement.KEY, SpoolPlacement.EMPTY));
        runUntilSettled();
        addNode(3, "b", EnumSet.allOf(Role.class));
        addNode(4, "c", Set.of(Role.GATEWAY));
        runUntilSettled();

        SpoolPlacement moving = SpoolPlacement.readFrom(metadata);
        assertThat(moving.listTargetVoters()).map(member -> member.id().value()).containsExactly("n1", "n2", "n3");
        assertThat(moving.leavingMembers()).containsExactly(FIRST_NODE);

        setHealth(NodeHealth.UNREACHABLE);
        assertThat(SpoolPlacement.readFrom(metadata).members()).isEqualTo(moving.listTargetVoters());
    }

    @ParameterizedTest
    @CsvSource({"4, 1", "6, 1", "12, 2", "12, 12"})
    void keepsLeadersOffReadersWhenClusterGrows(int nodeCount, int streamCount) {
        createCluster(3, streamCount);
        applyUpdate(changes -> changes.put(SpoolPlacement.KEY, SpoolPlacement.EMPTY));
        runUntilSettled();
        SpoolPlacement spools = SpoolPlacement.readFrom(metadata);

        IntStream.range(3, nodeCount).forEach(index -> addNode(index, "a", EnumSet.allOf(Role.class)));
        runUntilSettled();

        assertThat(SpoolPlacement.readFrom(metadata)).isEqualTo(spools);
        assertThat(spools.listReaders()).hasSize(2);
        assertThat(listPlacements())
                .map(StreamPlacement::preferredLeader)
                .doesNotContainAnyElementsOf(spools.listReaders());
    }

    @Test
    void placesSpoolsOnNodesWithoutStreams() {
        createCluster(6, 1);

        applyUpdate(changes -> changes.put(SpoolPlacement.KEY, SpoolPlacement.EMPTY));
        runUntilSettled();

        assertThat(SpoolPlacement.readFrom(metadata).members())
                .hasSize(3)
                .doesNotContainAnyElementsOf(listPlacements().get(0).members());
        assertThat(movedMemberCount).isZero();
    }

    @Test
    void replacesNodeOnlyAfterTimeoutAndUsesItAgainOnlyOnceStable() {
        createCluster(4);
        List<StreamPlacement> initial = listPlacements();
        setHealth(NodeHealth.UNREACHABLE);
        assertThat(listPlacements()).isEqualTo(initial);
        setHealth(NodeHealth.TIMED_OUT);
        setHealth(NodeHealth.SETTLING);
        assertThat(listPlacements())
                .allMatch(placement ->
                        !placement.hasMember(FIRST_NODE) && placement.members().size() == 3);
        setHealth(NodeHealth.STABLE);
        assertBalanced(4);
    }

    @Test
    void keepsFailedMemberWithoutReplacementButMovesItsLeaders() {
        createCluster(3);
        setHealth(NodeHealth.TIMED_OUT);
        assertThat(listPlacements())
                .allMatch(placement -> placement.hasMember(FIRST_NODE)
                        && !placement.preferredLeader().equals(FIRST_NODE));
    }

    @Test
    void drainingNodeKeepsMembershipsButLeadsNothing() {
        createCluster(4);
        editNode(FIRST_NODE, node -> node.withLifecycle(NodeLifecycle.DRAINING));
        assertThat(movedMemberCount).isZero();
        assertThat(listPlacements()).map(StreamPlacement::preferredLeader).doesNotContain(FIRST_NODE);
    }

    @Test
    void deletesRemovedNodeOnlyAfterStorageHasReleasedIt() {
        createCluster(3);
        editNode(FIRST_NODE, node -> node.withLifecycle(NodeLifecycle.REMOVING));
        assertThat(metadata.list(NodeRecord.TABLE)).hasSize(3);
        editNode(FIRST_NODE, node -> node.withoutRole(Role.STORAGE));
        assertBalanced(2);
    }

    @Test
    void foundsStreamOnDrainingNodeOnlyIfGroupWouldBeTooSmall() {
        createCluster(4, 0);
        editNode(FIRST_NODE, node -> node.withLifecycle(NodeLifecycle.DRAINING));
        addStream(1);
        editNode(new NodeId("n1"), node -> node.withLifecycle(NodeLifecycle.DRAINING));
        addStream(2);

        assertThat(listPlacements().get(0).hasMember(FIRST_NODE)).isFalse();
        assertThat(listPlacements().get(1).members()).hasSize(3);
        assertThat(listPlacements().get(1).preferredLeader().value()).isIn("n2", "n3");
    }

    @Test
    void removesPlacementWithItsStream() {
        createCluster(3);
        applyUpdate(changes -> changes.remove(StreamRecord.TABLE.getKey(new StreamId(1))));
        runUntilSettled();
        assertThat(listPlacements()).map(StreamPlacement::shardId).hasSize(11).doesNotContain(new ShardId(1));
    }

    private void createCluster(int nodeCount) {
        createCluster(nodeCount, 12);
    }

    private void createCluster(int nodeCount, int streamCount) {
        IntStream.range(0, nodeCount).forEach(index -> addNode(index, "a", EnumSet.allOf(Role.class)));
        applyUpdate(changes -> {
            changes.put(
                    MetadataPlacement.KEY,
                    new MetadataPlacement(
                            List.of(metadata.list(NodeRecord.TABLE).get(0).toMember()), List.of()));
            LongStream.rangeClosed(1, streamCount)
                    .mapToObj(StreamId::new)
                    .forEach(id ->
                            changes.put(StreamRecord.TABLE.getKey(id), new StreamRecord(id, "rules", 1, "", false)));
        });
        runUntilSettled();
    }

    private void addStream(long value) {
        var id = new StreamId(value);
        applyUpdate(changes -> changes.put(StreamRecord.TABLE.getKey(id), new StreamRecord(id, "rules", 1, "", false)));
        runUntilSettled();
    }

    private void addNode(int index, String zone, Set<Role> roles) {
        var node = NodeRecord.createActive(new NodeId("n" + index), new Address("model", index), zone, roles);
        applyUpdate(changes -> changes.put(NodeRecord.TABLE.getKey(node.id()), node));
    }

    private void editNode(NodeId id, UnaryOperator<NodeRecord> editor) {
        MetadataKey<NodeRecord> key = NodeRecord.TABLE.getKey(id);
        applyUpdate(changes -> changes.put(key, editor.apply(metadata.get(key).orElseThrow())));
        runUntilSettled();
    }

    private void setHealth(NodeHealth firstNodeHealth) {
        health.put(FIRST_NODE, firstNodeHealth);
        runUntilSettled();
    }

    /** Alternates the planner with group leaders that complete every change at once. */
    private void runUntilSettled() {
        for (int step = 0;
                applyUpdate(changes ->
                        PlacementPlanner.planStep(metadata, id -> health.getOrDefault(id, NodeHealth.STABLE), changes));
                step++) {
            assertThat(step).as("planner steps").isLessThan(100);
            applyUpdate(changes -> {
                changes.put(
                        MetadataPlacement.KEY,
                        new MetadataPlacement(
                                metadata.get(MetadataPlacement.KEY)
                                        .orElseThrow()
                                        .listTargetVoters(),
                                List.of()));
                for (StreamPlacement placement : listPlacements()) {
                    movedMemberCount += placement.leavingMembers().size();
                    changes.put(StreamPlacement.TABLE.getKey(placement.shardId()), placement.withTargetVotersOnly());
                }
            });
        }
    }

    private boolean applyUpdate(Consumer<MetadataChanges> updater) {
        var changes = new MetadataChanges();
        updater.accept(changes);
        metadata = metadata.applyChanges(metadata.getVersion() + 1, changes);
        return !changes.isEmpty();
    }

    private List<StreamPlacement> listPlacements() {
        return metadata.list(StreamPlacement.TABLE);
    }

    private void assertBalanced(int nodeCount) {
        int memberCount = 12 * Math.min(3, nodeCount);
        assertThat(listPlacements()).flatMap(StreamPlacement::members).hasSize(memberCount);
        assertThat(metadata.list(NodeRecord.TABLE)).hasSize(nodeCount).allSatisfy(node -> {
            assertThat(listPlacements())
                    .filteredOn(placement -> placement.hasMember(node.id()))
                    .hasSizeBetween(memberCount / nodeCount, (memberCount + nodeCount - 1) / nodeCount);
            assertThat(listPlacements())
                    .filteredOn(placement -> placement.preferredLeader().equals(node.id()))
                    .hasSizeBetween(12 / nodeCount, (11 + nodeCount) / nodeCount);
        });
    }
}
