package io.sentinelsync.bench.report;

import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import io.sentinelsync.bench.fault.ActionOutcome;
import io.sentinelsync.bench.measure.Counter;
import io.sentinelsync.bench.measure.Distribution;
import io.sentinelsync.bench.measure.Measurements;
import io.sentinelsync.bench.measure.Series;
import io.sentinelsync.bench.measure.SeriesNames;
import io.sentinelsync.bench.report.Report.InvariantResult;
import io.sentinelsync.bench.report.Report.LimitResult;
import io.sentinelsync.bench.report.Report.Statistics;
import io.sentinelsync.bench.report.Report.Status;
import io.sentinelsync.bench.report.Report.Verdict;
import io.sentinelsync.bench.report.Report.WindowResult;
import io.sentinelsync.bench.trace.TailAttribution;
import io.sentinelsync.bench.workload.ActionKind;
import io.sentinelsync.bench.workload.Interval;
import io.sentinelsync.bench.workload.Invariant;
import io.sentinelsync.bench.workload.Metric;
import io.sentinelsync.bench.workload.Workload;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Turns a run's raw result into its report. */
public final class ReportBuilder {
    private static final double MAX_SCHEDULING_DELAY_MILLIS = 5;
    private static final double MIN_OFFERED_FRACTION = 0.99;
    private static final Interval FAULT_WINDOW = new Interval(-1, 14);
    private static final Pattern COHORT_SERIES = Pattern.compile("([^/]+)/cohort/.+");
    private static final Pattern NODE_COHORT_SERIES = Pattern.compile("([^/]+)/node/([^/]+)/(.+)");

    private final RunResult result;
    private final Workload workload;
    private final Map<String, Series> series;
    private final Interval measuredPeriod;

    private ReportBuilder(RunResult result) {
        this.result = result;
        this.workload = result.workloadFile().parseWorkload();
        this.measuredPeriod = new Interval(0, workload.durationSeconds());
        this.series = new TreeMap<>(result.measurements().series());
        series.keySet().removeIf(name -> name.startsWith(SeriesNames.LIMIT_PREFIX));
        result.measurements().series().forEach((name, samples) -> {
            Matcher matcher = COHORT_SERIES.matcher(name);
            if (matcher.matches()) {
                series.computeIfAbsent(matcher.group(1), key -> new Series()).addAll(samples);
            }
        });
    }

    public static Report createReport(RunResult result) {
        return createReport(result, List.of(), List.of());
    }

    /** Adds {@code extraWindows}, in which {@code failedNodes} were failed by something other than the run. */
    public static Report createReport(RunResult result, List<Interval> extraWindows, List<String> failedNodes) {
        return new ReportBuilder(result).buildReport(extraWindows, failedNodes);
    }

    private Report buildReport(List<Interval> extraWindows, List<String> failedNodes) {
        Measurements.Totals measurements = result.measurements();
        var evaluator = new LimitEvaluator(workload, result, failedNodes);
        List<LimitResult> limits = evaluator.evaluateLimits();
        List<String> resnapshotProblems = evaluator.findResnapshotProblems();
        Optional<String> sourceProblem = SourceLatencyCheck.findProblem(workload, result);
        // A latency that includes a slow source says nothing about the service. Every other failure still counts.
        Map<Boolean, List<LimitResult>> limitsByInvalidity = limits.stream()
                .collect(Collectors.partitioningBy(
                        limit -> sourceProblem.isPresent() && limit.metric().includesSourceLatency()));
        Map<Verdict, List<String>> problems = new EnumMap<>(Verdict.class);
        problems.put(
                Verdict.FAILED,
                Streams.concat(
                                describeViolations(),
                                resnapshotProblems.stream(),
                                describeActions(ActionOutcome.Status.FAILED),
                                describeLimits(limitsByInvalidity.getOrDefault(false, List.of()), Status.FAILED))
                        .toList());
        problems.put(
                Verdict.INVALID,
                Streams.concat(
                                findGeneratorProblems().stream(),
                                sourceProblem.stream(),
                                describeLimits(limitsByInvalidity.getOrDefault(true, List.of()), Status.FAILED))
                        .toList());
        problems.put(
                Verdict.INCOMPLETE,
                Stream.concat(describeActions(ActionOutcome.Status.NOT_RUN), describeLimits(limits, Status.NOT_RUN))
                        .toList());
        problems.values().removeIf(List::isEmpty);
        Verdict verdict = problems.keySet().stream().findFirst().orElse(Verdict.PASSED);
        return new Report(
                RunResult.FORMAT_VERSION,
                workload.name(),
                verdict == Verdict.PASSED,
                verdict,
                problems.values().stream().flatMap(List::stream).toList(),
                result.labels(),
                Instant.ofEpochMilli(result.originMicros() / 1000),
                workload.durationSeconds(),
                measurements.violationCounts().values().stream()
                        .mapToLong(Long::longValue)
                        .sum(),
                summarizeInvariants(),
                measurements.violations(),
                limits,
                result.resnapshots(),
                resnapshotProblems,
                result.actions(),
                measurements.counters(),
                measurements.clientFailures(),
                result.setupSeconds(),
                summarizeWindow(
                        measuredPeriod, name -> NODE_COHORT_SERIES.matcher(name).matches() ? List.of() : List.of(name)),
                Stream.concat(
                                extraWindows.stream().map(window -> createWindow("window", window, failedNodes)),
                                createFaultWindows())
                        .toList(),
                result.stages(),
                Objects.requireNonNullElse(result.tail(), TailAttribution.EMPTY),
                result.serviceStatus(),
                summarizeSeconds());
    }

