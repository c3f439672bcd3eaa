package io.sentinelsync.cli.rules;

import com.fasterxml.jackson.databind.JsonNode;
import io.sentinelsync.cli.status.TextTable;
import java.util.ArrayList;
import java.util.List;

/** Formats the plan of a deployment, as the admin API returns it. */
final class PlanFormat {
    private PlanFormat() {}

    static List<String> formatPlan(JsonNode plan) {
        List<String> lines = new ArrayList<>();
        lines.add("Plan: %s. %s"
                .formatted(
                        plan.path("method").asText().replace('-', ' '),
                        plan.path("reason").asText()));
        JsonNode estimate = plan.path("estimate");
        if (estimate.isObject()) {
            for (String kind : List.of("kept", "added", "changed", "removed")) {
                List<String> tables = estimate.path(kind + "Tables")
                        .valueStream()
                        .map(JsonNode::asText)
                        .toList();
                if (!tables.isEmpty()) {
                    lines.add("  Tables %s: %s".formatted(kind, String.join(", ", tables)));
                }
            }
            lines.add("  Estimated bytes: %,d to scan, %,d to send"
                    .formatted(
                            estimate.path("scanBytes").asLong(),
                            estimate.path("sendBytes").asLong()));
        }
        return lines.stream().map(TextTable::escapeControls).toList();
    }
}
