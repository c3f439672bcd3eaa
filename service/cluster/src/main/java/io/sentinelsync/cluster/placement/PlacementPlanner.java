package io.sentinelsync.cluster.placement;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.sentinelsync.cluster.metadata.ClusterError;
import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.cluster.metadata.GroupPlacement;
import io.sentinelsync.cluster.metadata.MetadataChanges;
import io.sentinelsync.cluster.metadata.MetadataKey;
import io.sentinelsync.cluster.metadata.MetadataPlacement;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.NodeLifecycle;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.cluster.metadata.NodeTombstone;
import io.sentinelsync.cluster.metadata.Role;
import io.sentinelsync.cluster.metadata.RowDictionary;
import io.sentinelsync.cluster.metadata.SpoolPlacement;
import io.sentinelsync.cluster.metadata.StreamPlacement;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.raft.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Computes the next step from the metadata and the nodes' health toward the intended placement. No I/O or clock. */
final class PlacementPlanner {
    record Event(ClusterError code, @Nullable StreamId streamId, String message) {}

    private static final int REPLICATOR_GROUP_SIZE = 3;
    private static final int METADATA_GROUP_SIZE = 5;

    private final MetadataView metadata;
    private final Function<NodeId, NodeHealth> health;
    private final MetadataChanges changes;
    private final Map<NodeId, NodeRecord> nodes;
    private final List<Event> events = new ArrayList<>();

    private PlacementPlanner(MetadataView metadata, Function<NodeId, NodeHealth> health, MetadataChanges changes) {
        this.metadata = metadata;
        this.health = health;
        this.changes = changes;
        nodes = Maps.uniqueIndex(metadata.list(NodeRecord.TABLE), NodeRecord::id);
    }

    /** Adds the step to {@code changes}, which stay empty once the placement is as intended, and returns its events. */
    static List<Event> planStep(MetadataView metadata, Function<NodeId, NodeHealth> health, MetadataChanges changes) {
        var planner = new PlacementPlanner(metadata, health, changes);
        planner.nodes.values().forEach(planner::planNode);
        metadata.get(MetadataPlacement.KEY).ifPresent(planner::planMetadataGroup);
        planner.planReplicatorGroups();
        return planner.events;
    }

    private void planNode(NodeRecord node) {
        MetadataKey<NodeRecord> key = NodeRecord.TABLE.getKey(node.id());
        boolean isInUse = node.hasRole(Role.STORAGE)
                || SpoolPlacement.readFrom(metadata).hasMember(node.id())
                || Stream.<GroupPlacement>concat(
                                metadata.list(StreamPlacement.TABLE).stream(),
                                metadata.get(MetadataPlacement.KEY).stream())
                        .anyMatch(group -> group.hasMember(node.id()));
        if (node.lifecycle() == NodeLifecycle.REMOVING && !isInUse) {
            changes.remove(key);
            changes.put(NodeTombstone.TABLE.getKey(node.id()), new NodeTombstone(node.id()));
            addNodeEvent(
                    ClusterError.NODE_REMOVED, node, "holds no data any more and has been removed; it can be stopped");
        } else if (!node.failed() && health.apply(node.id()) == NodeHealth.TIMED_OUT) {
            changes.put(key, node.withFailed(true));
            addNodeEvent(
                    ClusterError.NODE_FAILED,
                    node,
                    "has been unreachable for the replacement timeout; its data moves to other nodes");
        } else if (node.failed() && health.apply(node.id()) == NodeHealth.STABLE) {
            changes.put(key, node.withFailed(false));
            addNodeEvent(ClusterError.NODE_RECOVERED, node, "is reachable again");
        }
    }

    private void planMetadataGroup(MetadataPlacement placement) {
        var planner = new MemberPlanner(nodes, health, NodeRecord::holdsData, METADATA_GROUP_SIZE, List.of(placement));
        planSingleGroup(placement, planner)
                .ifPresent(plan -> putIfChanged(
                        MetadataPlacement.KEY, new MetadataPlacement(plan.members(), plan.leavingMembers())));
    }

    /** Spools and the members of streams compete for the same nodes, so one planner counts both. */
    private void planReplicatorGroups() {
        // A leaving spool can hand nothing over if its node is unreachable or has stopped being a replicator.
        SpoolPlacement spools = SpoolPlacement.readFrom(metadata)
                .dropLeavingMembers(id -> !health.apply(id).isReachable()
                        || !nodes.containsKey(id)
                        || !nodes.get(id).hasRole(Role.REPLICATOR));
        List<StreamPlacement> streams = removeOrphanedPlacements();
        var planner = new MemberPlanner(
                nodes,
                health,
                node -> node.hasRole(Role.REPLICATOR),
                REPLICATOR_GROUP_SIZE,
                Stream.<GroupPlacement>concat(streams.stream(), Stream.of(spools))
                        .toList());
        if (metadata.get(SpoolPlacement.KEY).isPresent()) {
            spools = planSingleGroup(spools, planner)
                    .map(plan -> new SpoolPlacement(plan.members(), plan.leavingMembers()))
                    .orElse(SpoolPlacement.readFrom(metadata));
            putIfChanged(SpoolPlacement.KEY, spools);
        }
        planStreamGroups(streams, planner);
        // If every replicator has a spool, then a leader on a reader's node costs less than the transfer to another.
        planLeaders(streams, planner.hasSpareNodes() ? spools.listReaders() : List.of());
    }

