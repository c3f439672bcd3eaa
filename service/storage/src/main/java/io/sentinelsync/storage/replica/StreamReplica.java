package io.sentinelsync.storage.replica;

import io.sentinelsync.core.CoreError;
import io.sentinelsync.core.DaemonThreads;
import io.sentinelsync.core.ErrorCode;
import io.sentinelsync.core.PeriodicTasks;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.rocksdb.RocksError;
import io.sentinelsync.rocksdb.RocksStore;
import io.sentinelsync.storage.ReplicaBackup;
import io.sentinelsync.storage.ReplicaStatistics;
import io.sentinelsync.storage.StorageError;
import io.sentinelsync.storage.engine.BucketStore;
import io.sentinelsync.storage.engine.EngineLimits;
import io.sentinelsync.stream.feed.FeedError;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's copy of one stream, with one thread that applies the feed and makes every decision. If the store is
 * damaged, has diverged from the log or needs entries that were purged, the replica deletes it. It then rebuilds the
 * store as it would on an empty disk: from the log if its start is retained, otherwise from peers.
 */
public final class StreamReplica {
    private static final Logger LOG = LoggerFactory.getLogger(StreamReplica.class);
    private static final Duration TICK_INTERVAL = Duration.ofMillis(200);

    private final ReplicaEnvironment environment;
    private final ShardId shardId;
    private final Path directory;
    private final ScheduledExecutorService executor;
    private volatile @Nullable ActiveStore activeStore;
    private boolean awaitsDiskSpace;

    public StreamReplica(ReplicaEnvironment environment, ShardId shardId, Path directory) {
        this.environment = environment;
        this.shardId = shardId;
        this.directory = directory;
        executor =
                Executors.newSingleThreadScheduledExecutor(DaemonThreads.createFactory("storage-" + shardId + "-%d"));
        environment.replicaCount.incrementAndGet();
        submitTask(() -> openStore(true));
        PeriodicTasks.scheduleTask(
                executor, () -> runGuarded(this::reconcileStore), 0, TICK_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
    }

    /** Acts on a metadata change before the next tick. */
    public void requestReconciliation() {
        submitTask(this::reconcileStore);
    }

    /** Returns empty while the store is being opened or replaced. */
    public Optional<ReplicaStatistics> getStatistics() {
        try {
            return getActiveStore().map(ActiveStore::getStatistics);
        } catch (ServiceException e) {
            if (ServiceException.hasCode(e, RocksError.DATABASE_CLOSED)) {
                return Optional.empty();
            }
            throw e;
        }
    }

    /** Blocks. Writes nothing and returns empty while the store is being opened or replaced. */
    public Optional<ReplicaBackup> writeBackup(Path targetDirectory) {
        return getActiveStore().map(store -> store.writeBackup(targetDirectory));
    }

    /** Stops the replica, and either flushes or deletes its store. Call it once. */
    public CompletableFuture<?> stop(boolean deleteData) {
        CompletableFuture<?> stopped = CompletableFuture.runAsync(() -> closeStore(deleteData), executor);
        executor.shutdown();
        environment.replicaCount.decrementAndGet();
        return stopped;
    }

    Optional<ActiveStore> getActiveStore() {
        return Optional.ofNullable(activeStore);
    }

    private void openStore(boolean canReplayLog) {
        BucketStore store = BucketStore.open(environment.resources, directory, EngineLimits.DEFAULT);
        try {
            activeStore = new ActiveStore(
                    environment,
                    shardId,
                    store,
                    canReplayLog,
                    executor,
                    (source, failure) -> submitTask(() -> {
                        if (source.equals(activeStore)) {
                            throw ServiceException.from(failure);
                        }
                    }));
        } catch (RuntimeException e) {
            store.close();
            throw e;
        }
    }

    private void reconcileStore() {
        if (awaitsDiskSpace && !environment.diskBudget.isLow()) {
            awaitsDiskSpace = false;
            openStore(true);
        }
        getActiveStore()
                .ifPresent(store ->
                        store.reconcileStore(environment.cluster.metadata().getView()));
    }

    private void closeStore(boolean deleteData) {
        awaitsDiskSpace = false;
        Optional<ActiveStore> closing = getActiveStore();
        activeStore = null;
        closing.ifPresent(store -> store.close(!deleteData));
        if (deleteData) {
            RocksStore.deleteDirectory(directory);
        }
    }

    private void submitTask(Runnable task) {
        try {
            executor.execute(() -> runGuarded(task));
        } catch (RejectedExecutionException e) {
            // The replica has stopped, so the task has no store to act on.
        }
    }

    private void runGuarded(Runnable task) {
        try {
            try {
                task.run();
            } catch (ServiceException e) {
                rebuildStore(e);
            }
        } catch (RuntimeException | Error e) {
            environment.onFatalError.accept(e);
        }
    }

    /** Rethrows a {@code failure} that a new copy does not repair, such as an I/O error or an unknown format version. */
    private void rebuildStore(ServiceException failure) {
        if (ServiceException.hasCode(failure, RocksError.DATABASE_DISK_FULL)) {
            LOG.warn(
                    "{}: The store of streamId={} is closed until the disk has room, and then continues from its last flush.",
                    failure.getCode(),
                    shardId);
            Optional<ActiveStore> closing = getActiveStore();
            activeStore = null;
            closing.ifPresent(store -> store.close(false));
            awaitsDiskSpace = true;
            return;
        }
        boolean isPurged = ServiceException.hasCode(failure, FeedError.FEED_PURGED);
        if (!isPurged
                && Stream.<ErrorCode>of(
                                FeedError.FEED_DIVERGED, RocksError.DATABASE_CORRUPTED, CoreError.MALFORMED_DATA)
                        .noneMatch(code -> ServiceException.hasCode(failure, code))) {
            throw failure;
        }
        if (!isPurged || getActiveStore().filter(ActiveStore::isAtStart).isEmpty()) {
            environment.events.recordEvent(
                    StorageError.REPLICA_DISCARDED,
                    shardId.getStreamId(),
                    "node=%s deletes its copy and rebuilds it from the log or from peers, which serve reads meanwhile. Cause: %s: %s"
                            .formatted(environment.cluster.nodeId(), failure.getCode(), failure.getMessage()));
        }
        closeStore(true);
        openStore(!isPurged);
        reconcileStore();
    }
}
