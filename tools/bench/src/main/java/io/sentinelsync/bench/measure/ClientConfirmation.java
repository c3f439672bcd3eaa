package io.sentinelsync.bench.measure;

/** One confirmation as its client measured it, for comparison with the service's trace of it. */
public record ClientConfirmation(int tablet, String cohort, long startMicros, double millis) {}
