package io.sentinelsync.bench.measure;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.sentinelsync.bench.workload.Interval;
import java.util.Collections;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;

/** Samples by the second in which they started, so that windows can be chosen after the run. Thread-safe. */
public final class Series {
    private final NavigableMap<Integer, Distribution> distributions;

    public Series() {
        this(Map.of());
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    Series(Map<Integer, Distribution> distributions) {
        this.distributions = new TreeMap<>(distributions);
    }

    public synchronized void recordValue(int second, double value, double weight) {
        distributions.computeIfAbsent(second, key -> new Distribution()).recordValue(value, weight);
    }

    public synchronized void addAll(Series other) {
        other.getDistributions()
                .forEach((second, samples) -> distributions
                        .computeIfAbsent(second, key -> new Distribution())
                        .addAll(samples));
    }

    /** Returns a view that is valid once recording has ended. */
    @JsonValue
    public synchronized SortedMap<Integer, Distribution> getDistributions() {
        return Collections.unmodifiableSortedMap(distributions);
    }

    /** Merges the seconds that overlap {@code window}. */
    public synchronized Distribution mergeWindow(Interval window) {
        var merged = new Distribution();
        distributions
                .subMap((int) Math.floor(window.start()), (int) Math.ceil(window.end()))
                .values()
                .forEach(merged::addAll);
        return merged;
    }
}
