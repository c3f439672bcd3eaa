package io.sentinelsync.storage.engine;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;

/**
 * An element of a pack. A pack holds consecutive payloads of any buckets under the ID of the last, so the database's
 * cost per entry is paid once for several operations, and they compress together.
 */
record PackedPayload(long opId, int partition, Bytes rowKey, Bytes data) {
    static PackedPayload readFrom(BinaryReader reader) {
        return new PackedPayload(reader.readLong(), reader.readByte(), reader.readBytes(), reader.readBytes());
    }

    void writeTo(BinaryWriter writer) {
        writer.writeLong(opId).writeByte(partition).writeBytes(rowKey).writeBytes(data);
    }

    /** Equals {@link IndexEntry#payloadBytes}. */
    int getSize() {
        return IndexEntry.computePayloadBytes(rowKey, data);
    }
}
