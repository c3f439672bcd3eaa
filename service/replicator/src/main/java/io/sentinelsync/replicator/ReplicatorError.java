package io.sentinelsync.replicator;

import io.sentinelsync.core.ErrorCode;

/** Codes of the replicator's errors, events and status reasons. A lost resume token has a {@code SourceError} code. */
public enum ReplicatorError implements ErrorCode {
    FIRST_SNAPSHOT,
    SNAPSHOT_COMPLETED,
    RESNAPSHOT_REQUESTED,
    /** The stream scans the collections that a change of its rules affects. */
    RULES_CHANGED,
    /** The log names rules that the metadata has dropped, because it has lost the entries that replaced them. */
    RULES_CHANGE_LOST,
    /** A re-snapshot's leader stopped before it had stored the event, and a later re-snapshot has replaced the cause. */
    RESNAPSHOT_CAUSE_LOST,
    /** The source accepted the resume token but did not repeat the events that the stream had applied. */
    RESUME_MISMATCH,
    /** The sentinel's counter skipped a value, so the change stream omitted events. */
    SENTINEL_GAP,
    SENTINEL_DAMAGED,
    SENTINEL_EPOCH_CHANGED,
    /** The source reported a drop, a rename or an invalidation. */
    CHANGE_STREAM_INVALIDATED,
    /** Polling found a drop, a rename or a truncation that the source did not report. */
    COLLECTION_REPLACED,
    /** Checkpoint requests wait for a scan that excludes changes without events. Checkpoints continue. */
    COLLECTION_SCAN_PENDING,
    /** The stream postpones the scan of a dropped collection, which may be being loaded again. */
    RELOAD_PENDING,
    /** An operator or a limit has ended that wait. */
    RELOAD_WAIT_ENDED,
    /** The search for truncated documents fails repeatedly in one collection. */
    KEY_PROBE_FAILING,
    BARRIER_TIMEOUT,
    /** The servers that answer scans are behind the change stream. */
    SOURCE_READ_STALE,
    /** A worker has discarded the rows of a chunk before its leader fetched them. */
    SCAN_ROWS_EXPIRED,
    LOG_COMMIT_TIMEOUT,
    DISK_QUOTA_EXCEEDED,
    /** Too few members of the stream have room on their disks. */
    DISK_FULL,
    STREAM_PAUSED,
    /** Every copy of a partition is behind the stream's log, or none is reachable. */
    STORAGE_LAGGING,
    STREAM_STALLED,
    STREAM_RESUMED,
    STREAM_RETIRED,
    /** No member leads the stream, or the asked node is not a member. */
    STREAM_UNAVAILABLE,
    /** The leader's pipeline failed and restarts from the log. */
    STREAM_FAILED,

    LEADERSHIP_TRANSFERRED,
    DOCUMENT_INDEX_CORRUPTED
}
