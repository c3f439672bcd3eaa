package io.sentinelsync.rules.bson;

import com.google.common.primitives.UnsignedLong;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.rules.value.EvaluationException;
import io.sentinelsync.rules.value.JsonOutput;
import io.sentinelsync.rules.value.Numbers;
import io.sentinelsync.rules.value.SqlValues;
import io.sentinelsync.rules.value.TimestampFormat;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HexFormat;
import java.util.UUID;
import org.bson.BsonBinarySubType;
import org.bson.BsonType;
import org.bson.types.Decimal128;
import org.jspecify.annotations.Nullable;

/**
 * Converts the element at a cursor to a SQL value or to JSON.
 *
 * @param hasJsonBooleans whether nested booleans are written as true and false instead of 1 and 0
 */
public record BsonTranscoder(TimestampFormat timestampFormat, boolean hasJsonBooleans) {
    private static final int MAX_DEPTH = 20;
    private static final int BINARY_HEADER_LENGTH = 5;
    private static final int UUID_LENGTH = 16;

    static boolean isBlob(BsonCursor cursor) {
        return cursor.type == BsonType.BINARY
                && (cursor.readInt(cursor.valueOffset) != UUID_LENGTH
                        || cursor.bytes[cursor.valueOffset + Integer.BYTES]
                                != BsonBinarySubType.UUID_STANDARD.getValue());
    }

    static void writeName(BsonCursor cursor, JsonOutput output) {
        output.writeString(cursor.bytes, cursor.nameOffset, cursor.getNameLength());
        output.writeByte(':');
    }

    @Nullable
    Object decodeValue(BsonCursor cursor) {
        return switch (cursor.type) {
            case NULL, UNDEFINED, MIN_KEY, MAX_KEY, END_OF_DOCUMENT -> null;
            case STRING, SYMBOL -> cursor.readString();
            case INT32 -> (long) cursor.readInt(cursor.valueOffset);
            case INT64 -> cursor.readLong();
            case DOUBLE -> Numbers.narrowReal(Double.longBitsToDouble(cursor.readLong()));
            case BOOLEAN -> SqlValues.fromBoolean(cursor.bytes[cursor.valueOffset] != 0);
            case TIMESTAMP ->
                Numbers.narrowInteger(
                        UnsignedLong.fromLongBits(cursor.readLong()).bigIntegerValue());
            case OBJECT_ID -> formatObjectId(cursor);
            case DATE_TIME -> timestampFormat.formatMillis(cursor.readLong());
            case DECIMAL128 -> formatDecimal(cursor);
            case BINARY -> decodeBinary(cursor);
            case DOCUMENT, ARRAY, REGULAR_EXPRESSION, JAVASCRIPT, JAVASCRIPT_WITH_SCOPE, DB_POINTER -> {
                var output = new JsonOutput();
                writeNested(cursor, output, 1);
                yield output.toString();
            }
        };
    }

    /** Writes the JSON form of {@link #decodeValue}. The element must not be a blob. */
    void writeColumn(BsonCursor cursor, JsonOutput output) {
        switch (cursor.type) {
            case STRING, SYMBOL -> writeString(cursor, cursor.valueOffset, output);
            case INT32 -> output.writeLong(cursor.readInt(cursor.valueOffset));
            case INT64 -> output.writeLong(cursor.readLong());
            case DOCUMENT, ARRAY -> {
                output.beginEmbeddedJson();
                writeNested(cursor, output, 1);
                output.endEmbeddedJson();
            }
            default -> output.writeValue(decodeValue(cursor));
        }
    }

    private void writeNested(BsonCursor cursor, JsonOutput output, int depth) {
        switch (cursor.type) {
            case DOCUMENT, ARRAY -> writeContainer(cursor, cursor.valueOffset, output, depth);
            case BOOLEAN -> {
                boolean value = cursor.bytes[cursor.valueOffset] != 0;
                output.writeAscii(hasJsonBooleans ? Boolean.toString(value) : value ? "1" : "0");
            }
            case REGULAR_EXPRESSION -> writeRegularExpression(cursor, output);
            case JAVASCRIPT, JAVASCRIPT_WITH_SCOPE -> writeCode(cursor, output, depth);
            case DB_POINTER -> writePointer(cursor, output);
            default -> writeColumn(cursor, output);
        }
    }

