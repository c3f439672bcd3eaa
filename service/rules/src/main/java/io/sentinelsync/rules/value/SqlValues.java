package io.sentinelsync.rules.value;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sentinelsync.core.Bytes;
import java.io.ByteArrayOutputStream;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Comparison and conversion of SQL values. A value is null, an integer ({@code Long}, or {@code BigInteger} outside its
 * range), a real ({@code Double}), text ({@code String}) or a blob ({@code Bytes}).
 */
public final class SqlValues {
    public static final Long TRUE = 1L;
    public static final Long FALSE = 0L;

    private static final Pattern NONZERO_INTEGER_PREFIX = Pattern.compile("\\s*+[+-]?(0[xX]0*+[1-9a-fA-F]|0*+[1-9])");

    private static final Pattern UNPAIRED_SURROGATE = Pattern.compile("\\p{Cs}");

    private SqlValues() {}

    public static Long fromBoolean(boolean value) {
        return value ? TRUE : FALSE;
    }

    public static boolean isTrue(@Nullable Object value) {
        if (value instanceof Long integer) {
            return integer != 0;
        }
        if (value instanceof Number number) {
            return Math.abs(number.doubleValue()) > 0;
        }
        return value instanceof String text
                && NONZERO_INTEGER_PREFIX.matcher(text).lookingAt();
    }

    /** Orders numbers before text and text before blobs, with no conversion between them. */
    public static int compare(Object left, Object right) {
        if (left instanceof Number leftNumber) {
            return right instanceof Number rightNumber ? Numbers.compare(leftNumber, rightNumber) : -1;
        }
        if (right instanceof Number) {
            return 1;
        }
        if (left instanceof String leftText) {
            return right instanceof String rightText ? leftText.compareTo(rightText) : -1;
        }
        if (right instanceof String) {
            return 1;
        }
        throw new EvaluationException("two blobs cannot be compared; compare their hex() values");
    }

    public static String getTypeName(@Nullable Object value) {
        if (value == null) {
            return "null";
        }
        if (value instanceof Number) {
            return value instanceof Double ? "real" : "integer";
        }
        return value instanceof String ? "text" : "blob";
    }

    public static String toText(Object value) {
        if (value instanceof Double real) {
            return Numbers.formatReal(real);
        }
        return value instanceof Bytes blob ? blob.toUtf8() : value.toString();
    }

    /** Returns the original bytes of text with {@linkplain InvalidUtf8 invalid UTF-8}, so that hex() merges no keys. */
    public static Bytes toBlob(Object value) {
        if (value instanceof Bytes blob) {
            return blob;
        }
        String text = toText(value);
        var bytes = new ByteArrayOutputStream(text.length());
        Matcher surrogates = UNPAIRED_SURROGATE.matcher(text);
        int start = 0;
        for (; surrogates.find(); start = surrogates.end()) {
            char surrogate = text.charAt(surrogates.start());
            bytes.writeBytes(text.substring(start, surrogates.start()).getBytes(UTF_8));
            bytes.writeBytes(
                    InvalidUtf8.isMarker(surrogate)
                            ? new byte[] {InvalidUtf8.toByte(surrogate)}
                            : "\uFFFD".getBytes(UTF_8));
        }
        bytes.writeBytes(text.substring(start).getBytes(UTF_8));
        return Bytes.wrap(bytes.toByteArray());
    }
}
