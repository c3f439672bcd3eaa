package io.sentinelsync.storage;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.stream.StreamHead;

/**
 * The state of a stream that a read observes (I8).
 *
 * @param logIndex a replica answers only once it has applied this log entry
 * @param throughOpId the read covers operations with an ID up to this value, published or not. It must not
 *     exceed both the checkpoint and the last operation ID at {@code logIndex}
 */
public record ReadPoint(StreamId streamId, long logIndex, long throughOpId) {
    public static ReadPoint atCheckpoint(StreamId streamId, StreamHead head) {
        return new ReadPoint(streamId, head.checkpointIndex(), head.checkpointId());
    }

    public void writeTo(BinaryWriter writer) {
        writer.writeLong(streamId.value()).writeVarLong(logIndex).writeLong(throughOpId);
    }

    public static ReadPoint readFrom(BinaryReader reader) {
        return new ReadPoint(new StreamId(reader.readLong()), reader.readVarLong(), reader.readLong());
    }
}
