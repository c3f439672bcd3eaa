package io.sentinelsync.replicator.service;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.raft.ReplicatedLog;
import io.sentinelsync.sentinel.LostCounters;
import io.sentinelsync.sentinel.SentinelClient;
import io.sentinelsync.sentinel.SentinelEpoch;
import io.sentinelsync.sentinel.SentinelError;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a stream above the checkpoints that its log may have lost to an old disk. A new checkpoint alone does not, because
 * the source and its counter can have been restored to the same moment. So unless all members show that the log is
 * complete, the leader fences its own stream and publishes only above the fence. The metadata and all members can have
 * gone back too, so it also publishes only above the clock. Not thread-safe.
 */
final class RecoveryFence {
    private final Metadata metadata;
    private final SentinelClient sentinel;
    private final ReplicatedLog log;
    private final ShardId shardId;

    /** Stays set when the members' disks verify the log, because they do not show that the counter is current. */
    private final boolean startedUnverified;

    /** Completes with the fence's checkpoint ID, or with 0 if the log is complete. */
    private @Nullable CompletableFuture<Long> attempt;

    private @Nullable CompletableFuture<Long> clockAttempt;

    RecoveryFence(Metadata metadata, SentinelClient sentinel, ReplicatedLog log, ShardId shardId) {
        this.metadata = metadata;
        this.sentinel = sentinel;
        this.log = log;
        this.shardId = shardId;
        startedUnverified = log.isRecoveryUnverified();
    }

    /**
     * Returns the ID that new checkpoints must exceed, or nothing while the stream must publish none. Call it periodically.
     *
     * @param hasObservedBarrier whether the stream has accepted a new barrier. An earlier move to the clock would hide a
     *     restore of the source from that check
     */
    OptionalLong findLowerBoundId(boolean hasObservedBarrier) {

        OptionalLong fenceId = findFenceId();
        if (!startedUnverified || fenceId.isEmpty()) {
            return fenceId;
        }
        if (clockAttempt == null ? hasObservedBarrier : clockAttempt.isCompletedExceptionally()) {
            clockAttempt = sentinel.fenceAtClock();
        }
        return getResult(clockAttempt).stream()
                .map(clockId -> Math.max(clockId, fenceId.getAsLong()))
                .findFirst();
    }

    /**
     * Returns whether a stream that cannot publish may serve {@code checkpointId} once its members' disks agree. While the source
     * does not answer, or has shown that the disks are old, clients may hold later checkpoints.
     *
     * @param isSuspended whether a pause, a hold, a refusal or a full disk keeps the stream from reading the source
     */
    boolean allowsProofByDisks(long checkpointId, boolean hasObservedBarrier, boolean isSuspended) {
        boolean hasSourceEvidence = hasObservedBarrier
                && (!startedUnverified || getResult(clockAttempt).isPresent());
        // Other nodes' gateways can read this log, although members that it lacks have continued the stream.
        boolean lacksMembers = sentinel.findRefusal()
                .filter(refusal -> ServiceException.hasCode(refusal, SentinelError.MEMBERSHIP_OUTDATED))
                .isPresent();
        return !lacksMembers
                && !LostCounters.mayExceed(metadata.getView(), checkpointId)
                && (isSuspended || hasSourceEvidence);
    }

    private OptionalLong findFenceId() {
        if (!log.isRecoveryUnverified()) {
            return OptionalLong.of(0);
        }
        if (attempt == null || attempt.isCompletedExceptionally()) {
            attempt = log.proveLogComplete()
                    .thenCompose(isComplete -> isComplete
                            ? completedFuture(0L)
                            : metadata.update((latest, changes) ->
                                            SentinelEpoch.fenceStreams(List.of(shardId), latest, changes))
                                    .thenApply(updated -> SentinelEpoch.readFrom(updated)
                                            .findFence(shardId)
                                            .orElseThrow()
                                            .getMaxCheckpointId()));
        }
        return getResult(attempt);
    }

    private static OptionalLong getResult(@Nullable CompletableFuture<Long> future) {
        return future != null && future.isDone() && !future.isCompletedExceptionally()
                ? OptionalLong.of(future.join())
                : OptionalLong.empty();
    }
}
