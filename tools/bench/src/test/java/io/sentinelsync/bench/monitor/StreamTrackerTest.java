package io.sentinelsync.bench.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sentinelsync.bench.EpochClock;
import io.sentinelsync.bench.TestWorkloads;
import io.sentinelsync.bench.fleet.Fleet;
import io.sentinelsync.bench.measure.Measurements;
import io.sentinelsync.bench.measure.SampleRecorder;
import io.sentinelsync.bench.workload.ActionKind;
import io.sentinelsync.bench.workload.Interval;
import io.sentinelsync.bench.workload.Invariant;
import io.sentinelsync.bench.workload.Metric;
import io.sentinelsync.core.Json;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StreamTrackerTest {
    private final Fleet fleet = TestWorkloads.createFleet(TestWorkloads.SMALL);
    private final Measurements measurements = new Measurements();
    private final StreamTracker tracker =
            new StreamTracker(fleet.getView(0), 1000, new SampleRecorder(fleet, measurements));

    @BeforeEach
    void pollAfterFirstSnapshot() {
        measurements.setMeasuredPeriod(0, 100);
        recordPoll(1, "streaming", 0, 1000, 0);
    }

    @Test
    void measuresVisibleResnapshotFromTokenError() {
        tracker.recordFault(ActionKind.INVALIDATE_STREAM, EpochClock.toMicros(30));
        recordPoll(31, "streaming", 0, 1100, 1);
        recordPoll(32, "resnapshotting", 1, 1500, 1);
        recordPoll(40, "streaming", 1, 2500, 1);

        assertThat(tracker.finishTracking()).containsExactly(new Resnapshot("field", 32, ""));
        assertThat(getMean(Metric.STATUS_DELAY_S)).isEqualTo(2);
        assertThat(getMean(Metric.SNAPSHOT_S)).isEqualTo(9);
        assertThat(getMean(Metric.SNAPSHOT_READ_AMPLIFICATION)).isEqualTo(1.5);
        assertThat(measurements.hasViolations()).isFalse();
    }

    @Test
    void recordsNoSnapshotWhenStreamPassesRefusedToken() {
        recordPoll(31, "streaming", 0, 1000, 1);
        assertThat(tracker.isSnapshotPending()).isTrue();

        recordPoll(50, "streaming", 0, 1000, 1);

        assertThat(tracker.isSnapshotPending()).isFalse();
        assertThat(tracker.finishTracking()).isEmpty();
    }

    @Test
    void detectsScanThatStatusDoesNotShow() {
        recordPoll(30, "streaming", 0, 2000, 0);
        tracker.finishTracking();

        assertThat(measurements.createTotals().violationCounts()).isEqualTo(Map.of(Invariant.NO_SILENT_RESNAPSHOT, 1L));
    }

    @Test
    void acceptsScanOfStagedRulesOnlyWhileStatusShowsItsProgress() {
        recordStagedPoll(30, 1000, 2000);
        recordStagedPoll(50, 2000, 3000);
        recordStagedPoll(70, 2000, 3000);
        recordStagedPoll(90, 2000, 3000);
        assertThat(measurements.hasViolations()).isFalse();

        recordStagedPoll(91, 2000, 4000);
        tracker.finishTracking();

        assertThat(measurements.createTotals().violationCounts()).isEqualTo(Map.of(Invariant.NO_SILENT_RESNAPSHOT, 1L));
    }

    @Test
    void recordsUnnoticedSentinelDamageAsInfinite() {
        tracker.recordFault(ActionKind.DAMAGE_SENTINEL, EpochClock.toMicros(30));
        recordPoll(40, "streaming", 0, 1000, 0);
        tracker.finishTracking();

        assertThat(getMean(Metric.STATUS_DELAY_S)).isInfinite();
        assertThat(getMean(Metric.SNAPSHOT_S)).isInfinite();
    }

    private void recordPoll(double second, String state, int resnapshotCount, long scannedBytes, long tokenErrorCount) {
        JsonNode status = Json.MAPPER.createObjectNode().put("state", state).put("resnapshotCount", resnapshotCount);
        tracker.recordPoll(status, scannedBytes, tokenErrorCount, EpochClock.toMicros(second));
    }

    private void recordStagedPoll(double second, long stagedBytes, long scannedBytes) {
        ObjectNode status = Json.MAPPER.createObjectNode().put("state", "streaming");
        status.putObject("staging").put("scannedBytes", stagedBytes);
        tracker.recordPoll(status, scannedBytes, 0, EpochClock.toMicros(second));
    }

    private double getMean(Metric metric) {
        return measurements
                .getSeries(metric.getFormatName())
                .mergeWindow(new Interval(0, 100))
                .getMean();
    }
}
