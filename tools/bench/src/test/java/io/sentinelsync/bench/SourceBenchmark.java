package io.sentinelsync.bench;

import static java.util.Objects.requireNonNull;

import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.UpdateOptions;
import com.mongodb.client.model.Updates;
import io.sentinelsync.bench.access.Target;
import io.sentinelsync.bench.fleet.Fleet;
import io.sentinelsync.bench.fleet.Shard;
import io.sentinelsync.bench.fleet.StreamContent;
import io.sentinelsync.bench.load.Backend;
import io.sentinelsync.bench.load.BackendLoad;
import io.sentinelsync.bench.load.Scheduler;
import io.sentinelsync.bench.load.SourceWriter;
import io.sentinelsync.bench.measure.Distribution;
import io.sentinelsync.bench.measure.Measurements;
import io.sentinelsync.bench.measure.Series;
import io.sentinelsync.bench.workload.Interval;
import io.sentinelsync.bench.workload.Overrides;
import io.sentinelsync.bench.workload.Workload;
import io.sentinelsync.bench.workload.WorkloadFile;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.DaemonThreads;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.simulator.CommitPage;
import io.sentinelsync.simulator.SimulatorConfig;
import io.sentinelsync.simulator.SimulatorControl;
import io.sentinelsync.source.ChangeCursor;
import io.sentinelsync.source.ChangeEvent;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.RawBson;
import io.sentinelsync.source.Source;
import io.sentinelsync.source.SourceSettings;
import io.sentinelsync.source.mongo.MongoSource;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.bson.BsonDocument;

/**
 * Puts the source's share of a workload on a running simulator, without a service: the writers, the checkers' reads of
 * the commit order, single writes and change cursors. tools/simulator/README.md lists the properties.
 */
final class SourceBenchmark {
    private static final String PROBES = "probes";
    private static final int PROBE_THREAD_COUNT = 32;
    private static final long COMMIT_POLL_MILLIS = 100;
    private static final int MACHINE_INDEX = Integer.getInteger("machineIndex", 0);
    private static final int MACHINE_COUNT = Integer.getInteger("machineCount", 1);

    private final Measurements measurements = new Measurements();
    private final ExecutorService threads = Executors.newCachedThreadPool(DaemonThreads.createFactory("load-%d"));
    private final List<Future<?>> tasks = new ArrayList<>();
    private final int processId = ThreadLocalRandom.current().nextInt();
    private final Workload workload;
    private final Fleet fleet;
    private final SimulatorConfig config;
    private final String uri;
    private final long startMicros;
    private final long endMicros;

    private SourceBenchmark(Workload workload, SimulatorConfig config) {
        this.workload = workload;
        this.config = config;
        fleet = new Fleet(workload);
        uri = System.getProperty("uri", SimulatorConfig.formatUri(config.nodes()));
        startMicros = EpochClock.toMicros(Long.getLong("startAt", System.currentTimeMillis() / 1000 + 10));
        long originMicros = startMicros + EpochClock.toMicros(workload.warmupSeconds());
        endMicros = originMicros + EpochClock.toMicros(workload.durationSeconds());
        measurements.setMeasuredPeriod(originMicros, workload.durationSeconds());
    }

    /** The arguments are a workload file, any simulator node's configuration, and seconds of warm-up and of load. */
    public static void main(String[] arguments) throws Exception {
        var overrides = new Overrides(
                false,
                null,
                null,
                null,
                Double.parseDouble(arguments[2]),
                Double.parseDouble(arguments[3]),
                null,
                null,
                null,
                false);
        var benchmark = new SourceBenchmark(
                WorkloadFile.readFile(Path.of(arguments[0]), overrides).parseWorkload(),
                Json.decode(Bytes.wrap(Files.readAllBytes(Path.of(arguments[1]))), SimulatorConfig.class));
        int shardCount = Integer.getInteger("shards", 30);
        selectIndexes(shardCount).forEach(index -> benchmark.startShard(index, shardCount));
        int filteredCount = Integer.getInteger("filteredCursors", 0);
        selectIndexes(filteredCount + Integer.getInteger("cursors", 3))
                .forEach(index -> benchmark.startTask(() -> benchmark.readEvents(index, index < filteredCount)));
        benchmark.startProbes(Double.parseDouble(System.getProperty("singleWrites", "900")) / MACHINE_COUNT);
        for (Future<?> task : benchmark.tasks) {
            task.get();
        }
        benchmark.printResults();
    }

    private static IntStream selectIndexes(int count) {
        return IntStream.range(0, count).filter(index -> index % MACHINE_COUNT == MACHINE_INDEX);
    }

    private void startTask(Callable<?> task) {
        tasks.add(threads.submit(task));
    }

