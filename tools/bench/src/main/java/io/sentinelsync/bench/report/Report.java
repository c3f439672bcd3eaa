package io.sentinelsync.bench.report;

import com.fasterxml.jackson.databind.JsonNode;
import io.sentinelsync.bench.fault.ActionOutcome;
import io.sentinelsync.bench.measure.Counter;
import io.sentinelsync.bench.measure.Distribution;
import io.sentinelsync.bench.measure.Violation;
import io.sentinelsync.bench.monitor.Resnapshot;
import io.sentinelsync.bench.monitor.StageHistograms;
import io.sentinelsync.bench.trace.TailAttribution;
import io.sentinelsync.bench.workload.FormatName;
import io.sentinelsync.bench.workload.Interval;
import io.sentinelsync.bench.workload.Invariant;
import io.sentinelsync.bench.workload.Metric;
import io.sentinelsync.core.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;

/**
 * The JSON report of a run. An unfinished sample is infinite and is written as the string "Infinity".
 *
 * @param problems why the verdict is not PASSED
 * @param labels how the run deviates from the file at full scale
 * @param startTime the time of second 0
 * @param metrics statistics over the measured period, by series name
 * @param series statistics of each second, by series name
 */
public record Report(
        int formatVersion,
        String workload,
        boolean passed,
        Verdict verdict,
        List<String> problems,
        List<String> labels,
        Instant startTime,
        double durationSeconds,
        long violationCount,
        Map<Invariant, InvariantResult> invariants,
        List<Violation> violations,
        List<LimitResult> limits,
        List<Resnapshot> resnapshots,
        List<String> resnapshotProblems,
        List<ActionOutcome> actions,
        Map<Counter, Long> counters,
        Map<String, Long> clientFailures,
        Map<String, Double> setupSeconds,
        Map<String, Statistics> metrics,
        List<WindowResult> windows,
        Map<String, StageHistograms.Stage> stages,
        TailAttribution tail,
        JsonNode serviceStatus,
        Map<String, SortedMap<Integer, Statistics>> series) {

    /** FAILED is the service's fault, INVALID the generator's or the simulator's; INCOMPLETE means that an action or limit was not run. */
    public enum Verdict implements FormatName {
        PASSED,
        FAILED,
        INVALID,
        INCOMPLETE
    }

    /** The outcome of one check. SKIPPED is a window after the end of a shortened run. */
    public enum Status implements FormatName {
        PASSED,
        FAILED,
        NOT_RUN,
        SKIPPED
    }

    /** The outcome for one invariant. */
    public record InvariantResult(Status status, long violationCount) {}

    /** The outcome for one limit in one window and one cohort, which is empty if the limit lists none. */
    public record LimitResult(
            Metric metric,
            String statistic,
            String cohort,
            Interval window,
            double atMost,
            double value,
            long sampleCount,
            boolean advisory,
            Status status) {
        String describeLimit() {
            return "%s %s%s in [%.0f, %.0f) s: %s, limit %s"
                    .formatted(
                            metric.getFormatName(),
                            statistic,
                            cohort.isEmpty() ? "" : " of " + cohort,
                            window.start(),
                            window.end(),
                            status == Status.PASSED || status == Status.FAILED
                                    ? Summary.formatNumber(value)
                                    : "no samples",
                            Summary.formatNumber(atMost));
        }
    }

    /** The statistics of one set of samples. */
    public record Statistics(long count, double mean, double p50, double p90, double p99, double p999, double max) {
        static Statistics fromDistribution(Distribution samples) {
            return new Statistics(
                    samples.getCount(),
                    Math.rint(samples.getMean() * 1000) / 1000,
                    samples.getPercentile(50),
                    samples.getPercentile(90),
                    samples.getPercentile(99),
                    samples.getPercentile(99.9),
                    samples.getPercentile(100));
        }
    }

    /** Statistics of a window, with the confirmations of tablets on {@code failedNodes} apart from the others. */
    public record WindowResult(
            String name, Interval window, List<String> failedNodes, Map<String, Statistics> metrics) {}

    public void writeFile(Path file) throws IOException {
        Json.MAPPER.writerWithDefaultPrettyPrinter().writeValue(file.toFile(), this);
    }

    /** Returns a few lines for a terminal. */
    public String formatSummary() {
        return Summary.formatReport(this);
    }
}
