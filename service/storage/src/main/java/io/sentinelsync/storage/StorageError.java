package io.sentinelsync.storage;

import io.sentinelsync.core.ErrorCode;

/** The codes of storage failures and events. */
public enum StorageError implements ErrorCode {
    /** Compaction has passed the read point. Read at a newer checkpoint. */
    READ_POINT_COMPACTED,
    /** No replica of a partition answered. */
    STORAGE_UNAVAILABLE,
    /** One replica lacks the partition, has not reached the read point or is overloaded. Another can answer. */
    REPLICA_UNAVAILABLE,
    /** Event: a replica was damaged, diverged or fell behind the purged log, and is rebuilt from the log or from peers. */
    REPLICA_DISCARDED,
    /** Event: partitions were assigned to other nodes. */
    PARTITIONS_REASSIGNED,
    /** Event: every copy of a partition of a stream is lost. */
    PARTITION_LOST
}
