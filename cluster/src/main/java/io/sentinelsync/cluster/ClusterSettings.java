package io.sentinelsync.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Sets;
import io.sentinelsync.cluster.metadata.Role;
import io.sentinelsync.cluster.raft.Member;
import io.sentinelsync.core.NodeId;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * A node's identity and its placement policy.
 *
 * @param initialNodes the founders, identical on all of them; any other node lists at least one node of the cluster
 * @param replacementTimeout how long a node is unreachable before its Raft members and partitions move
 * @param settleTime how long a node that returns must stay reachable before leaders and data move to it
 */
public record ClusterSettings(
        NodeId nodeId,
        Path dataDirectory,
        String zone,
        Set<Role> roles,
        List<Member> initialNodes,
        Duration replacementTimeout,
        Duration settleTime) {
    public static final String DEFAULT_ZONE = "default";
    public static final Duration DEFAULT_REPLACEMENT_TIMEOUT = Duration.ofMinutes(5);
    public static final Duration DEFAULT_SETTLE_TIME = Duration.ofSeconds(20);

    public ClusterSettings {
        roles = Sets.immutableEnumSet(roles);
        initialNodes = List.copyOf(initialNodes);
        checkArgument(!roles.isEmpty(), "roles is empty");
        checkArgument(!initialNodes.isEmpty(), "initialNodes is empty");
        checkArgument(
                initialNodes.stream().map(Member::id).distinct().count() == initialNodes.size()
                        && initialNodes.stream().map(Member::address).distinct().count() == initialNodes.size(),
                "initialNodes repeats an ID or an address: %s",
                initialNodes);
    }

    /** Returns the settings of a node with all roles. */
    public static ClusterSettings createDefault(NodeId nodeId, Path dataDirectory, List<Member> initialNodes) {
        return new ClusterSettings(
                nodeId,
                dataDirectory,
                DEFAULT_ZONE,
                EnumSet.allOf(Role.class),
                initialNodes,
                DEFAULT_REPLACEMENT_TIMEOUT,
                DEFAULT_SETTLE_TIME);
    }
}
