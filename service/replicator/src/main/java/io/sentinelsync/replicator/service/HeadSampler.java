package io.sentinelsync.replicator.service;

import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.ProgressGeneration;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.DaemonThreads;
import io.sentinelsync.core.PeriodicTasks;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.sentinel.CheckpointIds;
import io.sentinelsync.sentinel.LostProgress;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.source.SentinelStore;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Adds the sentinel's counter to the {@link HeadTimeline}, and increments the {@link ProgressGeneration}, while this node is the coordinator. */
public final class HeadSampler implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(HeadSampler.class);
    private static final long PERIOD_SECONDS = 3;

    private final Metadata metadata;
    private final SentinelStore store;
    private final ScheduledExecutorService executor =
            Executors.newSingleThreadScheduledExecutor(DaemonThreads.createFactory("head-sampler"));

    public HeadSampler(Metadata metadata, SentinelStore store) {
        this.metadata = metadata;
        this.store = store;
        PeriodicTasks.scheduleTask(executor, this::recordSample, 0, PERIOD_SECONDS, TimeUnit.SECONDS);
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }

    private void recordSample() {
        MetadataView metadataView = metadata.getView();
        if (!metadata.isCoordinator() || metadataView.list(StreamRecord.TABLE).isEmpty()) {
            return;
        }
        try {
            Bytes encoded = store.readSentinel();
            if (SentinelDocument.parse(encoded) instanceof SentinelDocument sentinel) {
                // Like a stream's highest counter, this one includes the sentinel's offset.
                var sample = new HeadTimeline.Sample(
                        CheckpointIds.toCounter(sentinel.getCheckpointId()), System.currentTimeMillis());
                metadata.update((latest, changes) -> {
                            changes.put(
                                    HeadTimeline.KEY,
                                    HeadTimeline.readFrom(latest).addSample(sample));
                            // Restored metadata must not catch up with the sentinel unnoticed.
                            if (!LostProgress.recordIfLost(latest, changes, encoded)) {
                                ProgressGeneration.incrementGeneration(latest, changes);
                            }
                        })
                        .join();
            }
        } catch (RuntimeException e) {
            // Streams and status already report an unavailable source or metadata.
            LOG.debug(
                    "Skipping a sample of the sentinel's counter: {}",
                    ServiceException.from(e).getMessage());
        }
    }
}
