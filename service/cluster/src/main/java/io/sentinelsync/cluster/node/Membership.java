package io.sentinelsync.cluster.node;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.sentinelsync.cluster.ClusterSettings;
import io.sentinelsync.cluster.metadata.ClusterError;
import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.cluster.metadata.MetadataChanges;
import io.sentinelsync.cluster.metadata.MetadataPlacement;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.NodeLifecycle;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.cluster.metadata.NodeTombstone;
import io.sentinelsync.cluster.metadata.Role;
import io.sentinelsync.cluster.metadata.StreamPlacement;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.raft.Member;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The updates of node records that nodes and operators make. */
public final class Membership {
    private Membership() {}

    /** Drains, reactivates or starts to remove a node. The placement controllers do the rest. */
    public static CompletableFuture<MetadataView> setLifecycle(
            Metadata metadata, NodeId nodeId, NodeLifecycle lifecycle) {
        return metadata.update((metadataView, changes) -> {
            List<NodeRecord> nodes = metadataView.list(NodeRecord.TABLE);
            NodeRecord node = metadataView
                    .get(NodeRecord.TABLE.getKey(nodeId))
                    .orElseThrow(() -> new ServiceException(
                            ClusterError.NODE_NOT_FOUND,
                            "nodeId=%s is not one of %s.".formatted(nodeId, Lists.transform(nodes, NodeRecord::id))));
            if (node.lifecycle() == NodeLifecycle.REMOVING && lifecycle != NodeLifecycle.REMOVING) {
                throw new ServiceException(
                        ClusterError.NODE_REMOVAL_REFUSED,
                        "nodeId=%s is being removed. Remedy: restart it after the removal, and it joins as a new node."
                                .formatted(nodeId));
            }
            for (Role role : Sets.difference(node.roles(), Set.of(Role.GATEWAY))) {
                if (lifecycle == NodeLifecycle.REMOVING
                        && nodes.stream()
                                .noneMatch(other ->
                                        !other.equals(node) && other.hasRole(role) && !other.needsReplacement())) {
                    throw new ServiceException(
                            ClusterError.NODE_REMOVAL_REFUSED,
                            "nodeId=%s is the last node with role=%s. Remedy: add another first."
                                    .formatted(nodeId, role));
                }
            }
            changes.put(NodeRecord.TABLE.getKey(nodeId), node.withLifecycle(lifecycle));
        });
    }

    /** Voters find each other only at their registered addresses, so a node that has moved must not just wait for a quorum. */
    static void checkStoredAddress(MetadataView storedCopy, NodeId nodeId, Address address) {
        storedCopy
                .get(NodeRecord.TABLE.getKey(nodeId))
                .filter(stored -> !stored.address().equals(address))
                .ifPresent(stored -> {
                    throw new ServiceException(
                            ClusterError.NODE_ID_CONFLICT, """
                            The data directory belongs to nodeId=%s at address=%s, but this node has address=%s and finds no quorum. \
                            Remedy: set cluster.advertise to the first address; a host name may resolve to a new machine. If the \
                            nodes cannot keep their addresses, start them with empty data directories and run \
                            "sentinel-sync metadata restore".\
                            """.formatted(nodeId, stored.address(), address));
                });
    }

