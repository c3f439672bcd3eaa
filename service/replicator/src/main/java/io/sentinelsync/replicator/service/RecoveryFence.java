package io.sentinelsync.replicator.service;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.raft.ReplicatedLog;
import io.sentinelsync.sentinel.SentinelEpoch;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a stream above the checkpoints that its log may have lost to an old disk. A new checkpoint alone does not, because
 * the source and its counter can have been restored to the same moment. So unless all members show that the log is
 * complete, the leader fences its own stream and publishes only above the fence. Not thread-safe.
 */
final class RecoveryFence {
    private final Metadata metadata;
    private final ReplicatedLog log;
    private final StreamId streamId;

    /** Completes with the fence's checkpoint ID, or with 0 if the log is complete. */
    private @Nullable CompletableFuture<Long> attempt;

    RecoveryFence(Metadata metadata, ReplicatedLog log, StreamId streamId) {
        this.metadata = metadata;
        this.log = log;
        this.streamId = streamId;
    }

    /** Returns the ID that new checkpoints must exceed, or nothing while the stream must publish none. Call it periodically. */
    OptionalLong findLowerBoundId() {
        if (!log.isRecoveryUnverified() || !metadata.getView().isEnabled(FeatureLevel.LEVEL_3)) {
            return OptionalLong.of(0);
        }
        if (attempt == null || attempt.isCompletedExceptionally()) {
            attempt = log.proveLogComplete()
                    .thenCompose(isComplete -> isComplete
                            ? completedFuture(0L)
                            : metadata.update((latest, changes) ->
                                            SentinelEpoch.fenceStreams(List.of(streamId), latest, changes))
                                    .thenApply(updated -> SentinelEpoch.readFrom(updated)
                                            .findFence(streamId)
                                            .orElseThrow()
                                            .getMaxCheckpointId()));
        }
        return attempt.isDone() && !attempt.isCompletedExceptionally()
                ? OptionalLong.of(attempt.join())
                : OptionalLong.empty();
    }
}
