package io.sentinelsync.integration;

import static io.sentinelsync.integration.CommandResult.runCommand;
import static io.sentinelsync.integration.CommandResult.runFailingCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.ChangeStreamPreAndPostImagesOptions;
import com.mongodb.client.model.CreateCollectionOptions;
import io.sentinelsync.admin.AdminClient;
import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.integration.sdk.FieldOpsExample;
import io.sentinelsync.integration.sdk.SdkClient;
import io.sentinelsync.localcluster.LocalCluster;
import io.sentinelsync.localcluster.LocalClusterSettings;
import io.sentinelsync.source.MongoServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.bson.BsonBinary;
import org.bson.BsonBinarySubType;
import org.bson.Document;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Faulty deployments on MongoDB, beside a stream that the previous release stored. Each test continues from the last. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DeploymentIT {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final List<NodeId> NODES = List.of(new NodeId("node-1"), new NodeId("node-2"), new NodeId("node-3"));
    private static final String PART_COUNT = "SELECT count(*) FROM parts";
    private static final String ORDER_COUNT = "SELECT count(*) FROM work_orders";

    private Path directory;
    private MongoServer server;
    private MongoDatabase database;
    private LocalCluster cluster;
    private FieldOpsExample example;
    private SdkClient syncClient;

    @BeforeAll
    void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path root) throws IOException {
        directory = root.resolve("cluster");
        server = MongoServer.startReplicaSet(root.resolve("source"));
        database = server.getClient().getDatabase("app");
        var releases = new NodeReleases(root, NodeReleases.Release.VERSION_0_1);
        cluster = LocalCluster.start(releases.applyTo(new LocalClusterSettings(directory)
                .setSourceUri(server.getUri())
                .setDatabase(database.getName())));
        example = new FieldOpsExample(cluster, directory);
        example.seedSource();
        cluster.deployAndWait(FieldOpsExample.readRules());
        IntStream.range(0, NODES.size()).forEach(releases::selectCurrent);
        restartCluster(NODES);
        cluster.getAdmin()
                .waitForStatus(TIMEOUT, status -> status.path("featureLevel").asInt() == FeatureLevel.LATEST.value());
        syncClient = example.connectClient("ana", 0, SdkClient.Options.HTTP);
    }

    @AfterAll
    void stopCluster() {
        Optional.ofNullable(example).ifPresent(FieldOpsExample::close);
        Optional.ofNullable(cluster).ifPresent(LocalCluster::close);
        Optional.ofNullable(server).ifPresent(MongoServer::close);
        Optional.ofNullable(syncClient).ifPresent(SdkClient::close);
    }

    /** The added lookup is first, so the compiler renumbers the stored one. */
    @Test
    @Order(0)
    void addsLookupInPlaceAndKeepsTheStoredOne() throws IOException {
        String siteOperations = "SELECT bucket || ' ' || op_id FROM ps_oplog WHERE row_type = 'sites' ORDER BY op_id";
        List<String> initialOperations = syncClient.queryValues(siteOperations);
        database.getCollection("depots").insertOne(new Document("_id", "north").append("keeper", "ana"));
        database.getCollection("tools").insertOne(new Document("_id", "wrench").append("depot", "north"));
        Path file = Files.writeString(
                directory.resolve("rules.yaml"), FieldOpsExample.readRules().replace("streams:\n", """
                streams:
                  tools:
                    auto_subscribe: true
                    query: SELECT _id AS id FROM tools WHERE depot IN (SELECT _id FROM depots WHERE keeper = auth.user_id())
                """));

        assertThat(runCommand("rules deploy %s --directory %s".formatted(file, directory)))
                .contains("Plan: in place", "scans only collections=[depots, tools]");
        syncClient.waitForValues("SELECT row_id FROM ps_oplog WHERE row_type = 'tools'", "wrench");
        assertThat(syncClient.queryValues(siteOperations)).isNotEmpty().isEqualTo(initialOperations);

        runCommand(formatMigrate("rollback"));
        syncClient.waitForValues("SELECT row_id FROM ps_oplog WHERE row_type = 'tools'");
        FieldOpsExample.confirmNotesEdit(syncClient, "after the rollback");
    }

    @Test
    @Order(1)
    void holdsMisspelledRulesUntilConfirmed() throws IOException {
        assertThat(runFailingCommand(formatDeploy("FROM work_orders", "FROM work_order")))
                .contains("DEPLOYMENT_HELD", "work_orders would fall from 3 to 0, and the table work_order is new");
        assertThat(runFailingCommand(
                        formatDeploy("WHERE technician_id = auth.user_id())", "WHERE technican_id = auth.user_id())")))
                .contains("the lookup of crew_members would fall");
        assertThat(runFailingCommand(formatDeploy("WHERE technician_id", "WHERE technican_id")))
                .contains("the table work_orders would fall from 3 to 0.");

        restartCluster(NODES);
        assertThat(runFailingCommand(formatMigrate("finish"))).contains("is held");
        assertThat(cluster.getAdmin().getStatus().path("problems").toString()).contains("DEPLOYMENT_HELD");
        FieldOpsExample.confirmNotesEdit(syncClient, "while held");

        runCommand(formatMigrate("confirm"));
        syncClient.waitForValues(ORDER_COUNT, "0");
        runCommand(formatMigrate("abort"));
        waitForSingleStream();
        syncClient.waitForValues(ORDER_COUNT, "2");
    }

    @Test
    @Order(2)
    void syncsDocumentsWithLegacyUuidsAsDistinctRows() {
        for (byte number = 0; number < 3; number++) {
            var uuid = new byte[16];
            uuid[0] = number;
            database.getCollection("parts")
                    .insertOne(new Document("_id", new BsonBinary(BsonBinarySubType.UUID_LEGACY, uuid)));
        }

        syncClient.waitForValues(PART_COUNT, "5");
    }

    @Test
    @Order(3)
    void confirmsWhileTheStreamForRollbackIsBrokenAndRollsBackOnceItIsRepaired() throws IOException {
        runCommand(formatDeploy("query: SELECT _id AS id, name, stock_count FROM parts", "queries: []")
                + " --accept-row-loss");
        syncClient.waitForValues(PART_COUNT, "0");
        replacePartsWithView();

        FieldOpsExample.confirmNotesEdit(syncClient, "beside a broken stream");
        runCommand(formatMigrate("rollback"));
        database.getCollection("parts").drop();
        database.createCollection(
                "parts",
                new CreateCollectionOptions()
                        .changeStreamPreAndPostImagesOptions(new ChangeStreamPreAndPostImagesOptions(true)));
        database.getCollection("parts").insertOne(new Document("_id", "part"));

        syncClient.waitForValues(PART_COUNT, "1");
        assertThat(syncClient.queryValues("SELECT notes FROM work_orders WHERE id = 'wo-1'"))
                .containsExactly("beside a broken stream");
    }

    @Test
    @Order(4)
    void connectsAndRetiresBrokenStreamAfterRestart() throws IOException {
        runCommand(formatMigrate("set --percent 100"));
        syncClient.waitForValues(PART_COUNT, "0");
        replacePartsWithView();
        // Without the third member, the broken stream cannot prove that its log is complete.
        restartCluster(NODES.subList(0, 2));

        FieldOpsExample.confirmNotesEdit(syncClient, "after the restart");
        long confirmedId = cluster.getAdmin().getStatus().path("streams").findValues("checkpointId").stream()
                .mapToLong(JsonNode::asLong)
                .max()
                .orElseThrow();
        runCommand(formatMigrate("finish"));
        waitForSingleStream();

        assertThat(cluster.getAdmin()
                        .sendRequest("GET", AdminClient.formatPath("metadata"), null)
                        .findValue("floorCheckpointId")
                        .asLong())
                .as("the lower bound, which must cover a suffix that the restarted log may have lost")
                .isGreaterThanOrEqualTo(confirmedId);
        FieldOpsExample.confirmNotesEdit(syncClient, "after the retirement");
    }

    private void replacePartsWithView() {
        database.getCollection("parts").drop();
        database.createView("parts", "sites", List.of());
        cluster.getAdmin()
                .waitForStatus(
                        TIMEOUT, status -> status.path("problems").toString().contains("view"));
    }

    private void restartCluster(List<NodeId> returningNodes) {
        NODES.forEach(cluster::killNode);
        returningNodes.forEach(cluster::startNode);
        cluster.waitUntilJoined(returningNodes);
    }

    private void waitForSingleStream() {
        cluster.getAdmin()
                .waitForStatus(TIMEOUT, status -> status.path("streams").size() == 1);
    }

    /** Returns the command that deploys the example's rules with the first {@code original} replaced. */
    private String formatDeploy(String original, String replacement) throws IOException {
        Path file = Files.writeString(
                directory.resolve("rules.yaml"),
                FieldOpsExample.readRules().replaceFirst(Pattern.quote(original), replacement));
        return "rules deploy %s --migrate-over 1s --retire-after 1h --directory %s".formatted(file, directory);
    }

    private String formatMigrate(String action) {
        return "rules migrate %s --directory %s".formatted(action, directory);
    }
}
