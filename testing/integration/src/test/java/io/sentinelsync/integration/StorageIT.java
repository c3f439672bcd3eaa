package io.sentinelsync.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.MoreFiles;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.ReplaceOptions;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.localcluster.LocalCluster;
import io.sentinelsync.localcluster.LocalClusterSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StorageIT {
    private static final Duration TIMEOUT = Duration.ofMinutes(3);
    private static final int DOCUMENT_COUNT = 5000;
    private static final int BUSY_DOCUMENT_COUNT = 2000;
    private static final String RULES = """
            config:
              edition: 3
            streams:
              jobs:
                auto_subscribe: true
                query: SELECT _id AS id, note FROM jobs WHERE owner = auth.user_id()
            """;

    private final Random random = new Random(1);

    @TempDir
    Path directory;

    @Test
    void copiesMatchTheSourceUnderWritesAfterGrowthACrashAndAnEmptyDisk() throws IOException {
        LocalClusterSettings settings = new LocalClusterSettings(directory)
                .setNodeCount(1)
                .setSourceNodes(1, 1)
                .addConfigEditor((index, config) -> config.withObjectProperty("storage")
                        .put("flush_interval", "2s")
                        .put("compaction_delay", "2s")
                        .put("resume_window", "6s"));
        try (LocalCluster cluster = LocalCluster.start(settings);
                MongoClient source = MongoClients.create(cluster.getDescriptor().sourceUri())) {
            MongoCollection<Document> jobs =
                    source.getDatabase(cluster.getDescriptor().database()).getCollection("jobs");
            jobs.insertMany(
                    IntStream.range(0, DOCUMENT_COUNT).mapToObj(this::createJob).toList());
            cluster.deployAndWait(RULES);
            String streamId =
                    cluster.getAdmin().getActiveStream("default").path("id").asText();
            var stopped = new AtomicBoolean();
            CompletableFuture<?> writer =
                    CompletableFuture.runAsync(() -> writeJobs(jobs, stopped), task -> new Thread(task).start());

            cluster.waitUntilJoined(List.of(cluster.addNode(), cluster.addNode(), cluster.addNode()));
            waitForCopies(cluster);
            NodeId crashed = new NodeId("node-2");
            NodeId emptied = new NodeId("node-3");
            cluster.killNode(crashed);
            cluster.killNode(emptied);
            MoreFiles.deleteRecursively(cluster.getDataDirectory(emptied).resolve("storage"));
            List.of(crashed, emptied).forEach(cluster::startNode);
            cluster.waitUntilJoined(List.of(crashed, emptied));
            waitForCopies(cluster);
            JsonNode report = Json.MAPPER.readTree(CommandResult.runCommand("verify --json --directory " + directory));
            stopped.set(true);
            writer.join();

            assertThat(report.path("differenceCount").asInt(-1)).isZero();
            assertThat(report.path("changedRowCount").asInt()).isPositive();
            assertThat(report.path("sourceDocumentCount").asInt()).isGreaterThan(DOCUMENT_COUNT - BUSY_DOCUMENT_COUNT);
            JsonNode stream = cluster.getAdmin().getActiveStream("default");
            assertThat(stream.path("id").asText()).isEqualTo(streamId);
            assertThat(stream.path("resnapshotCount").asInt(-1)).isZero();
        }
    }

    private static void waitForCopies(LocalCluster cluster) {
        cluster.getAdmin()
                .waitForStatus(
                        TIMEOUT,
                        status -> cluster.isServing(status)
                                && status.at("/storage/underReplicatedPartitionCount")
                                                .asInt(-1)
                                        == 0
                                && status.at("/storage/movingPartitionCount").asInt(-1) == 0
                                && status.at("/storage/nodes")
                                                .valueStream()
                                                .filter(node -> node.path("partitionCount")
                                                                .asInt()
                                                        == 192)
                                                .count()
                                        == 4);
    }

    private void writeJobs(MongoCollection<Document> jobs, AtomicBoolean stopped) {
        while (!stopped.get()) {
            Document job = createJob(random.nextInt(BUSY_DOCUMENT_COUNT));
            var filter = new Document("_id", job.get("_id"));
            if (random.nextInt(5) == 0) {
                jobs.deleteOne(filter);
            } else {
                jobs.replaceOne(filter, job, new ReplaceOptions().upsert(true));
            }
        }
    }

    private Document createJob(int ordinal) {
        return new Document("_id", "job-" + ordinal)
                .append("owner", "user-" + random.nextInt(500))
                .append("note", Long.toHexString(random.nextLong()).repeat(50));
    }
}
