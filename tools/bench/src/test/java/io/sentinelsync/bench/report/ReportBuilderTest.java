package io.sentinelsync.bench.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import io.sentinelsync.bench.EpochClock;
import io.sentinelsync.bench.TestWorkloads;
import io.sentinelsync.bench.check.Sample;
import io.sentinelsync.bench.fault.ActionOutcome;
import io.sentinelsync.bench.fleet.Fleet;
import io.sentinelsync.bench.measure.Measurements;
import io.sentinelsync.bench.measure.SampleRecorder;
import io.sentinelsync.bench.measure.SeriesNames;
import io.sentinelsync.bench.monitor.Resnapshot;
import io.sentinelsync.bench.report.Report.LimitResult;
import io.sentinelsync.bench.report.Report.Status;
import io.sentinelsync.bench.report.Report.Verdict;
import io.sentinelsync.bench.trace.TailAttribution;
import io.sentinelsync.bench.workload.Interval;
import io.sentinelsync.bench.workload.Invariant;
import io.sentinelsync.bench.workload.Metric;
import io.sentinelsync.core.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReportBuilderTest {
    private static final String WORKLOAD = TestWorkloads.SMALL + """
            pass_criteria:
              limits:
              - {metric: confirmation_ms, statistic: p99, at_most: 50, cohorts: [probe], windows_s: [[0, 10], [10, 20]]}
              - {metric: confirmation_ms, statistic: max, at_most: 1, advisory: true}
              - {metric: unplanned_restarts, statistic: total, at_most: 0}
              resnapshots: {allowed: [{streams: [field], after_s: 30}]}
            """;

    private final Fleet fleet = TestWorkloads.createFleet(WORKLOAD);
    private final Measurements measurements = new Measurements();
    private final List<ActionOutcome> actions = new ArrayList<>();
    private final List<Resnapshot> resnapshots = new ArrayList<>();

    @BeforeEach
    void recordFastConfirmations() {
        measurements.setMeasuredPeriod(0, 100);
        IntStream.range(0, 200).forEach(count -> recordConfirmation("probe", "node-1", count / 10, 10));
    }

    @Test
    void passesDespiteAdvisoryLimitOtherCohortAndWarmup() {
        recordConfirmation("mobile", "node-1", 5, 900);
        IntStream.range(0, 50).forEach(count -> recordConfirmation("probe", "node-1", -1, 900));

        assertThat(createReport().verdict()).isEqualTo(Verdict.PASSED);
    }

    @Test
    void evaluatesEachWindowSeparatelyWithUnfinishedSamplesAsInfinite() {
        recordConfirmation("probe", "node-1", 9, Double.POSITIVE_INFINITY);
        recordConfirmation("probe", "node-1", 10, Double.POSITIVE_INFINITY);
        recordConfirmation("probe", "node-1", 19, Double.POSITIVE_INFINITY);

        assertThat(createReport().limits().subList(0, 2))
                .extracting(LimitResult::value)
                .containsExactly(10.0, Double.POSITIVE_INFINITY);
        assertThat(createReport().verdict()).isEqualTo(Verdict.FAILED);
    }

    @Test
    void failsOnViolation() {
        measurements.recordViolation(Invariant.NO_EARLY_ANSWER, 3, 0, "early");

        assertThat(createReport().problems()).containsExactly("1 violations of no_early_answer");
        assertThat(createReport().verdict()).isEqualTo(Verdict.FAILED);
    }

    @Test
    void permitsResnapshotOnlyForAllowedStreamAndTime() {
        resnapshots.addAll(List.of(
                new Resnapshot("field", 29, "a"),
                new Resnapshot("field", 31, "b"),
                new Resnapshot("field_v2", 31, "c")));

        assertThat(createReport().problems())
                .containsExactly(
                        "Unexpected re-snapshot of stream field at 29.0 s: a",
                        "Unexpected re-snapshot of stream field_v2 at 31.0 s: c");
    }

    @Test
    void permitsOneResnapshotAfterEachRandomCauseThatRan() {
        actions.add(new ActionOutcome("invalidate_stream", 10, 0, ActionOutcome.Status.RUN, List.of("field"), ""));
        resnapshots.addAll(List.of(
                new Resnapshot("field", 9, "early"),
                new Resnapshot("field", 11, "caused"),
                new Resnapshot("field", 12, "repeated"),
                new Resnapshot("field_v2", 11, "unaffected")));

        assertThat(createReport().problems())
                .containsExactly(
                        "Unexpected re-snapshot of stream field at 9.0 s: early",
                        "Unexpected re-snapshot of stream field at 12.0 s: repeated",
                        "Unexpected re-snapshot of stream field_v2 at 11.0 s: unaffected");
    }

    @Test
    void neverPassesWithActionNotRunOrLateGenerator() {
        actions.add(new ActionOutcome("slow_disk", 5, 0, ActionOutcome.Status.NOT_RUN, List.of(), "no compiler"));
        assertThat(createReport().verdict()).isEqualTo(Verdict.INCOMPLETE);

        measurements.recordValue(SeriesNames.SCHEDULING_DELAY_MS, 0, 6, 1);
        assertThat(createReport().verdict()).isEqualTo(Verdict.INVALID);
    }

    @Test
    void mergesMachinesAndSeparatesTabletsOfFailedNode(@TempDir Path directory) throws IOException {
        createResult(0, 2).writeFile(directory.resolve("0"));
        recordConfirmation("mobile", "node-2", 12, 1500);
        measurements.recordValue(SeriesNames.forNode(Metric.UNPLANNED_RESTARTS, "node-2"), 0, 1, 1);
        createResult(1, 2).writeFile(directory.resolve("1"));
        List<RunResult> results =
                MoreFiles.listFiles(directory).stream().map(RunResult::readFile).toList();
        RunResult merged = RunResult.mergeResults(results);

        Report report = ReportBuilder.createReport(merged, List.of(new Interval(10, 15)), List.of("node-2"));

        assertThat(report.metrics().get("confirmation_ms").count()).isEqualTo(401);
        assertThat(report.windows().get(0).metrics().get("confirmation_ms/failed_nodes"))
                .extracting("count", "max")
                .containsExactly(1L, 1500.0);
        assertThat(report.windows().get(0).metrics().get("confirmation_ms/other_nodes"))
                .extracting("count", "max")
                .containsExactly(100L, 10.0);
        assertThat(report.passed()).isTrue();
        assertThat(Iterables.getLast(ReportBuilder.createReport(merged).limits())
                        .status())
                .isEqualTo(Status.FAILED);
        assertThatThrownBy(() -> RunResult.mergeResults(results.subList(0, 1)))
                .hasMessageContaining("one result for each of 2 machines");
    }

    @Test
    void printsEachCohortOfFailedAndOtherNodesAroundFault() {
        actions.add(new ActionOutcome("crash", 5.2, 0, ActionOutcome.Status.RUN, List.of("node-2"), ""));
        recordConfirmation("probe", "node-2", 6, 1500);
        recordConfirmation("mobile", "node-2", 6, 3000);

        assertThat(createReport().formatSummary().lines().dropWhile(line -> !line.startsWith("crash [node-2]")))
                .map(line -> line.strip().replaceAll(" +(\\d+) .* (\\d+)$", " count=$1 max=$2"))
                .contains(
                        "confirmation_ms/cohort/probe count=151 max=1500",
                        "confirmation_ms/failed_nodes/cohort/probe count=1 max=1500",
                        "confirmation_ms/other_nodes/cohort/probe count=150 max=10");
    }

    @Test
    void extendsWindowOfRollingRestartToItsEnd() {
        actions.add(new ActionOutcome("rolling_restart", 5.2, 39.5, ActionOutcome.Status.RUN, List.of("node-1"), ""));

        assertThat(createReport().windows()).extracting("window").containsExactly(new Interval(4, 45));
    }

    private void recordConfirmation(String cohort, String node, int second, double latencyMillis) {
        int tablet = IntStream.range(0, 40)
                .filter(index -> fleet.getCohort(index).name().equals(cohort))
                .findFirst()
                .orElseThrow();
        new SampleRecorder(fleet, measurements)
                .recordTabletSample(new Sample(
                        Metric.CONFIRMATION_MS,
                        tablet,
                        0,
                        0,
                        node,
                        EpochClock.toMicros(second),
                        latencyMillis,
                        1,
                        false));
    }

    private Report createReport() {
        return ReportBuilder.createReport(createResult(0, 1));
    }

    private RunResult createResult(int machineIndex, int machineCount) {
        return new RunResult(
                RunResult.FORMAT_VERSION,
                TestWorkloads.createFile(WORKLOAD),
                machineIndex,
                machineCount,
                0,
                List.of(),
                Map.of(),
                measurements.createTotals(),
                actions,
                resnapshots,
                Map.of(),
                TailAttribution.EMPTY,
                List.of(),
                Json.MAPPER.createObjectNode().put("healthy", true));
    }
}
