package io.sentinelsync.replicator.service;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Extrapolates the end of one scan from its rate since twice as much remained. The mean rate would hide the slow end of a
 * scan, in which ever fewer channels read. No I/O. Not thread-safe.
 */
final class RemainingTimeEstimator {
    /** The progress that the first estimate needs. */
    private static final double MIN_FRACTION_FOR_ESTIMATE = 0.002;

    /** A sample is kept if at most this share of the previous one's fraction remains, so their number is logarithmic. */
    private static final double SAMPLE_RATIO = 0.9;

    private final NavigableMap<Double, Long> nanosByRemainingFraction = new TreeMap<>();

    /** Returns null before enough progress, and once the scan has read all the documents that its plan had estimated. */
    @Nullable
    Long estimateRemainingSeconds(double completedFraction, long nowNanos) {
        double remainingFraction = 1 - completedFraction;
        // The remainder grows when a scan restarts or gains ranges.
        nanosByRemainingFraction.headMap(remainingFraction).clear();
        if (remainingFraction <= 0) {
            return null;
        }
        if (nanosByRemainingFraction.isEmpty()
                || remainingFraction <= SAMPLE_RATIO * nanosByRemainingFraction.firstKey()) {
            nanosByRemainingFraction.put(remainingFraction, nowNanos);
        }
        var reference = Objects.requireNonNullElse(
                nanosByRemainingFraction.ceilingEntry(2 * remainingFraction), nanosByRemainingFraction.lastEntry());
        if (nanosByRemainingFraction.lastKey() - remainingFraction < MIN_FRACTION_FOR_ESTIMATE) {
            return null;
        }
        double gainedFraction = reference.getKey() - remainingFraction;
        return NANOSECONDS.toSeconds((long) ((nowNanos - reference.getValue()) * remainingFraction / gainedFraction));
    }

    void clearSamples() {
        nanosByRemainingFraction.clear();
    }
}
