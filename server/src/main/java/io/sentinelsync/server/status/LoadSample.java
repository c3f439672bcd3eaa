package io.sentinelsync.server.status;

import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The activity of one node, or the sum over nodes, in one interval.
 *
 * @param endSecond the interval's end in Unix time, a multiple of {@link #INTERVAL_SECONDS} so that nodes' samples align
 * @param confirmationCounts confirmations by the upper bound of their latency, in microseconds
 */
record LoadSample(long endSecond, long sentinelWriteCount, Map<Long, Long> confirmationCounts) {
    static final int INTERVAL_SECONDS = 2;

    LoadSample mergeWith(LoadSample other) {
        Map<Long, Long> counts = new HashMap<>(confirmationCounts);
        other.confirmationCounts.forEach((bound, count) -> counts.merge(bound, count, Long::sum));
        return new LoadSample(endSecond, sentinelWriteCount + other.sentinelWriteCount, counts);
    }

    ClusterStatus.Load toLoad() {
        long total =
                confirmationCounts.values().stream().mapToLong(Long::longValue).sum();
        return new ClusterStatus.Load(
                Instant.ofEpochSecond(endSecond),
                (double) sentinelWriteCount / INTERVAL_SECONDS,
                (double) total / INTERVAL_SECONDS,
                findLatencyMillis(0.5 * total),
                findLatencyMillis(0.99 * total));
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
