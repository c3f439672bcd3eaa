package io.sentinelsync.bench.workload;

import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** A weighted random choice. The map's iteration order must be deterministic. */
public record Weights<T>(Map<T, Double> weights) {
    /** Draws among the values that {@code filter} accepts; empty if their weights sum to 0. */
    public Optional<T> drawValue(RandomGenerator random, Predicate<T> filter) {
        Optional<T> choice = Optional.empty();
        double totalWeight = 0;
        for (Map.Entry<T, Double> entry : weights.entrySet()) {
            if (filter.test(entry.getKey())) {
                totalWeight += entry.getValue();
                if (random.nextDouble() * totalWeight < entry.getValue()) {
                    choice = Optional.of(entry.getKey());
                }
            }
        }
        return choice;
    }

    public T drawValue(RandomGenerator random) {
        return drawValue(random, value -> true).orElseThrow();
    }
}