    /** Starts what one generator process sends to the source. */
    private void startShard(int index, int shardCount) {
        startTask(this::readCommits);
        startTask(() -> {
            Shard shard = Shard.create(index, shardCount, workload.population().tablets());
            var scheduler = new Scheduler(measurements);
            try (MongoClient client = Target.connectToSource(uri);
                    var writer = new SourceWriter(
                            fleet,
                            client.getDatabase(config.database()),
                            index,
                            SourceWriter.computeLingerMillis(shardCount),
                            measurements,
                            observation -> {})) {
                var load = new BackendLoad(fleet, shard, new Backend(fleet, shard, writer), scheduler);
                workload.writers().forEach(load::scheduleWriter);
                scheduler.runUntil(workload.durationSeconds());
                return EpochClock.waitUntil(writer::isIdle, endMicros + EpochClock.toMicros(workload.drainSeconds()));
            }
        });
    }

    private long readCommits() throws InterruptedException {
        var control = new SimulatorControl(config.nodes());
        long lastIndex = control.getCounters().commitIndex();
        while (EpochClock.getMicros() < endMicros) {
            long requestMicros = EpochClock.getMicros();
            CommitPage page = control.readCommitPage(lastIndex);
            recordLatency("commit_page_ms", requestMicros);
            lastIndex += page.records().size();
            Thread.sleep(page.complete() ? COMMIT_POLL_MILLIS : 0);
        }
        return lastIndex;
    }

    /** Starts single updates at a fixed rate, like edits and bumps. Each carries the time at which it was due. */
    private void startProbes(double writesPerSecond) {
        MongoCollection<BsonDocument> probes =
                Target.connectToSource(uri).getDatabase(config.database()).getCollection(PROBES, BsonDocument.class);
        long intervalMicros = EpochClock.toMicros(1 / writesPerSecond);
        IntStream.range(0, PROBE_THREAD_COUNT)
                .forEach(threadIndex -> startTask(() -> {
                    for (long dueMicros = startMicros + threadIndex * intervalMicros;
                            dueMicros < endMicros;
                            dueMicros += PROBE_THREAD_COUNT * intervalMicros) {
                        EpochClock.sleepUntil(dueMicros);
                        probes.updateOne(
                                Filters.eq(processId + "/" + threadIndex),
                                Updates.combine(Updates.set("process", processId), Updates.set("due", dueMicros)),
                                new UpdateOptions().upsert(true));
                        recordLatency("single_write_ms", dueMicros);
                    }
                    return threadIndex;
                }));
    }

    private int readEvents(int index, boolean isFiltered) throws InterruptedException {
        CollectionFilter filter = isFiltered
                ? createStreamFilter(fleet.getView(index % fleet.getViews().size()))
                : CollectionFilter.of(List.of(), List.of(""));
        try (Source source = MongoSource.connect(new SourceSettings(uri, config.database(), Duration.ofSeconds(30)))) {
            EpochClock.sleepUntil(startMicros - EpochClock.MICROS_PER_SECOND);
            try (ChangeCursor cursor = source.openCursor(new ShardId(index + 1), filter, null)) {
                while (EpochClock.getMicros() < endMicros) {
                    cursor.fetchBatch().forEach(this::recordDelivery);
                }
            }
        }
        return index;
    }

    private CollectionFilter createStreamFilter(StreamContent view) {
        List<String> names = new ArrayList<>(List.of(PROBES));
        view.getSpec()
                .collections()
                .forEach(collection -> names.add(fleet.getCollection(collection).name()));
        BsonDocument isInRegions = BsonDocument.parse("{$and: [{region: {$gte: %d}}, {region: {$lt: %d}}]}"
                .formatted(view.getRegions().start(), view.getRegions().end()));
        return CollectionFilter.of(names, List.of())
                .withDocumentFilters(name -> name.equals(PROBES) ? new BsonDocument() : isInRegions);
    }

    /** Only this process's probes count, because the clocks of machines differ. */
    private void recordDelivery(ChangeEvent event) {
        if (event instanceof ChangeEvent.DocumentChange change
                && change.collection().equals(PROBES)) {
            BsonDocument probe = RawBson.wrapDocument(requireNonNull(change.document()));
            if (probe.getInt32("process").getValue() == processId) {
                recordLatency("single_write_to_event_ms", probe.getInt64("due").getValue());
            }
        }
    }

    private void recordLatency(String seriesName, long sinceMicros) {
        measurements.recordValue(seriesName, sinceMicros, (EpochClock.getMicros() - sinceMicros) / 1e3, 1);
    }

    private void printResults() {
        Measurements.Totals results = measurements.createTotals();
        System.out.println(results.counters());
        results.series().forEach(this::printSeries);
    }

    private void printSeries(String name, Series series) {
        double seconds = workload.durationSeconds();
        Distribution samples = series.mergeWindow(new Interval(0, seconds));
        System.out.printf(
                "%-30s %6.0f/s  p50 %.1f  p99 %.1f  p99.9 %.1f  max %.1f  p99 of each 10 s: %s%n",
                name,
                samples.getCount() / seconds,
                samples.getPercentile(50),
                samples.getPercentile(99),
                samples.getPercentile(99.9),
                samples.getPercentile(100),
                IntStream.iterate(0, second -> second < seconds, second -> second + 10)
                        .mapToObj(second -> Math.round(series.mergeWindow(new Interval(second, second + 10))
                                .getPercentile(99)))
                        .toList());
    }
}
