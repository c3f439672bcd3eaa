package io.sentinelsync.cluster;

import io.sentinelsync.cluster.raft.RaftHost;
import io.sentinelsync.core.BackgroundBudget;
import io.sentinelsync.core.DaemonThreads;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Measures the node's scheduling delay and the sync delay of its logs for its {@link BackgroundBudget}. */
final class ContentionSampler implements AutoCloseable {
    private final ScheduledExecutorService timer =
            Executors.newSingleThreadScheduledExecutor(DaemonThreads.createFactory("contention-sampler"));
    private final BackgroundBudget budget;
    private final RaftHost raftHost;
    private long dueAtNanos = System.nanoTime();

    ContentionSampler(BackgroundBudget budget, RaftHost raftHost) {
        this.budget = budget;
        this.raftHost = raftHost;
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
        dueAtNanos = System.nanoTime() + BackgroundBudget.SAMPLE_PERIOD_NANOS;
    }
}
