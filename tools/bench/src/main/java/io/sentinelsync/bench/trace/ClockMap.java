package io.sentinelsync.bench.trace;

import com.google.common.math.LongMath;
import io.sentinelsync.bench.EpochClock;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Converts one process's monotonic clock to the benchmark's. A request cannot arrive before it is sent, nor its response,
 * so the fastest request and the fastest response of each few seconds bound the offset from both sides. The error is half
 * the difference between those two transit times, however far the machines' wall clocks are apart. Not thread-safe.
 */
final class ClockMap {
    /** Clocks that drift by 50 parts per million part by half a millisecond in this time. */
    private static final long WINDOW_MICROS = 10 * EpochClock.MICROS_PER_SECOND;

    /** Bounds of the benchmark's clock minus the process's. */
    private record Bounds(long minMicros, long maxMicros) {
        Bounds intersectWith(Bounds other) {
            return new Bounds(Math.max(minMicros, other.minMicros), Math.min(maxMicros, other.maxMicros));
        }
    }

    private final NavigableMap<Long, Bounds> boundsByWindow = new TreeMap<>();

    /** Adds a reading of the process's clock, which was taken between two readings of the benchmark's. */
    void addReading(long sentAtMicros, long processNanos, long receivedAtMicros) {
        long processMicros = processNanos / 1000;
        var bounds = new Bounds(sentAtMicros - processMicros, receivedAtMicros - processMicros);
        // Each window also takes the readings of half of each neighbor, so that none depends on a few slow ones.
        boundsByWindow.merge(
                Math.floorDiv(processMicros - WINDOW_MICROS / 2, WINDOW_MICROS), bounds, Bounds::intersectWith);
        boundsByWindow.merge(
                Math.floorDiv(processMicros + WINDOW_MICROS / 2, WINDOW_MICROS), bounds, Bounds::intersectWith);
    }

    long toMicros(long processNanos) {
        long processMicros = processNanos / 1000;
        Bounds bounds = Objects.requireNonNullElse(
                        boundsByWindow.floorEntry(Math.floorDiv(processMicros, WINDOW_MICROS)),
                        boundsByWindow.firstEntry())
                .getValue();
        return processMicros + LongMath.mean(bounds.minMicros, bounds.maxMicros);
    }
}
