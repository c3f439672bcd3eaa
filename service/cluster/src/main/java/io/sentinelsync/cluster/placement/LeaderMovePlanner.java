package io.sentinelsync.cluster.placement;

import io.sentinelsync.cluster.metadata.MetadataPlacement;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.cluster.metadata.SlowNodes;
import io.sentinelsync.cluster.metadata.SpoolPlacement;
import io.sentinelsync.cluster.metadata.StreamPlacement;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ShardId;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Selects the leaders that leave slow nodes, one at a time. Groups that moved together would select the same successor
 * and make it slow. No I/O or clock. Not thread-safe.
 */
final class LeaderMovePlanner {
    /**
     * A group, as its leader reports it.
     *
     * @param successors the followers that can take over now
     */
    record LedGroup(long groupId, boolean isBulkLoading, boolean isReducingBacklog, List<NodeId> successors) {}

    record Move(long groupId, NodeId leader, NodeId successor) {}

    /** Each attempt interrupts its group. It also bounds the wait for a group that reports no leader after its move. */
    static final Duration RETRY_DELAY = Duration.ofSeconds(10);

    private final Map<Long, Long> movedAtNanosByGroup = new HashMap<>();
    private Optional<Long> lastGroupId = Optional.empty();

    /** Returns the move to make now, if any. The previous one must have succeeded or failed before {@code reports} were requested. */
    Optional<Move> planMove(MetadataView metadata, Map<NodeId, List<LedGroup>> reports, long nowNanos) {
        movedAtNanosByGroup.values().removeIf(movedAtNanos -> nowNanos - movedAtNanos >= RETRY_DELAY.toNanos());
        if (lastGroupId.filter(groupId -> isSettling(groupId, reports)).isPresent()) {
            return Optional.empty();
        }
        LeaderPlanner planner = createPlanner(metadata, reports);
        Optional<Move> move = reports.entrySet().stream()
                .filter(report -> SlowNodes.isSlow(metadata, report.getKey()))
                .flatMap(report -> report.getValue().stream()
                        .filter(this::mayMove)
                        .flatMap(group -> selectSuccessor(metadata, planner, group).stream()
                                .map(successor -> new Move(group.groupId(), report.getKey(), successor))))
                .findFirst();
        lastGroupId = move.map(Move::groupId);
        lastGroupId.ifPresent(groupId -> movedAtNanosByGroup.put(groupId, nowNanos));
        return move;
    }

    private boolean isSettling(long groupId, Map<NodeId, List<LedGroup>> reports) {
        return reports.values().stream()
                .flatMap(List::stream)
                .filter(group -> group.groupId() == groupId)
                .findAny()
                .map(LedGroup::isReducingBacklog)
                .orElseGet(() -> movedAtNanosByGroup.containsKey(groupId));
    }

    private boolean mayMove(LedGroup group) {
        return !group.isBulkLoading()
                && !group.isReducingBacklog()
                && !movedAtNanosByGroup.containsKey(group.groupId());
    }

    /** The planner has the actual leaders, which differ from the preferred ones while a node is slow. */
    private static LeaderPlanner createPlanner(MetadataView metadata, Map<NodeId, List<LedGroup>> reports) {
        var planner = new LeaderPlanner(
                id -> metadata.get(NodeRecord.TABLE.getKey(id))
                        .map(NodeRecord::zone)
                        .orElse(""),
                SpoolPlacement.readFrom(metadata).listReaders());
        reports.forEach((leader, groups) -> groups.stream()
                .filter(group -> group.groupId() != MetadataPlacement.GROUP_ID)
                .forEach(group -> planner.addStream(new ShardId(group.groupId()), leader, List.of())));
        return planner;
    }

    private static Optional<NodeId> selectSuccessor(MetadataView metadata, LeaderPlanner planner, LedGroup group) {
        List<NodeId> candidates = group.successors().stream()
                .filter(id -> !SlowNodes.isSlow(metadata, id))
                .filter(id -> metadata.get(NodeRecord.TABLE.getKey(id))
                        .filter(NodeRecord::acceptsPlacement)
                        .isPresent())
                .toList();
        if (group.groupId() == MetadataPlacement.GROUP_ID) {
            return planner.selectLeastLoaded(candidates);
        }
        var shardId = new ShardId(group.groupId());
        // Any other successor would move the group again, to its preferred leader.
        return metadata.get(StreamPlacement.TABLE.getKey(shardId))
                .map(StreamPlacement::preferredLeader)
                .filter(candidates::contains)
                .or(() -> planner.selectLeader(shardId, candidates));
    }
}
