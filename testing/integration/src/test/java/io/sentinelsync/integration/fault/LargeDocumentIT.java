package io.sentinelsync.integration.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sentinelsync.localcluster.LocalClusterSettings;
import io.sentinelsync.localcluster.LocalClusterSettings.ProcessOptions;
import io.sentinelsync.source.MongoServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.bson.Document;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * Each document has rows in about 11 of 32 stream shards, and each shard needs several copies of it, which together exceed the node's heap.
 * The documents are written while the stream is paused, so all shards find them at once at any speed of the machine.
 */
class LargeDocumentIT extends FaultClusterFixture {
    private static final int SHARD_COUNT = 32;
    private static final int RULE_SET_COUNT = 24;
    private static final int DOCUMENT_BYTES = 10_000_000;
    private static final int READER_COUNT = 12;
    private static final Duration BACKLOG_TIMEOUT = Duration.ofMinutes(4);

    private static final String LARGE_ROW_STREAM = """
              %s:
                auto_subscribe: true
                query: SELECT _id AS id, content FROM %s WHERE auth.user_id() IN readers
            """;

    private MongoServer server;

    LargeDocumentIT() {
        super(1);
    }

    @Override
    LocalClusterSettings createSettings(Path directory) throws IOException {
        server = MongoServer.startReplicaSet(directory.resolve("source"));
        return new LocalClusterSettings(directory.resolve("cluster"))
                .setSourceUri(server.getUri())
                .setNodeCount(1)
                .setNodeOptions(index -> ProcessOptions.ofJvmOptions("-Xmx512m", "-XX:ActiveProcessorCount=4"));
    }

    @Override
    void deployInitialRules() {
        database.createCollection("plans");
        cluster.deployAndWait(formatRules("plans"), Map.of("shardCount", SHARD_COUNT));
    }

    @Override
    @AfterEach
    void endFaults() throws IOException {
        syncClient.close();
        startNodes(listStoppedNodes());
    }

    @Override
    @AfterAll
    void stopCluster() {
        super.stopCluster();
        Optional.ofNullable(server).ifPresent(MongoServer::close);
    }

    @Test
    void replicatesBacklogAndReplaysItAfterCrash() {
        runStreamCommand("pause");
        insertDocuments("plans", 0, 6);
        runStreamCommand("resume");
        confirmWithoutExit(RULE_SET);

        listNodes().forEach(cluster::killNode);
        startNodes(listNodes());

        confirmWithoutExit(RULE_SET);
        assertDownload(RULE_SET, "plans", 5);
    }

    @Test
    void takesFirstSnapshot() {
        insertDocuments("archives", 0, 6);

        cluster.getAdmin().deployRules("archive", formatRules("archives"), Map.of("shardCount", SHARD_COUNT));

        confirmWithoutExit("archive");
        assertDownload("archive", "archives", 5);
    }

    @Test
    void servesManyRuleSetsThatSelectOneDocument() {
        List<String> ruleSets = IntStream.range(0, RULE_SET_COUNT)
                .mapToObj(index -> "maps-" + index)
                .toList();
        insertDocuments("maps", 0, 1);
        ruleSets.forEach(ruleSet -> cluster.getAdmin().deployRules(ruleSet, formatRules("maps")));
        ruleSets.forEach(this::confirmWithoutExit);

        insertDocuments("maps", 1, 2);

        ruleSets.forEach(this::confirmWithoutExit);
        assertDownload(ruleSets.get(0), "maps", 1);
    }

    private static String formatRules(String collection) {
        return RULES + LARGE_ROW_STREAM.formatted(collection, collection);
    }

    private void insertDocuments(String collection, int firstIndex, int endIndex) {
        for (int index = firstIndex; index < endIndex; index++) {
            String id = collection + index;
            List<String> readers = IntStream.range(0, READER_COUNT)
                    .mapToObj(reader -> id + "-" + reader)
                    .toList();
            database.getCollection(collection)
                    .insertOne(
                            new Document("_id", id).append("readers", readers).append("content", createDrawing(index)));
        }
    }

    private static String createDrawing(int seed) {
        byte[] bytes = new byte[DOCUMENT_BYTES / 4 * 3];
        new Random(seed).nextBytes(bytes);
        return Base64.getEncoder().encodeToString(bytes);
    }

    private void confirmWithoutExit(String ruleSet) {
        waitWithoutExit(() -> requestCheckpoint(ruleSet, USER_ID)
                .handle((response, failure) -> failure == null && response.statusCode() == 200)
                .join());
    }

    private void assertDownload(String ruleSet, String collection, int index) {
        String id = collection + index;
        try (var reader = new RecordingClient(
                HttpClient.newHttpClient(), () -> createRequest(ruleSet, id + "-0", "sync/stream"))) {
            waitWithoutExit(() -> !reader.getCheckpoints().isEmpty());
            Map<String, String> rows = reader.getCheckpoints().get(0).rows();
            assertThat(rows.keySet()).containsExactly(collection + "/" + id);
            // A failed comparison must not print both strings.
            assertThat(createDrawing(index).equals(rows.get(collection + "/" + id)))
                    .as("the row equals its document")
                    .isTrue();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void waitWithoutExit(Callable<Boolean> condition) {
        await().atMost(BACKLOG_TIMEOUT)
                .failFast("A node has exited.", () -> !listStoppedNodes().isEmpty())
                .until(condition);
    }
}
