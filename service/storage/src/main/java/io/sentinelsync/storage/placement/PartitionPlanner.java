package io.sentinelsync.storage.placement;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.cluster.metadata.Role;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.NodeId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Chooses the owners of each partition. In order of priority: the configured number of copies, as many zones as
 * possible, equal load, few moves. It is deterministic, and planning again from its own result changes nothing.
 */
public final class PartitionPlanner {
    private final Map<NodeId, NodeRecord> storageNodes = new TreeMap<>();
    private final List<NodeId> targets;
    private final List<List<NodeId>> owners = new ArrayList<>();
    private final Multiset<NodeId> loads = HashMultiset.create();
    private final PartitionMap current;
    private final int copyCount;

    private PartitionPlanner(PartitionMap current, List<NodeRecord> nodes, int copyCount) {
        this.current = current;
        this.copyCount = copyCount;
        nodes.stream().filter(node -> node.hasRole(Role.STORAGE)).forEach(node -> storageNodes.put(node.id(), node));
        targets = storageNodes.values().stream()
                .filter(NodeRecord::acceptsPlacement)
                .map(NodeRecord::id)
                .toList();
    }

    /** Returns {@code current} if it needs no change or no node accepts partitions. */
    public static PartitionMap planOwners(PartitionMap current, List<NodeRecord> nodes, int copyCount) {
        var planner = new PartitionPlanner(current, nodes, copyCount);
        return planner.targets.isEmpty() ? current : planner.buildMap();
    }

    private PartitionMap buildMap() {
        for (PartitionMap.Assignment assignment : current.assignments()) {
            List<NodeId> retained = new ArrayList<>(assignment.owners());
            retained.removeIf(nodeId ->
                    !storageNodes.containsKey(nodeId) || getNode(nodeId).needsReplacement());
            owners.add(retained);
            loads.addAll(retained);
        }
        IntStream.range(0, owners.size()).forEach(this::adjustCopyCount);
        IntStream.range(0, owners.size()).forEach(this::spreadOverZones);
        boolean moved = true;
        while (moved) {
            moved = moveOneCopy();
        }
        return current.withAssignments(IntStream.range(0, owners.size())
                .mapToObj(this::buildAssignment)
                .toList());
    }

    private void adjustCopyCount(int partition) {
        List<NodeId> nodes = owners.get(partition);
        while (nodes.size() > copyCount) {
            NodeId surplus = Collections.max(nodes, orderByPreference(partition));
            nodes.remove(surplus);
            loads.remove(surplus);
        }
        for (int count = nodes.size(); count < copyCount; count++) {
            findBestTarget(partition).ifPresent(target -> {
                nodes.add(target);
                loads.add(target);
            });
        }
    }

    private void spreadOverZones(int partition) {
        for (int attempt = 1; attempt < copyCount; attempt++) {
            NodeId source = Collections.max(owners.get(partition), orderByPreference(partition));
            findBestTarget(partition)
                    .filter(target -> compareZoneUse(partition, source, target) > 0)
                    .ifPresent(target -> moveCopy(partition, source, target));
        }
    }

    /** Moves a copy from the most to the least loaded node for which that evens the load and keeps the zone spread. */
    private boolean moveOneCopy() {
        List<NodeId> nodesByLoad =
                targets.stream().sorted(Comparator.comparingInt(loads::count)).toList();
        for (NodeId target : nodesByLoad) {
            for (NodeId source : Lists.reverse(nodesByLoad)) {
                if (loads.count(source) - loads.count(target) < 2) {
                    break;
                }
                Optional<Integer> movable = IntStream.range(0, owners.size())
                        .filter(partition -> owners.get(partition).contains(source)
                                && !owners.get(partition).contains(target)
                                && compareZoneUse(partition, source, target) >= 0)
                        .boxed()
                        .min(Comparator.<Integer, Boolean>comparing(partition -> !wasAssigned(partition, target))
                                .thenComparing(partition -> wasAssigned(partition, source))
                                .thenComparingLong(partition -> computeTieBreaker(partition, target)));
                if (movable.isPresent()) {
                    moveCopy(movable.get(), source, target);
                    return true;
                }
            }
        }
        return false;
    }

    private void moveCopy(int partition, NodeId source, NodeId target) {
        owners.get(partition).remove(source);
        owners.get(partition).add(target);
        loads.remove(source);
        loads.add(target);
    }

    private Optional<NodeId> findBestTarget(int partition) {
        return targets.stream()
                .filter(nodeId -> !owners.get(partition).contains(nodeId))
                .min(orderByPreference(partition));
    }

    private Comparator<NodeId> orderByPreference(int partition) {
        return Comparator.<NodeId>comparingLong(nodeId -> countOwnersInZone(partition, nodeId))
                .thenComparingInt(loads::count)
                .thenComparingLong(nodeId -> computeTieBreaker(partition, nodeId));
    }

    /** Is positive if replacing {@code source} with {@code target} improves the zone spread, and negative if it harms it. */
    private long compareZoneUse(int partition, NodeId source, NodeId target) {
        boolean sameZone = getNode(source).zone().equals(getNode(target).zone());
        return sameZone ? 0 : countOwnersInZone(partition, source) - 1 - countOwnersInZone(partition, target);
    }

    private long countOwnersInZone(int partition, NodeId nodeId) {
        String zone = getNode(nodeId).zone();
        return owners.get(partition).stream()
                .filter(owner -> getNode(owner).zone().equals(zone))
                .count();
    }

    private boolean wasAssigned(int partition, NodeId nodeId) {
        return current.assignments().get(partition).listNodes().contains(nodeId);
    }

    /** Varies the combinations of nodes, so that all peers share the repair of a lost node. */
    private static long computeTieBreaker(int partition, NodeId nodeId) {
        return Bytes.fromUtf8(partition + "/" + nodeId).computeHash();
    }

    private PartitionMap.Assignment buildAssignment(int partition) {
        List<NodeId> newOwners = owners.get(partition);
        List<NodeId> leaving = current.assignments().get(partition).listNodes().stream()
                .filter(nodeId -> storageNodes.containsKey(nodeId) && !newOwners.contains(nodeId))
                .toList();
        return new PartitionMap.Assignment(newOwners, leaving);
    }

    private NodeRecord getNode(NodeId nodeId) {
        return requireNonNull(storageNodes.get(nodeId));
    }
}
