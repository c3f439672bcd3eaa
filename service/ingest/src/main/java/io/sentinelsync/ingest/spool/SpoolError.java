package io.sentinelsync.ingest.spool;

import io.sentinelsync.core.ErrorCode;

/** Error codes of spools. */
public enum SpoolError implements ErrorCode {
    /** A segment is torn or fails a checksum. */
    SPOOL_DAMAGED,
    /** Event: the spool has discarded events that a stream still needed. */
    SPOOL_FULL,
    /** The disk refuses the spool's writes. The reader still serves the streams that keep up. */
    SPOOL_WRITE_FAILED,
    /** The node has no spool, is still loading it, or cannot read a file at present. */
    SPOOL_UNAVAILABLE,
    /** The source has lost a stream's position, and a spool that may hold it does not answer. */
    SPOOL_AWAITED,
    /** Not a failure: a stream closes its cursor because it must change between the spools and the source. */
    CURSOR_REROUTED
}
