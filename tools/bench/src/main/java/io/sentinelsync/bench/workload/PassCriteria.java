package io.sentinelsync.bench.workload;

import java.util.List;
import java.util.Map;

/**
 * What a run must satisfy. Streams and collections are indexes.
 *
 * @param allowedResnapshots for each stream that may re-snapshot, the second from which it may
 */
public record PassCriteria(
        List<Invariant> invariants,
        List<Integer> requiredResnapshots,
        Map<Integer, Double> allowedResnapshots,
        List<Limit> limits) {

    /**
     * A bound on one statistic. Empty lists select everything.
     *
     * @param statistic {@code max}, {@code mean}, {@code total} or a percentile such as {@code p99.9}
     */
    public record Limit(
            Metric metric,
            String statistic,
            double atMost,
            List<Interval> windows,
            Selector selector,
            List<Integer> collections,
            List<Integer> streams,
            boolean isAdvisory) {}
}
