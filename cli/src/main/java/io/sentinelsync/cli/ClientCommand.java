package io.sentinelsync.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URLEncoder;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "client", description = "Diagnoses tablets.")
final class ClientCommand {
    @Command(name = "inspect", description = "Shows a user's connections and pending checkpoint requests on all nodes.")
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
            for (JsonNode connection : node.path("connections")) {
                System.out.printf(
                        "%s: client %s over %s, rule set %s, stream %s%n  state: %s%n  checkpoint %s, sent %s ms ago; the stream is at %s%n  buckets: %s%n",
                        node.path("node").asText(),
                        connection.path("clientId"),
                        connection.path("transport").asText(),
                        connection.path("ruleSet").asText(),
                        connection.path("stream").asText("none"),
                        connection.path("state").asText(),
                        connection.path("checkpointId"),
                        connection.path("checkpointAgeMillis"),
                        connection.path("streamCheckpointId"),
                        connection.path("buckets"));
            }
            for (JsonNode request : node.path("pendingRequests")) {
                System.out.printf(
                        "%s: checkpoint request pending for %s ms, awaiting streams %s%n",
                        node.path("node").asText(), request.path("ageMillis"), request.path("awaitedStreams"));
            }
        }
        inspection.path("diagnosis").forEach(line -> System.out.println(line.asText()));
    }
}
