package io.sentinelsync.gateway.protocol;

import com.google.common.base.Splitter;
import com.google.common.primitives.Doubles;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;

/** Chooses a stream's encoding and compression from the request's headers. */
public final class ContentNegotiation {
    private static final Splitter ELEMENTS = Splitter.on(',');
    private static final Splitter PARAMETERS = Splitter.on(';').trimResults();

    private ContentNegotiation() {}

    public static Encoding selectEncoding(String accept) {
        return selectBest(accept, Encoding.values(), Encoding::getMediaType, Encoding.NDJSON);
    }

    public static Compression selectCompression(String acceptEncoding) {
        return selectBest(acceptEncoding, Compression.values(), Compression::getToken, Compression.IDENTITY);
    }

    /** Returns the first of the options that {@code header} names with the highest positive quality. */
    private static <T> T selectBest(String header, T[] options, Function<T, String> getName, T fallback) {
        Map<String, Double> qualities = parseQualities(header);
        T best = fallback;
        double bestQuality = 0;
        for (T option : options) {
            double quality = qualities.getOrDefault(getName.apply(option), 0.0);
            if (quality > bestQuality) {
                best = option;
                bestQuality = quality;
            }
        }
        return best;
    }

    private static Map<String, Double> parseQualities(String header) {
        Map<String, Double> qualities = new HashMap<>();
        for (String element : ELEMENTS.split(header.toLowerCase(Locale.ROOT))) {
            List<String> parts = PARAMETERS.splitToList(element);
            double quality = 1;
            for (String part : parts) {
                if (part.startsWith("q=")) {
                    quality = Objects.requireNonNullElse(Doubles.tryParse(part.substring(2)), 0.0);
                }
            }
            qualities.put(parts.get(0), quality);
        }
        return qualities;
    }
}
