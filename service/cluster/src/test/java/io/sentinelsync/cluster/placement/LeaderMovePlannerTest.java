package io.sentinelsync.cluster.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.cluster.metadata.FakeMetadata;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.cluster.metadata.Role;
import io.sentinelsync.cluster.metadata.SlowNodes;
import io.sentinelsync.cluster.placement.LeaderMovePlanner.LedGroup;
import io.sentinelsync.cluster.placement.LeaderMovePlanner.Move;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.NodeId;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LeaderMovePlannerTest {
    private static final NodeId SLOW = new NodeId("n0");
    private static final NodeId FIRST = new NodeId("n1");
    private static final NodeId SECOND = new NodeId("n2");
    private static final List<NodeId> NODES = List.of(SLOW, FIRST, SECOND);

    private final FakeMetadata metadata = new FakeMetadata();
    private final LeaderMovePlanner planner = new LeaderMovePlanner();
    private final Map<Long, NodeId> leaders = new TreeMap<>(Map.of(1L, SLOW, 2L, SLOW, 3L, SLOW, 4L, FIRST));
    private final Set<Long> groupsWithBacklog = new HashSet<>();
    private final Set<Long> bulkLoadingGroups = new HashSet<>();
    private long nowNanos;

    @BeforeEach
    void createNodes() {
        metadata.update((view, changes) -> NODES.forEach(id -> changes.put(
                        NodeRecord.TABLE.getKey(id),
                        NodeRecord.createActive(id, new Address(id.value(), 1), "zone", EnumSet.allOf(Role.class)))))
                .join();
        markSlow(SLOW);
    }

    @Test
    void spreadsLeadersOverLeastLoadedSuccessors() {
        for (int count = 0; count < 3; count++) {
            applyMove(planMove().orElseThrow());
        }

        assertThat(planMove()).isEmpty();
        assertThat(leaders.values()).containsExactlyInAnyOrder(FIRST, FIRST, SECOND, SECOND);
    }

    @Test
    void waitsUntilMovedStreamIsCurrent() {
        Move move = planMove().orElseThrow();
        leaders.remove(move.groupId());
        assertThat(planMove()).isEmpty();

        applyMove(move);
        groupsWithBacklog.add(move.groupId());
        nowNanos += 2 * LeaderMovePlanner.RETRY_DELAY.toNanos();
        assertThat(planMove()).isEmpty();

        groupsWithBacklog.clear();
        assertThat(planMove()).isPresent();
    }

    @Test
    void keepsLeadersThatReduceBacklogOrTakeSnapshot() {
        groupsWithBacklog.add(1L);
        bulkLoadingGroups.add(2L);

        assertThat(planMove()).map(Move::groupId).contains(3L);
        assertThat(planMove()).isEmpty();
    }

    @Test
    void repeatsFailedMoveOnlyAfterDelay() {
        leaders.keySet().retainAll(Set.of(1L));
        assertThat(planMove()).isPresent();
        assertThat(planMove()).isEmpty();

        nowNanos += LeaderMovePlanner.RETRY_DELAY.toNanos();

        assertThat(planMove()).isPresent();
    }

    @Test
    void movesNothingToSlowNode() {
        markSlow(FIRST);
        markSlow(SECOND);

        assertThat(planMove()).isEmpty();
    }

    private void markSlow(NodeId nodeId) {
        metadata.update((view, changes) -> SlowNodes.setSlow(view, changes, nodeId, true))
                .join();
    }

    private void applyMove(Move move) {
        leaders.put(move.groupId(), move.successor());
    }

    private Optional<Move> planMove() {
        Map<NodeId, List<LedGroup>> reports = new TreeMap<>();
        leaders.forEach((groupId, leader) -> reports.computeIfAbsent(leader, unused -> new ArrayList<>())
                .add(new LedGroup(
                        groupId,
                        bulkLoadingGroups.contains(groupId),
                        groupsWithBacklog.contains(groupId),
                        NODES.stream().filter(id -> !id.equals(leader)).toList())));
        return planner.planMove(metadata.getView(), reports, nowNanos);
    }
}
