package io.sentinelsync.gateway.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.rules.RequestContext;
import io.sentinelsync.rules.Subscription;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import org.bson.RawBsonDocument;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Mutates valid messages. A parser must accept the result or refuse it with a coded error, and never fail otherwise. */
class ParserFuzzTest {
    private static final String REQUEST = """
            {"client_id": "c", "buckets": [{"name": "b", "after": "7"}], "parameters": {"a": [1, 2.5, null, true]},
             "streams": {"include_defaults": false,
                         "subscriptions": [{"stream": "s", "parameters": {"k": "v"}, "override_priority": 1}]}}
            """;

    @Test
    void parsesJsonAndBsonToTheSameRequest() {
        var expected = new StreamRequest(
                "c",
                Map.of("b", 7L),
                new RequestContext(
                        "{}", "{\"a\":[1,2.5,null,true]}", false, List.of(new Subscription("s", "{\"k\":\"v\"}", 1))));

        assertThat(RequestParser.parseStreamRequest(RequestParser.parseJson(REQUEST.getBytes(UTF_8)), "{}"))
                .isEqualTo(expected);
        assertThat(RequestParser.parseStreamRequest(RequestParser.parseBson(encodeBson(REQUEST)), "{}"))
                .isEqualTo(expected);
    }

    @Test
    void refusesDeeplyNestedBson() {
        byte[] document = encodeBson("{\"a\":".repeat(50) + "1" + "}".repeat(50));

        assertThatThrownBy(() -> RequestParser.parseBson(document))
                .isInstanceOf(ServiceException.class)
                .hasMessageContaining("nesting depth");
    }

    @Test
    void handlesMutatedRequests() {
        fuzzParser(
                REQUEST.getBytes(UTF_8),
                input -> RequestParser.parseStreamRequest(RequestParser.parseJson(input), "{}"));
        fuzzParser(
                encodeBson(REQUEST), input -> RequestParser.parseStreamRequest(RequestParser.parseBson(input), "{}"));
    }

    @Test
    void handlesMutatedRSocketFrames() {
        fuzzParser(
                HexFormat.of().parseHex("0000000005000001000000004e2000015f90016101620000027b7d7b7d"),
                input -> RSocketFrame.parse(Bytes.wrap(input)).parseSetup());
        fuzzParser(
                HexFormat.of().parseHex("0000000119000000000a0000027b7d7b7d"),
                input -> RSocketFrame.parse(Bytes.wrap(input)).parseDemand());
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "gzip, deflate, br, zstd|GZIP",
                "gzip;q=0.5, ZSTD|ZSTD",
                "gzip;q=0|IDENTITY",
                "gzip;q=NaN,;;,zstd;q=|IDENTITY",
                "br|IDENTITY"
            })
    void selectsCompressionByQuality(String header, Compression expected) {
        assertThat(ContentNegotiation.selectCompression(header)).isEqualTo(expected);
        var random = new Random(1);
        for (int iteration = 0; iteration < 5_000; iteration++) {
            assertThat(ContentNegotiation.selectCompression(
                            new String(mutateBytes(header.getBytes(UTF_8), random), UTF_8)))
                    .isNotNull();
        }
    }

    static byte[] encodeBson(String json) {
        return ByteBufUtil.getBytes(Unpooled.wrappedBuffer(
                RawBsonDocument.parse(json).getByteBuffer().asNIO()));
    }

    private static void fuzzParser(byte[] validInput, Consumer<byte[]> parser) {
        parser.accept(validInput);
        var random = new Random(1);
        int iterationCount = 30_000;
        int refusedCount = 0;
        for (int iteration = 0; iteration < iterationCount; iteration++) {
            try {
                parser.accept(mutateBytes(validInput, random));
            } catch (ServiceException e) {
                refusedCount++;
            }
        }
        assertThat(refusedCount).isStrictlyBetween(0, iterationCount);
    }

    private static byte[] mutateBytes(byte[] input, Random random) {
        byte[] mutated = input.clone();
        for (int remaining = 1 + random.nextInt(3); remaining > 0; remaining--) {
            mutated[random.nextInt(input.length)] =
                    random.nextBoolean() ? (byte) random.nextInt() : input[random.nextInt(input.length)];
        }
        return random.nextInt(5) == 0 ? Arrays.copyOf(mutated, random.nextInt(input.length + 8)) : mutated;
    }
}
