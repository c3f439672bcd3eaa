package io.sentinelsync.cluster.metadata;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Json;
import java.util.HashMap;
import java.util.Map;

/** Carries the fields that a later release added to a record over an update by this release, which cannot decode them. */
final class UnknownFields {
    private UnknownFields() {}

    /**
     * Returns {@code updated} with the fields that {@code stored} has and {@code known} lacks. An element of a list has
     * no identity but its value, so it keeps such fields only while its known fields are unchanged.
     *
     * @param known {@code stored} after this release has decoded and encoded it
     */
    static Bytes mergeInto(Bytes updated, Bytes stored, Bytes known) {
        if (stored.equals(known)) {
            return updated;
        }
        if (updated.equals(known)) {
            return stored;
        }
        return Json.encode(mergeNode(
                Json.decode(updated, JsonNode.class),
                Json.decode(stored, JsonNode.class),
                Json.decode(known, JsonNode.class)));
    }

    private static JsonNode mergeNode(JsonNode updated, JsonNode stored, JsonNode known) {
        if (updated instanceof ObjectNode object && known.isObject()) {
            for (Map.Entry<String, JsonNode> field : stored.properties()) {
                String name = field.getKey();
                if (!known.has(name)) {
                    object.putIfAbsent(name, field.getValue());
                } else if (object.has(name)) {
                    object.set(name, mergeNode(object.get(name), field.getValue(), known.get(name)));
                }
            }
        } else if (updated instanceof ArrayNode array && stored.isArray() && stored.size() == known.size()) {
            Map<JsonNode, JsonNode> storedByKnown = new HashMap<>();
            for (int index = 0; index < known.size(); index++) {
                if (isExtension(stored.get(index), known.get(index))) {
                    storedByKnown.put(known.get(index), stored.get(index));
                }
            }
            for (int index = 0; index < array.size(); index++) {
                JsonNode element = array.get(index);
                array.set(index, mergeNode(element, storedByKnown.getOrDefault(element, element), element.deepCopy()));
            }
        }
        return updated;
    }

    /** Returns false if decoding has reordered a set, so that the two elements are different ones. */
    private static boolean isExtension(JsonNode stored, JsonNode known) {
        return stored.properties().stream()
                .allMatch(field -> field.getValue().isContainerNode()
                        || !known.has(field.getKey())
                        || field.getValue().equals(known.get(field.getKey())));
    }
}
