package io.sentinelsync.commands;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableMap;
import io.sentinelsync.admin.ClusterDescriptor;
import io.sentinelsync.cli.options.InputFiles;
import io.sentinelsync.control.status.ClusterStatus;
import io.sentinelsync.core.FreePorts;
import io.sentinelsync.localcluster.LocalCluster;
import io.sentinelsync.localcluster.LocalClusterSettings;
import io.sentinelsync.rules.SyncRules;
import io.sentinelsync.simulator.SourceBehavior;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.Finding;
import io.sentinelsync.source.Source;
import io.sentinelsync.source.SourceSettings;
import io.sentinelsync.source.mongo.MongoSource;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "up",
        description =
                "Starts a local cluster and returns when it serves. A directory that holds a stopped cluster keeps its nodes, ports, source and data.")
final class ClusterUpCommand implements Callable<Integer> {
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(60);

    @Spec
    private CommandSpec command;

    @Option(
            names = "--directory",
            paramLabel = "DIR",
            required = true,
            description = "Holds cluster.json and each node's configuration, log and data.")
    private Path directory;

    @Option(names = "--nodes", paramLabel = "N", description = "The number of service nodes.")
    private int nodeCount = 3;

    @Option(
            names = "--base-port",
            paramLabel = "P",
            description = "The first of three ports for each service and source node.")
    private int basePort = 8080;

    @Option(names = "--rules", paramLabel = "FILE", description = "Sync rules for the rule set `default`.")
    private @Nullable Path rulesFile;

    @Option(
            names = "--source-uri",
            paramLabel = "URI",
            description = "A running source to use instead of the simulator.")
    private @Nullable String sourceUri;

    @Option(names = "--database", paramLabel = "NAME", description = "The source database.")
    private String database = "app";

    @Option(names = "--source-nodes", paramLabel = "M", description = "The number of simulator nodes.")
    private int sourceNodeCount = 3;

    @Option(
            names = "--source-retention",
            paramLabel = "DURATION",
            defaultValue = "1h",
            description = "How long the simulator keeps its change log.")
    private Duration sourceRetention;

    @Override
    public Integer call() throws IOException {
        boolean exists = ClusterDescriptor.existsIn(directory);
        if (exists) {
            checkOptionsMatch(LocalCluster.open(directory).getDescriptor());
        }
        String rulesText = rulesFile == null ? null : readCheckedRules(rulesFile);
        LocalCluster cluster =
                (exists ? LocalCluster.open(directory) : LocalCluster.create(createSettings())).startAllNodes();
        try {
            if (rulesText != null) {
                cluster.getAdmin().deployRules("default", rulesText);
            }
            waitUntilServing(cluster);
        } catch (RuntimeException e) {
            cluster.close();
            throw e;
        }
        cluster.getDescriptor()
                .nodes()
                .forEach(node ->
                        System.out.printf("%s  sync %s  admin %s%n", node.id(), node.syncUrl(), node.adminUrl()));
        System.out.println(
                "The source URI and the admin token are in " + directory.resolve(ClusterDescriptor.FILE_NAME));
        return 0;
    }

    /** Refuses an option that the existing cluster would ignore. The message omits values, since a URI can hold a password. */
    private void checkOptionsMatch(ClusterDescriptor cluster) {
        Map<String, Object> currentValues = ImmutableMap.of(
                "--nodes", cluster.nodes().size(),
                "--base-port", URI.create(cluster.nodes().get(0).syncUrl()).getPort(),
                "--source-uri", cluster.sourceUri(),
                "--database", cluster.database(),
                "--source-nodes",
                        cluster.sourceNodes().isEmpty()
                                ? sourceNodeCount
                                : cluster.sourceNodes().size());
        currentValues.forEach((option, value) -> checkArgument(
                value.equals(command.commandLine().getParseResult().matchedOptionValue(option, value)),
                "The cluster in %s has another value of %s, which cannot change. Remedy: omit the option, or use an empty directory.",
                directory,
                option));
    }

    /** Checks the rules and an external source before any file or process is created. */
    private String readCheckedRules(Path file) throws IOException {
        String text = InputFiles.readText(file);
        SyncRules rules = InputFiles.compileRules(file, database);
        if (sourceUri != null) {
            try (Source source = MongoSource.connect(SourceSettings.createDefault(sourceUri, database))) {
                for (Finding finding : source.checkSource(
                        CollectionFilter.of(rules.getCollectionNames(), rules.getCollectionPrefixes()))) {
                    checkArgument(
                            finding.severity() != Finding.Severity.ERROR,
                            "%s Remedy: %s",
                            finding.message(),
                            finding.remedy());
                }
            }
        }
        return text;
    }

    private LocalClusterSettings createSettings() {
        checkArgument(nodeCount >= 1 && sourceNodeCount >= 1, "--nodes and --source-nodes must be at least 1.");
        checkArgument(
                basePort >= 1 && basePort + 3L * (nodeCount + sourceNodeCount) <= 65_536,
                "--base-port=%s leaves too few ports.",
                basePort);
        IntStream.range(0, 3 * (nodeCount + (sourceUri == null ? sourceNodeCount : 0)))
                .forEach(offset -> checkArgument(
                        FreePorts.isFree(basePort + offset),
                        "Cannot listen on port=%s. Remedy: choose another --base-port.",
                        basePort + offset));
        SourceBehavior behavior = SourceBehavior.createDefault();
        var settings = new LocalClusterSettings(directory)
                .setNodeCount(nodeCount)
                .setBasePort(basePort)
                .setDatabase(database)
                .setSourceNodes(sourceNodeCount, sourceNodeCount < 3 ? 1 : 3)
                .setSourceBehavior(
                        behavior.withRetention(sourceRetention.toMillis() / 1000.0, behavior.retentionBytes()));
        return sourceUri == null ? settings : settings.setSourceUri(sourceUri);
    }

    /** Waits as long as a snapshot makes progress. */
    private static void waitUntilServing(LocalCluster cluster) {
        ClusterStatus status = cluster.getAdmin().fetchStatus();
        while (!cluster.isServing(status)) {
            List<Long> progress = listScannedBytes(status);
            status = cluster.getAdmin()
                    .waitForStatus(
                            ClusterStatus.class,
                            STALL_TIMEOUT,
                            next -> cluster.isServing(next)
                                    || !listScannedBytes(next).equals(progress));
        }
    }

    private static List<Long> listScannedBytes(ClusterStatus status) {
        return status.streams().stream()
                .flatMap(stream -> Stream.ofNullable(stream.status().snapshot()))
                .map(snapshot -> snapshot.scannedBytes())
                .toList();
    }
}
