package io.sentinelsync.gateway.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Collections;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RequestSizeTest {
    private static final String NESTED_ARRAYS =
            String.join(",", Collections.nCopies(20_000, "[".repeat(10) + "]".repeat(10)));

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesRequestWithTooManyValues(boolean isBson) {
        assertThatThrownBy(() -> parseRequest("{\"unknown\": [%s]}".formatted(NESTED_ARRAYS), isBson))
                .hasMessageContaining("count");
        assertThatThrownBy(() -> parseRequest("{\"parameters\": {\"a\": \"[%s]\"}}".formatted(NESTED_ARRAYS), isBson))
                .hasMessageContaining("JSON text in strings");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void acceptsRequestAtLimitsOfBucketsAndSubscriptions(boolean isBson) {
        StreamRequest request = parseRequest(
                "{\"buckets\": [%s], \"streams\": {\"subscriptions\": [%s]}}"
                        .formatted(
                                joinElements("{\"name\": \"b%d\", \"after\": \"7\"}"),
                                joinElements(
                                        "{\"stream\": \"s\", \"parameters\": {\"a\": %d, \"b\": 1}, \"override_priority\": null}")),
                isBson);

        assertThat(request.positions()).hasSize(10_000);
        assertThat(request.context().subscriptions()).hasSize(10_000);
    }

    private static String joinElements(String template) {
        return IntStream.range(0, 10_000).mapToObj(template::formatted).collect(Collectors.joining(","));
    }

    private static StreamRequest parseRequest(String json, boolean isBson) {
        JsonNode body = isBson
                ? RequestParser.parseBson(ParserFuzzTest.encodeBson(json))
                : RequestParser.parseJson(json.getBytes(UTF_8));
        return RequestParser.parseStreamRequest(body, "{}");
    }
}
