package io.sentinelsync.source;

import io.sentinelsync.bson.BsonScanner;
import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.CoreError;
import io.sentinelsync.core.ServiceException;
import java.util.List;
import org.bson.BsonArray;
import org.bson.BsonBinary;
import org.bson.BsonBinarySubType;
import org.bson.BsonBoolean;
import org.bson.BsonDateTime;
import org.bson.BsonDbPointer;
import org.bson.BsonDocument;
import org.bson.BsonJavaScript;
import org.bson.BsonJavaScriptWithScope;
import org.bson.BsonMaxKey;
import org.bson.BsonMinKey;
import org.bson.BsonNull;
import org.bson.BsonObjectId;
import org.bson.BsonRegularExpression;
import org.bson.BsonString;
import org.bson.BsonTimestamp;
import org.bson.BsonType;
import org.bson.BsonUndefined;
import org.bson.BsonValue;
import org.bson.io.BsonOutput;
import org.bson.types.ObjectId;

/** Decodes what {@link KeyEncoder} wrote. */
final class KeyDecoder {
    private KeyDecoder() {}

    static BsonValue readValue(BinaryReader reader) {
        return readContent(reader.readByte(), reader);
    }

    /**
     * Writes the value as a BSON element. Unlike a {@link BsonValue}, that keeps invalid UTF-8 and repeated field names in
     * strings, documents and arrays.
     */
    static void copyValue(BinaryReader reader, String name, BsonOutput output) {
        copyContent(reader.readByte(), Bytes.fromUtf8(name), reader, output);
    }

    private static void copyContent(int tag, Bytes name, BinaryReader reader, BsonOutput output) {
        switch (tag) {
            case KeyTags.STRING -> {
                writeHeader(BsonType.STRING, name, output);
                Bytes text = readRawText(reader);
                output.writeInt32(text.length() + 1);
                output.writeBytes(text.toArray());
                output.writeByte(0);
            }
            case KeyTags.DOCUMENT, KeyTags.ARRAY -> {
                writeHeader(tag == KeyTags.ARRAY ? BsonType.ARRAY : BsonType.DOCUMENT, name, output);
                RawBson.writeDocument(output, () -> {
                    for (int childTag = reader.readByte(); childTag != KeyTags.END; childTag = reader.readByte()) {
                        copyContent(childTag, readRawText(reader), reader, output);
                    }
                });
            }
            default -> {
                BsonValue value = readContent(tag, reader);
                writeHeader(value.getBsonType(), name, output);
                output.writeBytes(RawBson.scanDocument(RawBson.encodeDocument(new BsonDocument("value", value)))
                        .seekElement("value")
                        .getValue()
                        .toArray());
            }
        }
    }

    private static void writeHeader(BsonType type, Bytes name, BsonOutput output) {
        output.writeByte(type.getValue());
        output.writeBytes(name.toArray());
        output.writeByte(0);
    }

    private static BsonValue readContent(int tag, BinaryReader reader) {
        return switch (tag) {
            case KeyTags.MIN_KEY -> new BsonMinKey();
            case KeyTags.UNDEFINED -> new BsonUndefined();
            case KeyTags.NULL -> BsonNull.VALUE;
            case KeyTags.NUMBER -> NumberKeys.readNumber(reader);
            case KeyTags.STRING -> new BsonString(readText(reader));
            case KeyTags.DOCUMENT -> readElements(reader);
            case KeyTags.ARRAY -> new BsonArray(List.copyOf(readElements(reader).values()));
            case KeyTags.BINARY -> readBinary(reader);
            case KeyTags.OBJECT_ID -> new BsonObjectId(readObjectId(reader));
            case KeyTags.BOOLEAN -> BsonBoolean.valueOf(reader.readBoolean());
            case KeyTags.DATE_TIME -> new BsonDateTime(reader.readLong() ^ Long.MIN_VALUE);
            case KeyTags.TIMESTAMP -> new BsonTimestamp(reader.readLong());
            case KeyTags.REGULAR_EXPRESSION -> new BsonRegularExpression(readCString(reader), readCString(reader));
            case KeyTags.DB_POINTER -> {
                Bytes namespace = reader.readRaw(reader.readInt());
                yield new BsonDbPointer(
                        namespace.slice(0, namespace.length() - 1).toUtf8(), readObjectId(reader));
            }
            case KeyTags.JAVASCRIPT -> new BsonJavaScript(readText(reader));
            case KeyTags.JAVASCRIPT_WITH_SCOPE -> new BsonJavaScriptWithScope(readText(reader), readElements(reader));
            case KeyTags.MAX_KEY -> new BsonMaxKey();
            default ->
                throw new ServiceException(
                        CoreError.MALFORMED_DATA, "A document key has the unknown tag=%d.".formatted(tag));
        };
    }

    private static BsonDocument readElements(BinaryReader reader) {
        var document = new BsonDocument();
        for (int tag = reader.readByte(); tag != KeyTags.END; tag = reader.readByte()) {
            document.put(readText(reader), readContent(tag, reader));
        }
        return document;
    }

    private static BsonBinary readBinary(BinaryReader reader) {
        int length = reader.readInt();
        byte subtype = (byte) reader.readByte();
        Bytes data = reader.readRaw(length);
        // The old binary subtype repeats its length in the data, and the driver adds that prefix when it encodes.
        int prefixLength = subtype == BsonBinarySubType.OLD_BINARY.getValue() ? Math.min(length, Integer.BYTES) : 0;
        return new BsonBinary(
                subtype, data.slice(prefixLength, length - prefixLength).toArray());
    }

    private static ObjectId readObjectId(BinaryReader reader) {
        return new ObjectId(reader.readRaw(BsonScanner.OBJECT_ID_BYTES).toArray());
    }

    private static String readText(BinaryReader reader) {
        return readRawText(reader).toUtf8();
    }

    private static Bytes readRawText(BinaryReader reader) {
        var text = new BinaryWriter();
        for (int value = reader.readByte(); value != KeyTags.END; value = reader.readByte()) {
            text.writeByte(value == KeyTags.TEXT_ESCAPE ? reader.readByte() - 1 : value);
        }
        return text.toBytes();
    }

    private static String readCString(BinaryReader reader) {
        var text = new BinaryWriter();
        for (int value = reader.readByte(); value != 0; value = reader.readByte()) {
            text.writeByte(value);
        }
        return text.toBytes().toUtf8();
    }
}
