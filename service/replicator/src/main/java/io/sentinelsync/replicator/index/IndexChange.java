package io.sentinelsync.replicator.index;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import org.jspecify.annotations.Nullable;

/** A write to the document index; a null {@code value} deletes the key. */
public record IndexChange(Bytes key, @Nullable Bytes value) {
    public int estimateSize() {
        return 4 + key.length() + (value == null ? 0 : value.length());
    }

    /** Stored values are never empty, so an empty one encodes a delete. */
    public void writeTo(BinaryWriter writer) {
        writer.writeBytes(key).writeBytes(value == null ? Bytes.EMPTY : value);
    }

    public static IndexChange readFrom(BinaryReader reader) {
        Bytes key = reader.readBytes();
        Bytes value = reader.readBytes();
        return new IndexChange(key, value.length() == 0 ? null : value);
    }
}
