package io.sentinelsync.cluster.metadata;

import io.sentinelsync.core.NodeId;
import java.util.List;

/** The nodes that have found themselves slower than their peers. Each node adds and removes only itself. */
public record SlowNodes(List<NodeId> nodeIds) {
    private static final MetadataKey<SlowNodes> KEY = new MetadataKey<>("slow-nodes", SlowNodes.class);

    public SlowNodes {
        nodeIds = List.copyOf(nodeIds);
    }

    public static boolean isSlow(MetadataView metadata, NodeId nodeId) {
        return metadata.get(KEY).filter(slow -> slow.nodeIds().contains(nodeId)).isPresent();
    }

    /** Adds or removes {@code nodeId}, and forgets the nodes that no longer exist. */
    public static void setSlow(MetadataView metadata, MetadataChanges changes, NodeId nodeId, boolean isNowSlow) {
        changes.put(
                KEY,
                new SlowNodes(metadata.list(NodeRecord.TABLE).stream()
                        .map(NodeRecord::id)
                        .filter(id -> id.equals(nodeId) ? isNowSlow : isSlow(metadata, id))
                        .toList()));
    }
}
