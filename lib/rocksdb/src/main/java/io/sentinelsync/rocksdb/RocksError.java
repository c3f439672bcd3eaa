package io.sentinelsync.rocksdb;

import io.sentinelsync.core.ErrorCode;

/** Failures of a {@link RocksStore}. */
public enum RocksError implements ErrorCode {
    /** A write found no space on the disk. The database opens again at its last flush. */
    DATABASE_DISK_FULL,
    /** A file is missing or fails its checksum. The database must be rebuilt from another copy. */
    DATABASE_CORRUPTED,
    /** An I/O error, such as a full disk. */
    DATABASE_FAILED,
    /** The database was closed before the operation ran. */
    DATABASE_CLOSED
}
