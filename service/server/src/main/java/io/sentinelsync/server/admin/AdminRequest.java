package io.sentinelsync.server.admin;

import com.fasterxml.jackson.databind.DeserializationFeature;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.CoreError;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.JsonFailures;
import io.sentinelsync.core.ServiceException;
import java.io.IOException;
import java.util.Map;

/**
 * A request, which is authenticated unless its route is public.
 *
 * @param parameters the route's path variables and the query parameters, decoded
 */
public record AdminRequest(Map<String, String> parameters, Bytes body, boolean isAuthenticated) {
    public String getParameter(String name) {
        String value = parameters.get(name);
        if (value == null) {
            throw new ServiceException(CoreError.INVALID_ARGUMENT, "The parameter %s is required.".formatted(name));
        }
        return value;
    }

    /** Decodes the JSON body and refuses unknown properties, and fractions in integer fields. */
    public <T> T decodeBody(Class<T> type) {
        try {
            T value = Json.MAPPER
                    .readerFor(type)
                    .with(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
                    .without(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
                    .readValue(body.toArray());
            if (value == null) {
                throw new ServiceException(CoreError.INVALID_ARGUMENT, "The request body is null.");
            }
            return value;
        } catch (IOException e) {
            throw new ServiceException(
                    CoreError.INVALID_ARGUMENT, "The request body is invalid: " + JsonFailures.describeFailure(e), e);
        }
    }
}