    /**
     * Adds or refreshes the record of a starting node. The cluster's first registration also records the founders. A
     * cluster below the minimum feature level is raised to it, so the caller first runs {@link MinimumLevelGuard#checkLatest}.
     *
     * @param reachableNodeIds the nodes that are known to run with intact logs; read only if the node drops the replicator role
     */
    static void registerNode(
            ClusterSettings settings,
            Address address,
            Set<NodeId> reachableNodeIds,
            MetadataView metadataView,
            MetadataChanges changes) {
        if (metadataView.get(MetadataPlacement.KEY).isEmpty()) {
            if (!settings.founders().contains(new Member(settings.nodeId(), address))) {
                throw new ServiceException(ClusterError.METADATA_UNAVAILABLE, "No founder has registered yet.");
            }
            changes.put(FeatureLevel.KEY, FeatureLevel.LATEST);
            changes.put(MetadataPlacement.KEY, new MetadataPlacement(settings.founders(), List.of()));
            for (Member founder : settings.founders()) {
                changes.put(
                        NodeRecord.TABLE.getKey(founder.id()),
                        NodeRecord.createActive(founder.id(), founder.address(), settings.zone(), Set.of()));
            }
        } else if (MinimumLevelGuard.isBelowMinimum(metadataView)) {
            changes.put(FeatureLevel.KEY, FeatureLevel.MINIMUM);
        }
        var record = NodeRecord.createActive(settings.nodeId(), address, settings.zone(), settings.roles());
        for (NodeRecord existing : metadataView.list(NodeRecord.TABLE)) {
            boolean isSameId = existing.id().equals(settings.nodeId());
            if (isSameId != existing.address().equals(address)) {
                throw new ServiceException(ClusterError.NODE_ID_CONFLICT, """
                        nodeId=%s at address=%s conflicts with the registered nodeId=%s at address=%s. \
                        Remedy: give this node a new ID and address, or remove the registered node with \
                        "sentinel-sync node remove" and start this one when status no longer lists it.\
                        """.formatted(
                                settings.nodeId(), address, existing.id(), existing.address()));
            }
            if (isSameId) {
                if (existing.hasRole(Role.REPLICATOR) && !settings.roles().contains(Role.REPLICATOR)) {
                    checkStreamsKeepMajority(metadataView, existing.id(), reachableNodeIds);
                }
                if (existing.hasRole(Role.STORAGE) && !settings.roles().contains(Role.STORAGE)) {
                    checkStorageNodeRemains(metadataView, existing.id());
                }
                record = existing.lifecycle() == NodeLifecycle.REMOVING
                        ? existing.withSupportedFeatureLevel(FeatureLevel.LATEST)
                        : record.withLifecycle(existing.lifecycle()).withFailed(existing.failed());
                if (!existing.awaitsRegistration()) {
                    // Updates commit one at a time, so each gateway's would delay the replicators after a full restart.
                    record = record.withRestartSequence(
                            record.hasRole(Role.REPLICATOR)
                                    ? computeNextRestartSequence(metadataView)
                                    : existing.restartSequence());
                }
            }
        }
        changes.put(NodeRecord.TABLE.getKey(record.id()), record);
        changes.remove(NodeTombstone.TABLE.getKey(record.id()));
    }

    /**
     * Fails if a stream could need the vote of {@code nodeId}, which opens no stream's log without the replicator role. Only the other
     * members could remove it, and during a move it is unknown which of them are voters.
     */
    private static void checkStreamsKeepMajority(
            MetadataView metadataView, NodeId nodeId, Set<NodeId> reachableNodeIds) {
        for (StreamPlacement placement : metadataView.list(StreamPlacement.TABLE)) {
            long remainingVoterCount = placement.members().stream()
                    .filter(member -> reachableNodeIds.contains(member.id()))
                    .flatMap(member -> metadataView.get(NodeRecord.TABLE.getKey(member.id())).stream())
                    .filter(node -> !node.id().equals(nodeId) && node.hasRole(Role.REPLICATOR) && !node.failed())
                    .count();
            boolean isDispensable =
                    2 * remainingVoterCount > placement.members().size()
                            && placement.leavingMembers().isEmpty();
            if (placement.hasMember(nodeId) && !placement.logLost() && !isDispensable) {
                throw new ServiceException(ClusterError.NODE_REMOVAL_REFUSED, """
                        nodeId=%s cannot start without role=replicator, because streamId=%s with members=%s may need its vote. \
                        Remedy: start it with that role. Then wait until the stream has three running members that stay, or run \
                        "sentinel-sync node remove" for this node and start it with the new roles after the removal.\
                        """.formatted(
                                nodeId, placement.shardId(), Lists.transform(placement.members(), Member::id)));
            }
        }
    }

    /** Fails if the cluster has a stream, and no node other than {@code nodeId} can store its partitions. */
    private static void checkStorageNodeRemains(MetadataView metadataView, NodeId nodeId) {
        if (!metadataView.list(StreamPlacement.TABLE).isEmpty()
                && metadataView.list(NodeRecord.TABLE).stream()
                        .noneMatch(node ->
                                !node.id().equals(nodeId) && node.hasRole(Role.STORAGE) && !node.needsReplacement())) {
            throw new ServiceException(ClusterError.NODE_REMOVAL_REFUSED, """
                    nodeId=%s cannot start without role=storage, because it is the last node with that role. \
                    Remedy: start it with that role, add another storage node, and wait until status reports no problem.\
                    """.formatted(nodeId));
        }
    }

    private static long computeNextRestartSequence(MetadataView metadataView) {
        return 1
                + metadataView.list(NodeRecord.TABLE).stream()
                        .mapToLong(NodeRecord::restartSequence)
                        .max()
                        .orElse(0);
    }
}
