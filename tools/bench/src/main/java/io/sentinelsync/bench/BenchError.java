package io.sentinelsync.bench;

import io.sentinelsync.core.ErrorCode;

/** Failures of the benchmark runner itself, as opposed to violations that it finds. */
public enum BenchError implements ErrorCode {
    INVALID_WORKLOAD,
    INVALID_BENCH_OPTIONS,
    BENCH_SETUP_FAILED,
    GENERATOR_FAILED,
    UNSUPPORTED_ACTION,
    NO_RECOVERY
}
