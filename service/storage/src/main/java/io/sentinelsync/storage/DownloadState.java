package io.sentinelsync.storage;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;

/**
 * What a client holds of a bucket. A page carries this state, encoded, as its continuation. It means the same on every
 * replica, so any replica can serve the next page.
 *
 * @param checksum the sum of the checksums of all operations up to {@code opId}
 * @param removesAfterOpId the client holds no row that an operation up to this ID supersedes, so it needs only the
 *     REMOVEs above it. It exceeds {@code opId} during a download of swept segments
 * @param isBelowResumeFloor whether a read from {@code opId} without this state would restart with CLEAR. Releases up to
 *     0.4.0 neither write nor read it and the later components
 * @param historyOpId the bucket's last operation at the page's read point, or 0 if it is not known. The pages can have
 *     omitted rows because of any operation up to it
 * @param historyChecksum the bucket's checksum at {@code historyOpId}, which shows whether a restore undid any of them
 * @param hasOmittedOperations whether a page of this download has replaced an operation with a MOVE or CLEAR
 */
public record DownloadState(
        long opId,
        int checksum,
        long removesAfterOpId,
        boolean isBelowResumeFloor,
        long historyOpId,
        int historyChecksum,
        boolean hasOmittedOperations) {
    public static final DownloadState EMPTY = new DownloadState(0, 0, Long.MAX_VALUE, false, 0, 0, false);
    private static final int FORMAT_VERSION = 1;

    /** Returns whether a client must store this state to resume correctly and without a restart. */
    public boolean needsResumeMarker() {
        return isBelowResumeFloor || hasOmittedOperations;
    }

    public Bytes encode() {
        return new BinaryWriter(40)
                .writeByte(FORMAT_VERSION)
                .writeVarLong(opId)
                .writeInt(checksum)
                .writeVarLong(removesAfterOpId)
                .writeBoolean(isBelowResumeFloor)
                .writeVarLong(historyOpId)
                .writeInt(historyChecksum)
                .writeBoolean(hasOmittedOperations)
                .toBytes();
    }

    public static DownloadState decode(Bytes continuation) {
        BinaryReader reader = new BinaryReader(continuation).checkVersion("page continuation", FORMAT_VERSION);
        return new DownloadState(
                reader.readVarLong(),
                reader.readInt(),
                reader.readVarLong(),
                reader.hasRemaining() && reader.readBoolean(),
                reader.hasRemaining() ? reader.readVarLong() : 0,
                reader.hasRemaining() ? reader.readInt() : 0,
                reader.hasRemaining() && reader.readBoolean());
    }
}
