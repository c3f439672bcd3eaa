package io.sentinelsync.core;

import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.exc.ValueInstantiationException;
import java.io.IOException;
import java.util.stream.Collectors;

/** Describes why JSON that a user sent cannot be decoded. Jackson's own messages name Java classes. */
public final class JsonFailures {
    private JsonFailures() {}

    /** Returns the end of a sentence that names the field and, where they can be listed, the valid alternatives. */
    public static String describeFailure(IOException failure) {
        if (failure instanceof UnrecognizedPropertyException unknown) {
            return "the field %s is unknown. The valid fields are %s."
                    .formatted(
                            formatField(unknown),
                            unknown.getKnownPropertyIds().stream()
                                    .map(Object::toString)
                                    .sorted()
                                    .collect(Collectors.joining(", ")));
        }
        if (failure instanceof ValueInstantiationException) {
            return failure.getCause() instanceof IllegalArgumentException
                            || failure.getCause() instanceof ServiceException
                    ? String.valueOf(failure.getCause().getMessage())
                    : "a required field is missing.";
        }
        if (failure instanceof MismatchedInputException mismatch
                && !mismatch.getPath().isEmpty()) {
            Class<?> type = mismatch.getTargetType();
            return type != null && type.isEnum()
                    ? "the field %s must be one of %s."
                            .formatted(
                                    formatField(mismatch),
                                    Json.encode(type.getEnumConstants()).toUtf8())
                    : "the field %s has a value of the wrong type or format.".formatted(formatField(mismatch));
        }
        if (failure instanceof JsonParseException syntax) {
            return "it is not JSON at line=%d, column=%d."
                    .formatted(
                            syntax.getLocation().getLineNr(),
                            syntax.getLocation().getColumnNr());
        }
        return failure instanceof JsonMappingException mapping
                        && !mapping.getPath().isEmpty()
                ? "the field %s has an invalid value.".formatted(formatField(mapping))
                : "expected a JSON object.";
    }

    private static String formatField(JsonMappingException failure) {
        return failure.getPath().stream()
                .map(step -> step.getFieldName() == null ? String.valueOf(step.getIndex()) : step.getFieldName())
                .collect(Collectors.joining(".", "\"", "\""));
    }
}
