package io.sentinelsync.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.bench.EpochClock;
import io.sentinelsync.bench.TestWorkloads;
import io.sentinelsync.bench.fault.ActionOutcome;
import io.sentinelsync.bench.measure.Measurements;
import io.sentinelsync.bench.measure.SeriesNames;
import io.sentinelsync.bench.monitor.Resnapshot;
import io.sentinelsync.bench.report.Report.Verdict;
import io.sentinelsync.bench.trace.TailAttribution;
import io.sentinelsync.bench.workload.Invariant;
import io.sentinelsync.bench.workload.Metric;
import io.sentinelsync.core.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SourceLatencyCheckTest {
    private final Measurements measurements = new Measurements();
    private final List<ActionOutcome> actions = new ArrayList<>();
    private final List<Resnapshot> resnapshots = new ArrayList<>();
    private final List<String> labels = new ArrayList<>();
    private int writeLatencyMillis = 3;

    @BeforeEach
    void recordFastRun() {
        measurements.setMeasuredPeriod(0, 100);
        recordWrites(0, 100, 4);
        recordConfirmation(10);
    }

    @ParameterizedTest
    @CsvSource({"3, 19, PASSED", "3, 21, INVALID", "0, 19, PASSED", "30, 190, PASSED", "30, 210, INVALID"})
    void scalesLimitWithLatencyOfWorkload(int specifiedMillis, int measuredMillis, Verdict expected) {
        writeLatencyMillis = specifiedMillis;
        recordWrites(50, 55, measuredMillis);

        assertThat(createReport().verdict()).isEqualTo(expected);
    }

    @Test
    void reportsMissedLatencyLimitAsInvalidOnlyWithSlowSource() {
        recordConfirmation(900);
        assertThat(createReport().verdict()).isEqualTo(Verdict.FAILED);

        recordWrites(50, 55, 700);

        assertThat(createReport().verdict()).isEqualTo(Verdict.INVALID);
        assertThat(createReport().problems())
                .satisfiesExactly(
                        problem -> assertThat(problem).startsWith("The source's write p99 is 700"),
                        problem -> assertThat(problem).startsWith("confirmation_ms max"));
    }

    @ParameterizedTest
    @CsvSource({"violation", "resnapshot", "restart"})
    void failsDespiteSlowSource(String cause) {
        recordWrites(50, 55, 700);
        switch (cause) {
            case "violation" -> measurements.recordViolation(Invariant.NO_EARLY_ANSWER, 3, 0, "early");
            case "resnapshot" -> resnapshots.add(new Resnapshot("field", 52, "expired"));
            default -> measurements.recordValue(SeriesNames.forNode(Metric.UNPLANNED_RESTARTS, "node-1"), 0, 1, 1);
        }

        assertThat(createReport().verdict()).isEqualTo(Verdict.FAILED);
    }

    @ParameterizedTest
    @CsvSource({
        "source_failover, 50, RUN, '', PASSED",
        "crash, 50, RUN, source-1, PASSED",
        "crash, 50, RUN, node-1, INVALID",
        "source_failover, 20, RUN, '', INVALID",
        "source_failover, 50, NOT_RUN, '', INVALID"
    })
    void ignoresOnlySecondsOfSourceFaults(
            String action, int second, ActionOutcome.Status status, String target, Verdict expected) {
        recordWrites(49, 60, 5000);
        actions.add(new ActionOutcome(action, second, 5, status, List.of(target), ""));

        assertThat(createReport().verdict()).isEqualTo(expected);
    }

    @Test
    void ignoresWarmupAndMongoDb() {
        recordWrites(-20, 0, 700);
        assertThat(createReport().verdict()).isEqualTo(Verdict.PASSED);

        recordWrites(50, 55, 700);
        labels.add(RunResult.MONGODB_LABEL);
        assertThat(createReport().verdict()).isEqualTo(Verdict.PASSED);
    }

    private void recordWrites(int startSecond, int endSecond, double latencyMillis) {
        IntStream.range(startSecond, endSecond)
                .forEach(second -> measurements.recordValue(
                        SeriesNames.BACKEND_WRITE_MS, EpochClock.toMicros(second), latencyMillis, 1));
    }

    private void recordConfirmation(double latencyMillis) {
        measurements.recordValue(SeriesNames.forCohort(Metric.CONFIRMATION_MS, "probe"), 0, latencyMillis, 1);
        measurements.recordValue(SeriesNames.forLimit(0, ""), 0, latencyMillis, 1);
    }

    private Report createReport() {
        String workload =
                TestWorkloads.SMALL.replace("source: {", "source: {write_latency_ms: " + writeLatencyMillis + ", ")
                        + """
                pass_criteria:
                  limits:
                  - {metric: confirmation_ms, statistic: max, at_most: 50}
                  - {metric: unplanned_restarts, statistic: total, at_most: 0}
                """;
        return ReportBuilder.createReport(new RunResult(
                RunResult.FORMAT_VERSION,
                TestWorkloads.createFile(workload),
                0,
                1,
                0,
                labels,
                Map.of(),
                measurements.createTotals(),
                actions,
                resnapshots,
                Map.of(),
                TailAttribution.EMPTY,
                List.of(),
                Json.MAPPER.createObjectNode().put("healthy", true)));
    }
}
