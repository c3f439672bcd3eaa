package io.sentinelsync.bench.check;

import io.sentinelsync.bench.workload.Metric;

/**
 * One measurement of a tablet.
 *
 * @param stream the index of the stream that served the tablet
 * @param collection the index of the collection concerned, or -1
 * @param node the ID of the tablet's node at the start; empty except for confirmations
 * @param value in the metric's unit; infinite if unfinished
 * @param weight the denominator of a ratio, otherwise 1
 * @param isMaxOnly whether the sample counts only for the statistic {@code max}
 */
public record Sample(
        Metric metric,
        int tablet,
        int stream,
        int collection,
        String node,
        long startMicros,
        double value,
        double weight,
        boolean isMaxOnly) {
    static Sample createValue(Metric metric, int tablet, int stream, int collection, long startMicros, double value) {
        return new Sample(metric, tablet, stream, collection, "", startMicros, value, 1, false);
    }

    static Sample createRatio(
            Metric metric, int tablet, int stream, long startMicros, double numerator, double denominator) {
        return new Sample(metric, tablet, stream, -1, "", startMicros, numerator / denominator, denominator, false);
    }
}
