package io.sentinelsync.server.config;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.primitives.Primitives;
import io.sentinelsync.control.ServerError;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.ServiceException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.text.StringSubstitutor;
import org.apache.commons.text.similarity.LevenshteinDistance;
import org.jspecify.annotations.Nullable;

/** One YAML mapping. It records which keys were read, so that every other key can be reported as unknown. */
final class ConfigSection {
    private static final int MAX_TYPO_DISTANCE = 2;

    private final String fileName;
    private final String prefix;
    private final Map<?, ?> values;
    private final Map<String, String> environment;
    private final Set<String> knownKeys = new LinkedHashSet<>();
    private final Map<String, Object> defaultsByPath = new HashMap<>();
    private final List<ConfigSection> children = new ArrayList<>();

    private ConfigSection(String fileName, String prefix, @Nullable Object mapping, Map<String, String> environment) {
        this.fileName = fileName;
        this.prefix = prefix;
        this.environment = environment;
        this.values = mapping instanceof Map<?, ?> map ? map : new HashMap<>();
        if (mapping != null && !(mapping instanceof Map)) {
            throw createError("", "Expected a mapping of keys to values.");
        }
    }

    static ConfigSection createRoot(String fileName, @Nullable Object document, Map<String, String> environment) {
        return new ConfigSection(fileName, "", document, environment);
    }

    boolean isEmpty() {
        return values.isEmpty();
    }

    ConfigSection getSection(String key) {
        return addChild(key, getRawValue(key));
    }

    List<ConfigSection> getSections(String key) {
        List<?> elements = getRawList(key);
        return IntStream.range(0, elements.size())
                .mapToObj(index -> addChild(key + "[" + index + "]", elements.get(index)))
                .toList();
    }

    <T> Optional<T> findValue(String key, Class<T> type) {
        return Optional.ofNullable(getRawValue(key)).map(value -> convertScalar(key, value, type));
    }

    <T> T getValue(String key, Class<T> type) {
        return findValue(key, type).orElseThrow(() -> createMissingKeyError(key));
    }

    @SuppressWarnings("unchecked") // The parser is that of the class of defaultValue.
    <T> T getOrDefault(String key, T defaultValue) {
        defaultsByPath.put(prefix + key, defaultValue);
        return findValue(key, (Class<T>) Primitives.unwrap(defaultValue.getClass()))
                .orElse(defaultValue);
    }

    /** Returns the paths of the keys that have been read. */
    Stream<String> listKnownPaths() {
        return Stream.concat(
                knownKeys.stream().map(key -> prefix + key), children.stream().flatMap(ConfigSection::listKnownPaths));
    }

    /** Returns the default that {@link #getOrDefault} was given for the key at {@code path}. */
    Optional<Object> findDefault(String path) {
        return Optional.ofNullable(defaultsByPath.get(path))
                .or(() -> children.stream()
                        .flatMap(child -> child.findDefault(path).stream())
                        .findFirst());
    }

    /** Reports that one of {@code keys} is required, or the unknown key that probably misspells it. */
    ServiceException createMissingKeyError(String... keys) {
        return listUnknownKeys()
                .filter(unknown ->
                        Arrays.stream(keys).anyMatch(key -> computeDistance(unknown, key) <= MAX_TYPO_DISTANCE))
                .findFirst()
                .map(this::createUnknownKeyError)
                .orElseGet(() -> createError(String.join(" or ", keys), "This key is required."));
    }

    <T> List<T> getValues(String key, Class<T> type) {
        return getRawList(key).stream()
                .map(element -> convertScalar(key, element, type))
                .toList();
    }

    /** Returns each element as JSON text. An element is a mapping, or a string that already is JSON. */
    List<String> getJsonValues(String key) {
        return getRawList(key).stream()
                .map(element -> element instanceof Map<?, ?> map
                        ? Json.encode(Maps.transformValues(
                                        map,
                                        value -> value instanceof String
                                                ? convertScalar(key, value, String.class)
                                                : value))
                                .toUtf8()
                        : convertScalar(key, element, String.class))
                .toList();
    }

    /** Runs {@code constructor}, and reports a value that it refuses with this section's path. */
    <T> T createSettings(Supplier<T> constructor) {
        try {
            return constructor.get();
        } catch (IllegalArgumentException | ServiceException e) {
            throw ServiceException.hasCode(e, ServerError.INVALID_CONFIG)
                    ? e
                    : createError("", String.valueOf(e.getMessage()));
        }
    }

    /** Runs {@code check} on each element of the list {@code key}, and reports its failure with the element's path. */
    <T> void checkValues(String key, List<T> elements, Consumer<T> check) {
        for (int index = 0; index < elements.size(); index++) {
            try {
                check.accept(elements.get(index));
            } catch (ServiceException e) {
                throw createError(key + "[" + index + "]", String.valueOf(e.getMessage()));
            }
        }
    }

    /** Refuses a key of this mapping that is not in {@code knownKeys}. */
    void checkOwnKeys() {
        listUnknownKeys().findFirst().ifPresent(key -> {
            throw createUnknownKeyError(key);
        });
    }

    void checkAllKeys() {
        checkOwnKeys();
        children.forEach(ConfigSection::checkAllKeys);
    }

    ServiceException createError(String key, String message) {
        String path = CharMatcher.is('.').trimTrailingFrom(prefix + key);
        return new ServiceException(
                ServerError.INVALID_CONFIG, "%s: %s%s".formatted(fileName, path.isEmpty() ? "" : path + ": ", message));
    }

    private <T> T convertScalar(String key, @Nullable Object value, Class<T> type) {
        if (value == null || value instanceof Map || value instanceof List) {
            throw createError(key, "Expected a single value.");
        }
        try {
            return ConfigValues.parseValue(substituteVariables(value.toString()), type);
        } catch (IllegalArgumentException | ArithmeticException e) {
            throw createError(key, String.valueOf(e.getMessage()));
        }
    }

    private String substituteVariables(String text) {
        List<String> names = new ArrayList<>();
        try {
            return new StringSubstitutor(name -> {
                        names.add(name);
                        return environment.get(name);
                    })
                    .setEnableUndefinedVariableException(true)
                    .setDisableSubstitutionInValues(true)
                    .replace(text);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(
                    "The environment variable %s is not set.".formatted(Iterables.getLast(names)), e);
        }
    }

    private @Nullable Object getRawValue(String key) {
        knownKeys.add(key);
        return values.get(key);
    }

    private List<?> getRawList(String key) {
        if (requireNonNullElse(getRawValue(key), List.of()) instanceof List<?> list) {
            return list;
        }
        throw createError(key, "Expected a list.");
    }

    private ConfigSection addChild(String key, @Nullable Object mapping) {
        var child = new ConfigSection(fileName, prefix + key + ".", mapping, environment);
        children.add(child);
        return child;
    }

    private Stream<String> listUnknownKeys() {
        return values.keySet().stream().map(String::valueOf).filter(key -> !knownKeys.contains(key));
    }

    private ServiceException createUnknownKeyError(String key) {
        String nearest = Collections.min(knownKeys, Comparator.comparingInt(known -> computeDistance(key, known)));
        return createError(key, "Unknown key. Did you mean \"%s\"?".formatted(nearest));
    }

    private static int computeDistance(String first, String second) {
        // An abbreviation, such as data_dir for data_directory, counts as one edit.
        return second.startsWith(first)
                ? 1
                : LevenshteinDistance.getDefaultInstance().apply(first, second);
    }
}
