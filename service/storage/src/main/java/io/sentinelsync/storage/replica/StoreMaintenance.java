package io.sentinelsync.storage.replica;

import com.google.common.collect.Comparators;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.storage.StorageSettings;
import io.sentinelsync.storage.engine.BucketStore;
import io.sentinelsync.storage.engine.CompactionBounds;
import io.sentinelsync.storage.engine.Compactor;
import io.sentinelsync.storage.engine.PackCollector;
import io.sentinelsync.storage.engine.ReadLeases;
import io.sentinelsync.storage.engine.SharedRowCollector;
import io.sentinelsync.storage.engine.SnapshotSpan;
import io.sentinelsync.storage.engine.StateRecord;
import io.sentinelsync.stream.FeedEntry;
import io.sentinelsync.stream.StreamHead;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Schedules the flushes, compaction and scrubs of a store. Confined to the replica's thread, except for its getters. */
final class StoreMaintenance {
    private static final StateRecord<List<CheckpointTimeline.Sample>> RESUME_TIMELINE =
            new StateRecord<>("resume-timeline", CheckpointTimeline.SAMPLES_CODEC);

    /** Lets the log be purged during a snapshot, which writes more in one flush interval than the log should hold. */
    private static final long FLUSH_BYTES = 128 << 20;

    /** The log's members keep each unflushed entry on their heaps, and stall if too many are older than 30 s. */
    private static final int MAX_DEFERRED_ENTRY_COUNT = 1000;

    private static final Duration BUSY_FLUSH_INTERVAL = Duration.ofSeconds(15);
    private static final Duration COMPACTION_INTERVAL = Duration.ofMillis(700);
    private static final Duration SHARED_ROW_INTERVAL = Duration.ofSeconds(3);
    private static final Duration RECLAIM_INTERVAL = Duration.ofSeconds(30);

    private final ReplicaEnvironment environment;
    private final BucketStore store;
    private final ReadLeases leases = new ReadLeases();
    private final Compactor compactor;
    private final SharedRowCollector sharedRowCollector;
    private final CheckpointTimeline horizonTimeline;
    private final CheckpointTimeline resumeTimeline;

    /** Has operation IDs instead of checkpoints. A checkpoint can be published below the last operation, but only by the source's lag. */
    private final CheckpointTimeline operationTimeline;

    private final BackgroundTask flushTask;
    private final BackgroundTask compactionTask;
    private final BackgroundTask collectionTask;
    private final BackgroundTask sharedRowTask;
    private final BackgroundTask scrubTask;
    private final BackgroundTask reclaimTask;
    private final Duration scrubInterval;
    private final Consumer<Throwable> onFailure;

    /** The part of {@link #appliedBytes} that completed flushes cover. */
    private final AtomicLong flushedBytes = new AtomicLong();

    private long appliedBytes;
    private long appliedBytesAtFlushStart;
    private long uncompactedOperationCount;
    private int droppedPartitionCount;
    private boolean sweepsSnapshotSpans;
    private SnapshotSpan skippedCheckpoints = SnapshotSpan.NONE;
    private volatile CompactionBounds bounds = CompactionBounds.NONE;

    StoreMaintenance(ReplicaEnvironment environment, BucketStore store, Consumer<Throwable> onFailure) {
        this.environment = environment;
        this.store = store;
        this.onFailure = onFailure;
        StorageSettings settings = environment.settings;
        compactor = new Compactor(store, leases);
        sharedRowCollector = new SharedRowCollector(store);
        horizonTimeline = new CheckpointTimeline(settings.compactionDelay(), List.of());
        operationTimeline = new CheckpointTimeline(settings.compactionDelay(), List.of());
        resumeTimeline = new CheckpointTimeline(
                settings.resumeWindow(), store.readState(RESUME_TIMELINE).orElse(List.of()));
        flushTask = new BackgroundTask(environment.backgroundExecutor, onFailure);
        flushTask.randomizePhase(settings.flushInterval());
        compactionTask = new BackgroundTask(environment.compactionExecutor, onFailure);
        collectionTask = new BackgroundTask(environment.backgroundExecutor, onFailure);
        sharedRowTask = new BackgroundTask(environment.backgroundExecutor, onFailure);
        scrubTask = new BackgroundTask(environment.backgroundExecutor, onFailure);
        reclaimTask = new BackgroundTask(environment.backgroundExecutor, onFailure);
        // Jitter keeps the replicas that started together from reading their disks at the same time.
        scrubInterval = settings.scrubInterval()
                .multipliedBy(ThreadLocalRandom.current().nextInt(500, 1000))
                .dividedBy(1000);
    }

    /** Needs feature level 7. */
    void enableSpanSweeps() {
        sweepsSnapshotSpans = true;
    }

    /** Reports the part of the log that the snapshot of another stream shard has skipped, so that it has no common checkpoint. */
    void setSkippedCheckpoints(SnapshotSpan span) {
        skippedCheckpoints = span;
    }

    long getFlushedIndex() {
        return store.getFlushedIndex();
    }

    ReadLeases getLeases() {
        return leases;
    }

    CompactionBounds getBounds() {
        return bounds;
    }

    /** Blocks for a flush if the background flushes have left more unflushed than the free space allows. */
    void recordAppliedEntry(FeedEntry entry) {
        appliedBytes += entry.head().checkpointId() == 0 ? entry.estimateSize() : entry.estimateSharedSize();
        uncompactedOperationCount += entry.operations().size();
        environment.appliedOperations.increment(entry.operations().size());
        if (appliedBytes - flushedBytes.get() >= getMaxUnflushedBytes() && !environment.diskBudget.isExhausted()) {
            try {
                prepareFlush().run();
            } catch (ServiceException e) {
                onFailure.accept(e);
            }
        }
    }

