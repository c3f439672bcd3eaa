package io.sentinelsync.integration.sdk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import io.sentinelsync.localcluster.LocalCluster;
import io.sentinelsync.localcluster.LocalClusterSettings;
import io.sentinelsync.localcluster.TokenIssuer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.bson.Document;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Counts the bytes that the Node SDK downloads from a stream with two shards and partial checkpoints. */
class SlowLinkIT {
    private static final int PART_COUNT = 5_000;
    private static final int BYTES_PER_SECOND = 2_000_000 / 8;

    @TempDir
    private static Path directory;

    private static LocalCluster cluster;
    private static FieldOpsExample example;
    private static MongoClient mongo;
    private static MongoDatabase database;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = LocalCluster.start(
                new LocalClusterSettings(directory).setNodeCount(1).setSourceNodes(1, 1));
        example = new FieldOpsExample(cluster, directory);
        mongo = MongoClients.create(cluster.getDescriptor().sourceUri());
        database = mongo.getDatabase(cluster.getDescriptor().database());
        var random = new Random(1);
        database.getCollection("parts")
                .insertMany(IntStream.range(0, PART_COUNT)
                        .mapToObj(index -> new Document("_id", "part-" + index)
                                .append("stock_count", 0)
                                .append(
                                        "name",
                                        random.ints(200, 0, 5_000)
                                                .mapToObj(word -> "word" + word)
                                                .collect(Collectors.joining(" "))))
                        .toList());
        cluster.deployAndWait(
                FieldOpsExample.readRules().replace("  work_orders:\n", "  work_orders:\n    priority: 0\n"),
                Map.of("partialCheckpoints", true, "shardCount", 2));
    }

    @AfterAll
    static void stopCluster() {
        if (mongo != null) {
            mongo.close();
        }
        if (example != null) {
            example.close();
        }
        if (cluster != null) {
            cluster.close();
        }
    }

    @Test
    void downloadsAboutAsManyBytesOverWebSocketAsOverHttp() throws IOException {
        assertThat(countBytesOfFirstDownload("web-socket")).isLessThan(countBytesOfFirstDownload("http") * 12 / 10);
    }

    @ParameterizedTest
    @ValueSource(strings = {"http", "web-socket"})
    void publishesUrgentOrderDuringDownloadOfParts(String connectionMethod) throws IOException {
        String userId = UUID.randomUUID().toString();
        try (var link = new SlowLink(example.getSyncUrl(0));
                SdkClient client = connectClient(link, userId, connectionMethod)) {
            insertOrder(userId, "cancelled");
            client.waitForValues("SELECT title FROM work_orders", "cancelled");
            String stockQuery = "SELECT DISTINCT stock_count FROM parts";
            int stockCount = Integer.parseInt(client.queryValues(stockQuery).get(0));

            link.setBytesPerSecond(BYTES_PER_SECOND / 4);
            long startBytes = link.getDownloadedBytes();
            database.getCollection("parts").updateMany(new Document(), Updates.inc("stock_count", 1));
            await().atMost(NodeScript.TIMEOUT).until(() -> link.getDownloadedBytes() > startBytes + BYTES_PER_SECOND);
            database.getCollection("work_orders").deleteMany(Filters.eq("technician_id", userId));
            insertOrder(userId, "urgent");

            await().atMost(NodeScript.TIMEOUT)
                    .until(() ->
                            client.queryValues("SELECT title FROM work_orders").contains("urgent"));
            assertThat(client.queryValues("SELECT count(*) FROM parts WHERE stock_count = ?", stockCount))
                    .as("parts that the download has yet to update")
                    .doesNotContain("0");

            client.executeSql("UPDATE work_orders SET notes = 'edited' WHERE title = 'urgent'");
            link.setBytesPerSecond(Long.MAX_VALUE);
            client.waitForCheckpoint();
            client.waitForValues(stockQuery, Integer.toString(stockCount + 1));
            assertThat(client.queryValues("SELECT title || ' ' || notes FROM work_orders"))
                    .containsExactly("urgent edited");
            assertThat(client.getWarnings()).isEmpty();
        }
    }

    /** A partial checkpoint would publish the summary of the site, and the SDK would keep it after the whole checkpoint. */
    @Test
    void keepsRowVersionOfLowerPriorityWhenUrgentBucketIsAdded() throws IOException {
        database.getCollection("sites")
                .insertOne(new Document("_id", "site").append("name", "Depot").append("crew_id", "north"));
        cluster.getAdmin().deployRules("versions", """
                config: {edition: 3}
                streams:
                  summaries:
                    auto_subscribe: true
                    priority: 1
                    query: SELECT _id AS id, name FROM sites WHERE crew_id = auth.parameter('crew')
                  details:
                    auto_subscribe: true
                    queries:
                      - SELECT _id AS id, name, crew_id FROM sites
                      - SELECT _id AS id, title FROM work_orders WHERE technician_id = auth.user_id()
                """, Map.of("partialCheckpoints", true));
        var issuer = new TokenIssuer(cluster.getDescriptor().signingKey());
        Function<String, String> tokenByCrew =
                crew -> issuer.issueToken("cara", "versions", Map.of("crew", crew), TokenIssuer.DEFAULT_LIFETIME);
        String url = example.getSyncUrl(0) + "/rule-sets/versions";
        Path clientDirectory = Files.createTempDirectory(directory, "client");

        try (var client =
                        SdkClient.start(clientDirectory, url, tokenByCrew.apply("south"), "", SdkClient.Options.HTTP);
                var observer = SdkClient.start(
                        Files.createTempDirectory(directory, "observer"),
                        url,
                        tokenByCrew.apply("south"),
                        "",
                        SdkClient.Options.HTTP)) {
            client.disconnect();
            String title = "x".repeat(100_000);
            insertOrder("cara", title);
            insertOrder("cara", title);
            observer.waitForValues("SELECT count(*) FROM work_orders", "2");
            client.connect(url, tokenByCrew.apply("north"));
            client.waitForValues("SELECT count(*) FROM work_orders", "2");

            assertThat(client.queryValues("SELECT crew_id FROM sites")).containsExactly("north");
        }
    }

    private static void insertOrder(String userId, String title) {
        database.getCollection("work_orders")
                .insertOne(new Document("_id", UUID.randomUUID().toString())
                        .append("technician_id", userId)
                        .append("title", title)
                        .append("notes", ""));
    }

    private static long countBytesOfFirstDownload(String connectionMethod) throws IOException {
        try (var link = new SlowLink(example.getSyncUrl(0));
                SdkClient client = connectClient(link, "ana", connectionMethod)) {
            assertThat(client.queryValues("SELECT count(*) FROM parts")).containsExactly(Integer.toString(PART_COUNT));
            return link.getDownloadedBytes();
        }
    }

    private static SdkClient connectClient(SlowLink link, String userId, String connectionMethod) throws IOException {
        return SdkClient.start(
                Files.createTempDirectory(directory, "client"),
                link.getUrl(),
                example.issueToken(userId),
                example.getBackendUrl(),
                new SdkClient.Options(connectionMethod, "legacy"));
    }
}
