package io.sentinelsync.replicator;

import io.sentinelsync.core.ErrorCode;

/** Codes of the replicator's errors, events and status reasons. A lost resume token has a {@code SourceError} code. */
public enum ReplicatorError implements ErrorCode {
    /** The stream is new, and scans all its collections. */
    FIRST_SNAPSHOT,
    /** Event: a snapshot ended. */
    SNAPSHOT_COMPLETED,
    /** An operator asked for a re-snapshot. */
    RESNAPSHOT_REQUESTED,
    /** The stream scans the collections that a change of its rules affects. */
    RULES_CHANGED,
    /** The log names rules that the metadata has dropped, because it has lost the entries that replaced them. */
    RULES_CHANGE_LOST,
    /**
     * Event: a leader stopped before it had stored the events of several re-snapshots. Only the last one's cause is
     * still known, so this is recorded for each earlier one.
     */
    RESNAPSHOT_CAUSE_LOST,
    /** The source accepted the resume token but did not repeat the events that the stream had applied. */
    RESUME_MISMATCH,
    /** The sentinel's counter skipped a value, so the change stream omitted events. */
    SENTINEL_GAP,
    /** The stream re-snapshots, because the sentinel was deleted, overwritten or restored to a lower counter. */
    SENTINEL_DAMAGED,
    /** The stream re-snapshots, because another stream or node has repaired the sentinel. */
    SENTINEL_EPOCH_CHANGED,
    /** The source reported a drop, a rename or an invalidation. */
    CHANGE_STREAM_INVALIDATED,
    /** Polling found a drop, a rename or a truncation that the source did not report. */
    COLLECTION_REPLACED,
    /** The scrubber found several documents that differ from the source although no event reported a change. The stream re-snapshots that collection. */
    SCRUB_FOUND_DIFFERENCE,
    /** Event: the stream reads single documents of a collection again, because events did not describe their changes. */
    KEY_REPAIR_STARTED,
    /** Checkpoints wait, because documents must be read again without pause. */
    KEY_REPAIR_PENDING,
    /** Checkpoints wait for a scan that excludes changes without events. */
    COLLECTION_SCAN_PENDING,
    /** The stream postpones the scan of a dropped collection, which may be being loaded again. */
    RELOAD_PENDING,
    /** Event: an operator or a limit has ended the wait for a reload. */
    RELOAD_WAIT_ENDED,
    /**
     * Event: ten searches for truncated documents failed in a row in one collection. The message has the source's
     * error.
     */
    KEY_PROBE_FAILING,
    /** The stream's sentinel write has not come back through the change stream. */
    BARRIER_TIMEOUT,
    /** The servers that answer scans are behind the change stream. */
    SOURCE_READ_STALE,
    /** A worker has discarded the rows of a chunk before its leader fetched them. */
    SCAN_ROWS_EXPIRED,
    /** A majority of the stream's members has not stored an entry in time. */
    LOG_COMMIT_TIMEOUT,
    /** The stream's log and index exceed {@code replicator.disk_quota_bytes}. */
    DISK_QUOTA_EXCEEDED,
    /** Too few members of the stream have room on their disks. */
    DISK_FULL,
    /** An operator has paused the stream. */
    STREAM_PAUSED,
    /** Every copy of a partition is behind the stream's log, or none is reachable. */
    STORAGE_LAGGING,
    /** Event: a stream entered the state {@code stalled}. */
    STREAM_STALLED,
    /** Event: a stream left the state {@code stalled}. */
    STREAM_RESUMED,
    /** The stream's log is sealed after a migration. */
    STREAM_RETIRED,
    /** No member leads the stream, or the asked node is not a member. */
    STREAM_UNAVAILABLE,
    /** The leader's pipeline failed and restarts from the log. */
    STREAM_FAILED,

    /** Event: a stream's leader transferred the stream to a member that can reach the source. */
    LEADERSHIP_TRANSFERRED,
    /** Event: a member's document index failed a checksum and is rebuilt. Check that node's disk. */
    DOCUMENT_INDEX_CORRUPTED
}
