package io.sentinelsync.gateway.protocol;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sentinelsync.core.Texts;
import java.util.Map;

/** Limits a request's {@code app_metadata}. It serves only diagnosis, so no value of it fails a request. */
final class AppMetadata {
    private static final int MAX_ENTRY_COUNT = 20;
    private static final int MAX_TEXT_LENGTH = 100;
    private static final int MAX_JSON_LENGTH = 1024;

    private AppMetadata() {}

    /** Returns the first entries of {@code metadata} as a JSON object of truncated strings, or an empty text if it has none. */
    static String formatJson(JsonNode metadata) {
        ObjectNode kept = JsonNodeFactory.instance.objectNode();
        String json = "";
        int entryCount = 0;
        for (Map.Entry<String, JsonNode> entry : metadata.properties()) {
            JsonNode value = entry.getValue();
            kept.put(truncateText(entry.getKey()), value.isContainerNode() ? "..." : truncateText(value.asText()));
            String extended = kept.toString();
            if (++entryCount > MAX_ENTRY_COUNT || extended.length() > MAX_JSON_LENGTH) {
                break;
            }
            json = extended;
        }
        return json;
    }

    private static String truncateText(String text) {
        return Texts.truncateText(text, MAX_TEXT_LENGTH);
    }
}
