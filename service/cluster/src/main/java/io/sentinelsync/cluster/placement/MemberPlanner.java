package io.sentinelsync.cluster.placement;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.sentinelsync.cluster.metadata.GroupPlacement;
import io.sentinelsync.cluster.metadata.NodeLifecycle;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.raft.Member;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Chooses the members of groups that share nodes: distinct zones first, then the fewest groups per node. No I/O. */
final class MemberPlanner {
    record Plan(List<Member> members, List<NodeId> leavingMembers) implements GroupPlacement {}

    private final Map<NodeId, NodeRecord> nodes;
    private final Function<NodeId, NodeHealth> health;
    private final List<NodeRecord> eligibleNodes;
    private final int groupSize;
    private final Multiset<NodeId> groupCounts = HashMultiset.create();

    MemberPlanner(
            Map<NodeId, NodeRecord> nodes,
            Function<NodeId, NodeHealth> health,
            Predicate<NodeRecord> hasRole,
            int maxGroupSize,
            List<? extends GroupPlacement> groups) {
        this.nodes = nodes;
        this.health = health;
        eligibleNodes = nodes.values().stream()
                .filter(node -> hasRole.test(node) && node.lifecycle() != NodeLifecycle.REMOVING)
                .toList();
        groupSize = Math.min(maxGroupSize, eligibleNodes.size());
        groups.forEach(group -> group.listTargetVoters().forEach(voter -> groupCounts.add(voter.id())));
    }

    /** Returns whether more nodes are eligible than one group needs. */
    boolean hasSpareNodes() {
        return eligibleNodes.size() > groupSize;
    }

    /**
     * Brings a group to its size, with draining nodes if there are no others. A member that must move stays until a replacement
     * exists, or none can.
     */
    Plan repairGroup(GroupPlacement group) {
        List<NodeRecord> voters = listVoterNodes(group);
        while (voters.stream().filter(this::canStay).count() < groupSize) {
            Optional<NodeRecord> added = chooseNode(voters, node -> node.acceptsPlacement() && isReachable(node));
            if (added.isEmpty() && voters.size() < groupSize) {
                added = chooseNode(voters, node -> !node.failed() && isReachable(node));
            }
            if (added.isEmpty()) {
                break;
            }
            voters.add(added.get());
        }
        while (groupSize > 0 && voters.size() > groupSize) {
            voters.remove(Collections.min(
                    voters, Comparator.comparing(this::canStay).thenComparing(eligibleNodes::contains)));
        }
        return createPlan(group, voters);
    }

    /** Returns a plan that replaces one member, if that covers more zones or, with {@code balancesLoad}, evens the load. */
    Optional<Plan> rebalanceGroup(GroupPlacement group, boolean balancesLoad) {
        List<NodeRecord> voters = listVoterNodes(group);
        if (!voters.stream().allMatch(this::isStable)) {
            return Optional.empty();
        }
        voters.sort(Comparator.comparing(node -> -groupCounts.count(node.id())));
        for (NodeRecord removed : voters) {
            List<NodeRecord> remaining = new ArrayList<>(voters);
            remaining.remove(removed);
            NodeRecord added = chooseNode(
                            remaining, node -> node.acceptsPlacement() && !node.equals(removed) && isStable(node))
                    .orElse(removed);
            long zoneGain = countZonePeers(removed, remaining) - countZonePeers(added, remaining);
            if (zoneGain > 0
                    || (balancesLoad
                            && zoneGain == 0
                            && groupCounts.count(removed.id()) - groupCounts.count(added.id()) >= 2)) {
                remaining.add(added);
                return Optional.of(createPlan(group, remaining));
            }
        }
        return Optional.empty();
    }

    private Optional<NodeRecord> chooseNode(List<NodeRecord> voters, Predicate<NodeRecord> isAvailable) {
        return eligibleNodes.stream()
                .filter(node -> !voters.contains(node) && isAvailable.test(node))
                .min(Comparator.comparing((NodeRecord node) -> countZonePeers(node, voters))
                        .thenComparing(node -> groupCounts.count(node.id())));
    }

    private Plan createPlan(GroupPlacement group, List<NodeRecord> voters) {
        group.listTargetVoters().forEach(voter -> groupCounts.remove(voter.id()));
        voters.forEach(voter -> groupCounts.add(voter.id()));
        List<Member> target = voters.stream().map(NodeRecord::toMember).toList();
        List<Member> members = Stream.concat(group.members().stream(), target.stream())
                .distinct()
                .toList();
        return new Plan(
                members,
                members.stream()
                        .filter(member -> !target.contains(member))
                        .map(Member::id)
                        .toList());
    }

    private List<NodeRecord> listVoterNodes(GroupPlacement group) {
        return group.listTargetVoters().stream()
                .map(voter -> requireNonNull(nodes.get(voter.id()), voter + " has no node record"))
                .collect(Collectors.toCollection(ArrayList::new));
    }

    private boolean canStay(NodeRecord node) {
        return eligibleNodes.contains(node) && !node.failed();
    }

    private boolean isReachable(NodeRecord node) {
        return health.apply(node.id()).isReachable();
    }

    private boolean isStable(NodeRecord node) {
        return health.apply(node.id()) == NodeHealth.STABLE;
    }

    private static long countZonePeers(NodeRecord node, List<NodeRecord> voters) {
        return voters.stream().filter(voter -> voter.zone().equals(node.zone())).count();
    }
}
