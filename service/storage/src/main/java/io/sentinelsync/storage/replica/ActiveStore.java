package io.sentinelsync.storage.replica;

import static com.google.common.base.Preconditions.checkState;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.RetainedCheckpoint;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.rocksdb.RocksError;
import io.sentinelsync.storage.ReplicaBackup;
import io.sentinelsync.storage.ReplicaStatistics;
import io.sentinelsync.storage.StorageError;
import io.sentinelsync.storage.engine.BucketStore;
import io.sentinelsync.storage.engine.CompactionBounds;
import io.sentinelsync.storage.engine.PartitionSets;
import io.sentinelsync.storage.engine.PartitionState;
import io.sentinelsync.storage.engine.SnapshotSpan;
import io.sentinelsync.storage.engine.StoreView;
import io.sentinelsync.storage.placement.PartitionMap;
import io.sentinelsync.storage.placement.ResumeFloor;
import io.sentinelsync.storage.protocol.StorageMethods;
import io.sentinelsync.stream.LogPosition;
import io.sentinelsync.stream.StreamHead;
import io.sentinelsync.stream.feed.FeedError;
import io.sentinelsync.stream.feed.StorageProgress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/**
 * An open store with its feed, maintenance and copies. A replica replaces the whole object when it discards its data,
 * so late callbacks of the old one have no effect. Confined to the replica's thread unless stated otherwise.
 */
final class ActiveStore {
    private static final Duration INDEX_TIMEOUT = Duration.ofSeconds(1);

    private final ReplicaEnvironment environment;
    private final ShardId shardId;
    private final BucketStore store;
    private final Executor replicaExecutor;
    private final BiConsumer<ActiveStore, Throwable> onFailure;
    private final StoreMaintenance maintenance;
    private final FeedFollower follower;
    private final PartitionCopier copier;
    private final BackgroundTask copyTask;
    private final BackgroundTask peerCheckTask;
    private boolean canReplayLog;
    private CompletableFuture<?> floorUpdate = CompletableFuture.completedFuture(true);

    @GuardedBy("this")
    private boolean closed;

    private volatile Assignment assignment = new Assignment(0, new BitSet(), new BitSet());

    private record Assignment(long mapVersion, BitSet owned, BitSet assigned) {}

    /** {@code canReplayLog} is false if the start of the log is known to be purged. */
    ActiveStore(
            ReplicaEnvironment environment,
            ShardId shardId,
            BucketStore store,
            boolean canReplayLog,
            Executor replicaExecutor,
            BiConsumer<ActiveStore, Throwable> onFailure) {
        this.environment = environment;
        this.shardId = shardId;
        this.store = store;
        this.canReplayLog = canReplayLog
                && store.getHead().equals(StreamHead.INITIAL)
                && store.getPartitions().getSubscribed().isEmpty();
        this.replicaExecutor = replicaExecutor;
        this.onFailure = onFailure;
        maintenance = new StoreMaintenance(environment, store, this::reportFailure);
        follower = new FeedFollower(
                environment, shardId, store, replicaExecutor, maintenance::recordAppliedEntry, this::reportFailure);
        copier = new PartitionCopier(
                environment, shardId, store, follower, this::invokeOnReplicaThread, this::reportFailure);
        peerCheckTask = new BackgroundTask(environment.backgroundExecutor, this::reportFailure);
        copyTask = new BackgroundTask(environment.backgroundExecutor, this::reportFailure);
    }

