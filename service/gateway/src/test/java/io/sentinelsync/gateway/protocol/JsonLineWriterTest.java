package io.sentinelsync.gateway.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Json;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class JsonLineWriterTest {
    /** All of Latin-1 yields each ASCII byte and each UTF-8 continuation byte. */
    private static final int[] CODE_POINTS = IntStream.concat(
                    IntStream.range(0, 0x100), IntStream.of(0x71C, 0x2028, 0xFFFD, 0x1F600))
            .toArray();

    @Test
    void escapesEachCharacterAtEachOffset() {
        for (int codePoint : CODE_POINTS) {
            for (int offset = 0; offset < 20; offset++) {
                assertRoundTrip("#".repeat(offset) + Character.toString(codePoint) + "]".repeat(19 - offset));
            }
        }
    }

    @Test
    void escapesRandomText() {
        var random = new Random(1);
        for (int count = 0; count < 20_000; count++) {
            int[] codePoints = random.ints(random.nextInt(40), 0, CODE_POINTS.length)
                    .map(index -> CODE_POINTS[index])
                    .toArray();
            assertRoundTrip(new String(codePoints, 0, codePoints.length));
        }
    }

    /** The text is a view between quotes, and the line follows other output, so that a wrong bound changes the result. */
    private static void assertRoundTrip(String text) {
        Bytes quoted = Bytes.fromUtf8('"' + text + '"');
        Bytes line = Encoding.NDJSON.encodeLine(
                "text",
                writer -> writer.writeUtf8(quoted.slice(1, quoted.length() - 2)),
                new BinaryWriter(1).writeByte('x'));

        assertThat(Json.decode(line, JsonNode.class).get("text").textValue()).isEqualTo(text);
        assertThat(line.toUtf8()).endsWith("}\n").containsOnlyOnce("\n");
    }
}
