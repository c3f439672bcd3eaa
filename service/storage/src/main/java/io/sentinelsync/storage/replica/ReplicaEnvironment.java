package io.sentinelsync.storage.replica;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.EventLog;
import io.sentinelsync.core.BackgroundBudget;
import io.sentinelsync.core.DaemonThreads;
import io.sentinelsync.core.DiskBudget;
import io.sentinelsync.rocksdb.RocksResources;
import io.sentinelsync.storage.StorageSettings;
import io.sentinelsync.stream.feed.Feeds;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** What the replicas of one node share. */
public final class ReplicaEnvironment implements AutoCloseable {
    private static final int COMPACTION_THREAD_COUNT = 2;
    private static final int EXTRA_COPY_SESSION_COUNT = 11;

    final ClusterClient cluster;
    final EventLog events;
    final Consumer<Throwable> onFatalError;
    final MeterRegistry meters;
    final DiskBudget diskBudget;
    final Feeds feeds;
    final RocksResources resources;
    final StorageSettings settings;
    final CopySource copySource;
    final CopyThrottle importThrottle;

    /** Each replica may run one copy session. These permits are for further ones, each of which holds two chunks. */
    final Semaphore extraCopySessions = new Semaphore(EXTRA_COPY_SESSION_COUNT);

    final AtomicInteger replicaCount = new AtomicInteger();
    final Counter appliedOperations;
    final Counter copiedBytes;

    /** Runs flushes, copies and scrubs. Each replica has at most one task of each kind, apart from copy sessions. */
    final ExecutorService backgroundExecutor =
            Executors.newCachedThreadPool(DaemonThreads.createFactory("storage-background-%d"));

    final ExecutorService compactionExecutor =
            Executors.newFixedThreadPool(COMPACTION_THREAD_COUNT, DaemonThreads.createFactory("storage-compaction-%d"));

    public ReplicaEnvironment(
            ClusterClient cluster,
            EventLog events,
            MeterRegistry meters,
            DiskBudget diskBudget,
            BackgroundBudget backgroundBudget,
            Consumer<Throwable> onFatalError,
            Feeds feeds,
            RocksResources resources,
            StorageSettings settings) {
        this.cluster = cluster;
        this.events = events;
        this.onFatalError = onFatalError;
        this.meters = meters;
        this.diskBudget = diskBudget;
        this.feeds = feeds;
        this.resources = resources;
        this.settings = settings;
        Supplier<CopyThrottle> createThrottle = () -> new CopyThrottle(backgroundBudget, settings.copyBytesPerSecond());
        copySource = new CopySource(createThrottle.get(), settings.copyBytesPerSecond());
        importThrottle = createThrottle.get();
        appliedOperations = meters.counter("sentinelsync.storage.applied.operations");
        copiedBytes = meters.counter("sentinelsync.storage.copied.bytes");
    }

    @Override
    public void close() {
        backgroundExecutor.shutdownNow();
        compactionExecutor.shutdownNow();
    }
}
