package io.sentinelsync.bench.workload;

import java.util.List;

/**
 * Selects tablets or owners.
 *
 * @param cohorts empty for all
 * @param seed of the sample that {@code fraction} takes
 */
public record Selector(List<String> cohorts, Interval regions, double fraction, long seed) {
    public static final Selector ALL = new Selector(List.of(), Interval.ALL_REGIONS, 1, 0);
}
