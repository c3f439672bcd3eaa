package io.sentinelsync.bench.measure;

import io.sentinelsync.bench.workload.Invariant;
import java.time.Instant;

/**
 * One breach of an invariant.
 *
 * @param tablet -1 if it concerns a stream
 * @param time for finding it in the service's logs
 */
public record Violation(Invariant invariant, int tablet, Instant time, String message) {}
