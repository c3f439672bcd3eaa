package io.sentinelsync.rules.value;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.NumberOutput;
import com.google.common.base.Utf8;
import io.sentinelsync.core.Bytes;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * A bounded buffer of UTF-8 JSON. Between {@link #beginEmbeddedJson} and {@link #endEmbeddedJson} the output is escaped
 * a second time, so a nested document becomes a JSON string in one pass. Not thread-safe.
 */
public final class JsonOutput {
    /** Admits a document with 15 MiB of content plus its field names. */
    public static final int MAX_BYTES = (15 << 20) + (256 << 10);

    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long LOW_BITS = 0x0101010101010101L;
    private static final long HIGH_BITS = 0x8080808080808080L;
    private static final int MAX_LONG_LENGTH = 20;

    private byte[] buffer;
    private int size;
    private boolean isEmbedded;

    /** Whether the buffer holds {@linkplain InvalidUtf8 invalid bytes} of a string. */
    private boolean hasInvalidBytes;

    /** Whether markers of invalid bytes are written as escape sequences, so that the text can be stored as UTF-8. */
    private boolean escapesMarkers;

    public JsonOutput() {
        this(64);
    }

    public JsonOutput(int initialCapacity) {
        buffer = new byte[Math.min(initialCapacity, MAX_BYTES)];
    }

    /** Returns the JSON text of a SQL value other than a blob. Distinct strings have distinct texts. */
    public static String formatValue(@Nullable Object value) {
        var output = new JsonOutput();
        output.escapesMarkers = true;
        output.writeValue(value);
        return output.toString();
    }

    /** Writes a SQL value other than a blob. An integral real keeps a fraction, and a non-finite real becomes null. */
    public void writeValue(@Nullable Object value) {
        if (value instanceof String text) {
            writeString(text);
        } else if (value instanceof Long integer) {
            writeLong(integer);
        } else if (value instanceof Double real) {
            writeAscii(Double.isFinite(real) ? Numbers.formatReal(real) : "null");
            if (real == Math.rint(real) && Math.abs(real) < 1e21) {
                writeAscii(".0");
            }
        } else {
            writeAscii(String.valueOf(value));
        }
    }

    public void writeLong(long value) {
        reserveBytes(MAX_LONG_LENGTH);
        size = NumberOutput.outputLong(value, buffer, size);
    }

    public void writeString(String text) {
        writeEscapable('"');
        int start = 0;
        for (int index = 0; index < text.length(); index++) {
            if (!Character.isSurrogate(text.charAt(index))) {
                continue;
            }
            if (Character.isSupplementaryCodePoint(text.codePointAt(index))) {
                index++;
            } else {
                writeContent(text.substring(start, index));
                writeSurrogate(text.charAt(index));
                start = index + 1;
            }
        }
        writeContent(text.substring(start));
        writeEscapable('"');
    }

    /** Returns whether the range is valid UTF-8. */
    public boolean writeString(byte[] utf8, int offset, int length) {
        writeEscapable('"');
        boolean isValid = writeContent(utf8, offset, offset + length) || Utf8.isWellFormed(utf8, offset, length);
        hasInvalidBytes |= !isValid;
        writeEscapable('"');
        return isValid;
    }

    public boolean hasInvalidBytes() {
        return hasInvalidBytes;
    }

    public void beginEmbeddedJson() {
        writeByte('"');
        isEmbedded = true;
    }

    public void endEmbeddedJson() {
        isEmbedded = false;
        writeByte('"');
    }

    /** Ends an object or array in which every member was followed by a comma. */
    public void closeContainer(char bracket) {
        if (buffer[size - 1] == ',') {
            size--;
        }
        writeByte(bracket);
    }

    public void writeByte(char character) {
        reserveBytes(1);
        buffer[size++] = (byte) character;
    }

    public void writeAscii(String text) {
        reserveBytes(text.length());
        for (int i = 0; i < text.length(); i++) {
            buffer[size++] = (byte) text.charAt(i);
        }
    }

    public void writeBytes(byte[] bytes, int offset, int length) {
        reserveBytes(length);
        System.arraycopy(bytes, offset, buffer, size, length);
        size += length;
    }

    /**
     * Returns the content as valid UTF-8, with U+FFFD for each invalid sequence. Valid content is not copied if it fills
     * most of the buffer. No write may follow.
     */
    public Bytes toBytes() {
        if (hasInvalidBytes) {
            byte[] substituted = new String(buffer, 0, size, UTF_8).getBytes(UTF_8);
            size = 0;
            writeBytes(substituted, 0, substituted.length);
        }
        return size >= buffer.length / 3 * 2 ? Bytes.wrap(buffer, 0, size) : Bytes.wrap(Arrays.copyOf(buffer, size));
    }

    /** Returns the content as a SQL value, with a marker for each invalid byte. */
    @Override
    public String toString() {
        return hasInvalidBytes ? InvalidUtf8.decodeText(buffer, 0, size) : new String(buffer, 0, size, UTF_8);
    }

    /** UTF-8 cannot encode an unpaired surrogate, and a replacement would make distinct values equal. */
    private void writeSurrogate(char surrogate) {
        if (InvalidUtf8.isMarker(surrogate) && !escapesMarkers) {
            hasInvalidBytes = true;
            writeBytes(new byte[] {InvalidUtf8.toByte(surrogate)}, 0, 1);
        } else {
            writeEscapeSequence(surrogate);
        }
    }

    private void writeContent(String text) {
        byte[] utf8 = text.getBytes(UTF_8);
        writeContent(utf8, 0, utf8.length);
    }

    /** Writes the escaped range, and returns whether it is ASCII. */
    private boolean writeContent(byte[] utf8, int start, int end) {
        int index = copyPlainWords(utf8, start, end);
        return index == end || writeEscapedContent(utf8, index, end);
    }

    /**
     * Copies word by word up to the first escaped or non-ASCII byte, and returns the index reached. The last
     * word may extend past {@code end}, so a short string takes no per-byte loop; later writes replace the excess.
     */
    private int copyPlainWords(byte[] utf8, int start, int end) {
        byte[] target = buffer;
        int distance = size - start;
        if (end > utf8.length - Long.BYTES || end + distance > target.length - Long.BYTES) {
            return start;
        }
        int index = start;
        for (; index < end; index += Long.BYTES) {
            long word = (long) WORDS.get(utf8, index);
            WORDS.set(target, index + distance, word);
            long specialBytes = findEscapedBytes(word) | (word & HIGH_BITS);
            if (specialBytes != 0) {
                index += Long.numberOfTrailingZeros(specialBytes) / Byte.SIZE;
                break;
            }
        }
        index = Math.min(index, end);
        size = index + distance;
        return index;
    }

    private boolean writeEscapedContent(byte[] utf8, int start, int end) {
        long seenBits = 0;
        int unwrittenStart = start;
        int index = start;
        while (index < end) {
            if (end - index >= Long.BYTES) {
                long word = (long) WORDS.get(utf8, index);
                if (findEscapedBytes(word) == 0) {
                    seenBits |= word;
                    index += Long.BYTES;
                    continue;
                }
            }
            byte current = utf8[index++];
            seenBits |= current;
            if (current == '"' || current == '\\' || (current >= 0 && current < ' ')) {
                writeBytes(utf8, unwrittenStart, index - 1 - unwrittenStart);
                writeEscapeSequence((char) current);
                unwrittenStart = index;
            }
        }
        writeBytes(utf8, unwrittenStart, end - unwrittenStart);
        return (seenBits & HIGH_BITS) == 0;
    }

    /** Returns a word whose lowest set bit is in the first byte that needs an escape, or zero if none does. */
    private static long findEscapedBytes(long word) {
        long controls = word - LOW_BITS * ' ';
        long quotes = (word ^ (LOW_BITS * '"')) - LOW_BITS;
        long backslashes = (word ^ (LOW_BITS * '\\')) - LOW_BITS;
        return (controls | quotes | backslashes) & ~word & HIGH_BITS;
    }

    private void writeEscapeSequence(char character) {
        writeEscapable('\\');
        switch (character) {
            case '"', '\\' -> writeEscapable(character);
            case '\b' -> writeByte('b');
            case '\f' -> writeByte('f');
            case '\n' -> writeByte('n');
            case '\r' -> writeByte('r');
            case '\t' -> writeByte('t');
            default -> writeAscii("u" + HexFormat.of().toHexDigits(character));
        }
    }

    private void writeEscapable(char character) {
        if (isEmbedded) {
            writeByte('\\');
        }
        writeByte(character);
    }

    private void reserveBytes(int byteCount) {
        if (byteCount > buffer.length - size) {
            growBuffer(byteCount);
        }
    }

    private void growBuffer(int byteCount) {
        if (byteCount > MAX_BYTES - size) {
            throw new EvaluationException("the JSON form exceeds the size limit of " + MAX_BYTES + " bytes");
        }
        int requiredCapacity = size + byteCount;
        buffer = Arrays.copyOf(buffer, Math.min(MAX_BYTES, requiredCapacity + requiredCapacity / 3));
    }
}
