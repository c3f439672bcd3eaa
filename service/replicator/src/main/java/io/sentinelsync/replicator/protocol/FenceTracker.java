package io.sentinelsync.replicator.protocol;

import io.sentinelsync.core.ShardId;
import io.sentinelsync.sentinel.SentinelEpoch;
import io.sentinelsync.sentinel.StreamFence;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the stream's {@link StreamFence} lets it publish a checkpoint.
 *
 * <p>While the fence holds, gateways confirm edits without this stream. After the fence is lifted, the stream's backlog
 * can still hold sentinel events from a history that a restore of the source has discarded. Their IDs can exceed those
 * answers although they lack the edits. So the stream publishes again only after it has observed a barrier that it
 * issued after the lift, because every such edit precedes that barrier.
 */
final class FenceTracker {
    private final ShardId shardId;
    private final BarrierScheduler barriers;

    /** The last generation whose lift an observed barrier followed. */
    private long clearedGeneration;

    /** The generation that the barrier with {@code awaitedBarrierIndex} clears. */
    private long awaitedGeneration;

    private long awaitedBarrierIndex;
    private @Nullable StreamFence blockingFence;

    FenceTracker(ShardId shardId, BarrierScheduler barriers) {
        this.shardId = shardId;
        this.barriers = barriers;
    }

    /** Returns whether a checkpoint may be created at {@code counter}. The ceiling of {@code known} must cover it. */
    boolean admitCheckpoint(SentinelEpoch known, long counter, long nowNanos) {
        StreamFence fence = known.findFence(shardId).orElse(null);
        blockingFence = null;
        if (fence == null) {
            return true;
        }
        if (barriers.isObserved(awaitedBarrierIndex)) {
            clearedGeneration = awaitedGeneration;
        }
        long liftedGeneration = fence.lifted() ? fence.generation() : fence.generation() - 1;
        if (liftedGeneration > awaitedGeneration) {
            awaitedGeneration = liftedGeneration;
            awaitedBarrierIndex = barriers.requestBarrier();
            // A stream that lags is fenced again soon. A barrier that waited for the outstanding one would then be
            // above
            // the next fence, each time.
            barriers.issueBarrier(Math.max(counter, barriers.getCounterAtIssue()), nowNanos);
        }
        if (clearedGeneration >= computeGenerationBelow(fence, counter)) {
            return true;
        }
        // A lift before the stream has reached the fence would replace the barrier that it still awaits.
        blockingFence = counter > fence.ceiling() ? fence : null;
        // The lift becomes known with a sentinel event.
        barriers.requestSentinelEvent();
        return false;
    }

    /**
     * Returns the generation of the last fence below {@code counter}. Returns 0 if there is none, or if {@code
     * publishedCheckpointId} shows that a leader has passed that fence already.
     */
    static long findPassedGeneration(@Nullable StreamFence fence, long counter, long publishedCheckpointId) {
        return fence == null || publishedCheckpointId > fence.getMaxCheckpointId()
                ? 0
                : computeGenerationBelow(fence, counter);
    }

    private static long computeGenerationBelow(StreamFence fence, long counter) {
        return counter <= fence.ceiling() ? fence.generation() - 1 : fence.generation();
    }

    /** Returns the last generation whose lift {@link #admitCheckpoint} has seen, or 0. */
    long getLiftedGeneration() {
        return awaitedGeneration;
    }

    /** Returns the fence that has prevented the last checkpoint, unless it is lifted already. */
    @Nullable
    StreamFence getFenceToLift() {
        return blockingFence == null || blockingFence.lifted() ? null : blockingFence;
    }
}
