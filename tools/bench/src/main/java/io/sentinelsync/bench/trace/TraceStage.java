package io.sentinelsync.bench.trace;

import io.sentinelsync.bench.workload.FormatName;

/** The consecutive parts of a traced confirmation. tools/bench/README.md#traces defines them. */
public enum TraceStage implements FormatName {
    SUBMIT,
    BUMP_WAIT,
    PACING,
    ROUND,
    SOURCE_WRITE,
    DELIVERY,
    SPOOL,
    EVALUATION,
    CHECK,
    RAFT,
    FEED,
    SOCKET,

    /** The time that the client measured and no node did. Only {@link ClientMatcher} adds it. */
    CLIENT;

    /** Returns whether the stage waits for the source, and so is not part of the service's own share. */
    boolean waitsForSource() {
        return this == BUMP_WAIT || this == ROUND || this == SOURCE_WRITE || this == DELIVERY;
    }
}