    /** Moves the store toward the partitions that {@code metadata} assigns to this node, and starts due maintenance. */
    void reconcileStore(MetadataView metadata) {
        store.enableSharedRows();
        if (metadata.isEnabled(FeatureLevel.LEVEL_7)) {
            maintenance.enableSpanSweeps();
        }
        PartitionMap map = PartitionMap.readFrom(metadata);
        if (map.version() == 0) {
            return;
        }
        NodeId nodeId = environment.cluster.nodeId();
        Assignment target = map.version() == assignment.mapVersion()
                ? assignment
                : new Assignment(
                        map.version(),
                        selectOwnPartitions(map.findOwnedPartitions(nodeId)),
                        selectOwnPartitions(map.findAssignedPartitions(nodeId)));
        BitSet surplus = PartitionSets.subtract(store.getPartitions().getComplete(), target.assigned());
        if (!surplus.isEmpty()) {
            store.dropPartitions(surplus);
            maintenance.recordDroppedPartitions(surplus.cardinality());
        }
        if (canReplayLog && !target.assigned().isEmpty()) {
            canReplayLog = false;
            store.initializePartitions(target.assigned());
        }
        assignment = target;
        BitSet missing =
                PartitionSets.subtract(target.owned(), store.getPartitions().getComplete());
        reportProgress(
                missing.isEmpty() && store.getPartitions().getSubscribed().isEmpty());
        follower.updateSubscription();
        if (follower.isBehindLog()) {
            if (peerCheckTask.isIdle()) {
                peerCheckTask.start(this::discardIfPeersHaveCopies);
            }
        } else if (copyTask.isIdle() && copier.canOpenSession(missing)) {
            copyTask.start(() -> copier.openSessions(missing));
        }
        environment.copySource.closeIdleSessions();
        ResumeFloor floor = ResumeFloor.readFrom(metadata, shardId.getStreamId());
        if (floorUpdate.isDone() && floor.exposesUncheckedHistory(metadata, store.getHead())) {
            floorUpdate = raiseFloor(store.getHead());
        }
        RetainedCheckpoint retained = RetainedCheckpoint.readFrom(metadata, shardId.getStreamId());
        maintenance.setSkippedCheckpoints(new SnapshotSpan(retained.checkpointId(), retained.skippedOpId()));
        maintenance.startDueTasks(
                floor.checkpointId(), shardId.getCount() == 1 ? Long.MAX_VALUE : retained.checkpointId());
    }

    private BitSet selectOwnPartitions(BitSet partitions) {
        var selected = new BitSet();
        partitions.stream().filter(shardId::ownsPartition).forEach(selected::set);
        return selected;
    }

    boolean isAtStart() {
        return store.getHead().position().equals(LogPosition.START);
    }

    /** Thread-safe. Runs {@code task} on {@code executor} once the store has applied {@code logIndex} (I8). */
    <R> CompletableFuture<R> runAtIndex(long logIndex, Executor executor, Supplier<R> task) {
        return follower.awaitIndex(logIndex, INDEX_TIMEOUT)
                .thenApplyAsync(
                        reached -> {
                            long appliedIndex = store.getHead().position().index();
                            if (appliedIndex < logIndex) {
                                throw new ServiceException(
                                        StorageError.REPLICA_UNAVAILABLE,
                                        "The replica of streamId=%s is at appliedIndex=%d, below logIndex=%d."
                                                .formatted(shardId, appliedIndex, logIndex));
                            }
                            try {
                                return task.get();
                            } catch (ServiceException e) {
                                if (ServiceException.hasCode(e, RocksError.DATABASE_CORRUPTED)) {
                                    reportFailure(e);
                                }
                                throw e;
                            }
                        },
                        executor);
    }

    /** Thread-safe. */
    <R> R readView(long throughOpId, BiFunction<StoreView, CompactionBounds, R> query) {
        // If the log lost a suffix that this store had applied, an index names other entries, but operation IDs repeat.
        StreamHead head = store.getHead();
        if (throughOpId > Math.max(head.checkpointId(), head.lastOpId())) {
            throw new ServiceException(
                    StorageError.REPLICA_UNAVAILABLE,
                    "The replica of streamId=%s is at head=%s, below throughOpId=%d."
                            .formatted(shardId, head, throughOpId));
        }
        try (StoreView view = store.openView()) {
            return query.apply(view, getReadBounds(head, throughOpId));
        }
    }

    /** Thread-safe. */
    void leaseBuckets(List<String> buckets, long throughOpId) {
        maintenance.getLeases().leaseBuckets(buckets, throughOpId, System.nanoTime());
    }

    /** Thread-safe. Avoids the replica's thread, which can be waiting for a session of the requesting peer. */
    CompletableFuture<StorageMethods.CopySession> openCopySession(StorageMethods.OpenCopyRequest request) {
        return runAtIndex(request.minIndex(), environment.backgroundExecutor, () -> {
            synchronized (this) {
                checkOpen();
                return environment.copySource.openSession(store, request.partitions());
            }
        });
    }

