package io.sentinelsync.simulator;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.UpdateOneModel;
import com.mongodb.client.model.Updates;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.simulator.query.SeededDocuments;
import io.sentinelsync.source.ChangeCursor;
import io.sentinelsync.source.ChangeEvent;
import io.sentinelsync.source.Chunk;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.KeyRange;
import io.sentinelsync.source.RawBson;
import io.sentinelsync.source.Source;
import io.sentinelsync.source.SourceSettings;
import io.sentinelsync.source.mongo.MongoSource;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import org.bson.BsonDocument;
import org.bson.BsonInt32;

/**
 * Measures a cluster of simulator processes through the official driver and the service's adapter: open-loop updates of
 * 1 KB documents under twelve cursors, one cursor catching up, and scans. tools/simulator/README.md lists the properties.
 */
final class SimulatorBenchmark {
    private static final int WRITES_PER_SECOND = Integer.getInteger("rate", 30_000);
    private static final int BULK_SIZE = Integer.getInteger("bulk", 1);
    private static final int WARMUP_SECONDS = Integer.getInteger("warmup", 30);
    private static final int MEASURED_SECONDS = Integer.getInteger("seconds", 20);
    private static final int CURSOR_COUNT = 12;
    private static final int SCANNER_COUNT = 8;
    private static final CollectionFilter ORDERS = CollectionFilter.of(List.of("orders"), List.of());

    private final ExecutorService threads = Executors.newCachedThreadPool(new DefaultThreadFactory("benchmark", true));
    private final Recorder writeMicros = new Recorder(3);
    private final Recorder deliveryMicros = new Recorder(3);
    private final SimulatorProcesses cluster;
    private final Source source;
    private final MongoCollection<BsonDocument> orders;

    private SimulatorBenchmark(SimulatorProcesses cluster, Source source, MongoClient client) {
        this.cluster = cluster;
        this.source = source;
        orders = client.getDatabase("app").getCollection("orders", BsonDocument.class);
    }

    /** The argument is a data directory that does not exist yet. */
    public static void main(String[] arguments) throws Exception {
        var collection = new SeededCollection(
                "orders",
                Collections.nCopies(400, 1000),
                5000,
                RandomValue.createConstant(1000),
                Map.of("state", FieldType.STRING, "summary", FieldType.TEXT),
                2.2);
        int latencyMillis = Integer.getInteger("latency", 3);
        var behavior = new SourceBehavior(
                RandomValue.createLognormal(latencyMillis, 0.3, 30),
                RandomValue.createLognormal(latencyMillis, 0.4, 30),
                500,
                3600,
                400_000_000,
                0,
                false,
                0,
                0);
        List<String> jvmOptions = Splitter.on(' ').splitToList(System.getProperty("jvm", "-Xmx1g"));
        try (var cluster = new SimulatorProcesses(
                Path.of(arguments[0]),
                Integer.getInteger("nodes", 9),
                behavior,
                new BaseData(1, List.of(collection)),
                jvmOptions)) {
            cluster.startAll();
            String uri = SimulatorConfig.formatUri(cluster.getNodes());
            try (Source source = MongoSource.connect(new SourceSettings(uri, "app", Duration.ofSeconds(30)));
                    MongoClient client = MongoClients.create(uri)) {
                var benchmark = new SimulatorBenchmark(cluster, source, client);
                benchmark.measureSteadyLoad();
                for (int round = 0; round < Integer.getInteger("rounds", 3); round++) {
                    benchmark.measureCatchUp();
                    benchmark.measureScans();
                }
            }
        }
    }

    private void measureSteadyLoad() throws InterruptedException {
        long commandCount = (long) WRITES_PER_SECOND * (WARMUP_SECONDS + MEASURED_SECONDS) / BULK_SIZE;
        List<ChangeCursor> cursors =
                Stream.generate(this::openCursor).limit(CURSOR_COUNT).toList();
        CompletableFuture<Void> readers =
                runInParallel(CURSOR_COUNT, index -> readEvents(cursors.get(index), commandCount * BULK_SIZE));
        CompletableFuture<Void> writers =
                startWriters(commandCount, BULK_SIZE, 1_000_000_000L * BULK_SIZE / WRITES_PER_SECOND);
        TimeUnit.SECONDS.sleep(WARMUP_SECONDS);
        writeMicros.reset();
        deliveryMicros.reset();
        reportRate("writes", WRITES_PER_SECOND * MEASURED_SECONDS, writers::join);
        readers.join();
        reportLatency("scheduled to acknowledged", writeMicros);
        reportLatency("scheduled to delivered", deliveryMicros);
    }

    private void measureCatchUp() {
        int eventCount = 300_000;
        int bulkSize = 500;
        ChangeCursor cursor = openCursor();
        reportRate(
                "unpaced bulk writes",
                eventCount,
                () -> startWriters(eventCount / bulkSize, bulkSize, 0).join());
        reportRate("catch-up events", eventCount, () -> readEvents(cursor, eventCount));
    }

