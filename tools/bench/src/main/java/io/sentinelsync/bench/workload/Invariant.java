package io.sentinelsync.bench.workload;

/** A property that the checker verifies for every tablet or stream. */
public enum Invariant implements FormatName {
    NO_EARLY_ANSWER,
    NO_LOST_ANSWER,
    WHOLE_CHECKPOINTS,
    MONOTONIC_CHECKPOINTS,
    EXACTLY_ONCE_IN_ORDER,
    SLICE_ISOLATION,
    FINAL_CONVERGENCE,
    NO_SILENT_RESNAPSHOT,
    FINAL_ADMISSION
}
