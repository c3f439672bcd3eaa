package io.sentinelsync.integration.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.sentinelsync.admin.ClusterDescriptor;
import io.sentinelsync.bench.EpochClock;
import io.sentinelsync.bench.command.BenchCommand;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.localcluster.LocalCluster;
import io.sentinelsync.localcluster.LocalClusterSettings;
import io.sentinelsync.simulator.BaseData;
import io.sentinelsync.source.MongoServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Drives servers that the run did not start, through the command line. */
class BenchCommandIT {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void drivesRunningClusterFromTwoMachinesAndMergesResults() throws Exception {
        Path workload = Files.writeString(
                directory.resolve("workload.yaml"), BenchWorkloads.extendLightLoad("duration_s: 6\n"));
        JsonNode sourceConfig = Json.MAPPER.readTree(runBench("source-config", "--workload", workload));
        LocalClusterSettings settings = new LocalClusterSettings(directory)
                .setSourceNodes(1, 1)
                .setBaseData(Json.MAPPER.treeToValue(sourceConfig.get("baseData"), BaseData.class))
                .setRecordedFields(sourceConfig
                        .get("recordedFields")
                        .valueStream()
                        .map(JsonNode::asText)
                        .toList());
        Path clusterFile = directory.resolve(ClusterDescriptor.FILE_NAME);
        try (LocalCluster cluster = LocalCluster.start(settings)) {
            Instant preparationStart = Instant.now();
            runBench("prepare", "--workload", workload, "--cluster", clusterFile);
            // Connecting takes less time than the snapshot did, however slow the machine is.
            long startSecond = Instant.now()
                            .plus(Duration.between(preparationStart, Instant.now()))
                            .getEpochSecond()
                    + 10;
            List<CompletableFuture<String>> machines = IntStream.range(0, 2)
                    .mapToObj(index -> CompletableFuture.supplyAsync(
                            () -> runBench(
                                    "--workload",
                                    workload,
                                    "--cluster",
                                    clusterFile,
                                    "--machine-index",
                                    index,
                                    "--machine-count",
                                    2,
                                    "--start-at",
                                    startSecond,
                                    "--result",
                                    directory.resolve(index + ".json.gz")),
                            task -> new Thread(task).start()))
                    .toList();
            EpochClock.sleepUntil((startSecond + 4) * EpochClock.MICROS_PER_SECOND);
            cluster.killNode(new NodeId("node-2"));

            assertThat(machines)
                    .allSatisfy(machine -> assertThat(machine.join()).contains("violations {}"));
        }

        JsonNode report = runWithReport(
                "merge",
                directory.resolve("0.json.gz"),
                directory.resolve("1.json.gz"),
                "--window",
                "0:6",
                "--failed-node",
                "node-2");
        assertThat(report.at("/counters/tablets").asInt()).isEqualTo(60);
        assertThat(report.get("clientFailures")).isNotEmpty();
        assertThat(report.at("/windows/0/metrics").fieldNames())
                .toIterable()
                .contains("confirmation_ms/failed_nodes", "confirmation_ms/other_nodes", "service_cores");
    }

    @Test
    void takesOverMongoDbDatabaseFromPreviousRun() throws Exception {
        Path workload = writeOneBucketWorkload();
        try (MongoServer mongo = MongoServer.startReplicaSet(Files.createDirectory(directory.resolve("mongo")))) {
            for (String name : List.of("first", "second")) {
                JsonNode report = runWithReport(
                        "--workload",
                        workload,
                        "--scale",
                        0.005,
                        "--warmup",
                        1,
                        "--duration",
                        2,
                        "--source-uri",
                        mongo.getUri(),
                        "--directory",
                        directory.resolve(name));

                assertThat(report.at("/metrics/service_cores/mean").asDouble())
                        .as(name)
                        .isPositive();
            }
        }
    }

    @Test
    void drivesServerByUrlWithCommitOrderFromMongoDb() throws Exception {
        Path workload = writeOneBucketWorkload();
        try (MongoServer mongo = MongoServer.startReplicaSet(Files.createDirectory(directory.resolve("mongo")))) {
            runBench("prepare", "--workload", workload, "--scale", 0.005, "--source-uri", mongo.getUri());
            try (LocalCluster cluster = LocalCluster.start(new LocalClusterSettings(directory)
                    .setNodeCount(1)
                    .setSourceUri(mongo.getUri())
                    .setDatabase("bench"))) {
                cluster.deployAndWait(runBench("rules", "--workload", workload, "--scale", 0.005));
                ClusterDescriptor.ServiceNode node =
                        cluster.getDescriptor().nodes().get(0);

                JsonNode report = runWithReport(
                        "--workload",
                        workload,
                        "--scale",
                        0.005,
                        "--warmup",
                        1,
                        "--duration",
                        4,
                        "--processes",
                        2,
                        "--source-uri",
                        mongo.getUri(),
                        "--sync-url",
                        node.syncUrl(),
                        "--signing-key=" + cluster.getDescriptor().signingKey(),
                        "--pid",
                        node.pid(),
                        "--directory",
                        directory.resolve("generators"));

                assertThat(report.at("/metrics/service_cores/mean").asDouble()).isPositive();
                assertThat(report.at("/invariants/no_silent_resnapshot/status").asText())
                        .isEqualTo("not_run");
            }
            assertThatThrownBy(() -> runBench(
                            "prepare", "--workload", workload, "--scale", 0.01, "--source-uri", mongo.getUri()))
                    .hasMessageContaining("were not loaded for this workload");
            assertThat(mongo.getCollection("bench", "work_orders").countDocuments())
                    .isEqualTo(3000);
        }
    }

    private JsonNode runWithReport(Object... arguments) throws IOException {
        Path reportFile = directory.resolve("report.json");
        String summary = runBench(Stream.concat(Stream.of(arguments), Stream.of("--report", reportFile))
                .toArray());
        JsonNode report = Json.MAPPER.readTree(reportFile.toFile());
        assertThat(report.get("violations")).as(summary).isEmpty();
        assertThat(report.at("/metrics/confirmation_ms/count").asInt())
                .as(summary)
                .isPositive();
        return report;
    }

    /** Returns the standard output. Exit code 3 is accepted, because a busy machine makes a run invalid. */
    private static String runBench(Object... arguments) {
        var output = new StringWriter();
        var errors = new StringWriter();
        int exitCode = new CommandLine(new BenchCommand())
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(errors))
                .execute(Stream.of(arguments).map(String::valueOf).toArray(String[]::new));
        assertThat(exitCode).as("%s%s", errors, output).isIn(0, 3);
        return output.toString();
    }

    private Path writeOneBucketWorkload() throws IOException {
        String text = Files.readString(Path.of(System.getProperty("project.root"), "workloads", "one-bucket.yaml"));
        return Files.writeString(
                directory.resolve("workload.yaml"),
                text.replace("[[0, 42]]", "[[0, 2000]]").replace("at_most: 1000", "at_most: 1000, advisory: true"));
    }
}
