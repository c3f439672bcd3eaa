package io.sentinelsync.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableMap;
import com.google.errorprone.annotations.FormatMethod;
import io.sentinelsync.cli.options.AdminOptions;
import io.sentinelsync.cli.status.TextTable;
import java.io.IOException;
import java.net.URLEncoder;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "client", description = "Diagnoses tablets.")
final class ClientCommand {
    private static final Map<String, String> REQUEST_FIELDS = ImmutableMap.of(
            "tokenClaims", "token claims",
            "parameters", "parameters",
            "subscriptions", "subscriptions",
            "unknownSubscriptions", "unknown subscriptions");

    @Command(
            name = "inspect",
            description =
                    "Shows a user's current and recent connections, refusals and pending checkpoint requests on all nodes.")
    void inspectUser(
            @Mixin AdminOptions admin,
            @Option(names = "--user", paramLabel = "ID", required = true, description = "The token's subject.")
                    String userId,
            @Option(names = "--json", description = "Prints JSON.") boolean printsJson)
            throws IOException {
        JsonNode inspection = admin.createClient()
                .sendRequest("GET", "/admin/clients?user=" + URLEncoder.encode(userId, UTF_8), null);
        if (printsJson) {
            System.out.println(inspection.toPrettyString());
            return;
        }
        for (JsonNode node : inspection.path("nodes")) {
            printNode(node.path("node").asText(), node);
        }
        inspection.path("diagnosis").forEach(line -> printLine("%s", line.asText()));
    }

    private static void printNode(String nodeId, JsonNode node) {
        for (JsonNode refusal : node.path("refusals")) {
            printLine(
                    "%s: refused %s times%s, last at %s. %s: %s",
                    nodeId,
                    refusal.path("count"),
                    refusal.path("verified").asBoolean() ? "" : " (unverified token)",
                    refusal.path("time").asText(),
                    refusal.path("code").asText(),
                    refusal.path("message").asText());
        }
        for (JsonNode closed : node.path("closedConnections")) {
            printConnection(nodeId, closed.path("connection"));
            printLine(
                    "  closed at %s. %s",
                    closed.path("time").asText(), closed.path("cause").asText());
        }
        for (JsonNode connection : node.path("connections")) {
            printConnection(nodeId, connection);
            printLine("  state: %s", connection.path("state").asText());
            printLine("  buckets: %s", connection.path("buckets"));
        }
        for (JsonNode request : node.path("pendingRequests")) {
            printLine(
                    "%s: checkpoint request pending for %s ms, awaiting streams %s",
                    nodeId, request.path("ageMillis"), request.path("awaitedStreams"));
        }
    }

    private static void printConnection(String nodeId, JsonNode connection) {
        printLine(
                "%s: client %s over %s, rule set %s, stream %s",
                nodeId,
                connection.path("clientId"),
                connection.path("transport").asText(),
                connection.path("ruleSet").asText(),
                connection.path("stream").asText("none"));
        printLine(
                "  checkpoint %s, sent %s ms earlier; the stream is at %s",
                connection.path("checkpointId"),
                connection.path("checkpointAgeMillis"),
                connection.path("streamCheckpointId"));
        REQUEST_FIELDS.forEach((field, label) -> {
            String text = connection.path("request").path(field).asText();
            if (!text.isEmpty()) {
                printLine("  %s: %s", label, text);
            }
        });
    }

    @FormatMethod
    private static void printLine(String format, Object... arguments) {
        System.out.println(TextTable.escapeControls(format.formatted(arguments)));
    }
}
