package io.sentinelsync.storage;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.stream.StreamHead;

/** The part of a {@link ReadPoint} that is sent to a replica of one shard. */
public record ShardReadPoint(ShardId shardId, long logIndex, long throughOpId) {
    /** Returns the shard's own last checkpoint, which no client may see unless it is common (S2). */
    public static ShardReadPoint atCheckpoint(ShardId shardId, StreamHead head) {
        return new ShardReadPoint(shardId, head.checkpointIndex(), head.checkpointId());
    }

    public void writeTo(BinaryWriter writer) {
        writer.writeLong(shardId.value()).writeVarLong(logIndex).writeLong(throughOpId);
    }

    public static ShardReadPoint readFrom(BinaryReader reader) {
        return new ShardReadPoint(new ShardId(reader.readLong()), reader.readVarLong(), reader.readLong());
    }
}
