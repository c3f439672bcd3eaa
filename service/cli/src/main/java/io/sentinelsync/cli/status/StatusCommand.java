package io.sentinelsync.cli.status;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.sentinelsync.admin.AdminClient;
import io.sentinelsync.cli.options.AdminOptions;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Prints the cluster's status. */
@Command(name = "status", description = "Shows the health, streams, nodes, spools and recent events.")
public final class StatusCommand implements Callable<Integer> {
    @Mixin
    private AdminOptions admin;

    @Option(names = "--json", description = "Prints the full status as JSON.")
    private boolean printsJson;

    @Option(names = "--events", paramLabel = "N", description = "The number of recent events to show.")
    private int eventCount = 10;

    @Override
    public Integer call() throws IOException {
        AdminClient client = admin.createClient();
        JsonNode status = client.getStatus();
        if (printsJson) {
            System.out.println(status.toPrettyString());
            return 0;
        }
        System.out.println(formatHealth(status));
        System.out.println(formatStreams(status.path("streams")));
        System.out.print(formatNextSteps(status.path("streams")));
        System.out.println(formatNodes(status.path("nodes")));
        if (!status.path("spools").isEmpty()) {
            System.out.println(formatSpools(status.path("spools")));
        }
        System.out.printf("Feature level: %d.%n", status.path("featureLevel").asInt(1));
        System.out.printf(
                "Sentinel: %.0f writes/s. Confirmations: %.0f/s, p50 %s, p99 %s. Failed requests: %.0f/s.%n%n",
                status.at("/load/sentinelWritesPerSecond").asDouble(),
                status.at("/load/confirmationsPerSecond").asDouble(),
                formatMillis(status.at("/load/confirmationP50Millis")),
                formatMillis(status.at("/load/confirmationP99Millis")),
                status.at("/load/failuresPerSecond").asDouble());
        JsonNode events = client.sendRequest("GET", "/admin/events", null);
        var table = new TextTable("TIME", "NODE", "CODE", "STREAM", "MESSAGE");
        events.valueStream()
                .skip(Math.max(0, events.size() - eventCount))
                .forEach(event -> table.addRow(
                        Instant.parse(event.path("time").asText())
                                .truncatedTo(ChronoUnit.SECONDS)
                                .toString(),
                        event.path("nodeId").asText(),
                        event.path("code").asText(),
                        event.path("streamId").asText("-"),
                        event.path("message").asText()));
        System.out.print(table);
        if (events.size() > eventCount) {
            System.out.printf("Showing the last %d of %d events; see --events.%n", eventCount, events.size());
        }
        return 0;
    }

    /** Describes the snapshot or migration in the status of {@code stream}; empty if it has none. */
    public static String formatProgress(JsonNode stream) {
        JsonNode snapshot = stream.path("snapshot");
        if (snapshot.isObject()) {
            return "%.0f%% scanned (%d MB), %s s left"
                    .formatted(
                            100 * snapshot.path("fraction").asDouble(),
                            snapshot.path("scannedBytes").asLong() / 1_000_000,
                            snapshot.path("estimatedRemainingSeconds").asText("?"));
        }
        return stream.at("/migration/description").asText();
    }

    private static String formatHealth(JsonNode status) {
        // A node of feature level 1 sends only the sentences.
        Stream<String> lines = status.has("conditions")
                ? status.path("conditions")
                        .valueStream()
                        .map(condition -> "%s %s: %s"
                                .formatted(
                                        condition.path("severity").asText(),
                                        condition.path("code").asText(),
                                        condition.path("message").asText()))
                : status.path("problems").valueStream().map(JsonNode::asText);
        String summary = switch (status.path("health").asText()) {
            case "critical" -> "critical. Clients are affected.";
            case "warning" -> "warning. Redundancy is reduced, or something needs attention.";
            case "healthy" -> "healthy.";
            default -> "not reported by this node's release.";
        };
        return "Health: " + summary + "\n"
                + lines.map(line -> "! " + TextTable.escapeControls(line) + "\n")
                        .collect(Collectors.joining());
    }

    private static TextTable formatStreams(JsonNode streams) {
        var table = new TextTable(
                "STREAM",
                "RULE SET",
                "VERSION",
                "ROLE",
                "STATE",
                "LEADER",
                "CHECKPOINT",
                "LAG",
                "READS",
                "RESUMABLE FOR",
                "RESNAPSHOTS",
                "PROGRESS");
        for (JsonNode stream : streams) {
            table.addRow(
                    stream.path("id").asText(),
                    stream.path("ruleSet").asText(),
                    stream.path("version").asText(),
                    stream.path("role").asText(),
                    stream.path("state").asText(),
                    stream.path("leader").asText("-"),
                    stream.path("checkpointId").asText(),
                    formatMillis(stream.path("lagMillis")),
                    formatInput(stream),
                    formatSeconds(stream.path("resumableForSeconds")),
                    stream.path("resnapshotCount").asText(),
                    formatProgress(stream));
        }
        return table;
    }

    private static String formatNextSteps(JsonNode streams) {
        return streams.valueStream()
                .filter(stream -> stream.path("migration").hasNonNull("nextStep"))
                .map(stream -> "Next for rule set %s: %s%n%n"
                        .formatted(
                                stream.path("ruleSet").asText(),
                                stream.at("/migration/nextStep").asText()))
                .collect(Collectors.joining());
    }

    private static TextTable formatNodes(JsonNode nodes) {
        var table =
                new TextTable("NODE", "ADDRESS", "ZONE", "ROLES", "STATE", "TABLETS", "HEAP", "FREE DISK", "MAX LEVEL");
        for (JsonNode node : nodes) {
            table.addRow(
                    node.path("id").asText(),
                    node.path("address").asText(),
                    node.path("zone").asText(),
                    node.path("roles").valueStream().map(JsonNode::asText).collect(Collectors.joining(",")),
                    node.path("state").asText(),
                    node.at("/gateway/connectionCount").asText("-"),
                    formatMegabytes(node.path("heapBytes")),
                    formatMegabytes(node.path("freeDiskBytes")),
                    node.path("supportedFeatureLevel").asText("1"));
        }
        return table;
    }

    private static TextTable formatSpools(JsonNode spools) {
        var table = new TextTable("SPOOL", "STATE", "SIZE", "LIMIT", "LARGEST BACKLOG", "ROOM FOR");
        for (JsonNode spool : spools) {
            JsonNode backlog = spool.path("backlogs")
                    .valueStream()
                    .max(Comparator.comparingLong(
                            candidate -> candidate.path("bytes").asLong()))
                    .orElse(MissingNode.getInstance());
            table.addRow(
                    spool.path("node").asText(),
                    spool.path("state").asText(),
                    formatMegabytes(spool.path("diskBytes")),
                    formatMegabytes(spool.path("maxBytes")),
                    formatMegabytes(backlog.path("bytes")),
                    formatSeconds(backlog.path("remainingSeconds")));
        }
        return table;
    }

    private static String formatInput(JsonNode stream) {
        if (!stream.hasNonNull("leader")) {
            return "-";
        }
        return stream.path("readsSpools").asBoolean() ? "spools" : "source";
    }

    private static String formatMillis(JsonNode millis) {
        return millis.isNumber() ? millis + " ms" : "-";
    }

    private static String formatSeconds(JsonNode seconds) {
        return seconds.isNumber() ? "%,d s".formatted(seconds.asLong()) : "-";
    }

    private static String formatMegabytes(JsonNode byteCount) {
        return byteCount.isNumber() ? "%,d MB".formatted(byteCount.asLong() / 1_000_000) : "-";
    }
}