    /** Thread-safe. */
    ReplicaStatistics getStatistics() {
        Assignment current = assignment;
        PartitionState partitions = store.getPartitions();
        CompactionBounds bounds = maintenance.getBounds();
        return new ReplicaStatistics(
                shardId,
                current.mapVersion(),
                store.getHead().position().index(),
                maintenance.getFlushedIndex(),
                follower.isBehindLog(),
                bounds.horizonOpId(),
                bounds.floorOpId(),
                PartitionSets.toSet(partitions.getComplete()),
                PartitionSets.toSet(partitions.getImporting()),
                PartitionSets.subtract(current.owned(), partitions.getComplete())
                        .cardinality(),
                store.getDiskBytes(),
                store.getResumeDataBytes());
    }

    /** Thread-safe. The feed continues meanwhile. */
    ReplicaBackup writeBackup(Path targetDirectory) {
        long minIndex = store.getHead().position().index();
        var partitions = (BitSet) store.getPartitions().getComplete().clone();
        store.createCheckpoint(targetDirectory);
        partitions.and(store.getPartitions().getComplete());
        return new ReplicaBackup(
                shardId, minIndex, store.getHead().position().index(), PartitionSets.toSet(partitions));
    }

    void close(boolean flush) {
        // Excludes a concurrent openCopySession, whose view would keep the store from closing.
        synchronized (this) {
            closed = true;
        }
        follower.closeSubscription();
        environment.copySource.closeSessions(store);
        try (store) {
            if (flush) {
                store.flush();
            }
        }
    }

    private void discardIfPeersHaveCopies() {
        if (copier.canCopyAll(store.getPartitions().getComplete()) && follower.isBehindLog()) {
            reportFailure(new ServiceException(
                    FeedError.FEED_PURGED,
                    "The log no longer has the entries after index=%d."
                            .formatted(store.getHead().position().index())));
        }
    }

    private synchronized void checkOpen() {
        checkState(!closed, "The store of streamId=%s is closed", shardId);
    }

    /**
     * Reads the floor from the metadata, because a store answers before its first maintenance step. Until {@link #raiseFloor}
     * has committed, a read hides all history before its own {@code throughOpId}.
     */
    private CompactionBounds getReadBounds(StreamHead head, long throughOpId) {
        MetadataView metadata = environment.cluster.metadata().getView();
        ResumeFloor floor = ResumeFloor.readFrom(metadata, shardId.getStreamId());
        CompactionBounds bounds = maintenance.getBounds();
        return new CompactionBounds(
                bounds.horizonOpId(),
                floor.exposesUncheckedHistory(metadata, head)
                        ? throughOpId
                        : Math.max(bounds.floorOpId(), floor.checkpointId()));
    }

    /** The first replica that commits the floor sets it for all. After a failure, the next reconciliation tries again. */
    private CompletableFuture<?> raiseFloor(StreamHead head) {
        return environment.cluster.metadata().update((metadata, changes) -> {
            ResumeFloor floor = ResumeFloor.readFrom(metadata, shardId.getStreamId());
            if (floor.exposesUncheckedHistory(metadata, head)) {
                floor.raiseTo(head.checkpointId(), head.rules().published(), changes);
            }
        });
    }

    /** A store that is behind the purged log cannot become current, so its partitions do not count as copies. */
    private void reportProgress(boolean isUnused) {
        environment.feeds.reportProgress(
                shardId,
                new StorageProgress(
                        isUnused ? Long.MAX_VALUE : maintenance.getFlushedIndex(),
                        store.getHead().position().index(),
                        follower.isBehindLog()
                                ? new BitSet()
                                : store.getPartitions().getComplete()));
    }

    private void reportFailure(Throwable failure) {
        onFailure.accept(this, failure);
    }

    private void invokeOnReplicaThread(Runnable task) {
        CompletableFuture.runAsync(
                        () -> {
                            checkOpen();
                            task.run();
                        },
                        replicaExecutor)
                .join();
    }
}
