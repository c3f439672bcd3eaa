package io.sentinelsync.rules.bson;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.rules.value.EvaluationException;
import io.sentinelsync.rules.value.JsonOutput;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import org.bson.BsonType;

/**
 * Iterates over the elements of one BSON document without decoding them. Every element that it yields lies within the
 * document, so reading a value needs no further bounds check. Not thread-safe.
 */
final class BsonCursor {
    static final int OBJECT_ID_LENGTH = 12;
    private static final int EMPTY_DOCUMENT_LENGTH = 5;
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, LITTLE_ENDIAN);
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, LITTLE_ENDIAN);

    final byte[] bytes;
    BsonType type = BsonType.END_OF_DOCUMENT;
    int nameOffset;
    int valueOffset;
    int valueEnd;
    private final int terminatorOffset;

    BsonCursor(Bytes document) {
        this(document.array(), document.offset(), document.offset() + document.length());
    }

    /** Creates a cursor before the first element of the document that occupies exactly {@code [start, end)}. */
    BsonCursor(byte[] bytes, int start, int end) {
        this.bytes = bytes;
        terminatorOffset = end - 1;
        valueEnd = start + Integer.BYTES;
        checkStructure(
                end - start >= EMPTY_DOCUMENT_LENGTH && readInt(start) == end - start && bytes[terminatorOffset] == 0,
                "a document's length does not match its content");
    }

    /** Moves to the next element, or returns false at the end of the document. */
    boolean readElement() {
        if (valueEnd == terminatorOffset) {
            return false;
        }
        seekElement(valueEnd + 1);
        return true;
    }

    /** Moves to the element whose name starts at {@code elementNameOffset}. */
    void seekElement(int elementNameOffset) {
        type = BsonType.findByValue(bytes[elementNameOffset - 1] & 0xff);
        checkStructure(type != null && type != BsonType.END_OF_DOCUMENT, "an element has an unknown type");
        nameOffset = elementNameOffset;
        valueOffset = findTerminator(nameOffset) + 1;
        int valueLength = measureValue();
        checkStructure(valueLength <= terminatorOffset - valueOffset, "a value extends past its document");
        valueEnd = valueOffset + valueLength;
    }

    int getNameLength() {
        return valueOffset - 1 - nameOffset;
    }

    int readInt(int offset) {
        return (int) INTS.get(bytes, offset);
    }

    long readLong() {
        return (long) LONGS.get(bytes, valueOffset);
    }

    String readString() {
        int length = readInt(valueOffset) - 1;
        JsonOutput.checkUtf8(bytes, valueOffset + Integer.BYTES, length);
        return new String(bytes, valueOffset + Integer.BYTES, length, UTF_8);
    }

    /** Returns the offset of the zero byte that ends the C string at {@code start}. */
    int findTerminator(int start) {
        int offset = start;
        while (bytes[offset] != 0) {
            offset++;
        }
        checkStructure(offset < terminatorOffset, "a name or pattern is not terminated");
        return offset;
    }

    private int measureValue() {
        return switch (type) {
            case NULL, UNDEFINED, MIN_KEY, MAX_KEY, END_OF_DOCUMENT -> 0;
            case BOOLEAN -> 1;
            case INT32 -> Integer.BYTES;
            case DOUBLE, INT64, DATE_TIME, TIMESTAMP -> Long.BYTES;
            case OBJECT_ID -> OBJECT_ID_LENGTH;
            case DECIMAL128 -> 2 * Long.BYTES;
            case STRING, SYMBOL, JAVASCRIPT -> measureString(valueOffset);
            case DB_POINTER -> measureString(valueOffset) + OBJECT_ID_LENGTH;
            case BINARY -> Integer.BYTES + 1 + readLength(valueOffset, 0);
            case DOCUMENT, ARRAY -> readLength(valueOffset, EMPTY_DOCUMENT_LENGTH);
            case JAVASCRIPT_WITH_SCOPE ->
                readLength(valueOffset, Integer.BYTES + measureString(valueOffset + Integer.BYTES));
            case REGULAR_EXPRESSION -> findTerminator(findTerminator(valueOffset) + 1) + 1 - valueOffset;
        };
    }

    private int measureString(int offset) {
        return Integer.BYTES + readLength(offset, 1);
    }

    private int readLength(int offset, int minimum) {
        checkStructure(Integer.BYTES <= terminatorOffset - offset, "a length extends past its document");
        int length = readInt(offset);
        checkStructure(length >= minimum && length <= terminatorOffset - offset, "a length is out of range");
        return length;
    }

    private static void checkStructure(boolean isValid, String violation) {
        if (!isValid) {
            throw new EvaluationException("malformed BSON: " + violation);
        }
    }
}
