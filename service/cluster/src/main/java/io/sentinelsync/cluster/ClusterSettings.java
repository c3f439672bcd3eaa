package io.sentinelsync.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Sets;
import io.sentinelsync.cluster.metadata.Role;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.raft.Member;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * A node's identity and its placement policy.
 *
 * @param founders the founders, identical on all of them; any other node lists at least one node of the cluster
 * @param replacementTimeout how long a node is unreachable before its Raft members and partitions move
 * @param settleTime how long a node that returns must stay reachable before leaders and data move to it
 */
public record ClusterSettings(
        NodeId nodeId,
        Path dataDirectory,
        String zone,
        Set<Role> roles,
        List<Member> founders,
        Duration replacementTimeout,
        Duration settleTime) {
    public static final String DEFAULT_ZONE = "default";
    public static final Duration DEFAULT_REPLACEMENT_TIMEOUT = Duration.ofMinutes(5);
    public static final Duration DEFAULT_SETTLE_TIME = Duration.ofSeconds(20);

    public ClusterSettings {
        roles = Sets.immutableEnumSet(roles);
        founders = List.copyOf(founders);
        checkArgument(!roles.isEmpty(), "roles is empty");
        checkArgument(!founders.isEmpty(), "founders is empty");
        checkArgument(
                founders.stream().map(Member::id).distinct().count() == founders.size()
                        && founders.stream().map(Member::address).distinct().count() == founders.size(),
                "founders repeats an ID or an address: %s",
                founders);
    }

    public Path getRaftDirectory() {
        return dataDirectory.resolve("raft");
    }

    public Path getMetadataDirectory() {
        return dataDirectory.resolve("metadata");
    }

    /** Returns the settings of a node with all roles. */
    public static ClusterSettings createDefault(NodeId nodeId, Path dataDirectory, List<Member> founders) {
        return new ClusterSettings(
                nodeId,
                dataDirectory,
                DEFAULT_ZONE,
                EnumSet.allOf(Role.class),
                founders,
                DEFAULT_REPLACEMENT_TIMEOUT,
                DEFAULT_SETTLE_TIME);
    }
}
