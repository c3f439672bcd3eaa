package io.sentinelsync.raft;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import org.jspecify.annotations.Nullable;

/** One member's evidence for the {@link SoleVoterGuard}, with which a reader of the group can make the same comparison. */
public final class VoterHistory {
    public static final VoterHistory UNKNOWN = new VoterHistory(SoleVoterGuard.Evidence.NONE);

    private final SoleVoterGuard.Evidence evidence;

    VoterHistory(SoleVoterGuard.Evidence evidence) {
        this.evidence = evidence;
    }

    /** Returns whether the member has been the only voter since it resumed from its disk. */
    public boolean hasResumedAlone() {
        return evidence.soleVoterSince() != null;
    }

    /** Returns whether this member resumed alone from a disk older than a configuration of several voters that {@code other} has committed. */
    public boolean isForkOf(VoterHistory other) {
        return evidence.lacksConfigurationOf(other.evidence);
    }

    public void writeTo(BinaryWriter writer) {
        writeEntryId(evidence.soleVoterSince(), writer);
        writeEntryId(evidence.sharedConfiguration(), writer);
    }

    public static VoterHistory readFrom(BinaryReader reader) {
        return new VoterHistory(new SoleVoterGuard.Evidence(readEntryId(reader), readEntryId(reader)));
    }

    private static void writeEntryId(@Nullable EntryId entryId, BinaryWriter writer) {
        writer.writeBoolean(entryId != null);
        if (entryId != null) {
            writer.writeLong(entryId.term()).writeLong(entryId.index());
        }
    }

    private static @Nullable EntryId readEntryId(BinaryReader reader) {
        return reader.readBoolean() ? new EntryId(reader.readLong(), reader.readLong()) : null;
    }
}
