package io.sentinelsync.bench.monitor;

import io.sentinelsync.bench.EpochClock;
import io.sentinelsync.bench.access.ReadOnlyServer;
import io.sentinelsync.bench.measure.Measurements;
import io.sentinelsync.bench.measure.SeriesNames;
import io.sentinelsync.bench.monitor.MongoCpuMeter.Reading;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.Json;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Records the CPU use of a replica set, from the {@link MongoCpuMeter} of each member. Not thread-safe. */
public final class MongoCpuMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(MongoCpuMonitor.class);

    private final List<Address> meters;
    private final Measurements measurements;
    private Map<Address, Reading> lastReadings = Map.of();
    private long lastReadingMicros;

    public MongoCpuMonitor(List<Address> meters, Measurements measurements) {
        this.meters = meters;
        this.measurements = measurements;
    }

    public void pollMeters() {
        long nowMicros = EpochClock.getMicros();
        Map<Address, Reading> readings = new HashMap<>();
        for (Address meter : meters) {
            try {
                readings.put(meter, Json.MAPPER.readValue(ReadOnlyServer.fetchResponse(meter, ""), Reading.class));
            } catch (IOException e) {
                LOG.warn("Cannot read --mongodb-cpu={}: {}", meter, e.getMessage());
            }
        }
        recordReadings(readings, nowMicros);
    }

    /** Records the growth since the previous call. The totals are recorded only if they cover every member. */
    void recordReadings(Map<Address, Reading> readings, long nowMicros) {
        double seconds = EpochClock.toSeconds(nowMicros - lastReadingMicros);
        Map<String, Double> cpuSecondsByClient = new HashMap<>();
        double writeCount = 0;
        int memberCount = 0;
        for (Address meter : meters) {
            Reading before = lastReadings.get(meter);
            Reading after = readings.get(meter);
            if (before != null && after != null && before.pid() == after.pid()) {
                Map<String, Double> growth = new HashMap<>(after.cpuSecondsByClient());
                before.cpuSecondsByClient().forEach((client, total) -> growth.merge(client, -total, Double::sum));
                growth.forEach((client, value) -> cpuSecondsByClient.merge(client, value, Double::sum));
                recordRatio(SeriesNames.SOURCE_CORES + "/member/" + meter.host(), sumValues(growth), seconds);
                writeCount += (double) (after.writeCount() - before.writeCount());
                memberCount++;
            }
        }
        if (memberCount == meters.size()) {
            recordRatio(SeriesNames.SOURCE_CORES, sumValues(cpuSecondsByClient), seconds);
            recordRatio(SeriesNames.SOURCE_WRITES_PER_S, writeCount, seconds);
            for (Map.Entry<String, Double> client : cpuSecondsByClient.entrySet()) {
                recordRatio(
                        SeriesNames.SOURCE_CPU_US_PER_WRITE + "/" + client.getKey(),
                        client.getValue() * EpochClock.MICROS_PER_SECOND,
                        Math.max(1, writeCount));
            }
        }
        lastReadings = readings;
        lastReadingMicros = nowMicros;
    }

    /** The weight makes the series' mean the sum of the numerators divided by the sum of the denominators. */
    private void recordRatio(String seriesName, double numerator, double denominator) {
        measurements.recordValue(seriesName, lastReadingMicros, numerator / denominator, denominator);
    }

    private static double sumValues(Map<String, Double> values) {
        return values.values().stream().mapToDouble(Double::doubleValue).sum();
    }
}
