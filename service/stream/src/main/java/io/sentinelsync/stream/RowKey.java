package io.sentinelsync.stream;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;

/** Identifies an entry within a bucket. {@code subkey} separates documents that yield the same table and ID. */
public record RowKey(String table, String id, String subkey) {
    public Bytes encode() {
        return new BinaryWriter(3 + table.length() + id.length() + subkey.length())
                .writeString(table)
                .writeString(id)
                .writeString(subkey)
                .toBytes();
    }

    public static String decodeTable(Bytes encoded) {
        return new BinaryReader(encoded).readString();
    }

    public static RowKey decode(Bytes encoded) {
        var reader = new BinaryReader(encoded);
        return new RowKey(reader.readString(), reader.readString(), reader.readString());
    }
}
