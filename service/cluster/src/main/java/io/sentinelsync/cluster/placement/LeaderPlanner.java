package io.sentinelsync.cluster.placement;

import static java.util.Objects.requireNonNull;

import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ShardId;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Spreads preferred leaders evenly over the nodes and then over the zones, moving as few as possible. The leaders of one
 * stream's shards are spread first, because they have their peaks at the same time. No I/O.
 */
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
                leaders.put(shardId, Collections.min(nodes, createPreference(shardId)));
            }
        });
        boolean moved;
        do {
            moved = false;
            for (ShardId shardId : candidates.keySet()) {
                moved |= separateFromSiblings(shardId);
            }
            for (NodeId node : new TreeSet<>(leaders.values())) {
                moved |= moveStreamAway(node, node, new HashSet<>(Set.of(node)));
            }
        } while (moved);
        return leaders;
    }

    /** Returns the best of {@code nodes} as the leader of {@code shardId}, given the leaders that have been added. */
    Optional<NodeId> selectLeader(ShardId shardId, List<NodeId> nodes) {
        return nodes.stream().min(createPreference(shardId));
    }

    Optional<NodeId> selectLeastLoaded(List<NodeId> nodes) {
        return nodes.stream().min(Comparator.comparing(this::computeLoad));
    }

    private Comparator<NodeId> createPreference(ShardId shardId) {
        return Comparator.comparing((NodeId node) -> countLedShards(shardId, node))
                .thenComparing(this::computeLoad)
                .thenComparing(this::countZoneStreams);
    }

    /** Moves {@code shardId} to a candidate that leads at least two shards of its stream fewer than its leader does. */
    private boolean separateFromSiblings(ShardId shardId) {
        long ledCount = countLedShards(shardId, requireNonNull(leaders.get(shardId)));
        Optional<NodeId> target = requireNonNull(candidates.get(shardId)).stream()
                .filter(node -> ledCount - countLedShards(shardId, node) >= 2)
                .min(createPreference(shardId));
        target.ifPresent(node -> leaders.put(shardId, node));
        return target.isPresent();
    }

    /** Counts the shards of the stream of {@code shardId} that {@code node} leads. */
    private long countLedShards(ShardId shardId, NodeId node) {
        return IntStream.range(0, shardId.getCount())
                .filter(index -> node.equals(leaders.get(ShardId.of(shardId.getStreamId(), index, shardId.getCount()))))
                .count();
    }

    /** Moves one stream off {@code node}, along a chain of moves from {@code origin} that improves the balance. */
    private boolean moveStreamAway(NodeId node, NodeId origin, Set<NodeId> visited) {
        Map<NodeId, ShardId> moves =
                new TreeMap<>(Comparator.comparing(this::computeLoad).thenComparing(Comparator.naturalOrder()));
        candidates.forEach((shardId, nodes) -> {
            if (node.equals(leaders.get(shardId))) {
                nodes.stream()
                        .filter(target -> countLedShards(shardId, target) < countLedShards(shardId, node))
                        .filter(visited::add)
                        .forEach(target -> moves.put(target, shardId));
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
