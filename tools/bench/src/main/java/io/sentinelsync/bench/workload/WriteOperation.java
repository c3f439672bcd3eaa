package io.sentinelsync.bench.workload;

/** A kind of source write. A move gives a document a new owner in the same region. */
public enum WriteOperation implements FormatName {
    INSERT,
    UPDATE,
    DELETE,
    MOVE
}
