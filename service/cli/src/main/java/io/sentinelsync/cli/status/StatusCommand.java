package io.sentinelsync.cli.status;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import io.sentinelsync.admin.AdminClient;
import io.sentinelsync.cli.options.AdminOptions;
import io.sentinelsync.cluster.ClusterEvent;
import io.sentinelsync.control.status.ClusterStatus;
import io.sentinelsync.control.status.ClusterStatus.Load;
import io.sentinelsync.control.status.ClusterStatus.NodeView;
import io.sentinelsync.control.status.ClusterStatus.SpoolView;
import io.sentinelsync.control.status.ClusterStatus.StreamView;
import io.sentinelsync.control.status.DurationText;
import io.sentinelsync.control.status.NodeReport;
import io.sentinelsync.control.status.ShardView;
import io.sentinelsync.control.verify.ScrubStatus;
import io.sentinelsync.ingest.protocol.SpoolStatus;
import io.sentinelsync.ingest.protocol.SpoolStatus.Backlog;
import io.sentinelsync.replicator.StreamStatus;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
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
        if (printsJson) {
            System.out.println(client.fetchStatus(JsonNode.class).toPrettyString());
            return 0;
        }
        ClusterStatus status = client.fetchStatus();
        printHealth(status);
        printStreams(status.streams());
        printNodes(status.nodes());
        if (!status.spools().isEmpty()) {
            printSpools(status.spools());
        }
        System.out.printf("Feature level: %s.%n", status.featureLevel());
        if (status.scrub() != null) {
            System.out.println(formatScrub(status.scrub()));
        }
        Load load = requireNonNullElse(status.load(), new Load(Instant.EPOCH, 0, 0, null, null, 0));
        System.out.printf(
                "Sentinel: %.0f writes/s. Confirmations: %.0f/s, p50 %s, p99 %s. Failed requests: %.0f/s.%n%n",
                load.sentinelWritesPerSecond(),
                load.confirmationsPerSecond(),
                formatMillis(load.confirmationP50Millis()),
                formatMillis(load.confirmationP99Millis()),
                load.failuresPerSecond());
        List<ClusterEvent> events = client.listEvents();
        var table = new TextTable("TIME", "NODE", "CODE", "STREAM", "MESSAGE");
        events.stream()
                .skip(Math.max(0, events.size() - eventCount))
                .forEach(event -> table.addRow(
                        event.time().truncatedTo(ChronoUnit.SECONDS),
                        event.nodeId(),
                        event.code(),
                        event.ruleSet() == null
                                ? event.streamId()
                                : "%s (%s)".formatted(event.streamId(), event.ruleSet()),
                        event.message()));
        System.out.print(table);
        if (events.size() > eventCount) {
            System.out.printf("Showing the last %d of %d events; see --events.%n", eventCount, events.size());
        }
        return 0;
    }

    /** Describes the snapshot or migration in the status of {@code stream}; empty if it has none. */
    public static String formatProgress(StreamView stream) {
        StreamStatus.SnapshotProgress snapshot = stream.status().snapshot();
        if (snapshot != null) {
            return "%.0f%% scanned (%d MB), %s s left"
                    .formatted(
                            100 * snapshot.fraction(),
                            snapshot.scannedBytes() / 1_000_000,
                            Objects.toString(snapshot.estimatedRemainingSeconds(), "?"));
        }
        return stream.migration() == null ? "" : stream.migration().description();
    }

    private static String formatScrub(ScrubStatus scrub) {
        Instant completedAt = scrub.lastCompletedAt();
        return "Scrubber: %d of about %d documents compared since %s. Last complete pass: %s. Skipped ranges: %d.%s"
                .formatted(
                        scrub.documentCount(),
                        scrub.estimatedDocumentCount(),
                        scrub.startedAt().truncatedTo(ChronoUnit.SECONDS),
                        completedAt == null ? "none" : completedAt.truncatedTo(ChronoUnit.SECONDS),
                        scrub.skippedRangeCount(),
                        scrub.failure() == null ? "" : " Last failure: " + TextTable.escapeControls(scrub.failure()));
    }

    private static void printHealth(ClusterStatus status) {
        String summary = switch (requireNonNullElse(status.health(), "")) {
            case "critical" -> "critical. Clients are affected.";
            case "warning" -> "warning. Redundancy is reduced, or something needs attention.";
            case "healthy" -> "healthy.";
            default -> "not reported by this node's release.";
        };
        System.out.println("Health: " + summary);
        // A node of feature level 1 sends only the sentences.
        Stream<String> lines = status.conditions().isEmpty()
                ? status.problems().stream()
                : status.conditions().stream()
                        .map(condition -> "%s %s: %s"
                                .formatted(
                                        Ascii.toLowerCase(String.valueOf(condition.severity())),
                                        Objects.toString(condition.code(), "(unknown code)"),
                                        condition.message()));
        lines.forEach(line -> System.out.println("! " + TextTable.escapeControls(line)));
        System.out.println();
    }

    private static void printStreams(List<StreamView> streams) {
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
        for (StreamView stream : streams) {
            StreamStatus status = stream.status();
            table.addRow(
                    status.id(),
                    stream.ruleSet(),
                    stream.version(),
                    stream.role(),
                    status.state(),
                    status.leader(),
                    status.checkpointId(),
                    formatLag(stream.lagMillis()),
                    status.leader() == null ? null : status.readsSpools() ? "spools" : "source",
                    formatSeconds(stream.resumableForSeconds()),
                    status.resnapshotCount(),
                    formatProgress(stream));
        }
        System.out.println(table);
        streams.stream().filter(stream -> stream.shards().size() > 1).forEach(StatusCommand::printShards);
        for (StreamView stream : streams) {
            String nextStep = stream.migration() == null
                    ? stream.nextStep()
                    : stream.migration().nextStep();
            if (nextStep != null) {
                System.out.printf("Next for rule set %s: %s%n%n", stream.ruleSet(), nextStep);
            }
        }
    }

    private static void printShards(StreamView stream) {
        System.out.printf(
                "Stream %s has %d shards. Its row shows the slowest, shard %d.%n",
                stream.status().id(), stream.shards().size(), stream.slowestShard());
        var table = new TextTable("SHARD", "ID", "STATE", "LEADER", "CHECKPOINT", "LAG", "RESNAPSHOTS");
        for (ShardView shard : stream.shards()) {
            table.addRow(
                    shard.id().getIndex(),
                    shard.id(),
                    shard.state(),
                    shard.leader(),
                    shard.checkpointId(),
                    formatLag(shard.lagMillis()),
                    shard.resnapshotCount());
        }
        System.out.println(table);
    }

    private static void printNodes(List<NodeView> nodes) {
        var table =
                new TextTable("NODE", "ADDRESS", "ZONE", "ROLES", "STATE", "TABLETS", "HEAP", "FREE DISK", "MAX LEVEL");
        for (NodeView node : nodes) {
            NodeReport report = node.report();
            table.addRow(
                    node.id(),
                    node.address(),
                    node.zone(),
                    String.join(",", node.roles()),
                    node.state(),
                    report == null || report.gateway() == null
                            ? null
                            : report.gateway().connectionCount(),
                    report == null ? null : formatMegabytes(report.heapBytes()),
                    report == null ? null : formatMegabytes(report.freeDiskBytes()),
                    node.supportedFeatureLevel());
        }
        System.out.println(table);
    }

    private static void printSpools(List<SpoolView> spools) {
        var table = new TextTable("SPOOL", "STATE", "SIZE", "LIMIT", "LARGEST BACKLOG", "ROOM FOR");
        for (SpoolView spool : spools) {
            SpoolStatus status = spool.status();
            Backlog backlog = status == null
                    ? null
                    : status.backlogs().stream()
                            .max(Comparator.comparingLong(Backlog::bytes))
                            .orElse(null);
            table.addRow(
                    spool.node(),
                    spool.getState(),
                    status == null ? null : formatMegabytes(status.diskBytes()),
                    status == null ? null : formatMegabytes(status.maxBytes()),
                    backlog == null ? null : formatMegabytes(backlog.bytes()),
                    backlog == null ? null : formatSeconds(backlog.remainingSeconds()));
        }
        System.out.println(table);
    }

    private static String formatMillis(@Nullable Number millis) {
        return millis == null ? "-" : millis + " ms";
    }

    private static String formatLag(@Nullable Long millis) {
        return millis == null ? "-" : DurationText.formatMillis(millis);
    }

    private static String formatSeconds(@Nullable Long seconds) {
        return seconds == null ? "-" : "%,d s".formatted(seconds);
    }

    private static String formatMegabytes(long byteCount) {
        return "%,d MB".formatted(byteCount / 1_000_000);
    }
}
