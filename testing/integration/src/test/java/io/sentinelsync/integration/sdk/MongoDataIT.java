package io.sentinelsync.integration.sdk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoCollection;
import io.sentinelsync.admin.ClusterDescriptor;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.localcluster.LocalCluster;
import io.sentinelsync.localcluster.LocalClusterSettings;
import io.sentinelsync.localcluster.LocalClusterSettings.ProcessOptions;
import io.sentinelsync.localcluster.TokenIssuer;
import io.sentinelsync.source.BsonSamples;
import io.sentinelsync.source.MongoServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonString;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Unusual data and collections on real MongoDB, with a 512 MB heap. Each test has its own collection and rule set. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class MongoDataIT {
    private static final String DATABASE = "app";
    private static final Duration TIMEOUT = Duration.ofMinutes(5);

    /** The SDK keeps the rows of tables outside its schema here, with the JSON that the server sent. */
    private static final String ROW_COUNT = "SELECT count(*) FROM ps_untyped";

    private Path directory;
    private MongoServer server;
    private LocalCluster cluster;

    @BeforeAll
    void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path temporaryDirectory) throws IOException {
        directory = temporaryDirectory;
        server = MongoServer.startReplicaSet(
                directory.resolve("source"), "--setParameter=transactionLifetimeLimitSeconds=600");
        cluster = LocalCluster.start(new LocalClusterSettings(directory.resolve("cluster"))
                .setSourceUri(server.getUri())
                .setDatabase(DATABASE)
                .setNodeOptions(index -> ProcessOptions.ofJvmOptions(
                        "-Xmx512m", "-XX:+ExitOnOutOfMemoryError", "-XX:ActiveProcessorCount=2")));
    }

    @AfterEach
    void checkThatNodesSurvived() {
        assertThat(cluster.getDescriptor().nodes())
                .allMatch(node -> cluster.findProcess(node.id()).isPresent());
    }

    @AfterAll
    void stopCluster() {
        Optional.ofNullable(cluster).ifPresent(LocalCluster::close);
        Optional.ofNullable(server).ifPresent(MongoServer::close);
    }

    @Test
    void givesEveryIdAndValueTheSameRowBySnapshotAndByStream() throws IOException {
        List<BsonDocument> documents = new ArrayList<>();
        BsonSamples.createAscendingIds().forEach(id -> documents.add(new BsonDocument("_id", id)));
        for (BsonValue value : BsonSamples.createFieldValues()) {
            documents.add(new BsonDocument("_id", new BsonString("value-" + documents.size()))
                    .append("value", value)
                    .append("nested", new BsonDocument("value", value).append("array", new BsonArray(List.of(value)))));
        }
        // Different values of _id, such as 1 and "1", have the same text, so the row ID comes from another field.
        IntStream.range(0, documents.size())
                .forEach(index -> documents.get(index).put("row_index", new BsonInt32(index)));
        MongoCollection<BsonDocument> scanned = server.createCollection(DATABASE, "types_scanned");
        MongoCollection<BsonDocument> streamed = server.createCollection(DATABASE, "types_streamed");
        scanned.insertMany(documents);

        try (SdkClient syncClient = deployAndConnect("types", "SELECT *, row_index AS id FROM \"types_%\"")) {
            streamed.insertMany(documents);
            syncClient.waitForValues(ROW_COUNT, String.valueOf(2 * documents.size()));
            String rows = "SELECT id || data FROM ps_untyped WHERE type = ? ORDER BY id";
            assertThat(syncClient.queryValues(rows, "types_streamed"))
                    .hasSize(documents.size())
                    .isEqualTo(syncClient.queryValues(rows, "types_scanned"))
                    .anyMatch(row -> row.contains("\"value\":9007199254740993"));

            // A delete removes a scanned row only if the stream and the scan derived the same key.
            scanned.deleteMany(new BsonDocument());
            streamed.deleteMany(new BsonDocument());
            syncClient.waitForValues(ROW_COUNT, "0");
        }
        assertThat(getResnapshotCount("types")).isZero();
    }

    @Test
    void showsTransactionOf500000ChangesWhole() throws IOException {
        int changeCount = 500_000;
        int ownerCount = 100;
        MongoCollection<BsonDocument> readings = server.createCollection(DATABASE, "readings");
        try (SdkClient syncClient =
                deployAndConnect("readings", "SELECT _id AS id, text FROM readings WHERE owner = auth.user_id()")) {
            CompletableFuture<Void> commit = CompletableFuture.runAsync(() -> {
                try (ClientSession session = server.getClient().startSession()) {
                    session.startTransaction();
                    // The client's rows are spread over the whole transaction.
                    readings.insertMany(
                            session,
                            IntStream.range(0, changeCount)
                                    .mapToObj(id -> RawBsonDocument.parse("{_id: %d, owner: 'user-%d', text: '%0100d'}"
                                            .formatted(id, id % ownerCount, id)))
                                    .toList());
                    session.commitTransaction();
                }
            });
            String wholeCount = String.valueOf(changeCount / ownerCount);
            Set<String> observedCounts = new TreeSet<>();

            await().atMost(TIMEOUT)
                    .pollInterval(Duration.ofMillis(5))
                    .failFast(() -> {
                        commit.getNow(null);
                    })
                    .until(() -> {
                        observedCounts.addAll(syncClient.queryValues(ROW_COUNT));
                        return observedCounts.contains(wholeCount);
                    });

            assertThat(observedCounts).containsExactly("0", wholeCount);
        }
        assertThat(getResnapshotCount("readings")).isZero();
    }

    @Test
    void syncs15MegabyteDocumentBySnapshotAndByStream() throws IOException {
        int textLength = 15 << 20;
        MongoCollection<BsonDocument> manuals = server.createCollection(DATABASE, "manuals");
        manuals.insertOne(BsonDocument.parse("{_id: 'manual'}").append("text", new BsonString("a".repeat(textLength))));
        String summary = "SELECT substr(data ->> 'text', -1) || length(data ->> 'text') FROM ps_untyped";

        try (SdkClient syncClient = deployAndConnect("manuals", "SELECT _id AS id, text FROM manuals");
                SdkClient socketClient = connectClient("manuals", new SdkClient.Options("web-socket", "legacy"))) {
            assertThat(syncClient.queryValues(summary)).containsExactly("a" + textLength);
            assertThat(socketClient.queryValues(summary)).containsExactly("a" + textLength);

            manuals.updateOne(
                    new BsonDocument(),
                    new BsonDocument("$set", new BsonDocument("text", new BsonString("b".repeat(textLength)))));

            syncClient.waitForValues(summary, "b" + textLength);
            socketClient.waitForValues(summary, "b" + textLength);
        }
    }

    @Test
    void refusesCollectionWithoutPostImagesUntilTheyAreEnabled() throws IOException {
        server.runAdminCommand("{configureFailPoint: 'failCommand', mode: 'alwaysOn', data: {appName: 'sentinel-sync',"
                + " failCommands: ['collMod'], errorCode: 13}}");
        server.getCollection(DATABASE, "existing").insertOne(new BsonDocument());
        deployQuery("existing", "SELECT _id AS id FROM existing");
        waitUntilStalled(cluster, "existing", "collMod");

        server.enablePostImages(DATABASE, "existing");
        server.runAdminCommand("{configureFailPoint: 'failCommand', mode: 'off'}");

        try (SdkClient syncClient = connectClient("existing", SdkClient.Options.HTTP)) {
            assertThat(syncClient.queryValues(ROW_COUNT)).containsExactly("1");
        }
    }

    @Test
    void createsNoCollectionAndReadsDocumentWhoseUpdateLackedPostImage() throws IOException {
        try (SdkClient syncClient = deployAndConnect("later", "SELECT _id AS id, version FROM later");
                ClientSession session = server.getClient().startSession()) {
            assertThat(server.getClient().getDatabase(DATABASE).listCollectionNames())
                    .doesNotContain("later");
            MongoCollection<BsonDocument> later = server.getCollection(DATABASE, "later");
            session.withTransaction(() -> {
                later.insertOne(session, BsonDocument.parse("{_id: 'a', version: 1}"));
                return later.updateOne(session, new BsonDocument(), BsonDocument.parse("{$inc: {version: 1}}"));
            });

            await().atMost(TIMEOUT)
                    .until(() -> !syncClient.queryValues(ROW_COUNT).contains("0"));
            assertThat(syncClient.queryValues("SELECT data ->> 'version' FROM ps_untyped"))
                    .containsExactly("2");
        }
        assertThat(getResnapshotCount("later")).isZero();
    }

    private SdkClient deployAndConnect(String ruleSet, String query) throws IOException {
        deployQuery(ruleSet, query);
        return connectClient(ruleSet, SdkClient.Options.HTTP);
    }

    private void deployQuery(String ruleSet, String query) {
        cluster.getAdmin()
                .deployRules(
                        ruleSet,
                        "{config: {edition: 3}, streams: {rows: {auto_subscribe: true, query: '%s'}}}"
                                .formatted(query));
    }

    private SdkClient connectClient(String ruleSet, SdkClient.Options options) throws IOException {
        ClusterDescriptor descriptor = cluster.getDescriptor();
        String token = new TokenIssuer(descriptor.signingKey())
                .issueToken("user-0", ruleSet, Map.of(), TokenIssuer.DEFAULT_LIFETIME);
        return SdkClient.start(
                Files.createTempDirectory(directory, "client-" + ruleSet),
                descriptor.nodes().get(0).syncUrl() + "/rule-sets/" + ruleSet,
                token,
                "",
                options);
    }

    private int getResnapshotCount(String ruleSet) {
        return cluster.getAdmin()
                .getActiveStream(ruleSet)
                .required("resnapshotCount")
                .asInt();
    }

    private static void waitUntilStalled(LocalCluster cluster, String ruleSet, String reasonPart) {
        await().atMost(NodeScript.TIMEOUT)
                .ignoreException(ServiceException.class)
                .untilAsserted(() -> {
                    JsonNode stream = cluster.getAdmin().getActiveStream(ruleSet);
                    assertThat(stream.path("reason").asText()).contains(reasonPart);
                    assertThat(stream.path("state").asText()).isEqualTo("stalled");
                });
    }
}
