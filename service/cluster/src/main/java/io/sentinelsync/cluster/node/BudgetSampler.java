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
    /** The period while there is no background work. Most of a sample's cost is the thread's wake-up. */
    private static final long IDLE_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final ScheduledExecutorService timer =
            Executors.newSingleThreadScheduledExecutor(DaemonThreads.createFactory("budget-sampler"));
    private final BackgroundBudget budget;
    private final RaftHost raftHost;
    private final DiskBudget diskBudget;
    private final File dataDirectory;

    BudgetSampler(BackgroundBudget budget, RaftHost raftHost, DiskBudget diskBudget, Path dataDirectory) {
        this.budget = budget;
        this.raftHost = raftHost;
        this.diskBudget = diskBudget;
        this.dataDirectory = dataDirectory.toFile();
        recordSpace();
        scheduleSample();
    }

    @Override
    public synchronized void close() {
        timer.shutdownNow();
    }

    private synchronized void scheduleSample() {
        long nowNanos = System.nanoTime();
        long delayNanos = budget.isInUse(nowNanos) ? BackgroundBudget.SAMPLE_PERIOD_NANOS : IDLE_PERIOD_NANOS;
        if (!timer.isShutdown()) {
            PeriodicTasks.scheduleOnce(
                    timer, () -> recordSample(nowNanos + delayNanos), delayNanos, TimeUnit.NANOSECONDS);
        }
    }

    private void recordSample(long dueAtNanos) {
        long nowNanos = System.nanoTime();
        try {
            recordSpace();
            budget.recordDelays(nowNanos - dueAtNanos, raftHost.sampleSyncDelayNanos(), nowNanos);
        } finally {
            scheduleSample();
        }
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