    private void writeContainer(BsonCursor parent, int start, JsonOutput output, int depth) {
        if (depth > MAX_DEPTH) {
            throw new EvaluationException("nesting exceeds the depth limit of " + MAX_DEPTH);
        }
        boolean isArray = parent.type == BsonType.ARRAY;
        var cursor = new BsonCursor(parent.bytes, start, parent.valueEnd);
        output.writeByte(isArray ? '[' : '{');
        while (cursor.readElement()) {
            if (cursor.type != BsonType.UNDEFINED && !isBlob(cursor)) {
                if (!isArray) {
                    writeName(cursor, output);
                }
                writeNested(cursor, output, depth + 1);
                output.writeByte(',');
            } else if (isArray) {
                output.writeAscii("null,");
            }
        }
        output.closeContainer(isArray ? ']' : '}');
    }

    private void writeCode(BsonCursor cursor, JsonOutput output, int depth) {
        boolean hasScope = cursor.type == BsonType.JAVASCRIPT_WITH_SCOPE;
        int codeOffset = cursor.valueOffset + (hasScope ? Integer.BYTES : 0);
        writeKey('{', "code", output);
        writeString(cursor, codeOffset, output);
        writeKey(',', "scope", output);
        if (hasScope) {
            writeContainer(cursor, codeOffset + Integer.BYTES + cursor.readInt(codeOffset), output, depth + 1);
        } else {
            output.writeAscii("null");
        }
        output.writeByte('}');
    }

    private static void writeRegularExpression(BsonCursor cursor, JsonOutput output) {
        int optionsOffset = cursor.findTerminator(cursor.valueOffset) + 1;
        writeKey('{', "pattern", output);
        output.writeString(cursor.bytes, cursor.valueOffset, optionsOffset - 1 - cursor.valueOffset);
        writeKey(',', "options", output);
        output.writeString(cursor.bytes, optionsOffset, cursor.valueEnd - 1 - optionsOffset);
        output.writeByte('}');
    }

    private static void writePointer(BsonCursor cursor, JsonOutput output) {
        String namespace = cursor.readString();
        int dotIndex = namespace.indexOf('.');
        boolean isQualified = dotIndex >= 0 && dotIndex == namespace.lastIndexOf('.');
        writeKey('{', "collection", output);
        output.writeString(isQualified ? namespace.substring(dotIndex + 1) : namespace);
        writeKey(',', "oid", output);
        output.writeString(formatObjectId(cursor));
        if (isQualified) {
            writeKey(',', "db", output);
            output.writeString(namespace.substring(0, dotIndex));
        }
        writeKey(',', "fields", output);
        output.writeAscii("{}}");
    }

    private static void writeKey(char delimiter, String key, JsonOutput output) {
        output.writeByte(delimiter);
        output.writeString(key);
        output.writeByte(':');
    }

    private static void writeString(BsonCursor cursor, int offset, JsonOutput output) {
        output.writeString(cursor.bytes, offset + Integer.BYTES, cursor.readInt(offset) - 1);
    }

    private static String formatObjectId(BsonCursor cursor) {
        return HexFormat.of().formatHex(cursor.bytes, cursor.valueEnd - BsonCursor.OBJECT_ID_LENGTH, cursor.valueEnd);
    }

    private static String formatDecimal(BsonCursor cursor) {
        long highBits =
                ByteBuffer.wrap(cursor.bytes).order(ByteOrder.LITTLE_ENDIAN).getLong(cursor.valueOffset + Long.BYTES);
        return Decimal128.fromIEEE754BIDEncoding(highBits, cursor.readLong()).toString();
    }

    private static Object decodeBinary(BsonCursor cursor) {
        Bytes content =
                Bytes.wrap(cursor.bytes, cursor.valueOffset + BINARY_HEADER_LENGTH, cursor.readInt(cursor.valueOffset));
        if (!isBlob(cursor)) {
            ByteBuffer buffer = content.toByteBuffer();
            return new UUID(buffer.getLong(), buffer.getLong()).toString();
        }
        boolean repeatsLength =
                cursor.bytes[cursor.valueOffset + Integer.BYTES] == BsonBinarySubType.OLD_BINARY.getValue()
                        && content.length() >= Integer.BYTES;
        return repeatsLength ? content.slice(Integer.BYTES, content.length() - Integer.BYTES) : content;
    }
}
