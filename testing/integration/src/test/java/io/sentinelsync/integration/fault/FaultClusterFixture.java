package io.sentinelsync.integration.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.mongodb.MongoNodeIsRecoveringException;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.ReplaceOptions;
import io.sentinelsync.admin.AdminClient;
import io.sentinelsync.admin.ClusterDescriptor;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.integration.fault.RecordingClient.Checkpoint;
import io.sentinelsync.localcluster.Descriptors;
import io.sentinelsync.localcluster.LocalCluster;
import io.sentinelsync.localcluster.LocalClusterSettings;
import io.sentinelsync.localcluster.TokenIssuer;
import io.sentinelsync.simulator.SimulatorControl;
import io.sentinelsync.simulator.SourceBehavior;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.bson.Document;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Runs one cluster on a simulated source for all tests of a class, and gives each test a current client. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class FaultClusterFixture {
    static final Duration TIMEOUT = Duration.ofMinutes(2);
    /** The duration of a fault that the test ends with {@link SimulatorControl#clearFaults}. */
    static final Duration UNTIL_CLEARED = Duration.ofHours(1);

    static final List<String> ALL_STREAMS = List.of();
    static final String RULE_SET = "default";
    static final String USER_ID = "ana";
    static final String RULES = """
            config: {edition: 3}
            streams:
              notes:
                auto_subscribe: true
                query: SELECT _id AS id, content FROM notes WHERE owner = auth.user_id()
            """;

    LocalCluster cluster;
    SimulatorControl simulator;
    MongoClient sourceClient;
    MongoDatabase database;
    MongoCollection<Document> notes;
    RecordingClient syncClient;

    /** The indexes of the nodes to which requests go in turn. */
    volatile List<Integer> requestNodeIndexes;

    private final int nodeCount;
    private final HttpClient httpClient =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final AtomicInteger requestCount = new AtomicInteger();
    private ClusterDescriptor descriptor;

    private long initialResnapshotCount;

    FaultClusterFixture(int nodeCount) {
        this.nodeCount = nodeCount;
        requestNodeIndexes = IntStream.range(0, nodeCount).boxed().toList();
    }

    @BeforeAll
    void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
        cluster = LocalCluster.start(createSettings(directory));
        descriptor = cluster.getDescriptor();
        simulator = Descriptors.createSimulatorControl(descriptor);
        sourceClient = MongoClients.create(descriptor.sourceUri());
        database = sourceClient.getDatabase(descriptor.database());
        notes = database.getCollection("notes");
        writeNote("edited", "initial");
        deployInitialRules();
    }

    @BeforeEach
    void connectCurrentClient() {
        syncClient = connectClient();
        confirmEdit();
        initialResnapshotCount =
                waitForState("streaming").required("resnapshotCount").asLong();
    }

    @AfterEach
    void endFaults() throws IOException {
        simulator.clearFaults();
        simulator.setBehavior(SourceBehavior.createDefault());
        syncClient.close();
    }

    @AfterAll
    void stopCluster() {
        Optional.ofNullable(sourceClient).ifPresent(MongoClient::close);
        Optional.ofNullable(cluster).ifPresent(LocalCluster::close);
    }

    LocalClusterSettings createSettings(Path directory) throws IOException {
        return new LocalClusterSettings(directory).setNodeCount(nodeCount).setSourceNodes(1, 1);
    }

    void deployInitialRules() {
        cluster.deployAndWait(RULES);
    }

    RecordingClient connectClient() {
        return new RecordingClient(httpClient, () -> createRequest(RULE_SET, USER_ID, "sync/stream"));
    }

    /** Repeats the write while the source is failing over. */
    void writeNote(String id, String content) {
        Document note = new Document("owner", USER_ID).append("content", content);
        await().atMost(TIMEOUT)
                .pollDelay(Duration.ZERO)
                .ignoreException(MongoNodeIsRecoveringException.class)
                .until(() -> notes.replaceOne(Filters.eq(id), note, new ReplaceOptions().upsert(true))
                        .wasAcknowledged());
    }

    /** Sends one checkpoint request. Consecutive requests go to different nodes. */
    CompletableFuture<HttpResponse<String>> requestCheckpoint(String ruleSet, String userId) {
        return httpClient.sendAsync(
                createRequest(ruleSet, userId, "write-checkpoint2.json?client_id=client-1")
                        .build(),
                HttpResponse.BodyHandlers.ofString());
    }

    /** Repeats a checkpoint request until it is answered, as the SDKs do. */
    CompletableFuture<Long> requestAnswer(String ruleSet, String userId) {
        var answer = new CompletableFuture<Long>().orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
        attemptRequest(ruleSet, userId, answer);
        return answer;
    }

    Checkpoint confirmEdit() {
        writeNote("edited", UUID.randomUUID().toString());
        return checkAnswer(requestAnswer(RULE_SET, USER_ID).join());
    }

    /** Requires that the client's first checkpoint at or above {@code answer} equals the source (P3), and returns it. */
    Checkpoint checkAnswer(long answer) {
        Map<String, String> expectedRows = new TreeMap<>();
        notes.find(Filters.eq("owner", USER_ID))
                .forEach(note -> expectedRows.put("notes/" + note.get("_id"), note.getString("content")));
        Checkpoint checkpoint = syncClient.waitForCheckpoint(answer);
        assertThat(checkpoint.rows()).as("rows at answer=%d", answer).isEqualTo(expectedRows);
        syncClient.waitForWriteCheckpoint(answer);
        return checkpoint;
    }

    JsonNode waitForState(String state) {
        return waitForStream(stream -> stream.path("state").asText().equals(state));
    }

    JsonNode waitForStream(Predicate<JsonNode> condition) {
        return await().atMost(TIMEOUT)
                .ignoreException(ServiceException.class)
                .until(() -> cluster.getAdmin().getActiveStream(RULE_SET), condition);
    }

    /** Returns the number of re-snapshots that began during this test, according to {@code stream}. */
    long countResnapshots(JsonNode stream) {
        return stream.path("resnapshotCount").asLong() - initialResnapshotCount;
    }

    long countResnapshots() {
        return countResnapshots(waitForState("streaming"));
    }

    /** Waits until retention has removed every change that the source has committed so far. */
    void waitForTruncation() {
        long commitIndex = simulator.getCounters().commitIndex();
        await().atMost(TIMEOUT).until(() -> simulator.getCounters().truncatedIndex() >= commitIndex);
    }

    List<NodeId> listNodes() {
        return descriptor.nodes().stream()
                .map(ClusterDescriptor.ServiceNode::id)
                .toList();
    }

    List<NodeId> listStoppedNodes() {
        return listNodes().stream()
                .filter(nodeId -> cluster.findProcess(nodeId).isEmpty())
                .toList();
    }

    void runStreamCommand(String command) {
        cluster.getAdmin().sendRequest("POST", AdminClient.formatPath("streams", RULE_SET, command), null);
    }

    void startNodes(List<NodeId> nodeIds) {
        nodeIds.forEach(cluster::startNode);
        cluster.waitUntilJoined(nodeIds);
    }

    private void attemptRequest(String ruleSet, String userId, CompletableFuture<Long> answer) {
        requestCheckpoint(ruleSet, userId).whenComplete((response, failure) -> {
            if (failure == null && response.statusCode() == 200) {
                answer.complete(Json.decode(Bytes.fromUtf8(response.body()), JsonNode.class)
                        .requiredAt("/data/write_checkpoint")
                        .asLong());
            } else if (!answer.isDone()) {
                CompletableFuture.delayedExecutor(50, TimeUnit.MILLISECONDS)
                        .execute(() -> attemptRequest(ruleSet, userId, answer));
            }
        });
    }

    HttpRequest.Builder createRequest(String ruleSet, String userId, String path) {
        List<Integer> indexes = requestNodeIndexes;
        String syncUrl = descriptor
                .nodes()
                .get(indexes.get(requestCount.getAndIncrement() % indexes.size()))
                .syncUrl();
        String token = new TokenIssuer(descriptor.signingKey())
                .issueToken(userId, ruleSet, Map.of(), TokenIssuer.DEFAULT_LIFETIME);
        return HttpRequest.newBuilder(URI.create("%s/rule-sets/%s/%s".formatted(syncUrl, ruleSet, path)))
                .header("Authorization", "Token " + token)
                .header("Content-Type", "application/json");
    }
}
