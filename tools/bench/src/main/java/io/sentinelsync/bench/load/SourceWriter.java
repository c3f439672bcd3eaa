package io.sentinelsync.bench.load;

import com.google.common.util.concurrent.Uninterruptibles;
import com.mongodb.ErrorCategory;
import com.mongodb.MongoBulkWriteException;
import com.mongodb.MongoException;
import com.mongodb.WriteConcern;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.BulkWriteOptions;
import com.mongodb.client.model.WriteModel;
import io.sentinelsync.bench.EpochClock;
import io.sentinelsync.bench.check.Observation;
import io.sentinelsync.bench.check.Observation.BatchAcknowledged;
import io.sentinelsync.bench.fleet.Fleet;
import io.sentinelsync.bench.fleet.Keys;
import io.sentinelsync.bench.fleet.WriteTags;
import io.sentinelsync.bench.measure.Counter;
import io.sentinelsync.bench.measure.Measurements;
import io.sentinelsync.bench.measure.Series;
import io.sentinelsync.bench.measure.SeriesNames;
import io.sentinelsync.bench.workload.WriteOperation;
import io.sentinelsync.core.DaemonThreads;
import io.sentinelsync.simulator.DocumentGenerator;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.bson.BsonDocument;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends writes to the source in batches of one collection and command, and repeats a batch until it is acknowledged. A
 * repeated update can apply twice, which the checker reads from the commit order. Thread-safe.
 */
