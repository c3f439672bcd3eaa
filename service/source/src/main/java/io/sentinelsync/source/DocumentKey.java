package io.sentinelsync.source;

import io.sentinelsync.bson.BsonScanner;
import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import org.bson.BsonDocument;
import org.bson.BsonValue;

/**
 * The canonical form of a document's {@code _id}, or a bound between such keys. The unsigned order of {@code bytes} is
 * the source's order, and values that the source treats as one key, such as 1 and 1.0, have equal bytes. No document's
 * key is a prefix of another's. Stored formats depend on this encoding.
 */
public record DocumentKey(Bytes bytes) implements Comparable<DocumentKey> {
    /** A bound below every key. */
    public static final DocumentKey BEFORE_ALL = new DocumentKey(Bytes.EMPTY);

    /** A bound above every key. */
    public static final DocumentKey AFTER_ALL = new DocumentKey(Bytes.wrap(new byte[] {(byte) 0xFF}));

    public static DocumentKey fromBsonValue(BsonValue id) {
        var element = RawBson.scanDocument(RawBson.encodeDocument(new BsonDocument("_id", id)));
        element.nextElement();
        return fromElement(element);
    }

    /** Returns the key of the value at which {@code element} is positioned. */
    public static DocumentKey fromElement(BsonScanner element) {
        return new DocumentKey(KeyEncoder.encodeKey(element));
    }

    /** Returns the bound immediately above this document key. */
    public DocumentKey getSuccessor() {
        return new DocumentKey(new BinaryWriter(bytes.length() + 1)
                .writeRaw(bytes)
                .writeByte(0)
                .toBytes());
    }

    /** Returns the keys whose type has the same rank as this document key's. All numbers are one type, as is all text. */
    public KeyRange getTypeRange() {
        int tag = new BinaryReader(bytes).readByte();
        return new KeyRange(
                new DocumentKey(Bytes.wrap(new byte[] {(byte) tag})),
                new DocumentKey(Bytes.wrap(new byte[] {(byte) (tag + 1)})));
    }

    /** Returns whether this is the bound immediately above {@link #toBsonValue}. */
    public boolean isSuccessor() {
        var reader = new BinaryReader(bytes);
        KeyDecoder.readValue(reader);
        return reader.hasRemaining();
    }

    /** Returns a value that the source treats as equal to the {@code _id}. Undefined for BEFORE_ALL and AFTER_ALL. */
    public BsonValue toBsonValue() {
        return KeyDecoder.readValue(new BinaryReader(bytes));
    }

    public void writeTo(BinaryWriter writer) {
        writer.writeBytes(bytes);
    }

    public static DocumentKey readFrom(BinaryReader reader) {
        return new DocumentKey(Bytes.wrap(reader.readBytes().toArray()));
    }

    @Override
    public int compareTo(DocumentKey other) {
        return bytes.compareTo(other.bytes);
    }

    /** Returns a query for the document in Extended JSON. */
    @Override
    public String toString() {
        if (equals(BEFORE_ALL) || equals(AFTER_ALL)) {
            return "unbounded";
        }
        return (isSuccessor() ? "after " : "") + new BsonDocument("_id", toBsonValue()).toJson();
    }
}