    void recordDroppedPartitions(int partitionCount) {
        droppedPartitionCount += partitionCount;
    }

    /**
     * Starts the tasks that are due.
     *
     * @param requestedFloorOpId the floor that an operator has set, or 0
     * @param retainedCheckpointId clients can need this checkpoint however far the store has advanced, because another shard lags (S4)
     */
    void startDueTasks(long requestedFloorOpId, long retainedCheckpointId) {
        advanceBounds(requestedFloorOpId, Math.min(store.getHead().checkpointId(), retainedCheckpointId));
        // Even a task that frees space writes first.
        if (environment.diskBudget.isExhausted()) {
            return;
        }
        boolean exceedsFlushBytes =
                appliedBytes - appliedBytesAtFlushStart >= Math.min(FLUSH_BYTES, getMaxUnflushedBytes() / 2);
        if (flushTask.isDue(exceedsFlushBytes ? Duration.ZERO : getFlushInterval())) {
            startFlush();
        }
        if (compactionTask.isDue(COMPACTION_INTERVAL)) {
            int bucketCount = Compactor.computeBucketBudget(uncompactedOperationCount);
            uncompactedOperationCount = 0;
            compactionTask.start(() -> {
                leases.setMaxBytes(getMaxLeasedBytes());
                leases.removeExpiredLeases(System.nanoTime());
                compactor.compactBuckets(bounds, bucketCount);
            });
        }
        if (sharedRowTask.isDue(SHARED_ROW_INTERVAL)) {
            sharedRowTask.start(sharedRowCollector::collectRows);
        }
        if (scrubTask.isDue(scrubInterval)) {
            scrubTask.start(store::verifyChecksums);
        }
        // Rewriting all files is worth its I/O once a fifth of their content is dropped.
        if (4 * droppedPartitionCount > store.getPartitions().getComplete().cardinality()
                && reclaimTask.isDue(RECLAIM_INTERVAL)) {
            droppedPartitionCount = 0;
            reclaimTask.start(store::reclaimDiskSpace);
        }
    }

    /**
     * A collection of packs ends with a flush, and every flush adds a sorted run to each column family. So a collection runs
     * when a flush is due, and replaces it. While a long collection runs, flushes continue on their own.
     */
    private void startFlush() {
        Runnable flushIfNeeded = prepareFlush();
        if (collectionTask.isIdle()) {
            flushTask.restartInterval();
            collectionTask.start(() -> {
                new PackCollector(store).collectGarbage();
                flushIfNeeded.run();
            });
        } else {
            flushTask.start(flushIfNeeded);
        }
    }

    /** Charges the disk budget for the entries applied so far, and returns a task that makes them durable. */
    private Runnable prepareFlush() {
        environment.diskBudget.recordWrite(appliedBytes - appliedBytesAtFlushStart);
        appliedBytesAtFlushStart = appliedBytes;
        long coveredBytes = appliedBytes;
        long appliedIndex = store.getHead().position().index();
        return () -> {
            if (store.getFlushedIndex() < appliedIndex) {
                store.flush();
            }
            flushedBytes.accumulateAndGet(coveredBytes, Math::max);
        };
    }

    private Duration getFlushInterval() {
        Duration interval = environment.settings.flushInterval();
        return store.getHead().position().index() - store.getFlushedIndex() > MAX_DEFERRED_ENTRY_COUNT
                ? Comparators.min(interval, BUSY_FLUSH_INTERVAL)
                : interval;
    }

    /** The leases of all stores then hold at most a quarter of the spare space, and none of a low disk. */
    private long getMaxLeasedBytes() {
        return environment.diskBudget.isLow()
                ? 0
                : environment.diskBudget.getSpareBytes() / (8L * Math.max(1, environment.replicaCount.get()));
    }

    private long getMaxUnflushedBytes() {
        return environment.diskBudget.getMaxUnflushedBytes(environment.replicaCount.get());
    }

    /** Reads that compaction has passed are refused, so a wrong clock changes how much is retained but no answer (I2). */
    private void advanceBounds(long requestedFloorOpId, long checkpointId) {
        long monotonicMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
        long wallClockMillis = System.currentTimeMillis();
        horizonTimeline.recordCheckpoint(monotonicMillis, checkpointId);
        if (resumeTimeline.recordCheckpoint(wallClockMillis, checkpointId)) {
            store.writeState(RESUME_TIMELINE, resumeTimeline.getSamples());
        }
        StreamHead head = store.getHead();
        operationTimeline.recordCheckpoint(monotonicMillis, head.lastOpId());
        bounds = new CompactionBounds(
                horizonTimeline.findTrailingCheckpoint(monotonicMillis),
                Math.max(requestedFloorOpId, resumeTimeline.findTrailingCheckpoint(wallClockMillis)),
                sweepsSnapshotSpans
                        ? selectSpan(head, operationTimeline.findTrailingCheckpoint(monotonicMillis))
                        : SnapshotSpan.NONE);
    }

    private SnapshotSpan selectSpan(StreamHead head, long trailingOpId) {
        if (skippedCheckpoints.throughOpId() > skippedCheckpoints.afterOpId()) {
            // This shard's own snapshot extends that part, unless it has a later checkpoint.
            boolean skipsAll = head.hasIncompleteSnapshot() && head.checkpointId() <= skippedCheckpoints.throughOpId();
            return new SnapshotSpan(
                    skippedCheckpoints.afterOpId(),
                    skipsAll ? trailingOpId : Math.min(trailingOpId, skippedCheckpoints.throughOpId()));
        }
        return head.hasIncompleteSnapshot() ? new SnapshotSpan(head.checkpointId(), trailingOpId) : SnapshotSpan.NONE;
    }
}
