package io.sentinelsync.core.trace;

/** The kinds of events in a {@link TraceLog}. Each constant names its node, then its key and its value. */
public enum TracePoint {
    /** The gateway sends a request to the sentinel writer: the nonce and the user key. */
    REQUESTED,
    /** The sentinel writer receives a request: the nonce. */
    STAMP_RECEIVED,
    /** The sentinel writer starts a bump that succeeds: its checkpoint ID, and when the previous bump ended. */
    BUMP_STARTED,
    /** The sentinel writer has finished the reads that precede a bump, and writes it: the bump's checkpoint ID. */
    ROUND_ENDED,
    /** The sentinel writer receives the source's acknowledgement: the bump's checkpoint ID. */
    BUMP_WRITTEN,
    /** A spool's reader receives a bump from the source: its checkpoint ID. */
    BUMP_READ,
    /** The stream's leader receives a request: the nonce and the checkpoint ID. */
    FETCHED,
    /** The stream's leader has evaluated the documents that precede a request: the nonce and the checkpoint ID. */
    EVALUATED,
    /** The stream's leader adds a request to its next log entry: the nonce and the checkpoint ID. */
    ANSWERED,
    /** The stream's leader applies a committed request: the nonce and the checkpoint ID. */
    COMMITTED,
    /** A gateway's feed delivers a request of one of its users: the nonce and the checkpoint ID. */
    NOTIFIED,
    /** A gateway writes a confirming checkpoint to a socket: the user key, and the connection's previous checkpoint ID. */
    SENT,

    // The remaining events are intervals that end at the event's time. The value is their length in nanoseconds.
    /** The garbage collector paused the process. */
    COLLECTOR,
    /** The process did not run although it waited for no core: the host or a signal had stopped it. */
    HOST,
    /** Threads waited for a core. */
    RUN_QUEUE,
    /** Threads waited for the disk. */
    DISK,
    /** RocksDB compacted or flushed files. */
    COMPACTION;

    public boolean isInterval() {
        return compareTo(COLLECTOR) >= 0;
    }
}
