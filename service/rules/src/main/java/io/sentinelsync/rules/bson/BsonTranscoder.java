package io.sentinelsync.rules.bson;

import com.google.common.primitives.UnsignedLong;
import io.sentinelsync.bson.BsonScanner;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.rules.value.EvaluationException;
import io.sentinelsync.rules.value.InvalidUtf8;
import io.sentinelsync.rules.value.JsonOutput;
import io.sentinelsync.rules.value.Numbers;
import io.sentinelsync.rules.value.SqlValues;
import io.sentinelsync.rules.value.TimestampFormat;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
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

    static boolean isBlob(BsonScanner cursor) {
        return cursor.getType() == BsonType.BINARY
                && (cursor.getInt(0) != UUID_LENGTH
                        || cursor.getArray()[cursor.getValueOffset() + Integer.BYTES]
                                != BsonBinarySubType.UUID_STANDARD.getValue());
    }

    /** Returns whether the name is valid UTF-8. If it is not, the caller must call {@link #checkDistinctNames}. */
    static boolean writeName(BsonScanner cursor, JsonOutput output) {
        boolean isValid = output.writeString(cursor.getArray(), cursor.getNameOffset(), cursor.getNameLength());
        output.writeByte(':');
        return isValid;
    }

    /** Rejects an object in which U+FFFD would make two names equal, because a client would see only one of the fields. */
    static void checkDistinctNames(BsonScanner fields) {
        Map<String, Bytes> namesByText = new HashMap<>();
        while (fields.nextElement()) {
            Bytes name = Bytes.wrap(fields.getArray(), fields.getNameOffset(), fields.getNameLength());
            if (!namesByText.computeIfAbsent(name.toUtf8(), text -> name).equals(name)) {
                throw new EvaluationException("two field names of one object differ only in invalid UTF-8");
            }
        }
    }

    @Nullable
    Object decodeValue(BsonScanner cursor) {
        return switch (cursor.getType()) {
            case NULL, UNDEFINED, MIN_KEY, MAX_KEY, END_OF_DOCUMENT -> null;
            case STRING, SYMBOL -> readString(cursor);
            case INT32 -> (long) cursor.getInt(0);
            case INT64 -> cursor.getLong(0);
            case DOUBLE -> Numbers.narrowReal(Double.longBitsToDouble(cursor.getLong(0)));
            case BOOLEAN -> SqlValues.fromBoolean(cursor.getArray()[cursor.getValueOffset()] != 0);
            case TIMESTAMP ->
                Numbers.narrowInteger(
                        UnsignedLong.fromLongBits(cursor.getLong(0)).bigIntegerValue());
            case OBJECT_ID -> formatObjectId(cursor);
            case DATE_TIME -> timestampFormat.formatMillis(cursor.getLong(0));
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
    void writeColumn(BsonScanner cursor, JsonOutput output) {
        switch (cursor.getType()) {
            case STRING, SYMBOL -> writeString(cursor, 0, output);
            case INT32 -> output.writeLong(cursor.getInt(0));
            case INT64 -> output.writeLong(cursor.getLong(0));
            case DOCUMENT, ARRAY -> {
                output.beginEmbeddedJson();
                writeNested(cursor, output, 1);
                output.endEmbeddedJson();
            }
            default -> output.writeValue(decodeValue(cursor));
        }
    }

    private void writeNested(BsonScanner cursor, JsonOutput output, int depth) {
        switch (cursor.getType()) {
            case DOCUMENT, ARRAY -> writeContainer(cursor, output, depth);
            case BOOLEAN -> {
                boolean value = cursor.getArray()[cursor.getValueOffset()] != 0;
                output.writeAscii(hasJsonBooleans ? Boolean.toString(value) : value ? "1" : "0");
            }
            case REGULAR_EXPRESSION -> writeRegularExpression(cursor, output);
            case JAVASCRIPT, JAVASCRIPT_WITH_SCOPE -> writeCode(cursor, output, depth);
            case DB_POINTER -> writePointer(cursor, output);
            default -> writeColumn(cursor, output);
        }
    }

    private void writeContainer(BsonScanner parent, JsonOutput output, int depth) {
        if (depth > MAX_DEPTH) {
            throw new EvaluationException("nesting exceeds the depth limit of " + MAX_DEPTH);
        }
        boolean isArray = parent.getType() == BsonType.ARRAY;
        var cursor = parent.scanChildren();
        boolean hasValidNames = true;
        output.writeByte(isArray ? '[' : '{');
        while (cursor.nextElement()) {
            if (cursor.getType() != BsonType.UNDEFINED && !isBlob(cursor)) {
                if (!isArray) {
                    hasValidNames &= writeName(cursor, output);
                }
                writeNested(cursor, output, depth + 1);
                output.writeByte(',');
            } else if (isArray) {
                output.writeAscii("null,");
            }
        }
        if (!hasValidNames) {
            checkDistinctNames(parent.scanChildren());
        }
        output.closeContainer(isArray ? ']' : '}');
    }

    private void writeCode(BsonScanner cursor, JsonOutput output, int depth) {
        boolean hasScope = cursor.getType() == BsonType.JAVASCRIPT_WITH_SCOPE;

        writeKey('{', "code", output);
        writeString(cursor, hasScope ? Integer.BYTES : 0, output);
        writeKey(',', "scope", output);
        if (hasScope) {
            writeContainer(cursor, output, depth + 1);
        } else {
            output.writeAscii("null");
        }
        output.writeByte('}');
    }

    private static void writeRegularExpression(BsonScanner cursor, JsonOutput output) {
        int optionsOffset = BsonScanner.skipCString(cursor.getArray(), cursor.getValueOffset(), cursor.getValueEnd());
        writeKey('{', "pattern", output);
        output.writeString(cursor.getArray(), cursor.getValueOffset(), optionsOffset - 1 - cursor.getValueOffset());
        writeKey(',', "options", output);
        output.writeString(cursor.getArray(), optionsOffset, cursor.getValueEnd() - 1 - optionsOffset);
        output.writeByte('}');
    }

    private static void writePointer(BsonScanner cursor, JsonOutput output) {
        String namespace = readString(cursor);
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

    private static void writeString(BsonScanner cursor, int offsetInValue, JsonOutput output) {
        output.writeString(
                cursor.getArray(),
                cursor.getValueOffset() + offsetInValue + Integer.BYTES,
                cursor.getInt(offsetInValue) - 1);
    }

    private static String readString(BsonScanner cursor) {
        int offset = cursor.getValueOffset() + Integer.BYTES;
        int length = cursor.getInt(0) - 1;
        return InvalidUtf8.decodeText(cursor.getArray(), offset, length);
    }

    private static String formatObjectId(BsonScanner cursor) {
        return HexFormat.of()
                .formatHex(cursor.getArray(), cursor.getValueEnd() - BsonScanner.OBJECT_ID_BYTES, cursor.getValueEnd());
    }

    private static String formatDecimal(BsonScanner cursor) {
        return Decimal128.fromIEEE754BIDEncoding(cursor.getLong(Long.BYTES), cursor.getLong(0))
                .toString();
    }

    private static Object decodeBinary(BsonScanner cursor) {
        Bytes content = Bytes.wrap(cursor.getArray(), cursor.getValueOffset() + BINARY_HEADER_LENGTH, cursor.getInt(0));
        if (!isBlob(cursor)) {
            ByteBuffer buffer = content.toByteBuffer();
            return new UUID(buffer.getLong(), buffer.getLong()).toString();
        }
        boolean repeatsLength =
                cursor.getArray()[cursor.getValueOffset() + Integer.BYTES] == BsonBinarySubType.OLD_BINARY.getValue()
                        && content.length() >= Integer.BYTES;
        return repeatsLength ? content.slice(Integer.BYTES, content.length() - Integer.BYTES) : content;
    }
}
