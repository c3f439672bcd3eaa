package io.sentinelsync.rules.value;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.google.common.base.Splitter;
import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** SQL functions on JSON text. {@code isFixed} is the value of the option {@code fixed_json_extract}. */
public final class JsonFunctions {
    private static final ObjectReader READER = new ObjectMapper(JsonFactory.builder()
                    .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
                    .build())
            .readerFor(JsonNode.class)
            .with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

    /** The parts of other JSON path languages: a bracketed index, a quoted key and a wildcard. */
    private static final Pattern FOREIGN_PATH_SYNTAX = Pattern.compile("\\[.*]|^\"|^\\*$");

    private static final Pattern BRACKETED_INDEX = Pattern.compile("\\[(\\d+|#-\\d+)]");

    /** A row of {@code json_each}. */
    public record Element(@Nullable Object key, @Nullable Object value) {}

    private JsonFunctions() {}

    /** Returns the missing node if {@code json} is malformed. */
    public static JsonNode tryParseJson(Object json) {
        try {
            return READER.readTree(SqlValues.toText(json));
        } catch (JsonProcessingException e) {
            return MissingNode.getInstance();
        }
    }

    public static List<String> parsePath(Object path, boolean isFixed) {
        String text = SqlValues.toText(path);
        List<String> keys = Splitter.on('.').splitToList(text);
        if (text.startsWith("$")) {
            return keys.subList(1, keys.size());
        }
        return isFixed ? List.of(text) : keys;
    }

    /** Returns how {@link #parsePath} reads {@code path}, if that is not what the path appears to say. */
    public static Optional<String> findPathDefect(String path, boolean isFixed) {
        List<String> keys = parsePath(path, isFixed);
        boolean isAbsolute = path.startsWith("$");
        if (isAbsolute && !path.equals("$") && !path.startsWith("$.")) {
            String ignored = Splitter.on('.').splitToList(path).get(0);
            return Optional.of("'%s' is ignored. %s"
                    .formatted(
                            ignored,
                            path.startsWith("$[")
                                    ? "Write an array element as '$.0'."
                                    : "Write a key that starts with $ as '$.%s'.".formatted(path)));
        }
        if (isAbsolute && keys.contains("")) {
            return Optional.of("it has an empty key. A path has one key after each dot, and no recursive descent.");
        }
        return keys.stream()
                .filter(key -> (isAbsolute ? FOREIGN_PATH_SYNTAX : BRACKETED_INDEX)
                        .matcher(key)
                        .find())
                .findFirst()
                .map(
                        "'%s' is read as one literal key. A path has no brackets, quotes or wildcards; write an array element as '$.a.0'."
                                ::formatted);
    }

    /** Follows object keys and array indexes. A JSON null on the path is the result. */
    public static JsonNode findNode(JsonNode root, List<String> path) {
        JsonNode node = root.isNull() ? MissingNode.getInstance() : root;
        for (int i = 0; i < path.size() && !node.isNull(); i++) {
            Integer index = node.isArray() ? Ints.tryParse(path.get(i)) : null;
            node = index == null ? node.path(path.get(i)) : node.path(index);
        }
        return node;
    }

    public static @Nullable Object toSqlValue(JsonNode node) {
        return switch (node.getNodeType()) {
            case STRING -> node.textValue();
            case BOOLEAN -> SqlValues.fromBoolean(node.booleanValue());
            case NUMBER -> node.isInt() ? Long.valueOf(node.longValue()) : node.numberValue();
            case ARRAY, OBJECT -> formatJson(node);
            case NULL, MISSING, BINARY, POJO -> null;
        };
    }

    /** The operator {@code ->}. */
    public static @Nullable String extractJson(Object json, Object path, boolean isFixed) {
        JsonNode node = findNode(parseJson(json), parsePath(path, isFixed));
        return node.isMissingNode() || (node.isNull() && !isFixed) ? null : formatJson(node);
    }

    /** The operator {@code ->>}. */
    public static @Nullable Object extractValue(Object json, Object path, boolean isFixed) {
        JsonNode node = findNode(parseJson(json), parsePath(path, isFixed));
        return node.isNull() && !isFixed ? "null" : toSqlValue(node);
    }

    public static Object checkAbsolutePath(Object path) {
        if (!SqlValues.toText(path).startsWith("$")) {
            throw new EvaluationException("a JSON path must start with $");
        }
        return path;
    }

    public static long getArrayLength(Object json) {
        JsonNode node = parseJson(json);
        return node.isArray() ? node.size() : 0;
    }

    public static String listKeys(Object json) {
        JsonNode node = parseJson(json);
        if (!node.isObject()) {
            throw new EvaluationException("the argument of json_keys is not a JSON object");
        }
        ArrayNode keys = JsonNodeFactory.instance.arrayNode();
        node.fieldNames().forEachRemaining(keys::add);
        return formatJson(keys);
    }

    /** Returns the elements of an array, the members of an object, or a scalar as a single element. */
    public static List<Element> listElements(@Nullable Object json) {
        if (json == null) {
            return List.of();
        }
        if (!(json instanceof String)) {
            throw new EvaluationException(
                    "expected a JSON array, found a value of type " + SqlValues.getTypeName(json));
        }
        JsonNode node = parseJson(json);
        List<Element> elements = new ArrayList<>();
        if (node.isArray()) {
            node.forEach(element -> elements.add(new Element((long) elements.size(), toSqlValue(element))));
        } else if (node.isObject()) {
            node.forEachEntry((key, member) -> elements.add(new Element(key, toSqlValue(member))));
        } else {
            elements.add(new Element(null, toSqlValue(node)));
        }
        return elements;
    }

    public static boolean containsValue(Object json, Object value) {
        for (Element element : listElements(json)) {
            if (element.value() != null && SqlValues.compare(element.value(), value) == 0) {
                return true;
            }
        }
        return false;
    }

    public static boolean haveCommonValue(Object leftJson, Object rightJson) {
        var leftValues = new TreeSet<Object>(SqlValues::compare);
        for (Element element : listElements(leftJson)) {
            if (element.value() != null) {
                leftValues.add(element.value());
            }
        }
        return listElements(rightJson).stream()
                .anyMatch(element -> element.value() != null && leftValues.contains(element.value()));
    }

    private static JsonNode parseJson(Object json) {
        JsonNode node = tryParseJson(json);
        if (node.isMissingNode()) {
            throw new EvaluationException("a JSON operator or IN received text that is not valid JSON");
        }
        return node;
    }

    private static String formatJson(JsonNode node) {
        var output = new JsonOutput();
        writeNode(node, output);
        return output.toString();
    }

    private static void writeNode(JsonNode node, JsonOutput output) {
        if (node.isObject()) {
            output.writeByte('{');
            node.forEachEntry((key, member) -> {
                output.writeString(key);
                output.writeByte(':');
                writeNode(member, output);
                output.writeByte(',');
            });
            output.closeContainer('}');
        } else if (node.isArray()) {
            output.writeByte('[');
            for (JsonNode element : node) {
                writeNode(element, output);
                output.writeByte(',');
            }
            output.closeContainer(']');
        } else if (node.isBoolean()) {
            output.writeAscii(node.asText());
        } else {
            output.writeValue(toSqlValue(node));
        }
    }
}
