package io.sentinelsync.bench.monitor;

import com.mongodb.client.MongoDatabase;
import io.sentinelsync.bench.EpochClock;
import io.sentinelsync.bench.access.MongoLoader;
import io.sentinelsync.bench.measure.SampleRecorder;
import io.sentinelsync.bench.workload.Metric;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.bson.BsonDocument;

/** Records the rate at which the service writes to the source. Not thread-safe. */
public final class SentinelWriteMonitor {
    private final LongSupplier writeCounter;
    private final SampleRecorder recorder;
    private long lastCountMicros;
    private long lastCount;

    public SentinelWriteMonitor(LongSupplier writeCounter, SampleRecorder recorder) {
        this.writeCounter = writeCounter;
        this.recorder = recorder;
    }

    /** Returns how many writes to the sentinel's collection MongoDB's primary has executed since it started. */
    public static long countMongoWrites(MongoDatabase database) {
        return database
                .getCollection(MongoLoader.SENTINEL_COLLECTION, BsonDocument.class)
                .aggregate(List.of(BsonDocument.parse("{$collStats: {latencyStats: {}}}")))
                .into(new ArrayList<>())
                .stream()
                .mapToLong(statistics -> statistics
                        .getDocument("latencyStats")
                        .getDocument("writes")
                        .getNumber("ops")
                        .longValue())
                .sum();
    }

    /** Records the rate since the previous call, unless a restart or a failover has reset the counter. */
    public void pollWrites() {
        long count = writeCounter.getAsLong();
        long nowMicros = EpochClock.getMicros();
        double seconds = EpochClock.toSeconds(nowMicros - lastCountMicros);
        if (lastCountMicros != 0 && count >= lastCount) {
            recorder.recordServiceSample(
                    Metric.SENTINEL_WRITES_PER_S, -1, lastCountMicros, (count - lastCount) / seconds, seconds);
        }
        lastCountMicros = nowMicros;
        lastCount = count;
    }
}
