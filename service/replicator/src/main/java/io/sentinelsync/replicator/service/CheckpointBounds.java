package io.sentinelsync.replicator.service;

import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.RuleSetRecord;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.sentinel.SentinelEpoch;
import io.sentinelsync.sentinel.StreamFence;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Records an upper bound on a stream's checkpoint IDs as a {@link StreamFence}, for a stream whose log may be
 * incomplete or lost.
 */
final class CheckpointBounds {
    private CheckpointBounds() {}

    /** Fences {@code shardId} and raises the lower bound of its rule set above every checkpoint that it can have published. */
    static CompletableFuture<MetadataView> raiseLowerBound(Metadata metadata, String ruleSet, ShardId shardId) {
        var key = RuleSetRecord.TABLE.getKey(ruleSet);
        return metadata.update((metadataView, changes) -> metadataView
                .get(key)
                .ifPresent(routing -> changes.put(
                        key,
                        routing.withLowerBoundAtLeast(
                                SentinelEpoch.fenceStreams(List.of(shardId), metadataView, changes)))));
    }

    /** The fence of a deleted stream stays. */
    static CompletableFuture<MetadataView> liftFence(Metadata metadata, StreamFence fence) {
        return metadata.update((metadataView, changes) -> {
            if (StreamRecord.findByShard(metadataView, fence.shardId()).isPresent()) {
                changes.put(
                        SentinelEpoch.KEY, SentinelEpoch.readFrom(metadataView).liftFence(fence));
            }
        });
    }
}
