package io.sentinelsync.storage;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.ImmutableLongArray;
import io.sentinelsync.core.Buckets;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.stream.CommonHead;
import io.sentinelsync.stream.StreamHead;
import java.util.Arrays;

/**
 * The state of a stream that a read observes (I8).
 *
 * @param logIndexes by shard index. A replica answers only once it has applied its shard's log entry
 * @param throughOpId the read covers operations with an ID up to this value, published or not. It must not
 *     exceed both the checkpoint and the last operation ID at the log index of any shard that is read
 */
public record ReadPoint(StreamId streamId, ImmutableLongArray logIndexes, long throughOpId) {
    private static final long NO_INDEX = -1;

    /** Returns the point of the common checkpoint, for the buckets of all shards. */
    public static ReadPoint atCheckpoint(CommonHead head) {
        var indexes = ImmutableLongArray.builder(head.shardHeads().size());
        head.shardHeads().forEach(shardHead -> indexes.add(shardHead.checkpointIndex()));
        return new ReadPoint(head.streamId(), indexes.build(), head.checkpointId());
    }

    /** Returns the point of one shard's last checkpoint, for the buckets of that shard alone. */
    public static ReadPoint atCheckpoint(ShardId shardId, StreamHead head) {
        return forShard(shardId, head.checkpointIndex(), head.checkpointId());
    }

    /** Returns a point for the buckets of one shard alone. */
    public static ReadPoint forShard(ShardId shardId, long logIndex, long throughOpId) {
        long[] indexes = new long[shardId.getCount()];
        Arrays.fill(indexes, NO_INDEX);
        indexes[shardId.getIndex()] = logIndex;
        return new ReadPoint(shardId.getStreamId(), ImmutableLongArray.copyOf(indexes), throughOpId);
    }

    /** Returns the point of the shard that holds {@code partition}. */
    public ShardReadPoint getShardPoint(int partition) {
        int shardIndex = Buckets.getShardIndex(partition, logIndexes.length());
        long logIndex = logIndexes.get(shardIndex);
        checkArgument(logIndex != NO_INDEX, "point=%s does not cover partition=%s", this, partition);
        return new ShardReadPoint(ShardId.of(streamId, shardIndex, logIndexes.length()), logIndex, throughOpId);
    }
}
