package io.sentinelsync.stream;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;

/**
 * An accepted entry of a stream log.
 *
 * @param index its Raft index; indexes are sparse because Raft's own entries and rejected entries use some
 * @param hash a hash of the entry that covers its predecessor's hash
 */
public record LogPosition(long index, long hash) {
    /** The position before the first entry. */
    public static final LogPosition START = new LogPosition(0, 0);

    public void writeTo(BinaryWriter writer) {
        writer.writeVarLong(index).writeLong(hash);
    }

    public static LogPosition readFrom(BinaryReader reader) {
        return new LogPosition(reader.readVarLong(), reader.readLong());
    }
}
