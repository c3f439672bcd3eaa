package io.sentinelsync.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.client.MongoClient;
import io.sentinelsync.bench.EpochClock;
import io.sentinelsync.bench.access.Target;
import io.sentinelsync.bench.fleet.Fleet;
import io.sentinelsync.bench.measure.Distribution;
import io.sentinelsync.bench.measure.Measurements;
import io.sentinelsync.bench.measure.SeriesNames;
import io.sentinelsync.bench.workload.Interval;
import io.sentinelsync.bench.workload.Overrides;
import io.sentinelsync.bench.workload.WorkloadFile;
import io.sentinelsync.simulator.BaseData;
import io.sentinelsync.simulator.SourceBehavior;
import io.sentinelsync.simulator.node.EmbeddedSimulator;
import java.nio.file.Path;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SourceWriterTest {
    private static final long LINGER_MILLIS = 500;
    private static final int TIMEOUT_SECONDS = 60;

    @Test
    void excludesTheLingerFromAWritesLatency(@TempDir Path directory) throws InterruptedException {
        var fleet = new Fleet(WorkloadFile.readFile(Path.of("../../workloads/one-bucket.yaml"), Overrides.NONE)
                .parseWorkload());
        var measurements = new Measurements();
        try (var simulator = EmbeddedSimulator.start(directory, 1, 1, SourceBehavior.createDefault(), BaseData.EMPTY);
                MongoClient client = Target.connectToSource(simulator.getUri());
                var writer = new SourceWriter(
                        fleet, client.getDatabase("app"), 0, LINGER_MILLIS, measurements, observation -> {})) {
            long startMicros = EpochClock.getMicros();
            measurements.setMeasuredPeriod(startMicros, TIMEOUT_SECONDS);

            writer.submitWrite(Write.createInsertion(fleet.getCollection(0).name(), 1, new BsonDocument()));
            EpochClock.waitUntil(writer::isIdle, startMicros + EpochClock.toMicros(TIMEOUT_SECONDS));

            double elapsedMillis = (EpochClock.getMicros() - startMicros) / 1e3;
            Distribution latencies =
                    measurements.getSeries(SeriesNames.BACKEND_WRITE_MS).mergeWindow(new Interval(0, TIMEOUT_SECONDS));
            assertThat(latencies.getCount()).isEqualTo(1);
            assertThat(latencies.getMean()).isPositive().isLessThanOrEqualTo(elapsedMillis - LINGER_MILLIS);
        }
    }
}
