package io.sentinelsync.bench.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.bench.EpochClock;
import io.sentinelsync.bench.measure.Measurements;
import io.sentinelsync.bench.monitor.MongoCpuMeter.Reading;
import io.sentinelsync.bench.workload.Interval;
import io.sentinelsync.core.Address;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MongoCpuMonitorTest {
    private static final Address PRIMARY = new Address("primary", 1);
    private static final Address SECONDARY = new Address("secondary", 1);

    private final Measurements measurements = new Measurements();
    private final MongoCpuMonitor monitor = new MongoCpuMonitor(List.of(PRIMARY, SECONDARY), measurements);

    @Test
    void dividesCpuOfAllMembersByWritesAndSkipsRestart() {
        measurements.setMeasuredPeriod(0, 100);

        recordReadings(0, new Reading(1, 500, Map.of("service", 7.0)), new Reading(2, 0, Map.of()));
        recordReadings(2, new Reading(1, 10_500, Map.of("service", 8.0)), new Reading(2, 0, Map.of("other", 2.0)));
        recordReadings(
                4,
                new Reading(1, 40_500, Map.of("service", 8.5)),
                new Reading(2, 0, Map.of("other", 4.0, "service", 0.5)));
        recordReadings(6, new Reading(1, 90_500, Map.of("service", 9.0)), new Reading(3, 0, Map.of("other", 0.1)));

        assertThat(getMean("source/cpu_us_per_write/service")).isEqualTo(50);
        assertThat(getMean("source/cpu_us_per_write/other")).isEqualTo(100);
        assertThat(getMean("source/writes_per_s")).isEqualTo(10_000);
        assertThat(getMean("source/cores")).isEqualTo(1.5);
        assertThat(getMean("source/cores/member/primary")).isEqualTo(2.0 / 6);
    }

    private void recordReadings(int second, Reading primary, Reading secondary) {
        monitor.recordReadings(Map.of(PRIMARY, primary, SECONDARY, secondary), EpochClock.toMicros(second));
    }

    private double getMean(String seriesName) {
        return measurements
                .getSeries(seriesName)
                .mergeWindow(new Interval(0, 100))
                .getMean();
    }
}
