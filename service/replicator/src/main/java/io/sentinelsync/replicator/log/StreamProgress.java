package io.sentinelsync.replicator.log;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.stream.RulesRevisions;
import io.sentinelsync.stream.StreamState;
import org.jspecify.annotations.Nullable;

/**
 * A stream's state after a log entry. With the document index, it is all that a new leader needs.
 *
 * @param highestCounter the checkpoint counter of the last accepted sentinel event, kept when the position is lost
 * @param position null from the start of a snapshot until its cursor has delivered two sentinel events
 */
public record StreamProgress(
        StreamState state,
        long lastOpId,
        long checkpointId,
        long highestCounter,
        long resnapshotCount,
        long changeCount,
        long operationCount,
        long rejectedDocumentCount,
        @Nullable ResumePosition position,
        RulesRevisions rules) {

    public static final StreamProgress INITIAL =
            new StreamProgress(StreamState.SNAPSHOTTING, 0, 0, 0, 0, 0, 0, 0, null, RulesRevisions.INITIAL);

    void writeTo(BinaryWriter writer) {
        rules.writeWithState(state, writer);
        writer.writeVarLong(lastOpId)
                .writeVarLong(checkpointId)
                .writeVarLong(highestCounter)
                .writeVarLong(resnapshotCount)
                .writeVarLong(changeCount)
                .writeVarLong(operationCount)
                .writeVarLong(rejectedDocumentCount)
                .writeNullable(position, ResumePosition::writeTo);
    }

    static StreamProgress readFrom(BinaryReader reader) {
        RulesRevisions.WithState first = RulesRevisions.readWithState(reader);
        return new StreamProgress(
                first.state(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readNullable(ResumePosition::readFrom),
                first.revisions());
    }
}
