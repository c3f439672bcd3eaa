package io.sentinelsync.bench.check;

import io.sentinelsync.bench.workload.Invariant;

/** Receives the checker's output. */
public interface Findings {
    void recordSample(Sample sample);

    void recordViolation(Invariant invariant, int tablet, long timeMicros, String message);
}
