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
 */
public record ChunkRequest(List<PendingRange> ranges, int maxDocumentCount, boolean allowsSplit, Priority priority) {
    /** In rising order, which reads a worker starts first, and for which other streams it may delay a read. */
    public enum Priority {
        /** No confirmation waits for the scan. It waits for any stream. */
        BACKGROUND,
        /** The stream confirms nothing until the scan ends. It waits only for streams that are urgent too. */
        URGENT,
        /** An urgent scan that is too small to be worth sharing. */
        IMMEDIATE
    }

    public boolean isUrgent() {
        return priority != Priority.BACKGROUND;
    }

    public int getChannel() {
        return ranges.get(0).channel();
    }

    /** The last field asks a worker of release 0.2.0 to slow down. Later workers follow their node's budget instead. */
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
