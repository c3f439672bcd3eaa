package io.sentinelsync.bench.trace;

import io.sentinelsync.bench.workload.FormatName;

/** The consecutive parts of a traced confirmation. docs/benchmarking.md defines them. */
public enum TraceStage implements FormatName {
    SUBMIT,
    BUMP_WAIT,
    PACING,
    SOURCE_WRITE,
    DELIVERY,
    SPOOL,
    EVALUATION,
    RAFT,
    FEED,
    SOCKET;

    /** Returns whether the stage waits for the source, and so is not part of the service's own share. */
    boolean waitsForSource() {
        return this == BUMP_WAIT || this == SOURCE_WRITE || this == DELIVERY;
    }
}
