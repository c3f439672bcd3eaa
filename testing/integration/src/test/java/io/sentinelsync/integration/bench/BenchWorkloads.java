package io.sentinelsync.integration.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import io.sentinelsync.bench.fault.ActionOutcome;
import io.sentinelsync.bench.report.Report;
import io.sentinelsync.bench.report.ReportBuilder;
import io.sentinelsync.bench.run.BenchSettings;
import io.sentinelsync.bench.run.Benchmark;
import io.sentinelsync.bench.workload.Interval;
import io.sentinelsync.bench.workload.Overrides;
import io.sentinelsync.bench.workload.WorkloadFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

public final class BenchWorkloads {
    private BenchWorkloads() {}

    /** Returns a small workload with the top-level fields of {@code scenario}, which must include duration_s. */
    public static String extendLightLoad(String scenario) throws IOException {
        return Resources.toString(Resources.getResource("io/sentinelsync/integration/light-load.yaml"), UTF_8)
                + scenario;
    }

    /**
     * Runs the workload {@code text} on a new cluster, and requires that every action ran and every check passed. The report's first
     * window lasts from the start of the measured period to the end of the drain.
     */
    static Report runChecked(String text, Path directory) throws IOException, InterruptedException {
        Report report = ReportBuilder.createReport(
                Benchmark.measureWorkload(
                        new BenchSettings(new WorkloadFile("light-load.yaml", text, Overrides.NONE), directory)),
                List.of(new Interval(0, Integer.MAX_VALUE)),
                List.of());
        String summary = report.formatSummary() + "\nLogs: " + directory;

        assertThat(report.violations()).as(summary).isEmpty();
        assertThat(report.resnapshotProblems()).as(summary).isEmpty();
        assertThat(report.actions()).as(summary).allMatch(action -> action.status() == ActionOutcome.Status.RUN);
        assertThat(report.metrics().keySet())
                .as(summary)
                .contains("confirmation_ms", "propagation_ms", "removal_ms")
                .noneMatch(name -> name.startsWith("unplanned_restarts"));
        return report;
    }
}
