package io.sentinelsync.bench.workload;

/** A half-open range of seconds, or of region indexes divided by the region count. */
public record Interval(double start, double end) {
    public static final Interval ALL_REGIONS = new Interval(0, 1);
}