    private Stream<String> describeViolations() {
        return result.measurements().violationCounts().entrySet().stream()
                .filter(entry -> workload.passCriteria().invariants().contains(entry.getKey()))
                .map(entry -> "%d violations of %s"
                        .formatted(entry.getValue(), entry.getKey().getFormatName()));
    }

    private static Stream<String> describeLimits(List<LimitResult> limits, Status status) {
        return limits.stream()
                .filter(limit -> limit.status() == status && !limit.advisory())
                .map(LimitResult::describeLimit);
    }

    private Stream<String> describeActions(ActionOutcome.Status status) {
        return result.actions().stream()
                .filter(action -> action.status() == status)
                .map(action -> "%s at %.1f s, %s: %s"
                        .formatted(action.action(), action.second(), status.getFormatName(), action.details()));
    }

    private List<String> findGeneratorProblems() {
        List<String> problems = new ArrayList<>();
        String name = SeriesNames.SCHEDULING_DELAY_MS;
        double delayMillis = series.getOrDefault(name, new Series())
                .mergeWindow(measuredPeriod)
                .getPercentile(99);
        if (delayMillis > MAX_SCHEDULING_DELAY_MILLIS) {
            problems.add("%s p99 is %.1f, above %.0f".formatted(name, delayMillis, MAX_SCHEDULING_DELAY_MILLIS));
        }
        long scheduledCount = result.measurements().counters().getOrDefault(Counter.WRITES_SCHEDULED, 0L);
        long offeredCount = result.measurements().counters().getOrDefault(Counter.WRITES_OFFERED, 0L)
                - result.measurements().counters().getOrDefault(Counter.WRITES_UNACKNOWLEDGED, 0L);
        if (offeredCount < MIN_OFFERED_FRACTION * scheduledCount) {
            problems.add("The generator offered %d of %d scheduled writes".formatted(offeredCount, scheduledCount));
        }
        return problems;
    }

    private Map<Invariant, InvariantResult> summarizeInvariants() {
        Map<Invariant, InvariantResult> results = new EnumMap<>(Invariant.class);
        for (Invariant invariant : Invariant.values()) {
            long count = result.measurements().violationCounts().getOrDefault(invariant, 0L);
            Status status = count > 0 ? Status.FAILED : Status.PASSED;
            results.put(
                    invariant,
                    new InvariantResult(
                            result.uncheckedInvariants().contains(invariant) ? Status.NOT_RUN : status, count));
        }
        return results;
    }

    private Stream<WindowResult> createFaultWindows() {
        List<String> nodeFaultNames = Stream.of(ActionKind.values())
                .filter(kind -> kind.getSubject() == ActionKind.Subject.NODES)
                .map(ActionKind::getFormatName)
                .toList();
        return result.actions().stream()
                .filter(action ->
                        action.status() == ActionOutcome.Status.RUN && nodeFaultNames.contains(action.action()))
                .map(action -> {
                    double second = Math.floor(action.second());
                    double lengthSeconds = action.action().equals(ActionKind.ROLLING_RESTART.getFormatName())
                            ? Math.max(FAULT_WINDOW.end(), Math.ceil(action.durationSeconds()))
                            : FAULT_WINDOW.end();
                    return createWindow(
                            action.action(),
                            new Interval(second + FAULT_WINDOW.start(), second + lengthSeconds),
                            action.targets());
                });
    }

    private WindowResult createWindow(String windowName, Interval window, List<String> failedNodes) {
        return new WindowResult(windowName, window, failedNodes, summarizeWindow(window, name -> {
            Matcher matcher = NODE_COHORT_SERIES.matcher(name);
            if (!matcher.matches() || failedNodes.isEmpty()) {
                return name.contains("/node/") ? List.of() : List.of(name);
            }
            String group =
                    matcher.group(1) + (failedNodes.contains(matcher.group(2)) ? "/failed_nodes" : "/other_nodes");
            return List.of(group, group + "/cohort/" + matcher.group(3));
        }));
    }

    /** Merges each series within {@code window} into the groups that {@code getGroups} gives for its name. */
    private Map<String, Statistics> summarizeWindow(Interval window, Function<String, List<String>> getGroups) {
        Map<String, Distribution> groups = new TreeMap<>();
        series.forEach((name, samples) -> getGroups
                .apply(name)
                .forEach(group ->
                        groups.computeIfAbsent(group, key -> new Distribution()).addAll(samples.mergeWindow(window))));
        groups.values().removeIf(samples -> samples.getCount() == 0);
        return new TreeMap<>(Maps.transformValues(groups, Statistics::fromDistribution));
    }

    private Map<String, SortedMap<Integer, Statistics>> summarizeSeconds() {
        Map<String, SortedMap<Integer, Statistics>> summaries = new TreeMap<>();
        series.forEach((name, samples) -> {
            boolean isBreakdown = name.contains("/node/") || name.contains("/cohort/");
            if (!isBreakdown || name.startsWith(SeriesNames.forCohort(Metric.CONFIRMATION_MS, ""))) {
                summaries.put(
                        name,
                        new TreeMap<>(Maps.transformValues(samples.getDistributions(), Statistics::fromDistribution)));
            }
        });
        return summaries;
    }
}
