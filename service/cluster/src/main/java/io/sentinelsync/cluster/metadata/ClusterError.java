package io.sentinelsync.cluster.metadata;

import io.sentinelsync.core.ErrorCode;

/** Error and event codes of membership, metadata and placement. */
public enum ClusterError implements ErrorCode {
    /** The metadata has no leader. See docs/runbook.md#nocoordinator. */
    METADATA_UNAVAILABLE,
    /**
     * The export lacks the stream of one of its rule sets or needs {@code --rules-version}, or an existing rule set
     * keeps earlier rules than the export has. See docs/runbook.md#losing-every-node.
     */
    METADATA_RESTORE_REFUSED,
    /** The data directory belongs to another cluster, so the node stops. */
    CLUSTER_MISMATCH,
    /** Event: every node supports a higher feature level, which is now in use. */
    FEATURE_LEVEL_RAISED,
    /**
     * The cluster, or the node's own data directory, knows this node ID at another address. See
     * docs/runbook.md#replacing-a-node.
     */
    NODE_ID_CONFLICT,
    /**
     * The cluster has no such node. A running node that restored metadata lacks exits, and registers again at its next
     * start.
     */
    NODE_NOT_FOUND,
    /**
     * The node is the last replicator or storage node, or its removal has begun and cannot be undone. At a start: a
     * stream needs the {@code replicator} or {@code storage} role that the node has dropped.
     */
    NODE_REMOVAL_REFUSED,
    /** Event: a node has started and joined. */
    NODE_STARTED,
    /** Event: a node was unreachable for {@code cluster.replacement_timeout}, so its data moves to other nodes. */
    NODE_FAILED,
    /** Event: a failed node is reachable again. */
    NODE_RECOVERED,
    /** Event: a node's removal is complete. */
    NODE_REMOVED,
    /** Event: a stream's log is lost. The stream is rebuilt from the source, and its clients download again. */
    STREAM_LOG_LOST,
    /** A read or write of the data directory failed, so the node stops. */
    DISK_FAILED
}
