package io.sentinelsync.simulator.replica;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import java.util.concurrent.TimeUnit;

/**
 * Consecutive changes of one Raft entry.
 *
 * @param commitNanos the commit time on this process's monotonic clock
 * @param events for each change its topic, which is its type and namespace, and its BSON event without a token,
 *     compacted by {@link PaddingCodec}
 * @param expandedBytes the size of {@code events} with every event expanded
 */
public record EventBatch(
        long firstIndex, long lastIndex, long commitMillis, long commitNanos, Bytes events, int expandedBytes) {
    public static final char TOPIC_SEPARATOR = ' ';

    EventBatch(long firstIndex, long lastIndex, long commitMillis, long commitNanos, Bytes events) {
        this(firstIndex, lastIndex, commitMillis, commitNanos, events, computeExpandedBytes(events));
    }

    private static int computeExpandedBytes(Bytes events) {
        int byteCount = events.length();
        for (var reader = new BinaryReader(events); reader.hasRemaining(); ) {
            reader.readBytes();
            Bytes event = reader.readBytes();
            byteCount += PaddingCodec.computeExpandedLength(event) - event.length();
        }
        return byteCount;
    }

    /** Writes the wire form, in which the commit time is an age, so that it does not depend on wall clocks. */
    void writeTo(BinaryWriter writer) {
        writeStored(writer.writeVarLong(System.nanoTime() - commitNanos));
    }

    static EventBatch readFrom(BinaryReader reader) {
        long commitNanos = System.nanoTime() - reader.readVarLong();
        EventBatch stored = readStored(reader);
        return new EventBatch(
                stored.firstIndex,
                stored.lastIndex,
                stored.commitMillis,
                commitNanos,
                stored.events,
                stored.expandedBytes);
    }

    BinaryWriter writeStored(BinaryWriter writer) {
        return writer.writeLong(firstIndex)
                .writeLong(lastIndex)
                .writeLong(commitMillis)
                .writeInt(events.length())
                .writeRaw(events);
    }

    byte[] encodeStored() {
        return writeStored(new BinaryWriter(3 * Long.BYTES + Integer.BYTES + events.length()))
                .toArray();
    }

    static EventBatch readStored(BinaryReader reader) {
        long firstIndex = reader.readLong();
        long lastIndex = reader.readLong();
        long commitMillis = reader.readLong();
        long ageNanos = TimeUnit.MILLISECONDS.toNanos(Math.max(0, System.currentTimeMillis() - commitMillis));
        return new EventBatch(
                firstIndex, lastIndex, commitMillis, System.nanoTime() - ageNanos, reader.readRaw(reader.readInt()));
    }
}
