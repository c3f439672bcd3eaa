package io.sentinelsync.source;

import io.sentinelsync.bson.BsonScanner;
import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.Bytes;
import java.util.Map;
import org.bson.BsonDocument;
import org.bson.RawBsonDocument;
import org.bson.codecs.BsonDocumentCodec;
import org.bson.io.BasicOutputBuffer;
import org.bson.io.BsonOutput;

/** Converts between {@link Bytes} and the driver's documents. */
public final class RawBson {
    private static final BsonDocumentCodec CODEC = new BsonDocumentCodec();

    private RawBson() {}

    /** Returns the BSON of {@code document}, without copying if it is a {@link RawBsonDocument}. */
    public static Bytes encodeDocument(BsonDocument document) {
        RawBsonDocument raw = document instanceof RawBsonDocument given ? given : new RawBsonDocument(document, CODEC);
        return Bytes.wrap(raw.getBackingArray(), raw.getByteOffset(), raw.getByteLength());
    }

    /** Returns a document whose fields have the exact values of {@code keys}, in their order. */
    public static RawBsonDocument encodeKeys(Map<String, DocumentKey> keys) {
        try (var output = new BasicOutputBuffer()) {
            writeDocument(
                    output,
                    () -> keys.forEach(
                            (name, key) -> KeyDecoder.copyValue(new BinaryReader(key.bytes()), name, output)));
            return new RawBsonDocument(output.toByteArray());
        }
    }

    /** Writes a document's length and terminator around the elements that {@code elementWriter} adds to {@code output}. */
    static void writeDocument(BsonOutput output, Runnable elementWriter) {
        int start = output.getPosition();
        output.writeInt32(0);
        elementWriter.run();
        output.writeByte(0);
        output.writeInt32(start, output.getPosition() - start);
    }

    /** Returns a copy of {@code document} with {@code fields} at its end. It copies the other elements without decoding them. */
    public static Bytes replaceFields(Bytes document, BsonDocument fields) {
        Bytes added = encodeDocument(fields);
        var output = new BasicOutputBuffer(document.length() + added.length());
        writeDocument(output, () -> {
            for (BsonScanner field = scanDocument(document); field.nextElement(); ) {
                if (!fields.containsKey(field.getName().toUtf8())) {
                    int typeOffset = field.getNameOffset() - 1;
                    output.writeBytes(field.getArray(), typeOffset, field.getValueEnd() - typeOffset);
                }
            }
            output.writeBytes(added.array(), added.offset() + Integer.BYTES, added.length() - Integer.BYTES - 1);
        });
        return Bytes.wrap(output.getInternalBuffer(), 0, output.getPosition());
    }

    /** Returns an immutable view that decodes fields on access. */
    public static RawBsonDocument wrapDocument(Bytes bson) {
        return new RawBsonDocument(bson.array(), bson.offset(), bson.length());
    }

    /** Returns a scanner that fails with SOURCE_REPLY_INVALID if {@code document} is malformed or lacks a required field. */
    public static BsonScanner scanDocument(Bytes document) {
        return new BsonScanner(
                document,
                violation -> new SourceException(
                        SourceError.SOURCE_REPLY_INVALID, "The source sent invalid BSON: %s.".formatted(violation)));
    }
}
