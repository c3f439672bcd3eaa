package io.sentinelsync.cluster.metadata;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.Sets;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.raft.Member;
import java.util.Objects;
import java.util.Set;

/**
 * A node of the cluster, registered by the node at each start.
 *
 * <p>The record of a REMOVING node is deleted once no Raft group uses it and it lacks the STORAGE role. The partition
 * controller removes that role with {@link #withoutRole} when no partition uses the node.
 *
 * @param failed set when the node has been unreachable for the replacement timeout, and cleared when it returns
 * @param supportedFeatureLevel the highest level of the release that the node last ran
 * @param restartSequence higher for a replicator that has restarted later; 0 if it has not restarted at feature level 3
 */
public record NodeRecord(
        NodeId id,
        Address address,
        String zone,
        Set<Role> roles,
        NodeLifecycle lifecycle,
        boolean failed,
        FeatureLevel supportedFeatureLevel,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long restartSequence) {
    public static final MetadataTable<NodeRecord> TABLE = new MetadataTable<>("nodes", NodeRecord.class);

    public NodeRecord {
        roles = Sets.immutableEnumSet(roles);
        // A release of level 1 does not write the field.
        supportedFeatureLevel = Objects.requireNonNullElse(supportedFeatureLevel, FeatureLevel.LEVEL_1);
    }

    public static NodeRecord createActive(NodeId id, Address address, String zone, Set<Role> roles) {
        return new NodeRecord(id, address, zone, roles, NodeLifecycle.ACTIVE, false, FeatureLevel.LATEST, 0);
    }

    /** Returns false for a node that is only a gateway. */
    public boolean holdsData() {
        return hasRole(Role.REPLICATOR) || hasRole(Role.STORAGE);
    }

    public boolean hasRole(Role role) {
        return roles.contains(role);
    }

    /** Returns whether new Raft members and partitions may be placed on this node. */
    public boolean acceptsPlacement() {
        return lifecycle == NodeLifecycle.ACTIVE && !failed;
    }

    /** Returns whether this node's Raft members and partitions must move to other nodes. */
    public boolean needsReplacement() {
        return lifecycle == NodeLifecycle.REMOVING || failed;
    }

    /** Returns whether this is a founder that has not yet registered its roles. */
    public boolean awaitsRegistration() {
        return roles.isEmpty() && !needsReplacement();
    }

    public Member toMember() {
        return new Member(id, address);
    }

    public NodeRecord withLifecycle(NodeLifecycle newLifecycle) {
        return new NodeRecord(id, address, zone, roles, newLifecycle, failed, supportedFeatureLevel, restartSequence);
    }

    public NodeRecord withFailed(boolean newFailed) {
        return new NodeRecord(id, address, zone, roles, lifecycle, newFailed, supportedFeatureLevel, restartSequence);
    }

    public NodeRecord withoutRole(Role role) {
        return new NodeRecord(
                id,
                address,
                zone,
                Sets.difference(roles, Set.of(role)),
                lifecycle,
                failed,
                supportedFeatureLevel,
                restartSequence);
    }

    public NodeRecord withSupportedFeatureLevel(FeatureLevel level) {
        return new NodeRecord(id, address, zone, roles, lifecycle, failed, level, restartSequence);
    }

    public NodeRecord withRestartSequence(long sequence) {
        return new NodeRecord(id, address, zone, roles, lifecycle, failed, supportedFeatureLevel, sequence);
    }
}
