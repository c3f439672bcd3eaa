package io.sentinelsync.rules.value;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;

/**
 * Represents the bytes of a BSON string that are not valid UTF-8. In a SQL value each such byte is a <em>marker</em>: one
 * unpaired high surrogate, which no valid UTF-8 decodes to.
 *
 * <p>Invariant: strings with different bytes are different SQL values. So comparisons, bucket parameters and lookups never
 * merge two keys. Only {@link JsonOutput#toBytes}, which ends the encoding of a row, substitutes U+FFFD.
 */
public final class InvalidUtf8 {
    /** The characters that start with these 256 surrogates are unassigned, so substring() of real text yields no marker. */
    private static final char FIRST_MARKER = 0xD900;

    private InvalidUtf8() {}

    /** Decodes UTF-8, with a marker for each invalid byte. */
    public static String decodeText(byte[] bytes, int offset, int length) {
        if (Utf8.isWellFormed(bytes, offset, length)) {
            return new String(bytes, offset, length, UTF_8);
        }
        CharsetDecoder decoder = UTF_8.newDecoder();
        ByteBuffer input = ByteBuffer.wrap(bytes, offset, length);
        CharBuffer text = CharBuffer.allocate(length);
        while (decoder.decode(input, text, true).isError()) {
            text.put((char) (FIRST_MARKER + Byte.toUnsignedInt(input.get())));
        }
        return text.flip().toString();
    }

    public static boolean hasMarker(String text) {
        for (int index = 0; index < text.length(); index++) {
            if (isMarker(text.codePointAt(index))) {
                return true;
            }
        }
        return false;
    }

    /** An ASCII byte is never invalid, so no marker stands for one. */
    static boolean isMarker(int codePoint) {
        return codePoint >= FIRST_MARKER + 0x80 && codePoint <= FIRST_MARKER + 0xFF;
    }

    static byte toByte(int marker) {
        return (byte) (marker - FIRST_MARKER);
    }
}
