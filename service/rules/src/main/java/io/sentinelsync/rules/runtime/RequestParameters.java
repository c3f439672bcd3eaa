package io.sentinelsync.rules.runtime;

import com.fasterxml.jackson.databind.JsonNode;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.rules.RulesError;
import io.sentinelsync.rules.plan.Expr;
import io.sentinelsync.rules.value.EvaluationException;
import io.sentinelsync.rules.value.InvalidUtf8;
import io.sentinelsync.rules.value.JsonFunctions;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The JSON objects that the expressions of one subscription can read. Not thread-safe.
 *
 * @param valueCounter receives the character count of each evaluated value, and throws once the work exceeds a limit
 */
record RequestParameters(LazyObject auth, LazyObject connection, LazyObject subscription, IntConsumer valueCounter) {
    @Nullable
    Object getValue(Expr.Parameter parameter) {
        LazyObject object = switch (parameter.kind()) {
            case AUTH -> auth;
            case CONNECTION -> connection;
            case SUBSCRIPTION -> subscription;
        };
        if (object.root == null) {
            valueCounter.accept(object.json.length());
        }
        Object value = object.getValue(parameter);
        if (value instanceof String text) {
            valueCounter.accept(text.length());
            if (InvalidUtf8.hasMarker(text)) {
                // A JSON escape sequence in the request would otherwise select the rows of a key with invalid UTF-8.
                throw new EvaluationException("a parameter has an unpaired surrogate");
            }
        }
        return value;
    }

    /** A JSON object that is parsed on first use. */
    static final class LazyObject {
        private final String json;
        private @Nullable JsonNode root;

        LazyObject(String json) {
            this.json = json;
        }

        private @Nullable Object getValue(Expr.Parameter parameter) {
            if (root == null) {
                root = JsonFunctions.tryParseJson(json);
            }
            if (!root.isObject() && !root.isNull()) {
                throw new ServiceException(
                        RulesError.INVALID_PARAMETERS,
                        "The %s parameters of the request are not a JSON object.".formatted(parameter.kind()));
            }
            return parameter.path().isEmpty()
                    ? json
                    : JsonFunctions.toSqlValue(JsonFunctions.findNode(root, parameter.path()));
        }
    }
}
