package io.sentinelsync.sentinel;

import io.sentinelsync.core.ErrorCode;

/** Error and event codes of the sentinel service. */
public enum SentinelError implements ErrorCode {
    /** Event: the sentinel was deleted, edited or restored, which ends its epoch. */
    SENTINEL_DAMAGED,
    /** Event: the next epoch began. Every stream re-snapshots. */
    SENTINEL_REPAIRED,
    /**
     * Event: the sentinel is ahead of the metadata, and the cluster continues above its counter. Expected once after a
     * restore of the nodes. If it recurs, a cluster of release 0.1.0 shares the database.
     */
    SENTINEL_FOREIGN_EPOCH,
    /**
     * The sentinel names another cluster, so the node is not ready. See docs/runbook.md#a-node-reports-source_owned.
     */
    SOURCE_OWNED,
    /** Event: an operator ran {@code cluster take-over} or {@code metadata restore}. Every stream re-snapshots. */
    SOURCE_TAKEN_OVER,
    /**
     * The node's source is not the cluster's database, so the node is not ready. See
     * docs/runbook.md#a-node-reports-source_mismatch.
     */
    SOURCE_MISMATCH,
    /** Event: an operator ran {@code cluster move-source}. Every stream re-snapshots. */
    SOURCE_MOVED,
    /**
     * The sentinel was lost or replaced, and most documents or a replicated collection have disappeared. Every stream
     * stalls. See docs/runbook.md#the-streams-report-source_empty.
     */
    SOURCE_EMPTY,
    /** Event: an operator ran {@code cluster confirm-resnapshot}. Every stream re-snapshots. */
    RESNAPSHOT_CONFIRMED,
    /**
     * The metadata was restored from before a change of the rules. See docs/runbook.md#status-reports-rules_outdated.
     */
    RULES_OUTDATED,
    /**
     * The metadata was restored from before a change of the members. See
     * docs/runbook.md#a-node-reports-membership_outdated.
     */
    MEMBERSHIP_OUTDATED,
    /** No node has compared the metadata with an intact sentinel since the start, so clients wait. */
    METADATA_UNVERIFIED,
    /** A warning in a successful response: the change applies, but the sentinel does not record it yet. */
    CHANGE_NOT_RECORDED,
    /** Event: ten bumps in a row failed on one node. The service retries, and uses another node. */
    SENTINEL_WRITE_FAILED,
    /** No node could write the sentinel for this request. */
    SENTINEL_WRITER_UNAVAILABLE
}
