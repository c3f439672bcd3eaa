package io.sentinelsync.simulator;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.base.Splitter;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;

/**
 * Generates the JSON text of an order's line items. As in real documents, field names and enumerated values repeat across
 * rows, while IDs, times and amounts do not. One row therefore compresses poorly alone, and well with a dictionary.
 */
final class JsonRecords {
    private static final List<String> STATUSES = splitWords("ordered reserved shipped installed returned cancelled");
    private static final List<String> UNITS = splitWords("piece meter liter hour");
    private static final List<String> WORDS = splitWords("""
            the a of on at and with after before during replace inspect tighten clean calibrate measure report \
            valve pump filter cable sensor meter panel gasket bearing motor fuse relay pipe seal housing bracket \
            leak noise pressure voltage corrosion vibration temperature access customer basement roof north south \
            left right upper lower main spare damaged worn loose blocked missing urgent approved pending""");

    private JsonRecords() {}

    static byte[] generateBytes(long seed, int length) {
        var random = new SplittableRandom(seed);
        var text = new StringBuilder(length + 512);
        while (text.length() < length) {
            text.append(String.format(
                    Locale.ROOT,
                    """
                    {"itemId":"%08x","partNumber":"P-%04d","status":"%s","quantity":%d,"unit":"%s",\
                    "unitPrice":%d.%02d,"taxable":%b,"updatedAt":"%s","description":"%s"},""",
                    random.nextInt(),
                    random.nextInt(10_000),
                    selectWord(STATUSES, random),
                    1 + random.nextInt(12),
                    selectWord(UNITS, random),
                    random.nextInt(500),
                    random.nextInt(100),
                    random.nextBoolean(),
                    Instant.ofEpochSecond(1_750_000_000L + random.nextInt(1 << 25)),
                    generateSentence(random)));
        }
        return Arrays.copyOf(text.toString().getBytes(US_ASCII), length);
    }

    private static String generateSentence(SplittableRandom random) {
        var sentence = new StringBuilder(selectWord(WORDS, random));
        for (int remaining = 2 + random.nextInt(12); remaining > 0; remaining--) {
            sentence.append(' ').append(selectWord(WORDS, random));
        }
        return sentence.toString();
    }

    private static String selectWord(List<String> words, SplittableRandom random) {
        return words.get(random.nextInt(words.size()));
    }

    private static List<String> splitWords(String text) {
        return Splitter.on(' ').splitToList(text);
    }
}
