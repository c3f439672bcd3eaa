package io.sentinelsync.gateway;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sentinelsync.core.Json;
import java.util.Map;

public final class LimitOverrides {
    private LimitOverrides() {}

    /** Returns the default limits with {@code overrides}, which has values by component name. */
    public static GatewayLimits createLimits(Map<String, ?> overrides) {
        ObjectNode limits = Json.MAPPER.valueToTree(GatewayLimits.createDefault());
        limits.setAll(Json.MAPPER.<ObjectNode>valueToTree(overrides));
        return Json.MAPPER.convertValue(limits, GatewayLimits.class);
    }
}
