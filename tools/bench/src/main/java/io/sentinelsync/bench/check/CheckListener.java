package io.sentinelsync.bench.check;

import io.sentinelsync.bench.workload.Invariant;

/** Receives the checker's output. */
public interface CheckListener {
    void recordSample(Sample sample);

    void recordViolation(Invariant invariant, int tablet, long timeMicros, String message);
}
