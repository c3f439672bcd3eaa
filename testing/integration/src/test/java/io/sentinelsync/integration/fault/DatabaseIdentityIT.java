package io.sentinelsync.integration.fault;

import static io.sentinelsync.integration.CommandResult.runCommand;
import static io.sentinelsync.integration.fault.SourceConfigurations.copyDatabase;
import static io.sentinelsync.integration.fault.SourceConfigurations.readSentinels;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.integration.fault.RecordingClient.Checkpoint;
import io.sentinelsync.localcluster.LocalClusterSettings;
import io.sentinelsync.source.MongoServer;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.bson.Document;
import org.bson.conversions.Bson;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** Nodes that are configured with another database than their cluster's, on MongoDB. Each test continues from the last. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class DatabaseIdentityIT extends FaultClusterFixture {
    private static final int NOTE_COUNT = 200;
    private static final String DATABASE = "app";

    private final HttpClient httpClient =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    private MongoServer server;
    private MongoServer otherServer;
    private Path clusterDirectory;
    private SourceConfigurations sources;

    DatabaseIdentityIT() {
        super(3);
    }

    @Override
    LocalClusterSettings createSettings(Path directory) throws IOException {
        server = MongoServer.startReplicaSet(directory.resolve("source"));
        otherServer = MongoServer.startReplicaSet(directory.resolve("other-source"));
        server.createCollection(DATABASE, "notes");
        clusterDirectory = directory.resolve("cluster");
        // The founders reach one source by two host names, as they would through proxies of their own.
        return new LocalClusterSettings(clusterDirectory)
                .setSourceUri(server.getUri())
                .addConfigEditor((index, config) -> {
                    if (index == 0) {
                        config.withObjectProperty("source").put("uri", getAliasUri());
                    }
                });
    }

    @BeforeAll
    void writeNotes() {
        sources = new SourceConfigurations(cluster);
        IntStream.range(0, NOTE_COUNT).forEach(index -> writeNote("note-" + index, "initial"));
    }

    @AfterEach
    @Override
    void endFaults() throws IOException {
        syncClient.close();
    }

    @AfterAll
    void stopServers() {
        Optional.ofNullable(server).ifPresent(MongoServer::close);
        Optional.ofNullable(otherServer).ifPresent(MongoServer::close);
    }

    /** The first node is the preferred sentinel writer and the first reader. */
    @Test
    @Order(1)
    void refusesOneNodeWithEmptyDatabaseCopyOrMirror() throws IOException {
        NodeId node = listNodes().get(0);
        // The record replaces the node's first host name, so a later test must verify that name again.
        sources.restartNodes(List.of(node), server.getUri(), DATABASE);
        await().atMost(TIMEOUT)
                .until(() -> !cluster.getAdmin()
                        .sendRequest("GET", "/admin/metadata", null)
                        .requiredAt("/records/source")
                        .toString()
                        .contains("localhost"));
        MongoDatabase copy = otherServer.getClient().getDatabase(DATABASE);
        copyDatabase(database, copy);
        List<Document> copiedSentinels = readSentinels(copy);

        sources.restartNodes(List.of(node), server.getUri(), "empty");
        sources.checkOnlyNodeRefused(node, "source=%s/empty".formatted(server.getAddress()));
        assertThat(cluster.getAdmin().getStatus().at("/nodes/0/state").asText()).isEqualTo("refused");
        confirmEditOnEveryNode();
        assertThat(server.getClient().getDatabase("empty").listCollectionNames())
                .isEmpty();

        sources.restartNodes(List.of(node), otherServer.getUri(), DATABASE);
        String copyAddress = otherServer.getAddress() + "/app";
        sources.checkOnlyNodeRefused(node, "source=" + copyAddress);
        assertThatThrownBy(
                        () -> cluster.getAdmin().sendRequest("POST", "/admin/source/move", Map.of("to", copyAddress)))
                .hasMessageContaining("nodes=[node-2, node-3] are not configured");
        confirmEditOnEveryNode();
        assertThat(readSentinels(copy)).isEqualTo(copiedSentinels);

        // The sentinel of a live mirror advances, for longer than the node needs to accept another route.
        MongoCollection<Document> mirror = copy.getCollection("_sentinel_sync");
        Bson sentinelId = Filters.eq("sentinel");
        await().during(Duration.ofSeconds(5))
                .atMost(TIMEOUT)
                .failFast(() -> !cluster.getAdmin()
                        .getStatus()
                        .at("/nodes/0/state")
                        .asText()
                        .equals("refused"))
                .until(() -> mirror.replaceOne(
                                sentinelId,
                                database.getCollection("_sentinel_sync")
                                        .find(sentinelId)
                                        .first())
                        .wasAcknowledged());
        confirmEditOnEveryNode();
        assertThat(countResnapshots()).isZero();
    }

    /** The other cluster's sentinel has the same epoch and a higher counter, so it looks recent enough for every scan. */
    @Test
    @Order(2)
    void scansNothingFromDatabaseOfOtherCluster() throws IOException {
        NodeId node = listNodes().get(0);
        MongoDatabase foreign = server.getClient().getDatabase("foreign");
        // The stream reads more than one range, and so uses every worker, only for a large collection.
        notes.insertMany(IntStream.range(0, 60_000)
                .mapToObj(index ->
                        new Document("_id", "note-%d-%d".formatted(index % NOTE_COUNT, index)).append("owner", "ben"))
                .toList());
        copyDatabase(database, foreign);
        foreign.getCollection("notes").updateMany(Filters.eq("owner", USER_ID), Updates.set("content", "foreign"));
        foreign.getCollection("_sentinel_sync")
                .updateOne(
                        Filters.empty(),
                        Document.parse("{$set: {cluster: 'f'}, $inc: {counter: 100000, complement: -100000}}"));
        sources.restartNodes(List.of(node), server.getUri(), "foreign");
        sources.checkOnlyNodeRefused(node, "SOURCE_OWNED");

        cluster.getAdmin().sendRequest("POST", "/admin/streams/default/resnapshot", null);

        confirmEditOnEveryNode();
        assertThat(countResnapshots()).isEqualTo(1);
        notes.deleteMany(Filters.eq("owner", "ben"));
    }

    @Test
    @Order(3)
    void acceptsOtherHostNameOfSameDatabaseAndReportsWrongPassword() throws IOException {
        sources.restartNodes(listNodes().subList(0, 1), getAliasUri(), DATABASE);
        cluster.waitUntilServing(TIMEOUT);

        // The third spool only copies, so nothing else on its node reads the source.
        NodeId node = listNodes().get(2);
        sources.restartNodes(List.of(node), server.getUri().replace("//", "//user:wrong-password@"), DATABASE);

        sources.checkOnlyNodeRefused(node, "SOURCE_ACCESS_DENIED");
        assertThat(cluster.getAdmin().getStatus().toString()).doesNotContain("wrong-password");
        confirmEditOnEveryNode();
        assertThat(countResnapshots()).isZero();
    }

    @Test
    @Order(4)
    void refusesAllNodesUntilOperatorMovesSource() throws IOException {
        Checkpoint initial = confirmEdit();
        sources.restartNodes(listNodes(), server.getUri(), "empty");
        listNodes().forEach(node -> sources.waitForRefusal(node, "/empty"));
        checkRowsKeptWithoutSentinel(initial, "SOURCE_MISMATCH");
        assertThat(server.getClient().getDatabase("empty").listCollectionNames())
                .isEmpty();

        MongoDatabase renamed = server.getClient().getDatabase("renamed");
        server.createCollection("renamed", "notes");
        copyDatabase(database, renamed);
        renamed.getCollection("notes").deleteOne(Filters.eq("note-0"));
        sources.restartNodes(listNodes(), server.getUri(), "renamed");
        String command = "cluster move-source --to %s/renamed".formatted(server.getAddress());
        listNodes().forEach(node -> sources.waitForRefusal(node, command));
        checkRowsKeptWithoutSentinel(initial, "SOURCE_MISMATCH");

        assertThat(runOnCluster(command)).contains("now replicates source=%s/renamed".formatted(server.getAddress()));

        database = renamed;
        notes = renamed.getCollection("notes");
        Checkpoint moved = confirmEdit();
        assertThat(moved.id()).isGreaterThan(initial.id());
        assertThat(moved.operationCount() - initial.operationCount()).isEqualTo(2);
        cluster.waitUntilServing(TIMEOUT);
        assertThat(runOnCluster(command)).contains("Nothing was changed");
    }

    @Test
    @Order(5)
    void holdsResnapshotOfDroppedDatabaseUntilOperatorConfirms() throws IOException {
        Checkpoint initial = confirmEdit();
        List<Document> backup = notes.find().into(new ArrayList<>());
        listNodes().forEach(cluster::killNode);
        database.drop();
        // A running application creates the collection again at once.
        server.createCollection("renamed", "notes");
        writeNote("written-after-drop", "content");
        startNodes(listNodes());

        checkRowsKeptWithoutSentinel(initial, "SOURCE_EMPTY");
        await().atMost(TIMEOUT)
                .until(() -> !cluster.getAdmin()
                        .getStatus()
                        .findValuesAsText("ready")
                        .contains("false"));
        notes.insertMany(backup);
        assertThatThrownBy(() -> cluster.getAdmin()
                        .sendRequest("POST", "/admin/source/confirm-resnapshot", Map.of("database", DATABASE)))
                .hasMessageContaining("not database=app");
        JsonNode stream = checkRowsKeptWithoutSentinel(initial, "SOURCE_EMPTY");
        String command = "cluster confirm-resnapshot --database renamed";
        assertThat(stream.path("reason").asText()).contains(command);

        assertThat(runOnCluster(command)).contains("re-snapshots from database=renamed");

        assertThat(confirmEdit().operationCount() - initial.operationCount()).isEqualTo(2);
    }

    /** The pause stands for a re-snapshot that lasts longer than the script's interval between two drops. */
    @Test
    @Order(6)
    void holdsResnapshotWhoseCollectionsAreDroppedAfterRepairOfSentinel() throws IOException {
        Checkpoint initial = confirmEdit();
        runStreamCommand("pause");
        waitForState("stalled");
        database.getCollection("_sentinel_sync").drop();
        await().atMost(TIMEOUT)
                .until(() -> readSentinels(database).stream().anyMatch(document -> document.containsKey("counter")));
        notes.drop();

        runStreamCommand("resume");

        waitForStream(stream -> stream.path("reasonCode").asText().equals("SOURCE_EMPTY")
                || Iterables.getLast(syncClient.getCheckpoints()).rows().isEmpty());
        assertThat(Iterables.getLast(syncClient.getCheckpoints()).rows()).isEqualTo(initial.rows());
        checkRowsKept(initial, "SOURCE_EMPTY");
        runOnCluster("cluster confirm-resnapshot --database " + database.getName());
        assertThat(confirmEdit().rows()).hasSize(1);
    }

    /** Waits until the stream stalls with {@code expectedCode}, and requires that old and new clients have all rows. */
    private JsonNode checkRowsKept(Checkpoint expected, String expectedCode) throws IOException {
        JsonNode stream =
                waitForStream(status -> status.path("reasonCode").asText().equals(expectedCode));
        try (RecordingClient newClient = connectClient()) {
            assertThat(newClient.waitForCheckpoint(expected.id()).rows()).isEqualTo(expected.rows());
        }
        assertThat(Iterables.getLast(syncClient.getCheckpoints()).rows()).isEqualTo(expected.rows());
        return stream;
    }

    /**
     * Like {@link #checkRowsKept}, after a restart of all nodes that found no sentinel of their own. Their disks could be backups
     * with revoked rules, so a new client gets nothing (I12).
     */
    private JsonNode checkRowsKeptWithoutSentinel(Checkpoint expected, String expectedCode) throws IOException {
        JsonNode stream =
                waitForStream(status -> status.path("reasonCode").asText().equals(expectedCode));
        List<Integer> allIndexes = requestNodeIndexes;
        for (int index : allIndexes) {
            requestNodeIndexes = List.of(index);
            HttpRequest request = createRequest(RULE_SET, USER_ID, "sync/stream")
                    .POST(HttpRequest.BodyPublishers.ofString("{\"raw_data\":true}"))
                    .build();
            HttpResponse<InputStream> response = await().atMost(TIMEOUT)
                    .ignoreException(ConnectException.class)
                    .until(() -> httpClient.send(request, HttpResponse.BodyHandlers.ofInputStream()), any -> true);
            try (InputStream body = response.body()) {
                assertThat(response.statusCode()).as("nodeIndex=%d", index).isEqualTo(503);
                assertThat(body).asString(StandardCharsets.UTF_8).contains("METADATA_UNVERIFIED");
            }
        }
        requestNodeIndexes = allIndexes;
        assertThat(Iterables.getLast(syncClient.getCheckpoints()).rows()).isEqualTo(expected.rows());
        return stream;
    }

    private String getAliasUri() {
        return server.getUri().replace("127.0.0.1", "localhost");
    }

    private void confirmEditOnEveryNode() {
        listNodes().forEach(node -> confirmEdit());
    }

    private String runOnCluster(String arguments) throws IOException {
        return runCommand(arguments + " --directory " + clusterDirectory);
    }
}
