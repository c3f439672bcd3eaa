package io.sentinelsync.stream.feed;

import static com.google.common.base.Preconditions.checkArgument;

import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.stream.CommonHead;
import io.sentinelsync.stream.LogPosition;
import io.sentinelsync.stream.StreamHead;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Access to stream logs from any node. Thread-safe and non-blocking; subscriptions survive member failures. */
public interface Feeds {
    /** Returns a head that includes every entry committed before the call. Fails if there is no quorum for a few seconds. */
    CompletableFuture<StreamHead> readLatestHead(ShardId shardId);

    /**
     * Returns the head of a whole stream. Its checkpoint is the highest that all shards had committed before the call, or a later one.
     * An implementation that serves several shards must override this with {@link CommonCheckpoint#readHead}. */
    default CompletableFuture<CommonHead> readLatestHead(StreamId streamId, int shardCount) {
        checkArgument(shardCount == 1, "streamId=%s has shardCount=%s", streamId, shardCount);
        return readLatestHead(ShardId.of(streamId, 0, 1)).thenApply(head -> CommonHead.fromOnlyShard(streamId, head));
    }

    default CompletableFuture<CommonHead> readLatestHead(StreamRecord stream) {
        return readLatestHead(stream.id(), stream.shardCount());
    }

    /** Delivers every operation of {@code partitions} that follows {@code after}, exactly once and in order. */
    PartitionFeed subscribePartitions(
            ShardId shardId, BitSet partitions, LogPosition after, PartitionListener listener);

    /** Reports this storage node's progress to the members within half a second. The last report is repeated. */
    void reportProgress(ShardId shardId, StorageProgress progress);

    /**
     * Opens a feed with no buckets. A node must close its earlier feed of {@code shardId}, because a member keeps only the
     * latest. {@code executor} must be serial; it runs every call of {@code listener}.
     */
    BucketFeed subscribeBuckets(ShardId shardId, Executor executor, BucketListener listener);
}
