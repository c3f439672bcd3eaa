package io.sentinelsync.control.verify;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.primitives.Longs;
import io.micrometer.core.instrument.MeterRegistry;
import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.EventLog;
import io.sentinelsync.core.DaemonThreads;
import io.sentinelsync.core.PeriodicTasks;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.replicator.index.IndexPage;
import io.sentinelsync.replicator.service.ReplicatorClient;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.Source;
import io.sentinelsync.stream.feed.Feeds;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the {@link Scrubber} on a thread of its own, unless its interval is 0. */
public final class ScrubService implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ScrubService.class);

    /** The time after which a node notices that it has become the coordinator. */
    private static final long MAX_DELAY_MILLIS = 3000;

    private final Scrubber scrubber;
    private final ScheduledExecutorService executor =
            Executors.newSingleThreadScheduledExecutor(DaemonThreads.createFactory("scrubber"));

    public ScrubService(
            ClusterClient cluster,
            EventLog events,
            MeterRegistry meters,
            Source source,
            Feeds feeds,
            String database,
            ScrubSchedule schedule) {
        var replicator = new ReplicatorClient(cluster);
        var access = new Scrubber.StreamAccess() {
            @Override
            public CompletableFuture<IndexPage> readIndexPage(IndexPage.Request request) {
                return replicator.readIndexPage(request);
            }

            @Override
            public CompletableFuture<?> requestRescan(
                    StreamId streamId, String collection, @Nullable DocumentKey key, String difference) {
                return replicator.requestRescan(streamId, collection, key, difference);
            }
        };
        scrubber = new Scrubber(cluster.metadata(), events, meters, source, feeds, access, database, schedule);
        if (!schedule.interval().isZero()) {
            PeriodicTasks.scheduleOnce(executor, this::runSteps, 0, MILLISECONDS);
        }
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }

    private void runSteps() {
        try {
            while (!executor.isShutdown()) {
                Thread.sleep(Longs.constrainToRange(runStep() - System.currentTimeMillis(), 1, MAX_DELAY_MILLIS));
            }
        } catch (InterruptedException e) {
            LOG.debug("The scrubber has stopped");
        }
    }

    private long runStep() throws InterruptedException {
        try {
            return scrubber.runStep(System.currentTimeMillis());
        } catch (RuntimeException e) {
            // The status already reports metadata without a quorum.
            LOG.debug("The scrubber cannot load or save its progress", e);
            return Long.MAX_VALUE;
        }
    }
}
