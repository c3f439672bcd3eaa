package io.sentinelsync.rules.runtime;

import com.google.common.base.Splitter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.CoreError;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.rules.value.EvaluationException;
import io.sentinelsync.rules.value.InvalidUtf8;
import io.sentinelsync.rules.value.JsonFunctions;
import io.sentinelsync.rules.value.JsonOutput;
import io.sentinelsync.rules.value.Numbers;
import io.sentinelsync.rules.value.SqlValues;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The stored forms of parameter values. A value is canonical JSON, so two values are equal exactly if their text is. A
 * lookup row is a format version followed by its values, one per line.
 */
final class ParameterEncoding {
    private static final String LOOKUP_FORMAT_VERSION = "1";
    private static final int MAX_TEXT_LENGTH = 1024;
    private static final Splitter LINE_SPLITTER = Splitter.on('\n');

    private ParameterEncoding() {}

    /** Returns null for a value that matches nothing: NULL, a blob or a non-finite real. */
    static @Nullable String encodeValue(@Nullable Object value) {
        if (value instanceof String text) {
            if (text.length() > MAX_TEXT_LENGTH) {
                throw new EvaluationException("a bucket parameter of %d characters exceeds the limit of %d"
                        .formatted(text.length(), MAX_TEXT_LENGTH));
            }
            return JsonOutput.formatValue(text);
        }
        if (value instanceof Double real) {
            return Double.isFinite(real) ? SqlValues.toText(Numbers.narrowReal(real)) : null;
        }
        return value instanceof Number ? value.toString() : null;
    }

    /** Returns whether a result of {@link #encodeValue} is text with a marker of {@link InvalidUtf8}. */
    static boolean hasMarker(String encoded) {
        return encoded.indexOf('\\') >= 0
                && InvalidUtf8.hasMarker(JsonFunctions.tryParseJson(encoded).asText());
    }

    static String formatBucketName(String prefix, List<String> values) {
        return prefix + '[' + (values.size() == 1 ? values.get(0) : String.join(",", values)) + ']';
    }

    static Bytes encodeLookupRow(List<String> values) {
        var text = new StringBuilder(LOOKUP_FORMAT_VERSION);
        values.forEach(value -> text.append('\n').append(value));
        return Bytes.fromUtf8(text.toString());
    }

    static List<String> decodeLookupRow(Bytes row) {
        List<String> lines = LINE_SPLITTER.splitToList(row.toUtf8());
        if (!lines.get(0).equals(LOOKUP_FORMAT_VERSION)) {
            throw new ServiceException(
                    CoreError.UNKNOWN_FORMAT_VERSION,
                    "A lookup row has formatVersion=%s, but this release reads %s. Upgrade this node."
                            .formatted(lines.get(0), LOOKUP_FORMAT_VERSION));
        }
        return lines.subList(1, lines.size());
    }
}
