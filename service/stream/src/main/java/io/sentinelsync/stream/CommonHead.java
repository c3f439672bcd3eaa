package io.sentinelsync.stream;

import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.StreamId;
import java.util.List;

/**
 * The public state of a whole stream.
 *
 * @param checkpointId a checkpoint that every shard has committed (S2), or 0 before the first
 * @param state RETIRED only if every shard is sealed, and a snapshot's state if any shard takes one
 * @param rules the highest revision that a shard applies, and the revision of {@code checkpointId}
 * @param shardHeads by shard index. Each has reached {@code checkpointId}, and can be beyond it
 */
public record CommonHead(
        StreamId streamId, long checkpointId, StreamState state, RulesRevisions rules, List<StreamHead> shardHeads) {
    /** Returns the head of a stream that has one shard. */
    public static CommonHead fromOnlyShard(StreamId streamId, StreamHead head) {
        return new CommonHead(streamId, head.checkpointId(), head.state(), head.rules(), List.of(head));
    }

    /** Returns the head of a stream whose shards have all committed {@code checkpointId} with {@code revision}. */
    public static CommonHead fromShards(StreamId streamId, long checkpointId, int revision, List<StreamHead> heads) {
        int appliedRevision = revision;
        boolean isScanning = false;
        boolean isRetired = true;
        for (StreamHead head : heads) {
            appliedRevision = Math.max(appliedRevision, head.rules().applied());
            isScanning |= head.hasIncompleteSnapshot();
            isRetired &= head.state() == StreamState.RETIRED;
        }
        StreamState state;
        if (isRetired) {
            state = StreamState.RETIRED;
        } else if (checkpointId == 0) {
            state = StreamState.SNAPSHOTTING;
        } else {
            state = isScanning ? StreamState.RESNAPSHOTTING : StreamState.STREAMING;
        }
        return new CommonHead(
                streamId, checkpointId, state, new RulesRevisions(appliedRevision, revision), List.copyOf(heads));
    }

    public boolean hasIncompleteSnapshot() {
        return state == StreamState.SNAPSHOTTING || state == StreamState.RESNAPSHOTTING;
    }

    /** Returns the highest checkpoint of any shard, which no common checkpoint so far exceeds. */
    public long getHighestCheckpointId() {
        return shardHeads.stream().mapToLong(StreamHead::checkpointId).max().orElseThrow();
    }

    public ShardId getShardId(int shardIndex) {
        return ShardId.of(streamId, shardIndex, shardHeads.size());
    }
}
