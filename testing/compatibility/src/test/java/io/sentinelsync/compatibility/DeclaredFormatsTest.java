package io.sentinelsync.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.reflect.ClassPath;
import com.google.common.reflect.TypeToken;
import io.sentinelsync.cluster.metadata.MetadataKey;
import io.sentinelsync.cluster.metadata.MetadataTable;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Codec;
import io.sentinelsync.core.Json;
import io.sentinelsync.rpc.RpcMethod;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Has a sample of each metadata record and of each RPC message that feature level 6 declares as a constant, and of those that level 7 changes. Each must keep its name,
 * and lose nothing when this release decodes and encodes it. Delete a message's sample once the minimum level has replaced its method.
 */
class DeclaredFormatsTest {
    private static final Pattern TEST_LOCATION = Pattern.compile("/test-classes/|-tests\\.jar");

    private record Message(Codec<Object> codec, TypeToken<?> type) {}

    @ParameterizedTest
    @ValueSource(strings = {"metadata-records-6.txt", "metadata-records-7.txt"})
    void keepsEveryFieldOfReleasedMetadataRecords(String fileName) throws Exception {
        Map<String, Class<?>> typesByKey = new TreeMap<>();
        for (Field field : listConstants(MetadataKey.class)) {
            var key = (MetadataKey<?>) field.get(null);
            typesByKey.put(key.name(), key.type());
        }
        for (Field field : listConstants(MetadataTable.class)) {
            var table = (MetadataTable<?>) field.get(null);
            typesByKey.put(table.getKey("ID").name(), table.type());
        }
        List<String> lines = new ArrayList<>();
        for (var entry : typesByKey.entrySet()) {
            Object sample = new SampleFactory().createSample(TypeToken.of(entry.getValue()));
            lines.add(entry.getKey() + " " + Json.encode(sample).toUtf8());
        }
        StoredSamples.writeLines("metadata-records.txt", lines);

        assertThat(readSamples(fileName)).isNotEmpty().allSatisfy((key, json) -> {
            assertThat(typesByKey.keySet()).contains(key);
            Bytes released = Bytes.fromUtf8(json);
            assertFieldsKept(
                    key, parseJson(released), parseJson(Json.encode(Json.decode(released, typesByKey.get(key)))));
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"rpc-messages-6.txt", "rpc-messages-7.txt"})
    void keepsEveryFieldOfReleasedMessages(String fileName) throws Exception {
        Map<String, Message> messagesByName = new TreeMap<>();
        for (Field field : listConstants(RpcMethod.class)) {
            @SuppressWarnings("unchecked") // Each codec receives only samples of its type argument.
            var method = (RpcMethod<Object, Object>) field.get(null);
            String name = method.name() + "/" + method.version();
            TypeToken<?> type = TypeToken.of(field.getGenericType());
            messagesByName.put(
                    name + "/request", new Message(method.requestCodec(), SampleFactory.getArgument(type, 0)));
            messagesByName.put(
                    name + "/response", new Message(method.responseCodec(), SampleFactory.getArgument(type, 1)));
        }
        List<String> lines = new ArrayList<>();
        for (var entry : messagesByName.entrySet()) {
            Codec<Object> codec = entry.getValue().codec();
            Object sample = new SampleFactory().createSample(entry.getValue().type());
            // Versions of a method can share a type, and decoding drops the fields that an earlier version never has.
            lines.add(entry.getKey() + " " + codec.encode(codec.decode(codec.encode(sample))));
        }
        StoredSamples.writeLines("rpc-messages.txt", lines);

        assertThat(readSamples(fileName)).isNotEmpty().allSatisfy((name, hex) -> {
            assertThat(messagesByName.keySet()).contains(name);
            Codec<Object> codec = messagesByName.get(name).codec();
            Bytes released = Bytes.wrap(HexFormat.of().parseHex(hex));
            Bytes encoded = codec.encode(codec.decode(released));
            if (isJsonMessage(released)) {
                assertFieldsKept(name, parseJson(Codec.BYTES.decode(released)), parseJson(Codec.BYTES.decode(encoded)));
            } else {
                assertThat(encoded).as(name).isEqualTo(released);
            }
        });
    }

    /** {@code actual} may have further fields, which earlier releases ignore. */
    private static void assertFieldsKept(String path, JsonNode released, JsonNode actual) {
        if (released.isObject()) {
            released.forEachEntry((name, value) -> assertFieldsKept(path + "." + name, value, actual.path(name)));
        } else if (released.isArray() && released.size() == actual.size()) {
            for (int index = 0; index < released.size(); index++) {
                assertFieldsKept(path + "." + index, released.get(index), actual.path(index));
            }
        } else {
            assertThat(actual.toString()).as(path).isEqualTo(released.toString());
        }
    }

    /** Returns whether {@code message} is a length, followed by a JSON object or an array of them. */
    private static boolean isJsonMessage(Bytes message) {
        return message.toUtf8().matches("(?s).{1,3}\\{\".*}]?");
    }

    private static JsonNode parseJson(Bytes json) {
        return Json.decode(json, JsonNode.class);
    }

    private static Map<String, String> readSamples(String fileName) throws IOException {
        Map<String, String> samples = new TreeMap<>();
        StoredSamples.readText(fileName)
                .lines()
                .map(line -> line.split(" ", 2))
                .forEach(parts -> samples.put(parts[0], parts[1]));
        return samples;
    }

    private static List<Field> listConstants(Class<?> type) throws IOException {
        return ClassPath.from(type.getClassLoader()).getAllClasses().stream()
                .filter(info -> info.getName().startsWith("io.sentinelsync.")
                        && !TEST_LOCATION.matcher(info.url().toString()).find())
                .flatMap(info -> Arrays.stream(info.load().getDeclaredFields()))
                .filter(field ->
                        field.getType() == type && Modifier.isStatic(field.getModifiers()) && field.trySetAccessible())
                .toList();
    }
}
