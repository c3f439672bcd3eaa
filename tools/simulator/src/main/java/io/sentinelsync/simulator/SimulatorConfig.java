package io.sentinelsync.simulator;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.sentinelsync.core.Address;
import io.sentinelsync.core.NodeId;
import java.util.List;

/**
 * The configuration of one simulator node. All nodes of a cluster differ only in {@code nodeId} and
 * {@code dataDirectory}.
 *
 * @param voterCount the first {@code voterCount} of {@code nodes} replicate the data
 * @param behavior applies until {@link SimulatorControl#setBehavior} replaces it
 * @param recordedFields top-level fields that each {@link CommitRecord} keeps besides {@code _id}. If empty, commits
 *     are not recorded; otherwise their records are never truncated
 */
public record SimulatorConfig(
        NodeId nodeId,
        List<Node> nodes,
        int voterCount,
        String dataDirectory,
        String database,
        SourceBehavior behavior,
        BaseData baseData,
        List<String> recordedFields) {
    /** The addresses on which a node listens for drivers, other nodes and {@link SimulatorControl}. */
    public record Node(NodeId id, Address wireAddress, Address rpcAddress, Address controlAddress) {}

    public SimulatorConfig {
        nodes = List.copyOf(requireNonNull(nodes, "nodes is missing"));
        recordedFields = List.copyOf(requireNonNull(recordedFields, "recordedFields is missing"));
        requireNonNull(dataDirectory, "dataDirectory is missing");
        requireNonNull(database, "database is missing");
        requireNonNull(behavior, "behavior is missing");
        requireNonNull(baseData, "baseData is missing");
        List<NodeId> nodeIds = nodes.stream().map(Node::id).distinct().toList();
        checkArgument(nodeIds.size() == nodes.size(), "nodes=%s repeats an id.", nodes);
        checkArgument(nodeIds.contains(nodeId), "nodeId=%s is not one of nodes=%s.", nodeId, nodeIds);
        checkArgument(
                voterCount >= 1 && voterCount <= nodes.size(),
                "voterCount=%s must be from 1 to the node count, %s.",
                voterCount,
                nodes.size());
    }

    /** Returns the connection string for drivers. Like Azure's, it disables retryable writes. */
    public static String formatUri(List<Node> nodes) {
        return nodes.stream()
                .map(node -> node.wireAddress().toString())
                .collect(joining(",", "mongodb://", "/?retryWrites=false"));
    }

    public Node findLocalNode() {
        return nodes.stream()
                .filter(node -> node.id().equals(nodeId))
                .findFirst()
                .orElseThrow();
    }

    public List<Node> listVoters() {
        return nodes.subList(0, voterCount);
    }
}
