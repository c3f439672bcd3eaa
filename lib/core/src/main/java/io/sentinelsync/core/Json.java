package io.sentinelsync.core;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.datatype.jsr310.JavaTimeModule;
import java.io.IOException;
import java.io.UncheckedIOException;

/** The JSON form of records. Unknown properties are ignored, so a later release can add fields. */
public final class Json {
    public static final ObjectMapper MAPPER = JsonMapper.builder()
            .addModule(new JavaTimeModule())
            .disable(SerializationFeature.WRITE_DATES_AS_TIMESTAMPS)
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .build();

    private Json() {}

    public static Bytes encode(Object value) {
        try {
            return Bytes.wrap(MAPPER.writeValueAsBytes(value));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static <T> T decode(Bytes json, Class<T> type) {
        try {
            return MAPPER.readValue(json.array(), json.offset(), json.length(), type);
        } catch (IOException e) {
            throw new ServiceException(
                    CoreError.MALFORMED_DATA,
                    "Invalid JSON for %s: %s".formatted(type.getSimpleName(), e.getMessage()),
                    e);
        }
    }
}
