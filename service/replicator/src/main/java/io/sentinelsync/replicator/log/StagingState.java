package io.sentinelsync.replicator.log;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.replicator.index.IndexChange;
import io.sentinelsync.replicator.index.IndexKeys;
import io.sentinelsync.replicator.index.IndexReader;
import java.util.Optional;

/**
 * The progress of the scan for staged rules. It is a value in the document index, so it commits with the chunks that it counts.
 *
 * @param revision the revision that stages the rules
 * @param plan its reason is why the scan has failed or makes no progress, or else {@link #NO_PROBLEM}
 * @param completedOpId 0 until the scan is complete. A checkpoint at or above this ID then has all staged rows
 */
public record StagingState(int revision, ScanPlan plan, long completedOpId, boolean hasFailed) {
    public static final Reason NO_PROBLEM = new Reason("", "");

    private static final int FORMAT_VERSION = 1;

    /** Returns nothing unless {@code revision} has logged a state. */
    public static Optional<StagingState> readFrom(IndexReader index, int revision) {
        return Optional.ofNullable(index.readValue(IndexKeys.STAGING_STATE))
                .map(stored -> new BinaryReader(stored).checkVersion("staging state", FORMAT_VERSION))
                .map(reader -> new StagingState(
                        reader.readVarInt(),
                        ScanPlan.decode(reader.readBytes()),
                        reader.readVarLong(),
                        reader.readBoolean()))
                .filter(state -> state.revision() == revision);
    }

    public IndexChange toIndexChange() {
        BinaryWriter writer = new BinaryWriter()
                .writeByte(FORMAT_VERSION)
                .writeVarLong(revision)
                .writeBytes(plan.encode())
                .writeVarLong(completedOpId)
                .writeBoolean(hasFailed);
        return new IndexChange(IndexKeys.STAGING_STATE, writer.toBytes());
    }
}
