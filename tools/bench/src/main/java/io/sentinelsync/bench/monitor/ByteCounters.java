package io.sentinelsync.bench.monitor;

import com.google.common.collect.ImmutableMap;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sentinelsync.bench.measure.Counter;
import io.sentinelsync.bench.measure.Measurements;
import java.util.HashMap;
import java.util.Map;

/** Counts the bytes that the service moves, from the growth of its metrics. */
final class ByteCounters {
    private static final ImmutableMap<String, Counter> COUNTERS_BY_METRIC = ImmutableMap.of(
            "sentinelsync_rpc_sent_bytes_total", Counter.SERVICE_TRANSFERRED_BYTES,
            "process_disk_written_bytes_total", Counter.SERVICE_WRITTEN_BYTES,
            "jvm_gc_memory_allocated_bytes_total", Counter.SERVICE_ALLOCATED_BYTES);

    private static final String DEVICE_METRIC = "disk_written_bytes_total";

    /** The highest value of each series of {@link #DEVICE_METRIC}. Nodes that share a device report the same series. */
    @GuardedBy("this")
    private final Map<String, Double> deviceBytes = new HashMap<>();

    static boolean isCounted(String series) {
        return series.startsWith(DEVICE_METRIC)
                || COUNTERS_BY_METRIC.keySet().stream().anyMatch(series::startsWith);
    }

    /** Adds the growth between two scrapes of one process, given as values by series name with labels. */
    synchronized void addGrowth(Map<String, Double> previous, Map<String, Double> current, Measurements measurements) {
        current.forEach((series, value) -> COUNTERS_BY_METRIC.forEach((metric, counter) -> {
            if (series.startsWith(metric)) {
                measurements.addCount(counter, Math.round(value - previous.getOrDefault(series, 0.0)));
            }
        }));
        current.forEach((series, value) -> {
            if (series.startsWith(DEVICE_METRIC) && !value.isNaN()) {
                double countedBytes = deviceBytes.getOrDefault(series, previous.getOrDefault(series, value));
                double writtenBytes = Math.max(countedBytes, value);
                deviceBytes.put(series, writtenBytes);
                measurements.addCount(Counter.DEVICE_WRITTEN_BYTES, Math.round(writtenBytes - countedBytes));
            }
        });
    }
}
