package io.sentinelsync.control.migration;

import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.StreamId;
import java.util.List;

/** What the nodes report of their connections and disks. Methods block, and omit the nodes that do not answer. */
public interface ClusterResources {
    /** The data disk of a node that holds logs or buckets. */
    record Disk(NodeId nodeId, long freeBytes, long totalBytes) {}

    long countConnections(StreamId streamId);

    List<Disk> listDisks();
}