    private void measureScans() {
        int chunkCount = 100;
        int chunkSize = 4000;
        reportRate(
                "scanned MB",
                SCANNER_COUNT * chunkCount * chunkSize / 1000,
                () -> runInParallel(SCANNER_COUNT, index -> {
                            var range = new KeyRange(
                                    SeededDocuments.createKey(200_000_000L * index), DocumentKey.AFTER_ALL);
                            for (int chunkIndex = 0; chunkIndex < chunkCount; chunkIndex++) {
                                Chunk chunk = source.readChunk(
                                        new StreamId(1),
                                        "orders",
                                        range,
                                        new BsonDocument("region", new BsonInt32(40 * index)),
                                        chunkSize);
                                assertThat(chunk.documents()).hasSize(chunkSize);
                                range = chunk.remainingRange();
                            }
                        })
                        .join());
    }

    private ChangeCursor openCursor() {
        return source.openCursor(new ShardId(1), ORDERS, null);
    }

    private CompletableFuture<Void> startWriters(long commandCount, int bulkSize, long intervalNanos) {
        var nextCommand = new AtomicLong();
        long startNanos = System.nanoTime();
        return runInParallel(Math.max(32, 320 / bulkSize), threadIndex -> {
            for (long index = nextCommand.getAndIncrement();
                    index < commandCount;
                    index = nextCommand.getAndIncrement()) {
                long scheduledNanos = startNanos + index * intervalNanos;
                while (scheduledNanos - System.nanoTime() > 0) {
                    LockSupport.parkNanos(scheduledNanos - System.nanoTime());
                }
                // 20 million documents, spread over all regions, receive the updates.
                List<UpdateOneModel<BsonDocument>> updates = ThreadLocalRandom.current()
                        .longs(bulkSize, 0, 20_000_000)
                        .mapToObj(id -> new UpdateOneModel<BsonDocument>(
                                Filters.eq(100 * id),
                                Updates.combine(
                                        Updates.inc("version", 1L), Updates.set("scheduledNanos", scheduledNanos))))
                        .toList();
                checkState(orders.bulkWrite(updates).getModifiedCount() == bulkSize, "An update modified no document.");
                writeMicros.recordValue((System.nanoTime() - scheduledNanos) / 1000);
            }
        });
    }

    private void readEvents(ChangeCursor cursor, long expectedCount) {
        try (cursor) {
            long eventCount = 0;
            while (eventCount < expectedCount) {
                for (ChangeEvent event : cursor.fetchBatch()) {
                    Bytes field = RawBson.scanDocument(((ChangeEvent.DocumentChange) event).document())
                            .seekElement("scheduledNanos")
                            .getValue();
                    deliveryMicros.recordValue(
                            (System.nanoTime() - Long.reverseBytes(new BinaryReader(field).readLong())) / 1000);
                    eventCount++;
                }
            }
            assertThat(eventCount).isEqualTo(expectedCount);
        }
    }

    private void reportRate(String unit, int count, Runnable action) {
        List<Duration> cpuBefore = readCpuTimes();
        Stopwatch stopwatch = Stopwatch.createStarted();
        action.run();
        double elapsedNanos = (double) stopwatch.elapsed().toNanos();
        List<Double> cores = Streams.zip(
                        readCpuTimes().stream(),
                        cpuBefore.stream(),
                        (after, before) -> after.minus(before).toNanos() / elapsedNanos)
                .toList();
        System.out.printf(
                "%.0f %s/s on %.1f cores %s%n",
                count * 1e9 / elapsedNanos,
                unit,
                cores.stream().reduce(0.0, Double::sum),
                Lists.transform(cores, "%.2f"::formatted));
    }

    private static void reportLatency(String name, Recorder recorder) {
        Histogram micros = recorder.getIntervalHistogram();
        System.out.printf(
                "%s: p50 %.1f ms, p90 %.1f ms, p99 %.1f ms, max %.1f ms%n",
                name,
                micros.getValueAtPercentile(50) / 1e3,
                micros.getValueAtPercentile(90) / 1e3,
                micros.getValueAtPercentile(99) / 1e3,
                micros.getMaxValue() / 1e3);
    }

    private List<Duration> readCpuTimes() {
        return cluster.getNodes().stream()
                .map(node -> cluster.readCpuTime(node.id()))
                .toList();
    }

    private CompletableFuture<Void> runInParallel(int threadCount, IntConsumer action) {
        return CompletableFuture.allOf(IntStream.range(0, threadCount)
                .mapToObj(index -> CompletableFuture.runAsync(() -> action.accept(index), threads))
                .toArray(CompletableFuture<?>[]::new));
    }
}
