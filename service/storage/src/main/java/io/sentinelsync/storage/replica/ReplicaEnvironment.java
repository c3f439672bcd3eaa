package io.sentinelsync.storage.replica;

import io.micrometer.core.instrument.Counter;
import io.sentinelsync.cluster.ClusterContext;
import io.sentinelsync.core.DaemonThreads;
import io.sentinelsync.rocksdb.RocksResources;
import io.sentinelsync.storage.StorageSettings;
import io.sentinelsync.stream.feed.Feeds;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/** What the replicas of one node share. */
public final class ReplicaEnvironment implements AutoCloseable {
    private static final int COMPACTION_THREAD_COUNT = 2;
    private static final int EXTRA_COPY_SESSION_COUNT = 11;

    final ClusterContext cluster;
    final Feeds feeds;
    final RocksResources resources;
    final StorageSettings settings;
    final CopySource copySource;
    final CopyThrottle importThrottle;

    /** Each replica may run one copy session. These permits are for further ones, each of which holds two chunks. */
    final Semaphore extraCopySessions = new Semaphore(EXTRA_COPY_SESSION_COUNT);

    final Counter appliedOperations;
    final Counter copiedBytes;

    /** Runs flushes, copies and scrubs. Each replica has at most one task of each kind, apart from copy sessions. */
    final ExecutorService backgroundExecutor =
            Executors.newCachedThreadPool(DaemonThreads.createFactory("storage-background-%d"));

    final ExecutorService compactionExecutor =
            Executors.newFixedThreadPool(COMPACTION_THREAD_COUNT, DaemonThreads.createFactory("storage-compaction-%d"));

    public ReplicaEnvironment(ClusterContext cluster, Feeds feeds, RocksResources resources, StorageSettings settings) {
        this.cluster = cluster;
        this.feeds = feeds;
        this.resources = resources;
        this.settings = settings;
        Supplier<CopyThrottle> createThrottle =
                () -> new CopyThrottle(cluster.getBackgroundBudget(), settings.copyBytesPerSecond());
        copySource = new CopySource(createThrottle.get(), settings.copyBytesPerSecond());
        importThrottle = createThrottle.get();
        appliedOperations = cluster.getMeterRegistry().counter("sentinelsync.storage.applied.operations");
        copiedBytes = cluster.getMeterRegistry().counter("sentinelsync.storage.copied.bytes");
    }

    @Override
    public void close() {
        backgroundExecutor.shutdownNow();
        compactionExecutor.shutdownNow();
    }
}
