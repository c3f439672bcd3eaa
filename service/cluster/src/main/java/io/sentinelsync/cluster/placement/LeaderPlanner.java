package io.sentinelsync.cluster.placement;

import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ShardId;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Spreads preferred leaders evenly over the nodes and then over the zones, moving as few as possible. No I/O. */
final class LeaderPlanner {
    /** A reader counts as this many leaders, so its node leads a stream only if the other candidates lead two each. */
    private static final int READER_LOAD = 2;

    private final Map<ShardId, List<NodeId>> candidates = new TreeMap<>();
    private final Map<ShardId, NodeId> leaders = new TreeMap<>();

    private final Function<NodeId, String> zoneOfNode;
    private final List<NodeId> readers;

    LeaderPlanner(Function<NodeId, String> zoneOfNode, List<NodeId> readers) {
        this.readers = readers;
        this.zoneOfNode = zoneOfNode;
    }

    /** Adds a stream that may move to {@code streamCandidates}; with no {@code currentLeader} they must not be empty. */
    void addStream(ShardId shardId, @Nullable NodeId currentLeader, List<NodeId> streamCandidates) {
        candidates.put(shardId, streamCandidates);
        if (currentLeader != null) {
            leaders.put(shardId, currentLeader);
        }
    }

    Map<ShardId, NodeId> planLeaders() {
        candidates.forEach((shardId, nodes) -> {
            if (!leaders.containsKey(shardId)) {
                leaders.put(
                        shardId,
                        Collections.min(
                                nodes, Comparator.comparing(this::computeLoad).thenComparing(this::countZoneStreams)));
            }
        });
        boolean moved;
        do {
            moved = false;
            for (NodeId node : new TreeSet<>(leaders.values())) {
                moved |= moveStreamAway(node, node, new HashSet<>(Set.of(node)));
            }
        } while (moved);
        return leaders;
    }

    /** Moves one stream off {@code node}, along a chain of moves from {@code origin} that improves the balance. */
    private boolean moveStreamAway(NodeId node, NodeId origin, Set<NodeId> visited) {
        Map<NodeId, ShardId> moves =
                new TreeMap<>(Comparator.comparing(this::computeLoad).thenComparing(Comparator.naturalOrder()));
        candidates.forEach((shardId, nodes) -> {
            if (node.equals(leaders.get(shardId))) {
                nodes.stream().filter(visited::add).forEach(target -> moves.put(target, shardId));
            }
        });
        for (Map.Entry<NodeId, ShardId> move : moves.entrySet()) {
            if (improvesBalance(origin, move.getKey()) || moveStreamAway(move.getKey(), origin, visited)) {
                leaders.put(move.getValue(), move.getKey());
                return true;
            }
        }
        return false;
    }

    private boolean improvesBalance(NodeId origin, NodeId target) {
        int difference = computeLoad(origin) - computeLoad(target);
        return difference >= 2 || (difference == 1 && countZoneStreams(origin) - countZoneStreams(target) >= 2);
    }

    private long countZoneStreams(NodeId node) {
        return leaders.values().stream()
                .map(zoneOfNode)
                .filter(zoneOfNode.apply(node)::equals)
                .count();
    }

    private int computeLoad(NodeId node) {
        return Collections.frequency(leaders.values(), node) + (readers.contains(node) ? READER_LOAD : 0);
    }
}
