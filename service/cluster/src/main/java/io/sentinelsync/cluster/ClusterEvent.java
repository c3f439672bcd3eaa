package io.sentinelsync.cluster;

import io.sentinelsync.cluster.metadata.MetadataTable;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.StreamId;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** An entry of the event history. {@code time} is the wall clock of the reporting node, for display only. */
public record ClusterEvent(
        Instant time, NodeId nodeId, String code, @Nullable StreamId streamId, String message) {
    /** The most recent events of the cluster, oldest first. */
    public static final MetadataTable<ClusterEvent> TABLE = new MetadataTable<>("events", ClusterEvent.class);
}
