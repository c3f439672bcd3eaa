package io.sentinelsync.sentinel;

import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.StreamId;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Requests stamps in the sentinel. Thread-safe, non-blocking and best effort: a caller repeats its call, with the same
 * nonce, until it observes the result in the change stream. A stamp can appear in several bumps, each issued after the
 * first call (I1). Failed bumps and writer changes are retried internally, so repeating once a second is enough.
 */
public interface SentinelClient {
    void requestBarrier(ShardId shardId, long nonce);

    void requestCheckpoint(String ruleSet, long userKey, long nonce);

    /** Replaces the stream's expectation at the writer and at the standby. Needs feature level 6. */
    default void registerExpectation(Registration registration) {}

    /** Returns what the writers have reported to this node of their rounds. */
    default RoundReports getRoundReports() {
        throw new UnsupportedOperationException("This client has no rounds.");
    }

    /** Requests a bump with {@link Stamp.CheckpointRequest#createRoundRequest}, after a round for the stream's expectation. */
    default void requestRound(ShardId shardId, long nonce) {}

    /** Starts a new epoch unless {@code epoch} has already been replaced. The next bump then repairs the sentinel. */
    void reportDamage(long epoch, String reason);

    /** Runs {@link SentinelEpoch#fenceUnboundedStream} in a metadata update. */
    CompletableFuture<?> fenceStream(StreamId streamId);

    /**
     * Makes the writer move the checkpoint counter above the {@link ClockCounter}, and so above every counter of a history
     * that both the disks and the source have lost. Completes with the checkpoint ID that the writer will pass.
     */
    default CompletableFuture<Long> fenceAtClock() {
        return CompletableFuture.completedFuture(0L);
    }

    /**
     * Like {@link #fenceAtClock}, but only if an earlier one that old disks have lost explains {@code event}, so that
     * the streams replay that history without a re-snapshot. Completes with the resulting record.
     */
    default CompletableFuture<SentinelEpoch> adoptLostCounters(SentinelDocument event) {
        return CompletableFuture.failedFuture(new UnsupportedOperationException("This client has no metadata."));
    }

    /**
     * Fails, and makes every stream wait for an operator, if the source has lost most documents of {@code shardId} since the
     * sentinel's repair began. A stream calls it before it lifts a fence, and before it publishes a re-snapshot above one.
     * The result is the number of further documents that the stream may lose before it must repeat the call.
     */
    default CompletableFuture<Long> checkDataLoss(ShardId shardId) {
        return CompletableFuture.completedFuture(Long.MAX_VALUE);
    }

    /** Returns whether {@code shardId} must not scan yet, because {@link #checkDataLoss} needs its earlier row counts. */
    default boolean isBaselinePending(ShardId shardId) {
        return false;
    }

    /** Maintains the counts for {@link #checkDataLoss}. A leader calls it periodically with its last committed checkpoint. */
    default CompletableFuture<?> updateBaseline(ShardId shardId, long checkpointId) {
        return CompletableFuture.allOf();
    }

    /** Returns why this node must not replicate its source, for example because another cluster owns it. */
    default Optional<ServiceException> findRefusal() {
        return Optional.empty();
    }

    /**
     * Returns why this node must serve no client of {@code ruleSet}: its metadata is outdated, or may be (I12). After an empty
     * result, a linearizable read includes the lower bounds that the comparison with the sentinel has stored.
     */
    default Optional<ServiceException> findClientRefusal(String ruleSet) {
        return Optional.empty();
    }

    /** Returns whether the peers have confirmed that the current connection leads to their database, or need not do so. */
    default boolean isConnectionVerified() {
        return true;
    }

    /** Returns whether this node's relation to its source allows it to be ready for clients. */
    default boolean isReady() {
        return true;
    }

    /** Reports, for metrics only, that a stream of this node has fetched a {@code stamp} that concerns it. */
    default void recordDelivery(Stamp stamp, long fetchedAtNanos) {}
}
