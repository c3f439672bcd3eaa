package io.sentinelsync.bench.report;

import io.sentinelsync.bench.measure.Distribution;
import io.sentinelsync.bench.measure.Series;
import io.sentinelsync.bench.measure.SeriesNames;
import io.sentinelsync.bench.monitor.Resnapshot;
import io.sentinelsync.bench.report.Report.LimitResult;
import io.sentinelsync.bench.report.Report.Status;
import io.sentinelsync.bench.workload.ActionKind;
import io.sentinelsync.bench.workload.Interval;
import io.sentinelsync.bench.workload.Metric;
import io.sentinelsync.bench.workload.PassCriteria;
import io.sentinelsync.bench.workload.PassCriteria.Limit;
import io.sentinelsync.bench.workload.Workload;
import java.util.ArrayList;
import java.util.List;

/** Evaluates {@code limits} and {@code resnapshots}. Restarts of {@code failedNodes} count as planned. */
record LimitEvaluator(Workload workload, RunResult result, List<String> failedNodes) {
    List<LimitResult> evaluateLimits() {
        List<LimitResult> results = new ArrayList<>();
        List<Limit> limits = workload.passCriteria().limits();
        for (int index = 0; index < limits.size(); index++) {
            Limit limit = limits.get(index);
            List<String> cohorts = limit.selector().cohorts();
            for (String cohort : cohorts.isEmpty() || !limit.metric().isPerTablet() ? List.of("") : cohorts) {
                Series series = limit.metric() == Metric.UNPLANNED_RESTARTS
                        ? mergeUnplannedRestarts()
                        : result.measurements()
                                .series()
                                .getOrDefault(SeriesNames.forLimit(index, cohort), new Series());
                for (Interval window : limit.windows().isEmpty()
                        ? List.of(new Interval(0, workload.durationSeconds()))
                        : limit.windows()) {
                    results.add(evaluateLimit(limit, cohort, window, series.mergeWindow(window)));
                }
            }
        }
        return results;
    }

    private Series mergeUnplannedRestarts() {
        String prefix = SeriesNames.forNode(Metric.UNPLANNED_RESTARTS, "");
        var restarts = new Series();
        result.measurements().series().forEach((name, series) -> {
            if (name.startsWith(prefix) && !failedNodes.contains(name.substring(prefix.length()))) {
                restarts.addAll(series);
            }
        });
        return restarts;
    }

    private LimitResult evaluateLimit(Limit limit, String cohort, Interval window, Distribution samples) {
        double value = switch (limit.statistic()) {
            case "max" -> samples.getPercentile(100);
            case "mean" -> samples.getMean();
            case "total" -> limit.metric().isRatio() ? samples.getMean() : samples.getTotal();
            default ->
                samples.getPercentile(Double.parseDouble(limit.statistic().substring(1)));
        };
        Status status = value <= limit.atMost() ? Status.PASSED : Status.FAILED;
        boolean isObservable =
                limit.metric().isPerTablet() || !result.serviceStatus().isEmpty();
        if (window.start() >= workload.durationSeconds()) {
            status = Status.SKIPPED;
        } else if (samples.getCount() == 0 && !(limit.metric().isIncidental() && isObservable)) {
            status = Status.NOT_RUN;
        }
        return new LimitResult(
                limit.metric(),
                limit.statistic(),
                cohort,
                window,
                limit.atMost(),
                value,
                samples.getCount(),
                limit.isAdvisory(),
                status);
    }

    /** Describes each missing and each unexpected re-snapshot. A random fault that must cause one permits one. */
    List<String> findResnapshotProblems() {
        PassCriteria criteria = workload.passCriteria();
        List<String> problems = new ArrayList<>();
        for (int stream = 0; stream < workload.streams().size(); stream++) {
            String name = workload.streams().get(stream).name();
            List<Resnapshot> resnapshots = result.resnapshots().stream()
                    .filter(resnapshot -> resnapshot.stream().equals(name))
                    .toList();
            if (criteria.requiredResnapshots().contains(stream)) {
                if (resnapshots.isEmpty()) {
                    problems.add("Stream %s did not re-snapshot.".formatted(name));
                }
                continue;
            }
            long explainedCount = 0;
            for (Resnapshot resnapshot : resnapshots) {
                if (explainedCount < countRandomCauses(stream, resnapshot.second())) {
                    explainedCount++;
                } else if (resnapshot.second()
                        < criteria.allowedResnapshots().getOrDefault(stream, Double.POSITIVE_INFINITY)) {
                    problems.add("Unexpected re-snapshot of stream %s at %.1f s: %s"
                            .formatted(name, resnapshot.second(), resnapshot.reason()));
                }
            }
        }
        return problems;
    }

    /** Uses the times at which faults ran, because the random schedule follows the cluster's recovery. */
    private long countRandomCauses(int stream, double second) {
        String name = workload.streams().get(stream).name();
        long executedCount = result.actions().stream()
                .filter(action -> action.second() <= second)
                .filter(action -> action.action().equals(ActionKind.DAMAGE_SENTINEL.getFormatName())
                        || (action.action().equals(ActionKind.INVALIDATE_STREAM.getFormatName())
                                && action.targets().contains(name)))
                .count();
        long scriptedCount = workload.actions().stream()
                .filter(fault -> fault.kind() == ActionKind.DAMAGE_SENTINEL
                        || (fault.kind() == ActionKind.INVALIDATE_STREAM
                                && fault.streams().contains(stream)))
                .filter(fault -> fault.atSeconds() <= second)
                .count();
        return executedCount - scriptedCount;
    }
}