    /** Plans the only group of its kind, unless the roles of a founder are still unknown. It moves only to cover zones. */
    private Optional<MemberPlanner.Plan> planSingleGroup(GroupPlacement placement, MemberPlanner planner) {
        if (nodes.values().stream().anyMatch(NodeRecord::awaitsRegistration)) {
            return Optional.empty();
        }
        MemberPlanner.Plan plan = planner.repairGroup(placement);
        return Optional.of(
                plan.leavingMembers().isEmpty()
                        ? planner.rebalanceGroup(plan, false).orElse(plan)
                        : plan);
    }

    /** Removes the placements and dictionaries of deleted streams, and returns the other placements. */
    private List<StreamPlacement> removeOrphanedPlacements() {
        RowDictionary.removeUnusedDictionaries(metadata, changes);
        List<StreamPlacement> placements = new ArrayList<>();
        for (StreamPlacement placement : metadata.list(StreamPlacement.TABLE)) {
            if (StreamRecord.findByShard(metadata, placement.shardId()).isPresent()) {
                placements.add(placement);
            } else {
                changes.remove(StreamPlacement.TABLE.getKey(placement.shardId()));
            }
        }
        return placements;
    }

    /** Updates {@code placements} in place. */
    private void planStreamGroups(List<StreamPlacement> placements, MemberPlanner planner) {
        placements.replaceAll(placement -> {
            StreamPlacement repaired = placement.withMembers(planner.repairGroup(placement));
            boolean startsGrowth =
                    placement.members().size() == 1 && repaired.members().size() > 1;
            return startsGrowth && metadata.isEnabled(FeatureLevel.LEVEL_7)
                    ? repaired.withAwaitsSecondVoter(true)
                    : repaired;
        });
        for (ShardId shardId : StreamRecord.listAllShards(metadata)) {
            if (metadata.get(StreamPlacement.TABLE.getKey(shardId)).isEmpty()) {
                List<Member> founders = planner.repairGroup(new MemberPlanner.Plan(List.of(), List.of()))
                        .members();
                if (!founders.isEmpty()) {
                    placements.add(StreamPlacement.createFounding(shardId, founders));
                }
            }
        }
        // An optional move copies a document index, so only one runs at a time.
        if (placements.stream()
                .allMatch(placement -> placement.leavingMembers().isEmpty()
                        && placement.foundingMembers().isEmpty())) {
            for (int index = 0; index < placements.size(); index++) {
                Optional<MemberPlanner.Plan> move = planner.rebalanceGroup(placements.get(index), true);
                if (move.isPresent()) {
                    placements.set(index, placements.get(index).withMembers(move.get()));
                    break;
                }
            }
        }
    }

    private void planLeaders(List<StreamPlacement> placements, List<NodeId> readers) {
        var planner =
                new LeaderPlanner(id -> nodes.containsKey(id) ? nodes.get(id).zone() : "", readers);
        for (StreamPlacement placement : placements) {
            List<NodeId> voters =
                    placement.listTargetVoters().stream().map(Member::id).toList();
            List<NodeId> active = preferMatching(
                    voters, id -> nodes.containsKey(id) && nodes.get(id).acceptsPlacement());
            Predicate<NodeId> isStable = id -> health.apply(id) == NodeHealth.STABLE;
            boolean isNew = metadata.get(StreamPlacement.TABLE.getKey(placement.shardId()))
                    .isEmpty();
            // A briefly unreachable node stays preferred: moving its streams twice would cost a second interruption.
            if (!isNew && active.contains(placement.preferredLeader())) {
                planner.addStream(
                        placement.shardId(),
                        placement.preferredLeader(),
                        active.stream().filter(isStable).toList());
            } else {
                planner.addStream(
                        placement.shardId(),
                        null,
                        preferMatching(
                                preferMatching(active, id -> health.apply(id).isReachable()), isStable));
            }
        }
        Map<ShardId, NodeId> leaders = planner.planLeaders();
        for (StreamPlacement placement : placements) {
            putIfChanged(
                    StreamPlacement.TABLE.getKey(placement.shardId()),
                    placement.withPreferredLeader(requireNonNull(leaders.get(placement.shardId()))));
        }
    }

    private static List<NodeId> preferMatching(List<NodeId> ids, Predicate<NodeId> predicate) {
        List<NodeId> matching = ids.stream().filter(predicate).toList();
        return matching.isEmpty() ? ids : matching;
    }

    private <T> void putIfChanged(MetadataKey<T> key, T value) {
        if (!metadata.get(key).equals(Optional.of(value))) {
            changes.put(key, value);
        }
    }

    private void addNodeEvent(ClusterError code, NodeRecord node, String predicate) {
        events.add(new Event(code, null, "nodeId=%s %s.".formatted(node.id(), predicate)));
    }
}
