package io.sentinelsync.stream;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;

/**
 * Which of a stream's rules apply. The revision is 0 until the rules change in place.
 *
 * @param applied the revision with which the leader evaluates events and scans
 * @param published the revision of every row of the last checkpoint, with which a gateway must resolve its buckets
 */
public record RulesRevisions(int applied, int published) {
    public static final RulesRevisions INITIAL = new RulesRevisions(0, 0);

    /** Takes the place of the state's byte, and is followed by the two revisions and then that byte. */
    private static final int MARKER = 0x40;

    /** A stream's state and revisions, which share an encoding. */
    public record WithState(StreamState state, RulesRevisions revisions) {}

    /** Returns whether the stream publishes nothing until the scan for new rules has ended. */
    public boolean isChanging() {
        return applied != published;
    }

    /** Writes only {@code state} for the initial revisions, which is the format of feature levels 1 and 2. */
    public void writeWithState(StreamState state, BinaryWriter writer) {
        if (!equals(INITIAL)) {
            writer.writeByte(MARKER).writeVarLong(applied).writeVarLong(published);
        }
        state.writeTo(writer);
    }

    public static WithState readWithState(BinaryReader reader) {
        int code = reader.readByte();
        if (code != MARKER) {
            return new WithState(StreamState.fromCode(code), INITIAL);
        }
        var revisions = new RulesRevisions(reader.readVarInt(), reader.readVarInt());
        return new WithState(StreamState.fromCode(reader.readByte()), revisions);
    }
}
