package io.sentinelsync.bench.workload;

import com.google.common.collect.Lists;
import com.google.common.primitives.Doubles;
import com.google.common.primitives.Longs;
import io.sentinelsync.bench.BenchError;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.YamlHints;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.api.lowlevel.Compose;
import org.snakeyaml.engine.v2.exceptions.YamlEngineException;
import org.snakeyaml.engine.v2.nodes.MappingNode;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.nodes.NodeTuple;
import org.snakeyaml.engine.v2.nodes.ScalarNode;
import org.snakeyaml.engine.v2.nodes.SequenceNode;
import org.snakeyaml.engine.v2.nodes.Tag;
import org.snakeyaml.engine.v2.schema.CoreSchema;

/** A node of a YAML file, with conversions whose errors name the file, line and field. */
final class YamlValue {
    private final String fileName;
    private final String path;
    private final Node node;
    private final Set<String> expectedKeys = new TreeSet<>();
    private @Nullable Map<String, YamlValue> entries;
    private @Nullable List<YamlValue> elements;

    private YamlValue(String fileName, String path, Node node) {
        this.fileName = fileName;
        this.path = path;
        this.node = node;
    }

    static YamlValue parse(String fileName, String text) {
        LoadSettings settings = LoadSettings.builder()
                .setLabel(fileName)
                .setSchema(new CoreSchema())
                .setMaxAliasesForCollections(1000)
                .build();
        try {
            Node root = new Compose(settings)
                    .composeString(text)
                    .orElseThrow(() -> new ServiceException(BenchError.INVALID_WORKLOAD, fileName + " is empty."));
            return new YamlValue(fileName, "", root);
        } catch (YamlEngineException e) {
            throw new ServiceException(
                    BenchError.INVALID_WORKLOAD,
                    "%s is not valid YAML%s: %s"
                            .formatted(fileName, YamlHints.describeIrregularSpace(text), e.getMessage()),
                    e);
        }
    }

    ServiceException createError(String cause) {
        int line = node.getStartMark().map(mark -> mark.getLine() + 1).orElse(1);
        return new ServiceException(
                BenchError.INVALID_WORKLOAD,
                "%s:%d: %s%s.".formatted(fileName, line, path.isEmpty() ? "" : path + ": ", cause));
    }

    /** Returns what identifies an entry for seeding: its list and name, or else its path. */
    String getIdentity() {
        return findField("name")
                .map(name -> path.replaceFirst("\\[.*", ":") + name.asText())
                .orElse(path);
    }

    boolean isMap() {
        return node instanceof MappingNode;
    }

    boolean isText(String text) {
        return node instanceof ScalarNode scalar && scalar.getValue().equals(text);
    }

    Optional<YamlValue> findField(String key) {
        expectedKeys.add(key);
        return Optional.ofNullable(getEntries().get(key))
                .filter(value -> !value.node.getTag().equals(Tag.NULL));
    }

    YamlValue getField(String key) {
        return findField(key).orElseThrow(() -> createError("the field \"%s\" is required".formatted(key)));
    }

    <T> T readField(String key, Function<YamlValue, T> conversion, T defaultValue) {
        return findField(key).map(conversion).orElse(defaultValue);
    }

    /** Converts each element of an optional list. */
    <T> List<T> readList(String key, Function<YamlValue, T> conversion) {
        return findField(key).map(YamlValue::asList).orElse(List.of()).stream()
                .map(conversion)
                .toList();
    }

    /** Returns the entries of a map whose keys the file's author chooses. */
    Map<String, YamlValue> asMap() {
        expectedKeys.addAll(getEntries().keySet());
        return getEntries();
    }

    private Map<String, YamlValue> getEntries() {
        if (entries == null) {
            if (!(node instanceof MappingNode mapping)) {
                throw createError("expected a map");
            }
            Map<String, YamlValue> values = new LinkedHashMap<>();
            for (NodeTuple tuple : mapping.getValue()) {
                String key = new YamlValue(fileName, path, tuple.getKeyNode()).asText();
                var value = new YamlValue(fileName, path.isEmpty() ? key : path + "." + key, tuple.getValueNode());
                if (values.put(key, value) != null) {
                    throw value.createError("duplicate field");
                }
            }
            entries = values;
        }
        return entries;
    }

