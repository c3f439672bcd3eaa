package io.sentinelsync.stream;

import static java.util.Objects.requireNonNullElse;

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
        LogPosition position,
        long lastOpId,
        long checkpointId,
        long checkpointIndex,
        StreamState state,
        RulesRevisions rules) {
    public static final StreamHead INITIAL = new StreamHead(LogPosition.START, 0, 0, 0, StreamState.SNAPSHOTTING);
    public static final Codec<StreamHead> CODEC = new Codec<>(StreamHead::writeTo, StreamHead::readFrom);

    /** The JSON of feature levels 1 and 2 has no {@code rules}. */
    public StreamHead {
        rules = requireNonNullElse(rules, RulesRevisions.INITIAL);
    }

    /** Creates the head of a stream whose rules have never changed in place. */
    public StreamHead(LogPosition position, long lastOpId, long checkpointId, long checkpointIndex, StreamState state) {
        this(position, lastOpId, checkpointId, checkpointIndex, state, RulesRevisions.INITIAL);
    }

    public boolean hasIncompleteSnapshot() {
        return state == StreamState.SNAPSHOTTING || state == StreamState.RESNAPSHOTTING;
    }

    /**
     * Returns whether a bucket feed's step from {@code previous} to this head counts as a gap, although it came as an entry. One entry
     * can end a snapshot and start another, so that its checkpoint covers operations which the feed has withheld. A merged entry can
     * also hide the whole snapshot of a change of rules.
     */
    public boolean impliesGapAfter(StreamHead previous) {
        return (previous.hasIncompleteSnapshot() && checkpointId > previous.checkpointId)
                || rules.published() != previous.rules.published();
    }

    public void writeTo(BinaryWriter writer) {
        position.writeTo(writer);
        rules.writeWithState(
                state, writer.writeLong(lastOpId).writeLong(checkpointId).writeVarLong(checkpointIndex));
    }

    public static StreamHead readFrom(BinaryReader reader) {
        LogPosition position = LogPosition.readFrom(reader);
        long lastOpId = reader.readLong();
        long checkpointId = reader.readLong();
        long checkpointIndex = reader.readVarLong();
        RulesRevisions.WithState last = RulesRevisions.readWithState(reader);
        return new StreamHead(position, lastOpId, checkpointId, checkpointIndex, last.state(), last.revisions());
    }
}
