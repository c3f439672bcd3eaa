package io.sentinelsync.replicator.protocol;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.replicator.log.ScanPlan.PendingRange;
import java.util.List;

/**
 * A leader's request for one chunk of any of {@code ranges}. The worker chooses the keys, so that one read can serve several
 * streams. It starts that read only after the request has arrived.
 *
 * @param ranges pending ranges of one channel; not empty
 * @param allowsSplit whether the chunk may start inside a range, which leaves the stream with one more range
 * @param prefersTail whether the chunk should start after the last key that the source has in the only range. It requires {@code
 *     allowsSplit}. The RPC method implies it, so {@link #writeTo} omits it
 * @param partCount the number of channels among which the worker may divide the rest of the chunk's range. With 1 it only repeats
 *     its earlier {@link ChunkDigest#moves}, and with {@link #NO_MOVES} it sends none. {@link #writeTo} omits it
 */
public record ChunkRequest(
        List<PendingRange> ranges,
        int maxDocumentCount,
        boolean allowsSplit,
        Priority priority,
        boolean prefersTail,
        int partCount) {
    public static final int NO_MOVES = 0;

    /** In rising order, which reads a worker starts first, and for which other streams it may delay a read. */
    public enum Priority {
        /** No confirmation waits for the scan. It waits for any stream. */
        BACKGROUND,
        /** The stream confirms nothing until the scan ends. It waits only for streams that are urgent too. */
        URGENT,
        /** An urgent scan that is too small to be worth sharing. */
        IMMEDIATE
    }

    public ChunkRequest(List<PendingRange> ranges, int maxDocumentCount, boolean allowsSplit, Priority priority) {
        this(ranges, maxDocumentCount, allowsSplit, priority, false, NO_MOVES);
    }

    public ChunkRequest withTailPreference() {
        return new ChunkRequest(ranges, maxDocumentCount, allowsSplit, priority, true, NO_MOVES);
    }

    public ChunkRequest withPartCount(int newPartCount) {
        return new ChunkRequest(ranges, maxDocumentCount, allowsSplit, priority, prefersTail, newPartCount);
    }

    public boolean isUrgent() {
        return priority != Priority.BACKGROUND;
    }

    public int getChannel() {
        return ranges.get(0).channel();
    }

    /** The last field is unused, but a worker of release 0.5 reads it. */
    public void writeTo(BinaryWriter writer) {
        writer.writeList(ranges, PendingRange::writeTo)
                .writeVarLong(maxDocumentCount)
                .writeBoolean(allowsSplit)
                .writeString(priority.name())
                .writeBoolean(false);
    }

    public static ChunkRequest readFrom(BinaryReader reader) {
        var request = new ChunkRequest(
                reader.readList(PendingRange::readFrom),
                reader.readVarInt(),
                reader.readBoolean(),
                Priority.valueOf(reader.readString()));
        reader.readBoolean();
        return request;
    }
}
