package io.sentinelsync.replicator.log;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.replicator.index.IndexChange;
import io.sentinelsync.replicator.index.IndexKeys;
import io.sentinelsync.replicator.index.IndexReader;
import java.util.Map;
import java.util.Optional;

/**
 * The progress of the scan for staged rules. It is a value in the document index, so it commits with the chunks that it counts.
 *
 * @param revision the revision that stages the rules
 * @param plan its reason is why the scan has failed or makes no progress, or else {@link #NO_PROBLEM}
 * @param completedOpId 0 until the scan is complete. A checkpoint at or above this ID then has all staged rows
 * @param reloadRates its keys are the collections for whose reload the scan waits. Only release 0.6 uses the values
 */
public record StagingState(
        int revision, ScanPlan plan, long completedOpId, boolean hasFailed, Map<String, Long> reloadRates) {
    public static final Reason NO_PROBLEM = new Reason("", "");

    /** Version 1 lacks {@code reloadRates}, and is written while those are empty. */
    private static final int FORMAT_VERSION = 2;

    /** Returns nothing unless {@code revision} has logged a state. */
    public static Optional<StagingState> readFrom(IndexReader index, int revision) {
        return Optional.ofNullable(index.readValue(IndexKeys.STAGING_STATE))
                .map(StagingState::decode)
                .filter(state -> state.revision() == revision);
    }

    public static StagingState decode(Bytes stored) {
        var reader = new BinaryReader(stored);
        int version = reader.readVersion("staging state", FORMAT_VERSION);
        return new StagingState(
                reader.readVarInt(),
                ScanPlan.decode(reader.readBytes()),
                reader.readVarLong(),
                reader.readBoolean(),
                version == 1 ? Map.of() : ReloadState.readCounts(reader));
    }

    public IndexChange toIndexChange() {
        BinaryWriter writer = new BinaryWriter()
                .writeByte(reloadRates.isEmpty() ? 1 : FORMAT_VERSION)
                .writeVarLong(revision)
                .writeBytes(plan.encode())
                .writeVarLong(completedOpId)
                .writeBoolean(hasFailed);
        if (!reloadRates.isEmpty()) {
            ReloadState.writeCounts(reloadRates, writer);
        }
        return new IndexChange(IndexKeys.STAGING_STATE, writer.toBytes());
    }
}
