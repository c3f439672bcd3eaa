package io.sentinelsync.source;

import io.sentinelsync.bson.BsonScanner;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import java.math.BigDecimal;
import org.bson.types.Decimal128;

/** Encodes a BSON value as the bytes of a {@link DocumentKey}. {@link KeyDecoder} is its inverse. */
final class KeyEncoder {
    private KeyEncoder() {}

    static Bytes encodeKey(BsonScanner element) {
        var writer = new BinaryWriter(element.getValue().length() + 8);
        writer.writeByte(KeyTags.getTag(element.getType()));
        writeContent(element, writer);
        return writer.toBytes();
    }

    private static void writeContent(BsonScanner element, BinaryWriter writer) {
        Bytes value = element.getValue();
        switch (element.getType()) {
            case MIN_KEY, UNDEFINED, NULL, MAX_KEY, END_OF_DOCUMENT -> {}
            case INT32 -> NumberKeys.writeFinite(BigDecimal.valueOf(element.getInt(0)), writer);
            case INT64 -> NumberKeys.writeFinite(BigDecimal.valueOf(element.getLong(0)), writer);
            case DOUBLE -> NumberKeys.writeDouble(Double.longBitsToDouble(element.getLong(0)), writer);
            case DECIMAL128 ->
                NumberKeys.writeDecimal(
                        Decimal128.fromIEEE754BIDEncoding(element.getLong(Long.BYTES), element.getLong(0)), writer);
            case STRING, SYMBOL, JAVASCRIPT -> writeText(element.getString(), writer);
            case DOCUMENT, ARRAY -> writeElements(element.scanChildren(), writer);
            // Both order by length first, then by their remaining bytes.
            case BINARY, DB_POINTER ->
                writer.writeInt(element.getInt(0)).writeRaw(value.slice(Integer.BYTES, value.length() - Integer.BYTES));
            case OBJECT_ID, BOOLEAN, REGULAR_EXPRESSION -> writer.writeRaw(value);
            case DATE_TIME -> writer.writeLong(element.getLong(0) ^ Long.MIN_VALUE);
            case TIMESTAMP -> writer.writeLong(element.getLong(0));
            case JAVASCRIPT_WITH_SCOPE -> {
                writeText(element.getString(Integer.BYTES), writer);
                writeElements(element.scanChildren(), writer);
            }
        }
    }

    /** Documents compare element by element: by type, then name, then value. */
    private static void writeElements(BsonScanner element, BinaryWriter writer) {
        while (element.nextElement()) {
            writer.writeByte(KeyTags.getTag(element.getType()));
            writeText(element.getName(), writer);
            writeContent(element, writer);
        }
        writer.writeByte(KeyTags.END);
    }

    private static void writeText(Bytes text, BinaryWriter writer) {
        for (int index = 0; index < text.length(); index++) {
            int value = text.array()[text.offset() + index] & 0xFF;
            if (value <= KeyTags.TEXT_ESCAPE) {
                writer.writeByte(KeyTags.TEXT_ESCAPE).writeByte(value + 1);
            } else {
                writer.writeByte(value);
            }
        }
        writer.writeByte(KeyTags.END);
    }
}
