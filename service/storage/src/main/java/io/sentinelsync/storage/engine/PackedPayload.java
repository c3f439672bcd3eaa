package io.sentinelsync.storage.engine;

import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;

/**
 * An element of a pack. A pack is one database entry that holds consecutive payloads of any buckets, and its key is the
 * operation ID of the last payload. Several operations thus share the database's cost per entry, and their payloads
 * compress together.
 */
record PackedPayload(long opId, int partition, Bytes rowKey, Bytes data) {
    /** The size of {@link #writeReferenceTo}. */
    static final int REFERENCE_BYTES = 9;

    boolean repeatsRowOf(PackedPayload other) {
        return rowKey.equals(other.rowKey) && data.equals(other.data);
    }

    /** Marks the row as that of the pack's previous element, by a negative ID. */
    void writeReferenceTo(BinaryWriter writer) {
        writer.writeLong(-opId).writeByte(partition);
    }

    void writeTo(BinaryWriter writer) {
        writer.writeLong(opId).writeByte(partition).writeBytes(rowKey).writeBytes(data);
    }

    /** Equals {@link IndexEntry#payloadBytes}. */
    int getSize() {
        return IndexEntry.computePayloadBytes(rowKey, data);
    }
}
