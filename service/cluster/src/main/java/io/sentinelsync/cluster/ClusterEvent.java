package io.sentinelsync.cluster;

import io.sentinelsync.cluster.metadata.MetadataTable;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.StreamId;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * An entry of the event history.
 *
 * @param time the wall clock of the reporting node, for display only
 * @param ruleSet that of {@code streamId}; null if the stream no longer existed, or before release 0.6.0
 */
public record ClusterEvent(
        Instant time,
        NodeId nodeId,
        String code,
        @Nullable StreamId streamId,
        String message,
        @Nullable String ruleSet) {
    /** The most recent events of the cluster, oldest first. */
    public static final MetadataTable<ClusterEvent> TABLE = new MetadataTable<>("events", ClusterEvent.class);

    public ClusterEvent(Instant time, NodeId nodeId, String code, @Nullable StreamId streamId, String message) {
        this(time, nodeId, code, streamId, message, null);
    }
}
