package io.sentinelsync.control.status;

import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/**
 * The activity of one node, or the sum over nodes, in one interval.
 *
 * @param endSecond the interval's end in Unix time, a multiple of {@link #INTERVAL_SECONDS} so that nodes' samples align
 * @param confirmationCounts confirmations by the upper bound of their latency, in microseconds
 * @param failureCounts clients' failed requests by error code
 * @param readFailureCount the gateways' failed storage reads
 * @param nodeCount the number of nodes in the sum
 * @param sourceLatencyMillis the time from a barrier's request until the fastest reader has it, or 0 if none has measured it
 * @param repeatedRefusalCount the LIMIT_EXCEEDED failures that repeat a user's refusal at a per-user limit; 0 below feature level 7
 */
record LoadSample(
        long endSecond,
        long sentinelWriteCount,
        Map<Long, Long> confirmationCounts,
        Map<String, Long> failureCounts,
        long readFailureCount,
        int nodeCount,
        double sourceLatencyMillis,
        long repeatedRefusalCount) {
    static final int INTERVAL_SECONDS = 2;
    static final int HISTORY_LENGTH = 450;

    LoadSample {
        // A node of feature level 1 sends only the first three fields.
        failureCounts = Objects.requireNonNullElse(failureCounts, Map.of());
        nodeCount = Math.max(1, nodeCount);
    }

    LoadSample mergeWith(LoadSample other) {
        double lowestLatencyMillis = DoubleStream.of(sourceLatencyMillis, other.sourceLatencyMillis)
                .filter(millis -> millis > 0)
                .min()
                .orElse(0);
        return addScaled(other, 1, nodeCount + other.nodeCount, lowestLatencyMillis);
    }

    /** Returns the increase from {@code previous} to this sample, which both hold one node's cumulative totals. */
    LoadSample subtractTotals(LoadSample previous) {
        return addScaled(previous, -1, 1, sourceLatencyMillis);
    }

    ClusterStatus.Load toLoad() {
        long total =
                confirmationCounts.values().stream().mapToLong(Long::longValue).sum();
        return new ClusterStatus.Load(
                Instant.ofEpochSecond(endSecond),
                (double) sentinelWriteCount / INTERVAL_SECONDS,
                (double) total / INTERVAL_SECONDS,
                findLatencyMillis(0.5 * total),
                findLatencyMillis(0.99 * total),
                (double) failureCounts.values().stream()
                                .mapToLong(Long::longValue)
                                .sum()
                        / INTERVAL_SECONDS);
    }

    private LoadSample addScaled(LoadSample other, int factor, int newNodeCount, double newLatencyMillis) {
        return new LoadSample(
                endSecond,
                sentinelWriteCount + factor * other.sentinelWriteCount,
                addCounts(confirmationCounts, other.confirmationCounts, factor),
                addCounts(failureCounts, other.failureCounts, factor),
                readFailureCount + factor * other.readFailureCount,
                newNodeCount,
                newLatencyMillis,
                repeatedRefusalCount + factor * other.repeatedRefusalCount);
    }

    private static <K> Map<K, Long> addCounts(Map<K, Long> first, Map<K, Long> second, int factor) {
        Map<K, Long> counts = new HashMap<>(first);
        second.forEach((key, count) -> counts.merge(key, factor * count, Long::sum));
        counts.values().removeIf(count -> count <= 0);
        return counts;
    }

    private @Nullable Double findLatencyMillis(double rank) {
        long cumulativeCount = 0;
        for (Map.Entry<Long, Long> bucket : new TreeMap<>(confirmationCounts).entrySet()) {
            cumulativeCount += bucket.getValue();
            if (cumulativeCount >= rank) {
                return bucket.getKey() / 1000.0;
            }
        }
        return null;
    }
}