public final class SourceWriter implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SourceWriter.class);
    private static final BulkWriteOptions UNORDERED = new BulkWriteOptions().ordered(false);
    private static final int MAX_BATCH_SIZE = 1000;
    private static final int MAX_QUEUE_SIZE = 500_000;
    private static final int BACKEND_THREAD_COUNT = 4;
    private static final int EDIT_THREAD_COUNT = 8;
    private static final long RETRY_DELAY_MILLIS = 50;

    private record QueueKey(String collection, WriteOperation command, boolean isEdit) {}

    private record QueuedWrite(Write write, long queuedMicros, Consumer<BatchAcknowledged> onAcknowledged) {}

    private final Fleet fleet;
    private final MongoDatabase database;
    private final WriteTags tags;
    private final long lingerMillis;
    private final Measurements measurements;
    private final Consumer<Observation> observations;
    private final Map<QueueKey, BlockingQueue<QueuedWrite>> queues = new ConcurrentHashMap<>();
    private final AtomicLong unacknowledgedCount = new AtomicLong();
    private final ExecutorService threads =
            Executors.newCachedThreadPool(DaemonThreads.createFactory("bench-writer-%d"));

    /** A backend write waits up to {@code lingerMillis} for others to join its batch; an edit never waits. */
    public SourceWriter(
            Fleet fleet,
            MongoDatabase database,
            int shardIndex,
            long lingerMillis,
            Measurements measurements,
            Consumer<Observation> observations) {
        this.fleet = fleet;
        this.database = database.withWriteConcern(WriteConcern.MAJORITY);
        this.tags = new WriteTags(shardIndex);
        this.lingerMillis = lingerMillis;
        this.measurements = measurements;
        this.observations = observations;
    }

    /** Returns the linger with which the source receives about the same number of commands from any number of shards. */
    public static long computeLingerMillis(int shardCount) {
        return Math.min(50, 2L * shardCount);
    }

    long createDocumentId() {
        return tags.createDocumentId(EpochClock.getMicros());
    }

    /** Queues a backend write. Blocks if the queue is full, which shows as scheduling delay. */
    void submitWrite(Write write) {
        enqueueWrite(write, false, batch -> {});
    }

    CompletableFuture<BatchAcknowledged> submitEdit(Write write) {
        var acknowledgement = new CompletableFuture<BatchAcknowledged>();
        enqueueWrite(write, true, acknowledgement::complete);
        return acknowledgement;
    }

    public long getUnacknowledgedCount() {
        return unacknowledgedCount.get();
    }

    public boolean isIdle() {
        return unacknowledgedCount.get() == 0;
    }

    private void enqueueWrite(Write write, boolean isEdit, Consumer<BatchAcknowledged> onAcknowledged) {
        unacknowledgedCount.incrementAndGet();
        measurements.addCount(Counter.WRITES_SCHEDULED, 1);
        BlockingQueue<QueuedWrite> queue =
                queues.computeIfAbsent(new QueueKey(write.collection(), write.command(), isEdit), this::startQueue);
        Uninterruptibles.putUninterruptibly(queue, new QueuedWrite(write, EpochClock.getMicros(), onAcknowledged));
    }

    private BlockingQueue<QueuedWrite> startQueue(QueueKey key) {
        BlockingQueue<QueuedWrite> queue = new LinkedBlockingQueue<>(MAX_QUEUE_SIZE);
        for (int index = 0; index < (key.isEdit() ? EDIT_THREAD_COUNT : BACKEND_THREAD_COUNT); index++) {
            threads.execute(() -> sendBatches(key, queue));
        }
        return queue;
    }

    private void sendBatches(QueueKey key, BlockingQueue<QueuedWrite> queue) {
        MongoCollection<BsonDocument> collection = database.getCollection(key.collection(), BsonDocument.class);
        try {
            while (!threads.isShutdown()) {
                List<QueuedWrite> batch = new ArrayList<>();
                long dueMicros;
                synchronized (queue) {
                    batch.add(queue.take());
                    dueMicros = batch.get(0).queuedMicros() + (key.isEdit() ? 0 : lingerMillis * 1000);
                    EpochClock.sleepUntil(dueMicros);
                    queue.drainTo(batch, MAX_BATCH_SIZE - 1);
                }
                measurements.addCountIfTimely(Counter.WRITES_OFFERED, batch.size());
                reportAcknowledgement(key, batch, dueMicros, sendUntilAcknowledged(collection, batch));
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Returns the tag of the attempt that succeeded. */
    private long sendUntilAcknowledged(MongoCollection<BsonDocument> collection, List<QueuedWrite> batch)
            throws InterruptedException {
        for (int attempt = 1; ; attempt++) {
            long tag = tags.createTag(EpochClock.getMicros());
            List<WriteModel<BsonDocument>> models = batch.stream()
                    .map(queued -> queued.write().createModel().apply(tag))
                    .toList();
            try {
                collection.bulkWrite(models, UNORDERED);
                return tag;
            } catch (MongoException e) {
                if (isRepeatedInsertion(e)) {
                    return tag;
                }
                measurements.addCount(Counter.WRITE_RETRIES, 1);
                if (attempt % 200 == 0) {
                    LOG.warn(
                            "A batch for {} has failed {} times: {}", collection.getNamespace(), attempt, e.toString());
                }
                Thread.sleep(RETRY_DELAY_MILLIS);
            }
        }
    }

    private static boolean isRepeatedInsertion(MongoException failure) {
        return failure instanceof MongoBulkWriteException bulk
                && bulk.getWriteConcernError() == null
                && bulk.getWriteErrors().stream().allMatch(error -> error.getCategory() == ErrorCategory.DUPLICATE_KEY);
    }

    /**
     * A write's latency starts when its batch was due. It excludes the linger, which is the generator's choice, and
     * includes any wait for a free thread, which a slow source causes.
     */
    private void reportAcknowledgement(QueueKey key, List<QueuedWrite> batch, long dueMicros, long tag) {
        long nowMicros = EpochClock.getMicros();
        LongList deletedKeys = new LongArrayList();
        int collection = fleet.findCollection(key.collection());
        if (key.command() == WriteOperation.DELETE) {
            batch.forEach(queued -> deletedKeys.add(
                    Keys.createDocumentKey(collection, queued.write().id())));
        } else if (collection >= 0 && measurements.isInMeasuredPeriod(nowMicros)) {
            DocumentGenerator generator = fleet.getDocuments().getGenerator(collection);
            batch.forEach(queued -> measurements.addCount(
                    Counter.SOURCE_DOCUMENT_BYTES,
                    generator.getSizeBytes(queued.write().id())));
        }
        var acknowledgement = new BatchAcknowledged(tag, collection, deletedKeys, nowMicros);
        observations.accept(acknowledgement);
        Series latencies =
                measurements.getSeries(key.isEdit() ? SeriesNames.EDIT_WRITE_MS : SeriesNames.BACKEND_WRITE_MS);
        for (QueuedWrite queued : batch) {
            queued.onAcknowledged().accept(acknowledgement);
            long startMicros = Math.max(dueMicros, queued.queuedMicros());
            latencies.recordValue(measurements.getSecond(queued.queuedMicros()), (nowMicros - startMicros) / 1e3, 1);
        }
        unacknowledgedCount.addAndGet(-batch.size());
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }
}
