package io.sentinelsync.stream;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Codec;

/**
 * A stream's public state after the log entry at {@code position}.
 *
 * @param lastOpId the highest operation ID in the log; operations above {@code checkpointId} are unpublished
 * @param checkpointId the last published checkpoint, or 0 before the first. It covers exactly the operations whose ID is at most {@code checkpointId}
 * @param checkpointIndex the index of the entry that published {@code checkpointId}
 * @param state SNAPSHOTTING, RESNAPSHOTTING, STREAMING, or RETIRED once the log is sealed. STALLED is not logged
 */
public record StreamHead(
        LogPosition position, long lastOpId, long checkpointId, long checkpointIndex, StreamState state) {
    public static final StreamHead INITIAL = new StreamHead(LogPosition.START, 0, 0, 0, StreamState.SNAPSHOTTING);
    public static final Codec<StreamHead> CODEC = new Codec<>(StreamHead::writeTo, StreamHead::readFrom);

    public boolean hasIncompleteSnapshot() {
        return state == StreamState.SNAPSHOTTING || state == StreamState.RESNAPSHOTTING;
    }

    public void writeTo(BinaryWriter writer) {
        position.writeTo(writer);
        state.writeTo(writer.writeLong(lastOpId).writeLong(checkpointId).writeVarLong(checkpointIndex));
    }

    public static StreamHead readFrom(BinaryReader reader) {
        return new StreamHead(
                LogPosition.readFrom(reader),
                reader.readLong(),
                reader.readLong(),
                reader.readVarLong(),
                StreamState.readFrom(reader));
    }
}
