package io.sentinelsync.source;

import io.sentinelsync.core.Bytes;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.bson.BsonType;

/**
 * Iterates over the elements of a BSON document or array in place. Unlike the driver's reader, it exposes names and
 * values as byte ranges and allocates nothing per element.
 */
public final class BsonScanner {
    private static final VarHandle INT_VIEW =
            MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle LONG_VIEW =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    static final int OBJECT_ID_BYTES = 12;

    private final byte[] array;
    private final int terminatorOffset;
    private BsonType type = BsonType.END_OF_DOCUMENT;
    private int nameOffset;
    private int valueOffset;
    private int nextOffset;

    /** Starts before the first element of {@code document}. */
    public BsonScanner(Bytes document) {
        array = document.array();
        nextOffset = document.offset() + Integer.BYTES;
        terminatorOffset = document.offset() + document.length() - 1;
    }

    /** Advances to the next element; returns false at the end. */
    public boolean nextElement() {
        if (nextOffset >= terminatorOffset) {
            return false;
        }
        BsonType nextType = BsonType.findByValue(array[nextOffset]);
        if (nextType == null) {
            throw createMalformedError();
        }
        type = nextType;
        nameOffset = nextOffset + 1;
        valueOffset = skipCString(nameOffset);
        long valueLength = computeValueLength();
        if (valueLength > terminatorOffset - valueOffset) {
            throw createMalformedError();
        }
        nextOffset = valueOffset + (int) valueLength;
        return true;
    }

    /** Advances to the next element called {@code asciiName}, which must exist. */
    public BsonScanner seekElement(String asciiName) {
        while (nextElement()) {
            if (hasName(asciiName)) {
                return this;
            }
        }
        throw new SourceException(
                SourceError.SOURCE_REPLY_INVALID, "A reply of the source lacks the field %s.".formatted(asciiName));
    }

    public boolean hasName(String asciiName) {
        return matchesText(nameOffset, valueOffset - 1, asciiName);
    }

    /** Returns whether the value is the string {@code asciiText}. */
    public boolean hasString(String asciiText) {
        return type == BsonType.STRING && matchesText(valueOffset + Integer.BYTES, nextOffset - 1, asciiText);
    }

    public BsonType getType() {
        return type;
    }

    /** Returns a view of the encoded value, which for a document or array is its BSON. */
    public Bytes getValue() {
        return Bytes.wrap(array, valueOffset, nextOffset - valueOffset);
    }

    /** Returns a view of the UTF-8 text of a value that starts with a length-prefixed string. */
    public Bytes getString() {
        return getString(0);
    }

    /** Returns the value, which is a 32-bit or 64-bit integer. */
    public long getInteger() {
        return type == BsonType.INT32 ? getInt(0) : getLong(0);
    }

    /** Returns a scanner over the value, which is a document or an array. */
    public BsonScanner scanChildren() {
        return new BsonScanner(getValue());
    }

    public Bytes getName() {
        return Bytes.wrap(array, nameOffset, valueOffset - 1 - nameOffset);
    }

    Bytes getString(int offsetInValue) {
        return Bytes.wrap(array, valueOffset + offsetInValue + Integer.BYTES, getInt(offsetInValue) - 1);
    }

    int getInt(int offsetInValue) {
        return (int) INT_VIEW.get(array, valueOffset + offsetInValue);
    }

    long getLong(int offsetInValue) {
        return (long) LONG_VIEW.get(array, valueOffset + offsetInValue);
    }

    private long computeValueLength() {
        return switch (type) {
            case NULL, UNDEFINED, MIN_KEY, MAX_KEY -> 0;
            case BOOLEAN -> 1;
            case INT32 -> Integer.BYTES;
            case INT64, DOUBLE, DATE_TIME, TIMESTAMP -> Long.BYTES;
            case OBJECT_ID -> OBJECT_ID_BYTES;
            case DECIMAL128 -> 2 * Long.BYTES;
            case DOCUMENT, ARRAY, JAVASCRIPT_WITH_SCOPE -> getLengthPrefix();
            case STRING, SYMBOL, JAVASCRIPT -> Integer.BYTES + getLengthPrefix();
            case BINARY -> getLengthPrefix() + Integer.BYTES + 1;
            case DB_POINTER -> Integer.BYTES + getLengthPrefix() + OBJECT_ID_BYTES;
            case REGULAR_EXPRESSION -> skipCString(skipCString(valueOffset)) - (long) valueOffset;
            case END_OF_DOCUMENT -> throw createMalformedError();
        };
    }

    private long getLengthPrefix() {
        if (valueOffset + Integer.BYTES > terminatorOffset) {
            throw createMalformedError();
        }
        return Integer.toUnsignedLong(getInt(0));
    }

    private int skipCString(int startOffset) {
        for (int offset = startOffset; offset < terminatorOffset; offset++) {
            if (array[offset] == 0) {
                return offset + 1;
            }
        }
        throw createMalformedError();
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

    private SourceException createMalformedError() {
        return new SourceException(
                SourceError.SOURCE_REPLY_INVALID, "The source sent malformed BSON at offset=%d.".formatted(nextOffset));
    }
}
