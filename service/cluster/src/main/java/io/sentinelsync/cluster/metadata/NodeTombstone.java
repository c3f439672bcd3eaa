package io.sentinelsync.cluster.metadata;

import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Replaces the record of a removed node. Metadata with neither of the two lacks the node's registration, as after a restore from an
 * old disk. Metadata below feature level 5 can lack the tombstones of removed nodes.
 */
public record NodeTombstone(NodeId id) {
    public static final MetadataTable<NodeTombstone> TABLE =
            new MetadataTable<>("node-tombstones", NodeTombstone.class);

    /** Returns why the registered node {@code nodeId} must stop, if {@code metadata} lacks its record. */
    public static Optional<ServiceException> findStopReason(MetadataView metadata, NodeId nodeId) {
        if (metadata.get(NodeRecord.TABLE.getKey(nodeId)).isPresent()) {
            return Optional.empty();
        }
        return Optional.of(
                metadata.get(TABLE.getKey(nodeId)).isPresent()
                        ? new ServiceException(ClusterError.NODE_REMOVED, "It was removed from the cluster.")
                        : new ServiceException(ClusterError.NODE_NOT_FOUND, """
                                The metadata has lost the registration of nodeId=%s, as it does after a restore from old disks. \
                                The node stops. Remedy: restart it, and it registers again.\
                                """.formatted(nodeId)));
    }

    /** Returns the nodes that have a record or a tombstone. */
    static List<NodeId> listKnownNodeIds(MetadataView metadata) {
        return Stream.concat(
                        metadata.list(NodeRecord.TABLE).stream().map(NodeRecord::id),
                        metadata.list(TABLE).stream().map(NodeTombstone::id))
                .toList();
    }
}