    /** Returns the elements of a list. Any other value stands for a list of one. */
    List<YamlValue> asList() {
        if (!(node instanceof SequenceNode sequence)) {
            return List.of(this);
        }
        if (elements == null) {
            elements = IntStream.range(0, sequence.getValue().size())
                    .mapToObj(index -> new YamlValue(
                            fileName,
                            path + "[" + index + "]",
                            sequence.getValue().get(index)))
                    .toList();
        }
        return elements;
    }

    List<YamlValue> asPair() {
        if (asList().size() != 2) {
            throw createError("expected a list of two numbers");
        }
        return asList();
    }

    String asText() {
        if (!(node instanceof ScalarNode scalar)) {
            throw createError("expected a single value, found a list or a map");
        }
        return scalar.getValue();
    }

    boolean asBoolean() {
        if (!node.getTag().equals(Tag.BOOL)) {
            throw createMismatchError("true or false");
        }
        return Boolean.parseBoolean(asText());
    }

    long asLong() {
        Long value = Longs.tryParse(asText());
        if (value == null) {
            throw createMismatchError("an integer");
        }
        return value;
    }

    double asSignedNumber() {
        return asNumberWithin(-Double.MAX_VALUE, Double.MAX_VALUE, "a number");
    }

    double asNumber() {
        return asNumberWithin(0, Double.MAX_VALUE, "a number of at least 0");
    }

    double asPositiveNumber() {
        return asNumberWithin(Double.MIN_VALUE, Double.MAX_VALUE, "a number above 0");
    }

    double asFraction() {
        return asNumberWithin(0, 1, "a number from 0 to 1");
    }

    int asCount() {
        return asIntegerFrom(0);
    }

    int asPositiveCount() {
        return asIntegerFrom(1);
    }

    private int asIntegerFrom(int minimum) {
        String expected = "an integer of at least " + minimum;
        double value = asNumberWithin(minimum, Integer.MAX_VALUE, expected);
        if (value != Math.rint(value)) {
            throw createMismatchError(expected);
        }
        return (int) value;
    }

    double asNumberWithin(double minimum, double maximum, String expected) {
        Double value = Doubles.tryParse(asText().replace("_", ""));
        if (value == null || value.isNaN() || value < minimum || value > maximum) {
            throw createMismatchError(expected);
        }
        return value;
    }

    Interval asInterval() {
        var interval = new Interval(asPair().get(0).asNumber(), asPair().get(1).asNumber());
        if (interval.start() >= interval.end()) {
            throw createError("the start of a range must be below its end");
        }
        return interval;
    }

    <E extends Enum<E>> E asEnum(Class<E> type) {
        return findConstant(asText(), type);
    }

    <E extends Enum<E>> E findConstant(String name, Class<E> type) {
        List<E> constants = List.of(type.getEnumConstants());
        return constants.get(findIndex(
                name, Lists.transform(constants, constant -> constant.name().toLowerCase(Locale.ROOT))));
    }

    int asIndexIn(List<String> names) {
        return findIndex(asText(), names);
    }

    /** Resolves a list of names, or {@code all}. */
    List<Integer> asIndexesIn(List<String> names) {
        return isText("all") && !names.contains("all")
                ? IntStream.range(0, names.size()).boxed().toList()
                : asList().stream()
                        .map(name -> name.asIndexIn(names))
                        .distinct()
                        .toList();
    }

    int findIndex(String name, List<String> names) {
        int index = names.indexOf(name);
        if (index < 0) {
            throw createError("expected one of %s, found \"%s\"".formatted(names, name));
        }
        return index;
    }

    ServiceException createMismatchError(String expected) {
        return createError("expected %s, found \"%s\"".formatted(expected, asText()));
    }

    /** Throws if this value or a descendant has a field that no parser has read. */
    void rejectUnknownFields() {
        if (entries != null) {
            entries.forEach((key, value) -> {
                if (!expectedKeys.contains(key) && !key.equals("description")) {
                    throw value.createError("unknown field; expected one of " + expectedKeys);
                }
                value.rejectUnknownFields();
            });
        } else if (elements != null) {
            elements.forEach(YamlValue::rejectUnknownFields);
        }
    }
}
