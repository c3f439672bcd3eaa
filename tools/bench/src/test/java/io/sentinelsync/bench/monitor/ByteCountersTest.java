package io.sentinelsync.bench.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.bench.measure.Counter;
import io.sentinelsync.bench.measure.Measurements;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ByteCountersTest {
    private static final String FIRST_DEVICE = "disk_written_bytes_total{device=\"a/8:0\"}";
    private static final String SECOND_DEVICE = "disk_written_bytes_total{device=\"b/8:0\"}";

    private final ByteCounters counters = new ByteCounters();
    private final Measurements measurements = new Measurements();

    @Test
    void deviceThatSeveralNodesReportIsCountedOnce() {
        counters.addGrowth(Map.of(FIRST_DEVICE, 1000.0), Map.of(FIRST_DEVICE, 1100.0), measurements);
        counters.addGrowth(Map.of(FIRST_DEVICE, 990.0), Map.of(FIRST_DEVICE, 1090.0), measurements);
        counters.addGrowth(Map.of(FIRST_DEVICE, 1010.0), Map.of(FIRST_DEVICE, 1110.0), measurements);
        counters.addGrowth(Map.of(SECOND_DEVICE, 50.0), Map.of(SECOND_DEVICE, 57.0), measurements);

        assertThat(measurements.createTotals().counters()).containsEntry(Counter.DEVICE_WRITTEN_BYTES, 117L);
    }

    @Test
    void restartOfNodeDoesNotResetItsDevice() {
        counters.addGrowth(Map.of(FIRST_DEVICE, 1000.0), Map.of(FIRST_DEVICE, 1100.0), measurements);
        counters.addGrowth(Map.of(), Map.of(FIRST_DEVICE, 1150.0), measurements);

        assertThat(measurements.createTotals().counters()).containsEntry(Counter.DEVICE_WRITTEN_BYTES, 150L);
    }
}
