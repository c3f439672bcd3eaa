package io.sentinelsync.sentinel;

import io.sentinelsync.core.ErrorCode;

/** Error and event codes of the sentinel service. */
public enum SentinelError implements ErrorCode {
    SENTINEL_DAMAGED,
    SENTINEL_REPAIRED,
    SENTINEL_FOREIGN_EPOCH,
    SOURCE_OWNED,
    SOURCE_TAKEN_OVER,
    SOURCE_MISMATCH,
    SOURCE_MOVED,
    SOURCE_EMPTY,
    RESNAPSHOT_CONFIRMED,
    RULES_OUTDATED,
    MEMBERSHIP_OUTDATED,
    METADATA_UNVERIFIED,
    CHANGE_NOT_RECORDED,
    SENTINEL_WRITE_FAILED,
    SENTINEL_WRITER_UNAVAILABLE
}
