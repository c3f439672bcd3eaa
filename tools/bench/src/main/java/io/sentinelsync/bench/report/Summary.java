package io.sentinelsync.bench.report;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.Iterables;
import io.sentinelsync.bench.fault.ActionOutcome;
import io.sentinelsync.bench.measure.Counter;
import io.sentinelsync.bench.measure.Violation;
import io.sentinelsync.bench.report.Report.Statistics;
import io.sentinelsync.bench.workload.Metric;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;

/** Formats a report as text. */
final class Summary {
    private static final int MAX_LIST_LENGTH = 10;
    private static final String ROW = "%-48s %10s %9s %9s %9s %9s %9s";

    private Summary() {}

    static String formatReport(Report report) {
        List<String> lines = new ArrayList<>();
        lines.add(ROW.formatted("", "count", "mean", "p50", "p99", "p99.9", "max"));
        report.metrics().forEach((name, statistics) -> {
            boolean isBreakdown = name.contains("/node/") || (name.contains("/cohort/") && !isConfirmation(name));
            if (!isBreakdown) {
                lines.add(formatRow(name, statistics));
            }
        });
        for (Report.WindowResult window : Iterables.limit(report.windows(), MAX_LIST_LENGTH)) {
            lines.add("%s %s in [%.0f, %.0f) s:"
                    .formatted(
                            window.name(),
                            window.failedNodes(),
                            window.window().start(),
                            window.window().end()));
            window.metrics().forEach((name, statistics) -> {
                if (isConfirmation(name)) {
                    lines.add(formatRow("  " + name, statistics));
                }
            });
        }
        lines.add("stages (mean/p99 ms): "
                + formatMap(
                        report.stages(), stage -> formatNumber(stage.meanMs()) + "/" + formatNumber(stage.p99Ms())));
        lines.addAll(report.tail().formatLines());
        lines.add("setup (s): " + formatMap(report.setupSeconds(), Summary::formatNumber));
        lines.add("counters: " + formatMap(report.counters(), String::valueOf).toLowerCase(Locale.ROOT));
        lines.add("bytes per source byte: " + formatByteRatios(report.counters()));
        lines.add("client failures: " + formatMap(report.clientFailures(), String::valueOf));
        lines.add("actions run: %d of %d; re-snapshots: %d"
                .formatted(
                        report.actions().stream()
                                .filter(action -> action.status() == ActionOutcome.Status.RUN)
                                .count(),
                        report.actions().size(),
                        report.resnapshots().size()));
        report.limits()
                .forEach(limit -> lines.add("%-8s%s%s"
                        .formatted(
                                limit.status().getFormatName(),
                                limit.describeLimit(),
                                limit.advisory() ? " (advisory)" : "")));
        for (Violation violation : Iterables.limit(report.violations(), MAX_LIST_LENGTH)) {
            lines.add("%s %s, tablet %d: %s"
                    .formatted(
                            violation.time(),
                            violation.invariant().getFormatName(),
                            violation.tablet(),
                            violation.message()));
        }
        lines.add("%s: %s, %d violations%s"
                .formatted(
                        report.workload(),
                        report.verdict(),
                        report.violationCount(),
                        report.labels().isEmpty() ? "" : " " + report.labels()));
        Iterables.limit(report.problems(), MAX_LIST_LENGTH).forEach(problem -> lines.add("  " + problem));
        return String.join("\n", lines);
    }

    private static String formatByteRatios(Map<Counter, Long> counters) {
        double sourceBytes = counters.getOrDefault(Counter.SOURCE_DOCUMENT_BYTES, 0L);
        Function<Counter, String> formatRatio = counter -> counters.containsKey(counter) && sourceBytes > 0
                ? formatNumber(counters.get(counter) / sourceBytes)
                : "unknown";
        return "between nodes %s, written to disk %s, dirtied in the page cache %s, allocated %s"
                .formatted(
                        formatRatio.apply(Counter.SERVICE_TRANSFERRED_BYTES),
                        formatRatio.apply(Counter.DEVICE_WRITTEN_BYTES),
                        formatRatio.apply(Counter.SERVICE_WRITTEN_BYTES),
                        formatRatio.apply(Counter.SERVICE_ALLOCATED_BYTES));
    }

    private static boolean isConfirmation(String seriesName) {
        return seriesName.startsWith(Metric.CONFIRMATION_MS.getFormatName());
    }

    private static String formatRow(String name, Statistics statistics) {
        return ROW.formatted(
                name,
                statistics.count(),
                formatNumber(statistics.mean()),
                formatNumber(statistics.p50()),
                formatNumber(statistics.p99()),
                formatNumber(statistics.p999()),
                formatNumber(statistics.max()));
    }

    private static <V> String formatMap(Map<?, V> map, Function<V, String> formatValue) {
        return map.isEmpty()
                ? "none"
                : map.entrySet().stream()
                        .map(entry -> entry.getKey() + " " + formatValue.apply(entry.getValue()))
                        .collect(joining(", "));
    }

    static String formatNumber(double value) {
        return String.format(Locale.ROOT, value >= 100 || value == Math.rint(value) ? "%.0f" : "%.2f", value);
    }
}
