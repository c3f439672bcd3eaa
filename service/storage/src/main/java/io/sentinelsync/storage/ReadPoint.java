package io.sentinelsync.storage;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.stream.StreamHead;

/**
 * The state of a stream that a read observes (I8).
 *
 * @param logIndex a replica answers only once it has applied this log entry
 * @param throughOpId the read covers operations with an ID up to this value, published or not. It must not
 *     exceed both the checkpoint and the last operation ID at {@code logIndex}
 */
public record ReadPoint(ShardId shardId, long logIndex, long throughOpId) {
    public static ReadPoint atCheckpoint(ShardId shardId, StreamHead head) {
        return new ReadPoint(shardId, head.checkpointIndex(), head.checkpointId());
    }

    public void writeTo(BinaryWriter writer) {
        writer.writeLong(shardId.value()).writeVarLong(logIndex).writeLong(throughOpId);
    }

    public static ReadPoint readFrom(BinaryReader reader) {
        return new ReadPoint(new ShardId(reader.readLong()), reader.readVarLong(), reader.readLong());
    }
}
