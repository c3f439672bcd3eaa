package io.sentinelsync.source;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;

/** The keys from {@code start}, inclusive, to {@code end}, exclusive. */
public record KeyRange(DocumentKey start, DocumentKey end) {
    public static final KeyRange ALL = new KeyRange(DocumentKey.BEFORE_ALL, DocumentKey.AFTER_ALL);

    public boolean containsKey(DocumentKey key) {
        return start.compareTo(key) <= 0 && key.compareTo(end) < 0;
    }

    public void writeTo(BinaryWriter writer) {
        start.writeTo(writer);
        end.writeTo(writer);
    }

    public static KeyRange readFrom(BinaryReader reader) {
        return new KeyRange(DocumentKey.readFrom(reader), DocumentKey.readFrom(reader));
    }
}
