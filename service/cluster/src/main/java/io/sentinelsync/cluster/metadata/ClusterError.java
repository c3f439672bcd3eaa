package io.sentinelsync.cluster.metadata;

import io.sentinelsync.core.ErrorCode;

/** Error and event codes of membership, metadata and placement. */
public enum ClusterError implements ErrorCode {
    METADATA_UNAVAILABLE,
    METADATA_RESTORE_REFUSED,
    CLUSTER_MISMATCH,
    FEATURE_LEVEL_RAISED,
    NODE_ID_CONFLICT,
    NODE_NOT_FOUND,
    NODE_REMOVAL_REFUSED,
    NODE_STARTED,
    NODE_FAILED,
    NODE_RECOVERED,
    NODE_REMOVED,
    STREAM_LOG_LOST,
    DISK_FAILED
}
