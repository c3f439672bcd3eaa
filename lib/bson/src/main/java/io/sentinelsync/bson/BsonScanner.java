package io.sentinelsync.bson;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.util.Objects.requireNonNullElse;

import io.sentinelsync.core.Bytes;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.bson.BsonType;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the elements of a BSON document or array in place. Unlike the driver's reader, it exposes names and
 * values as byte ranges and allocates nothing per element. Every element that it yields lies within the document, so
 * reading a value needs no further bounds check. Offsets index {@link #getArray}. Not thread-safe.
 */
public final class BsonScanner {
    public static final int OBJECT_ID_BYTES = 12;
    private static final int EMPTY_DOCUMENT_BYTES = 5;
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, LITTLE_ENDIAN);
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, LITTLE_ENDIAN);

    private static final int STRING_CODE = BsonType.STRING.getValue();
    private static final int DOCUMENT_CODE = BsonType.DOCUMENT.getValue();
    private static final int ARRAY_CODE = BsonType.ARRAY.getValue();

    /** The length of a value by its type byte, or -1 if the length varies or the type is unknown. */
    private static final int[] FIXED_BYTES = IntStream.range(0, 256)
            .mapToObj(code -> requireNonNullElse(BsonType.findByValue(code), BsonType.END_OF_DOCUMENT))
            .mapToInt(type -> switch (type) {
                case NULL, UNDEFINED, MIN_KEY, MAX_KEY -> 0;
                case BOOLEAN -> 1;
                case INT32 -> Integer.BYTES;
                case DOUBLE, INT64, DATE_TIME, TIMESTAMP -> Long.BYTES;
                case OBJECT_ID -> OBJECT_ID_BYTES;
                case DECIMAL128 -> 2 * Long.BYTES;
                default -> -1;
            })
            .toArray();

    private final byte[] array;
    private final int terminatorOffset;
    private final Function<String, RuntimeException> createError;
    private int typeCode;
    private int nameOffset;
    private int valueOffset;
    private int valueEnd;

    /**
     * Starts before the first element of {@code document}.
     *
     * @param createError turns the description of a malformed or missing element into the exception to throw
     */
    public BsonScanner(Bytes document, Function<String, RuntimeException> createError) {
        this(document.array(), document.offset(), document.offset() + document.length(), createError);
    }

    private BsonScanner(byte[] array, int start, int end, Function<String, RuntimeException> createError) {
        this.array = array;
        this.createError = createError;
        terminatorOffset = end - 1;
        valueEnd = start + Integer.BYTES;
        checkStructure(
                end - start >= EMPTY_DOCUMENT_BYTES
                        && (int) INTS.get(array, start) == end - start
                        && array[terminatorOffset] == 0,
                "a document's length does not match its content");
    }

    /** Advances to the next element; returns false at the end. */
    public boolean nextElement() {
        if (valueEnd == terminatorOffset) {
            return false;
        }
        moveToElement(valueEnd + 1);
        return true;
    }

    /** Advances to the next element called {@code asciiName}, which must exist. */
    public BsonScanner seekElement(String asciiName) {
        while (nextElement()) {
            if (hasName(asciiName)) {
                return this;
            }
        }
        throw createError.apply("the field %s is missing".formatted(asciiName));
    }

    /** Moves, in either direction, to the element whose name starts at {@code elementNameOffset}. */
    public void moveToElement(int elementNameOffset) {
        typeCode = array[elementNameOffset - 1] & 0xff;
        nameOffset = elementNameOffset;
        valueOffset = skipCString(array, nameOffset, terminatorOffset);
        long valueLength = FIXED_BYTES[typeCode];
        if (typeCode == STRING_CODE) {
            valueLength = Integer.BYTES + readLength(array, valueOffset, terminatorOffset, 1);
        } else if (typeCode == DOCUMENT_CODE || typeCode == ARRAY_CODE) {
            valueLength = readLength(array, valueOffset, terminatorOffset, EMPTY_DOCUMENT_BYTES);
        } else if (valueLength < 0) {
            valueLength = measureRareValue(BsonType.findByValue(typeCode), array, valueOffset, terminatorOffset);
        }
        checkStructure(
                valueLength <= terminatorOffset - valueOffset,
                "an element has an unknown type or does not fit its document");
        valueEnd = valueOffset + (int) valueLength;
    }

    /** Returns a scanner over the value, which is a document or an array, or over the scope of JavaScript code. */
    public BsonScanner scanChildren() {
        int headerBytes = getType() == BsonType.JAVASCRIPT_WITH_SCOPE ? 2 * Integer.BYTES + getInt(Integer.BYTES) : 0;
        return new BsonScanner(array, valueOffset + headerBytes, valueEnd, createError);
    }

    public boolean hasName(String asciiName) {
        return matchesText(nameOffset, valueOffset - 1, asciiName);
    }

    /** Returns whether the value is the string {@code asciiText}. */
    public boolean hasString(String asciiText) {
        return typeCode == STRING_CODE && matchesText(valueOffset + Integer.BYTES, valueEnd - 1, asciiText);
    }

    public BsonType getType() {
        return BsonType.findByValue(typeCode);
    }

    public byte[] getArray() {
        return array;
    }

    public int getNameOffset() {
        return nameOffset;
    }

    public int getNameLength() {
        return valueOffset - 1 - nameOffset;
    }

    public int getValueOffset() {
        return valueOffset;
    }

    public int getValueEnd() {
        return valueEnd;
    }

    public Bytes getName() {
        return Bytes.wrap(array, nameOffset, getNameLength());
    }

    /** Returns a view of the encoded value, which for a document or array is its BSON. */
    public Bytes getValue() {
        return Bytes.wrap(array, valueOffset, valueEnd - valueOffset);
    }

    /** Returns a view of the UTF-8 text of a value that starts with a length-prefixed string. */
    public Bytes getString() {
        return getString(0);
    }

    public Bytes getString(int offsetInValue) {
        return Bytes.wrap(array, valueOffset + offsetInValue + Integer.BYTES, getInt(offsetInValue) - 1);
    }

    /** Returns the value, which is a 32-bit or 64-bit integer. */
    public long getInteger() {
        return getType() == BsonType.INT32 ? getInt(0) : getLong(0);
    }

    public int getInt(int offsetInValue) {
        return (int) INTS.get(array, valueOffset + offsetInValue);
    }

    public long getLong(int offsetInValue) {
        return (long) LONGS.get(array, valueOffset + offsetInValue);
    }

    /** Returns the offset after the C string at {@code start}. It exceeds {@code end} if no zero byte precedes {@code end}. */
    public static int skipCString(byte[] array, int start, int end) {
        int offset = start;

        while (offset < end && array[offset] != 0) {
            offset++;
        }
        return offset + 1;
    }

    /** Static, so that a branch for a rare type, which the JIT does not inline, does not force the scanner onto the heap. */
    private static long measureRareValue(@Nullable BsonType type, byte[] array, int start, int end) {
        return switch (requireNonNullElse(type, BsonType.END_OF_DOCUMENT)) {
            case SYMBOL, JAVASCRIPT -> Integer.BYTES + readLength(array, start, end, 1);
            case DB_POINTER -> Integer.BYTES + readLength(array, start, end, 1) + OBJECT_ID_BYTES;
            case BINARY -> Integer.BYTES + 1 + readLength(array, start, end, 0);

            case JAVASCRIPT_WITH_SCOPE ->
                readLength(array, start, end, 2 * Integer.BYTES + readLength(array, start + Integer.BYTES, end, 1));
            case REGULAR_EXPRESSION -> skipCString(array, skipCString(array, start, end), end) - (long) start;
            default -> Integer.MAX_VALUE;
        };
    }

    /** Returns the length prefix at {@code offset} or, if it is truncated or below {@code minimum}, more than any document holds. */
    private static long readLength(byte[] array, int offset, int end, long minimum) {
        int length = Integer.BYTES <= end - offset ? (int) INTS.get(array, offset) : -1;
        return length >= minimum ? length : Integer.MAX_VALUE;
    }

    private boolean matchesText(int startOffset, int endOffset, String asciiText) {
        if (endOffset - startOffset != asciiText.length()) {
            return false;
        }
        for (int index = 0; index < asciiText.length(); index++) {
            if (array[startOffset + index] != asciiText.charAt(index)) {
                return false;
            }
        }
        return true;
    }

    private void checkStructure(boolean isValid, String violation) {
        if (!isValid) {
            throw createError.apply(violation);
        }
    }
}
