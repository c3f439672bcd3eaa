package io.sentinelsync.integration.replication;

import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.UpdateOneModel;
import com.mongodb.client.model.Updates;
import io.sentinelsync.admin.AdminClient;
import io.sentinelsync.admin.ClusterDescriptor.ServiceNode;
import io.sentinelsync.cli.Main;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.integration.NodeMetrics;
import io.sentinelsync.localcluster.Descriptors;
import io.sentinelsync.localcluster.LocalCluster;
import io.sentinelsync.localcluster.LocalClusterSettings;
import io.sentinelsync.localcluster.LocalClusterSettings.ProcessOptions;
import io.sentinelsync.simulator.BaseData;
import io.sentinelsync.simulator.Fault;
import io.sentinelsync.simulator.FieldType;
import io.sentinelsync.simulator.RandomValue;
import io.sentinelsync.simulator.SeededCollection;
import io.sentinelsync.simulator.SimulatorControl;
import io.sentinelsync.simulator.SourceBehavior;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.bson.Document;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Measures snapshot, catch-up, re-snapshot and takeover on a local cluster. A phase ends when every storage copy has applied
 * it. The number of operations is checked after each phase, and every stored row against the source at the end.
 */
@Command(name = "ReplicationBenchmark", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class ReplicationBenchmark implements Runnable {
    private static final Duration TIMEOUT = Duration.ofMinutes(30);
    private static final int COPY_COUNT = 3;
    private static final int UPDATES_PER_REQUEST = 1000;

    @Option(names = "--directory", required = true, description = "A new directory for the cluster's files.")
    Path directory;

    @Option(names = "--base-port", description = "The first port, or 0 for random ports.")
    int basePort;

    @Option(names = "--nodes")
    int nodeCount = 3;

    @Option(names = "--streams", description = "Each stream selects an equal share of the documents.")
    int streamCount = 1;

    @Option(names = "--documents")
    int requestedDocumentCount = 2_000_000;

    @Option(names = "--document-bytes")
    int documentBytes = 1000;

    @Option(names = "--bucket-rows")
    int documentsPerOwner = 100;

    @Option(names = "--no-verify", description = "Skips the comparison of stored rows with the source.")
    boolean skipsVerification;

    @Option(names = "--cores-per-node", description = "Pins each node to its own cores, unless 0.")
    int coresPerNode;

    @Option(names = "--updates", description = "Updates of uniformly drawn documents in each catch-up round.")
    int updateCount = 1_000_000;

    @Option(names = "--pause-streams", description = "Builds the backlog in the spools instead of the source.")
    boolean pausesStreams;

    @Option(names = "--rounds")
    int roundCount = 3;

    @Option(names = "--takeovers", description = "Needs at least three nodes.")
    int takeoverCount;

    @Option(names = "--jvm-options", split = " ")
    String[] jvmOptions = {"-Xmx2g", "-XX:ActiveProcessorCount=8"};

    private LocalCluster cluster;
    private long documentCount;
    private long expectedOperationCount;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new ReplicationBenchmark()).execute(arguments));
    }

    @Override
    public void run() {
        try (LocalCluster started = LocalCluster.start(createSettings())) {
            cluster = started;
            expectedOperationCount = documentCount;
            measurePhase("snapshot", documentCount, this::deployRules);
            for (int round = 0; round < roundCount; round++) {
                measureCatchUp();
            }
            SimulatorControl control = Descriptors.createSimulatorControl(cluster.getDescriptor());
            measurePhase("re-snapshot", documentCount, () -> {
                control.injectFault(new Fault.InvalidateStream(List.of()));
                waitForStreams(stream -> stream.path("resnapshotCount").asLong() == 1);
            });
            for (int round = 0; round < takeoverCount; round++) {
                measureTakeover();
            }
            if (!skipsVerification) {
                verifyStreams();
            }
        }
    }

    private LocalClusterSettings createSettings() {
        int ownersPerRegion = requestedDocumentCount / documentsPerOwner / streamCount;
        documentCount = (long) ownersPerRegion * documentsPerOwner * streamCount;
        Map<String, FieldType> fields = Map.of(
                "status",
                FieldType.STRING,
                "priority",
                FieldType.INT,
                "due",
                FieldType.TIMESTAMP,
                "site",
                FieldType.OBJECT,
                "parts",
                FieldType.ARRAY,
                "notes",
                FieldType.TEXT);
        var orders = new SeededCollection(
                "orders",
                Collections.nCopies(streamCount, ownersPerRegion),
                documentsPerOwner,
                RandomValue.createConstant(documentBytes),
                fields,
                2);
        return new LocalClusterSettings(directory)
                .setBasePort(basePort)
                .setNodeCount(nodeCount)
                .setNodeOptions(this::createNodeOptions)
                .setSourceNodes(1, 1)
                .setSourceOptions(index -> ProcessOptions.ofJvmOptions("-Xmx3g", "-XX:ActiveProcessorCount=8"))
                .setSourceBehavior(
                        SourceBehavior.createDefault().withRetention(0, 2L * updateCount * (documentBytes + 500)))
                .setBaseData(new BaseData(ThreadLocalRandom.current().nextLong(), List.of(orders)));
    }

    private ProcessOptions createNodeOptions(int index) {
        String cores = "%d-%d".formatted(index * coresPerNode, (index + 1) * coresPerNode - 1);
        return new ProcessOptions(
                coresPerNode == 0 ? List.of() : List.of("taskset", "--cpu-list", cores), List.of(jvmOptions), Map.of());
    }

    private void verifyStreams() {
        for (int region = 0; region < streamCount; region++) {
            int exitCode = new CommandLine(Main.class)
                    .execute("verify", "region-" + region, "--directory", directory.toString());
            checkState(exitCode == 0, "The verification of region=%s failed.", region);
        }
    }

    private void deployRules() {
        for (int region = 0; region < streamCount; region++) {
            cluster.getAdmin().deployRules("region-" + region, """
                    config:
                      edition: 3
                    streams:
                      orders:
                        auto_subscribe: true
                        query: SELECT _id AS id, * FROM orders WHERE region = %d AND owner = auth.parameter('owner')
                    """.formatted(region));
        }
    }

    private void measureCatchUp() {
        SimulatorControl control = Descriptors.createSimulatorControl(cluster.getDescriptor());
        if (pausesStreams) {
            commandStreams("pause");
            waitForStreams(stream -> stream.path("reasonCode").asText().equals("STREAM_PAUSED"));
        } else {
            control.injectFault(new Fault.HoldStream(List.of(), TIMEOUT));
        }
        try (MongoClient client = MongoClients.create(cluster.getDescriptor().sourceUri())) {
            MongoCollection<Document> orders =
                    client.getDatabase(cluster.getDescriptor().database()).getCollection("orders");
            List<Long> ids = ThreadLocalRandom.current()
                    .longs(updateCount, 0, documentCount)
                    .boxed()
                    .toList();
            Lists.partition(ids, UPDATES_PER_REQUEST).parallelStream()
                    .forEach(batch -> orders.bulkWrite(batch.stream()
                            .map(id -> new UpdateOneModel<Document>(Filters.eq(id), Updates.inc("version", 1)))
                            .toList()));
        }
        expectedOperationCount += updateCount;
        measurePhase("catch-up", updateCount, pausesStreams ? () -> commandStreams("resume") : control::clearFaults);
    }

    private void commandStreams(String command) {
        for (int region = 0; region < streamCount; region++) {
            cluster.getAdmin()
                    .sendRequest("POST", AdminClient.formatPath("streams", "region-" + region, command), null);
        }
    }

    private void measureTakeover() {
        // The node of the previous round must have rejoined the stream's group, or two members are down at once.
        Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(8));
        JsonNode stream = cluster.getAdmin().getActiveStream("region-0");
        var leader = new NodeId(stream.path("leader").asText());
        long startNanos = System.nanoTime();
        cluster.killNode(leader);
        waitForNextCheckpoint(cluster.getAdmin().getStatus());
        System.out.printf(
                "takeover     %6.2f s from SIGKILL to the next checkpoint%n", (System.nanoTime() - startNanos) / 1e9);
        cluster.startNode(leader);
        cluster.waitUntilJoined(List.of(leader));
        cluster.waitUntilServing(TIMEOUT);
    }

    private void measurePhase(String name, long count, Runnable start) {
        long startNanos = System.nanoTime();
        Duration startCpuTime = readCpuTime();
        start.run();
        JsonNode status = waitForStatus(current -> countOperations(current) >= expectedOperationCount
                && listStreams(current)
                        .allMatch(stream -> stream.path("state").asText().equals("streaming")));
        double committedSeconds = (System.nanoTime() - startNanos) / 1e9;
        waitForStatus(unused ->
                NodeMetrics.readMetric(cluster.getDescriptor(), "sentinelsync_storage_applied_operations_total")
                                .sum()
                        >= expectedOperationCount * Math.min(COPY_COUNT, nodeCount));
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        checkState(
                countOperations(status) == expectedOperationCount,
                "expectedOperationCount=%s, status=%s",
                expectedOperationCount,
                status);
        System.out.printf(
                "%-12s %6.2f s %,9.0f documents/s %5.0f MB/s %6.1f us of service CPU per document, %.0f MB resident, log committed at %.2f s%n",
                name,
                seconds,
                count / seconds,
                count / seconds * documentBytes / 1e6,
                readCpuTime().minus(startCpuTime).toNanos() / 1e3 / count,
                NodeMetrics.readMetric(cluster.getDescriptor(), "process_resident_memory_bytes")
                                .max()
                                .orElseThrow()
                        / 1e6,
                committedSeconds);
    }

    private void waitForNextCheckpoint(JsonNode status) {
        long checkpointId = listStreams(status)
                .mapToLong(stream -> stream.path("checkpointId").asLong())
                .max()
                .orElseThrow();
        waitForStreams(stream -> stream.path("checkpointId").asLong() > checkpointId);
    }

    private void waitForStreams(Predicate<JsonNode> condition) {
        waitForStatus(status -> listStreams(status).allMatch(condition));
    }

    private JsonNode waitForStatus(Predicate<JsonNode> condition) {
        var status = CompletableFuture.supplyAsync(() -> cluster.getAdmin().waitForStatus(TIMEOUT, condition));
        for (ServiceNode node : cluster.getDescriptor().nodes()) {
            cluster.findProcess(node.id())
                    .ifPresent(process -> process.onExit()
                            .thenRun(() -> status.completeExceptionally(new IllegalStateException(
                                    "A node has exited; see " + cluster.getLogFile(node.id())))));
        }
        return status.join();
    }

    private Duration readCpuTime() {
        return cluster.getDescriptor().nodes().stream()
                .map(node -> cluster.findProcess(node.id())
                        .orElseThrow()
                        .info()
                        .totalCpuDuration()
                        .orElseThrow())
                .reduce(Duration.ZERO, Duration::plus);
    }

    private static long countOperations(JsonNode status) {
        return listStreams(status)
                .mapToLong(stream -> stream.at("/counters/operationCount").asLong())
                .sum();
    }

    private static Stream<JsonNode> listStreams(JsonNode status) {
        return status.path("streams").valueStream();
    }
}
