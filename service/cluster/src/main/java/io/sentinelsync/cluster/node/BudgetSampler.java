package io.sentinelsync.cluster.node;

import io.sentinelsync.core.BackgroundBudget;
import io.sentinelsync.core.DaemonThreads;
import io.sentinelsync.core.DiskBudget;
import io.sentinelsync.core.PeriodicTasks;
import io.sentinelsync.raft.RaftHost;
import java.io.File;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Measures the delays for the node's {@link BackgroundBudget} and the free space for its {@link DiskBudget}. */
final class BudgetSampler implements AutoCloseable {
    private final ScheduledExecutorService timer =
            Executors.newSingleThreadScheduledExecutor(DaemonThreads.createFactory("budget-sampler"));
    private final BackgroundBudget budget;
    private final RaftHost raftHost;
    private final DiskBudget diskBudget;
    private final File dataDirectory;
    private long dueAtNanos = System.nanoTime();

    BudgetSampler(BackgroundBudget budget, RaftHost raftHost, DiskBudget diskBudget, Path dataDirectory) {
        this.budget = budget;
        this.raftHost = raftHost;
        this.diskBudget = diskBudget;
        this.dataDirectory = dataDirectory.toFile();
        recordSpace();
        PeriodicTasks.scheduleTask(
                timer, this::recordSample, 0, BackgroundBudget.SAMPLE_PERIOD_NANOS, TimeUnit.NANOSECONDS);
    }

    @Override
    public void close() {
        timer.shutdown();
    }

    private void recordSample() {
        long nowNanos = System.nanoTime();
        budget.recordDelays(nowNanos - dueAtNanos, raftHost.sampleSyncDelayNanos(), nowNanos);
        recordSpace();
        dueAtNanos = System.nanoTime() + BackgroundBudget.SAMPLE_PERIOD_NANOS;
    }

    private void recordSpace() {
        long freeBytes = dataDirectory.getUsableSpace();
        long totalBytes = dataDirectory.getTotalSpace();
        // A file system that does not report its size returns 0.
        if (totalBytes > 0) {
            diskBudget.recordSpace(totalBytes, freeBytes);
        }
    }
}
