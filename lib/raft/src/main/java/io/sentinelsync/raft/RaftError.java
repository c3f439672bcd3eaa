package io.sentinelsync.raft;

import io.sentinelsync.core.ErrorCode;

/** Error codes of replicated logs. */
public enum RaftError implements ErrorCode {
    /** This member is not, or is no longer, the leader. An entry that was in flight may still commit. */
    NOT_LEADER,
    /** The index is below the first index of the local log. */
    LOG_PURGED,
    /** The log is closed or not open on this node. */
    LOG_CLOSED,
    /** The entry, or the sum of entries in flight, exceeds its limit. Nothing was appended. */
    LOG_LIMIT_EXCEEDED,
    /** The member has restarted and has not yet compared its log with the others (I9). */
    LOG_RECOVERING,
    /** The sender belongs to a group that has the same ID but was founded separately. */
    LOG_LINEAGE_MISMATCH,
    /** The disk or the state machine failed; the node stops. */
    LOG_FAILED,
    /** The member accepts no entries and no snapshot until its disk has room. */
    LOG_DISK_FULL,
    /** A member could not be added or removed. The change is retried. */
    MEMBERSHIP_CHANGE_FAILED,
    /** The selected member did not become the leader. */
    LEADERSHIP_TRANSFER_FAILED,
    /** A Raft snapshot could not be copied to another member. */
    SNAPSHOT_TRANSFER_FAILED
}
