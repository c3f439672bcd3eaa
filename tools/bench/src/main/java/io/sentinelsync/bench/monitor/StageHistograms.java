package io.sentinelsync.bench.monitor;

import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Sums, over all nodes, the growth of the service's Prometheus histograms of confirmation stages. Thread-safe. */
public final class StageHistograms {
    static final String METRIC = "sentinelsync_confirmation_stage_seconds";

    private static final Pattern STAGE_LABEL = Pattern.compile("stage=\"([^\"]+)\"");
    private static final Pattern BOUND_LABEL = Pattern.compile("\\ble=\"([^\"]+)\"");

    /** One stage. Percentiles are bucket upper bounds. {@code cumulativeCounts} is keyed by upper bound in ms. */
    public record Stage(
            long count, double meanMs, double p50Ms, double p99Ms, SortedMap<Double, Long> cumulativeCounts) {}

    private static final class Totals {
        final SortedMap<Double, Long> cumulativeCounts = new TreeMap<>();
        long count;
        double sumSeconds;
    }

    private final Map<String, Totals> totalsByStage = new TreeMap<>();

    /** Adds the growth between two scrapes of one process, given as values by series name with labels. */
    synchronized void addGrowth(Map<String, Double> previous, Map<String, Double> current) {
        current.forEach((series, value) -> {
            Matcher stage = STAGE_LABEL.matcher(series);
            if (series.startsWith(METRIC) && stage.find()) {
                Totals totals = totalsByStage.computeIfAbsent(stage.group(1), key -> new Totals());
                double growth = value - previous.getOrDefault(series, 0.0);
                Matcher bound = BOUND_LABEL.matcher(series);
                if (bound.find()) {
                    double boundMillis =
                            Math.rint(Double.parseDouble(bound.group(1).replace("+Inf", "Infinity")) * 1e6) / 1e3;
                    totals.cumulativeCounts.merge(boundMillis, Math.round(growth), Long::sum);
                } else if (series.startsWith(METRIC + "_count")) {
                    totals.count += Math.round(growth);
                } else if (series.startsWith(METRIC + "_sum")) {
                    totals.sumSeconds += growth;
                }
            }
        });
    }

    synchronized Map<String, Stage> summarizeStages() {
        Map<String, Stage> stages = new TreeMap<>();
        totalsByStage.forEach((name, totals) -> {
            if (totals.count > 0) {
                stages.put(
                        name,
                        new Stage(
                                totals.count,
                                1e3 * totals.sumSeconds / totals.count,
                                findBound(totals, 0.5),
                                findBound(totals, 0.99),
                                totals.cumulativeCounts));
            }
        });
        return stages;
    }

    private static double findBound(Totals totals, double quantile) {
        return totals.cumulativeCounts.entrySet().stream()
                .filter(bucket -> bucket.getValue() >= quantile * totals.count)
                .map(Map.Entry::getKey)
                .findFirst()
                .orElse(Double.NaN);
    }
}
