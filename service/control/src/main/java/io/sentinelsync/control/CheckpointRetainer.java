package io.sentinelsync.control;

import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.RetainedCheckpoint;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.PeriodicTasks;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.stream.CommonHead;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** On the coordinator, raises the {@link RetainedCheckpoint} of each stream that has several shards. */
public final class CheckpointRetainer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CheckpointRetainer.class);

    /** An outdated record only delays deletions, so the period is that of the coordinator's other periodic update. */
    private static final long PERIOD_SECONDS = 3;

    private final Metadata metadata;
    private final Function<StreamRecord, CompletableFuture<CommonHead>> headReader;
    private final Set<StreamId> pendingStreams = ConcurrentHashMap.newKeySet();
    private final ScheduledFuture<?> timer;

    /** The task on {@code executor} does not block. */
    public CheckpointRetainer(
            Metadata metadata,
            Function<StreamRecord, CompletableFuture<CommonHead>> headReader,
            ScheduledExecutorService executor) {
        this.metadata = metadata;
        this.headReader = headReader;
        timer = PeriodicTasks.scheduleTask(
                executor, this::raiseCheckpoints, PERIOD_SECONDS, PERIOD_SECONDS, TimeUnit.SECONDS);
    }

    @Override
    public void close() {
        timer.cancel(false);
    }

    /** A stream whose read is slow delays no other stream. */
    void raiseCheckpoints() {
        if (!metadata.isCoordinator()) {
            return;
        }
        for (StreamRecord stream : metadata.getView().list(StreamRecord.TABLE)) {
            if (stream.shardCount() > 1 && pendingStreams.add(stream.id())) {
                Futures.onCompletion(headReader.apply(stream).thenCompose(this::storeCheckpoint), (unused, failure) -> {
                    pendingStreams.remove(stream.id());
                    if (failure != null) {
                        // The status already reports a shard without a leader, and metadata without a quorum.
                        LOG.debug(
                                "Keeping the retained checkpoint of streamId={}: {}",
                                stream.id(),
                                ServiceException.from(failure).getMessage());
                    }
                });
            }
        }
    }

    private CompletableFuture<MetadataView> storeCheckpoint(CommonHead head) {
        return metadata.update((latest, changes) -> {
            if (latest.get(StreamRecord.TABLE.getKey(head.streamId())).isPresent()) {
                RetainedCheckpoint.readFrom(latest, head.streamId())
                        .raiseTo(
                                head.checkpointId(),
                                latest.isEnabled(FeatureLevel.LEVEL_7) ? findSkippedOpId(head) : 0,
                                changes);
            }
        });
    }

    /** A scan ends with a checkpoint at a later barrier. Returns 0 unless another shard publishes meanwhile. */
    private static long findSkippedOpId(CommonHead head) {
        boolean isSkipping = head.shardHeads().stream()
                .anyMatch(shard -> shard.hasIncompleteSnapshot() && shard.checkpointId() == head.checkpointId());
        return isSkipping && head.getHighestCheckpointId() > head.checkpointId() ? head.getHighestCheckpointId() : 0;
    }
}
