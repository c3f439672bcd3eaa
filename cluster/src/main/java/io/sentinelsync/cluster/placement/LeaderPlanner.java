package io.sentinelsync.cluster.placement;

import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.StreamId;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Spreads preferred leaders evenly over the nodes, moving as few as possible. No I/O. */
final class LeaderPlanner {
    private final Map<StreamId, List<NodeId>> candidates = new TreeMap<>();
    private final Map<StreamId, NodeId> leaders = new TreeMap<>();

    /** Adds a stream that may move to {@code streamCandidates}; with no {@code currentLeader} they must not be empty. */
    void addStream(StreamId streamId, @Nullable NodeId currentLeader, List<NodeId> streamCandidates) {
        candidates.put(streamId, streamCandidates);
        if (currentLeader != null) {
            leaders.put(streamId, currentLeader);
        }
    }

    Map<StreamId, NodeId> planLeaders() {
        candidates.forEach((streamId, nodes) -> {
            if (!leaders.containsKey(streamId)) {
                leaders.put(streamId, Collections.min(nodes, Comparator.comparing(this::countStreams)));
            }
        });
        boolean moved;
        do {
            moved = false;
            for (NodeId node : new TreeSet<>(leaders.values())) {
                moved |= moveStreamAway(node, countStreams(node) - 2, new HashSet<>(Set.of(node)));
            }
        } while (moved);
        return leaders;
    }

    /** Moves one stream off {@code node}, along a chain of moves that ends at a node with at most {@code maxCount}. */
    private boolean moveStreamAway(NodeId node, int maxCount, Set<NodeId> visited) {
        Map<NodeId, StreamId> moves =
                new TreeMap<>(Comparator.comparing(this::countStreams).thenComparing(Comparator.naturalOrder()));
        candidates.forEach((streamId, nodes) -> {
            if (node.equals(leaders.get(streamId))) {
                nodes.stream().filter(visited::add).forEach(target -> moves.put(target, streamId));
            }
        });
        for (Map.Entry<NodeId, StreamId> move : moves.entrySet()) {
            if (countStreams(move.getKey()) <= maxCount || moveStreamAway(move.getKey(), maxCount, visited)) {
                leaders.put(move.getValue(), move.getKey());
                return true;
            }
        }
        return false;
    }

    private int countStreams(NodeId node) {
        return Collections.frequency(leaders.values(), node);
    }
}
