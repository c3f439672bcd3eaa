package io.sentinelsync.rules.value;

import static io.sentinelsync.rules.value.SqlValues.toBlob;
import static io.sentinelsync.rules.value.SqlValues.toText;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.sentinelsync.core.Bytes;
import java.util.Base64;
import java.util.HexFormat;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** SQL functions on text and blobs. Positions start at 1 and count UTF-16 code units. */
public final class TextFunctions {
    private static final int MAX_TEXT_LENGTH = 32 << 20;
    private static final Pattern UUID = Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

    private TextFunctions() {}

    public static String concatenateText(Object left, Object right) {
        return checkLength(toText(left) + toText(right));
    }

    public static long getLength(Object value) {
        return value instanceof Bytes blob ? blob.length() : toText(value).length();
    }

    /** A negative {@code start} counts from the end; a negative {@code length} selects the text before the start. */
    public static String extractSubstring(Object value, Object start, @Nullable Object length) {
        String text = toText(value);
        double position = Numbers.toInteger(start).doubleValue();
        double from = position < 0 ? Math.max(0, text.length() + position) : position - 1;
        double to = length == null
                ? Double.POSITIVE_INFINITY
                : from + Numbers.toInteger(length).doubleValue();
        return text.substring(clampIndex(Math.min(from, to), text), clampIndex(Math.max(from, to), text));
    }

    public static long findPosition(Object value, Object substring) {
        if (value instanceof Bytes blob && substring instanceof Bytes sequence) {
            return new String(blob.toArray(), ISO_8859_1).indexOf(new String(sequence.toArray(), ISO_8859_1)) + 1L;
        }
        return toText(value).indexOf(toText(substring)) + 1L;
    }

    public static String encodeHex(@Nullable Object value) {
        return value == null
                ? ""
                : checkLength(
                        HexFormat.of().withUpperCase().formatHex(toBlob(value).toArray()));
    }

    public static String encodeBase64(@Nullable Object value) {
        return value == null
                ? ""
                : checkLength(Base64.getEncoder().encodeToString(toBlob(value).toArray()));
    }

    public static boolean isUuid(String text) {
        return UUID.matcher(text).matches();
    }

    public static Bytes parseUuid(Object value) {
        String text = toText(value);
        if (!isUuid(text)) {
            throw new EvaluationException("the argument of uuid_blob is not a UUID");
        }
        return Bytes.wrap(HexFormat.of().parseHex(text.replace("-", "")));
    }

    private static int clampIndex(double index, String text) {
        return (int) Math.max(0, Math.min(index, text.length()));
    }

    private static String checkLength(String text) {
        if (text.length() > MAX_TEXT_LENGTH) {
            throw new EvaluationException("computed text exceeds the limit of " + MAX_TEXT_LENGTH + " characters");
        }
        return text;
    }
}
