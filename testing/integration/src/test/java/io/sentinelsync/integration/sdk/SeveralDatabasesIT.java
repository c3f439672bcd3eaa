package io.sentinelsync.integration.sdk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.mongodb.MongoException;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.UpdateOptions;
import io.sentinelsync.localcluster.LocalCluster;
import io.sentinelsync.localcluster.LocalClusterSettings;
import io.sentinelsync.source.MongoServer;
import io.sentinelsync.source.SentinelStore;
import io.sentinelsync.source.ShardedMongo;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.bson.BsonDocument;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * A real SDK reads the collection {@code parts} of the databases {@code app} and {@code erp}, while transactions move stock between them and
 * nodes are killed. The same transactions write {@code staging.parts} and both other databases' sentinels, which must have no effect.
 */
class SeveralDatabasesIT {
    private static final String APP = "app";
    private static final String ERP = "erp";
    private static final String STAGING = "staging";
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final String TOTALS = "SELECT count(*) || ' ' || sum(stock_count) FROM parts WHERE name = 'moved'";
    private static final String ERP_STOCK = "SELECT stock_count FROM parts WHERE id = 'erp'";
    private static final String ERP_STREAM = """
              erp_parts:
                auto_subscribe: true
                query: SELECT _id AS id, name, stock_count FROM erp.parts
            """;

    private final AtomicLong transactionCount = new AtomicLong();
    private volatile boolean isStopped;

    private AutoCloseable source = () -> {};
    private MongoClient application;
    private LocalCluster cluster;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private Path directory;

    @AfterEach
    void stopProcesses() throws Exception {
        isStopped = true;
        Optional.ofNullable(cluster).ifPresent(LocalCluster::close);
        source.close();
    }

    @Test
    void replicatesTwoDatabasesOfReplicaSet() throws IOException {
        MongoServer server = MongoServer.startReplicaSet(directory.resolve("source"));
        source = server;
        application = server.getClient();

        runScenario(server.getUri(), () -> {});
    }

    /** The two databases are on different source shards, and the user at first has only the privileges for one database. */
    @Test
    void replicatesTwoDatabasesThroughMongos() throws IOException {
        ShardedMongo sharded = ShardedMongo.start(directory.resolve("source"), 1, 1);
        source = sharded;
        application = sharded.getApplication();
        sharded.createDatabase(APP);
        sharded.runAdminCommand("{enableSharding: 'erp', primaryShard: 'shard1'}");

        runScenario(sharded.createServiceUser(APP), () -> {
            // The role of a sharded source already covers every database's change stream, but not its listing.
            assertThatThrownBy(() -> cluster.deployAndWait(FieldOpsExample.readRules() + ERP_STREAM))
                    .hasMessageContaining("readAnyDatabase");
            // Another mongos would apply the grant only after it has refreshed its cache of users.
            sharded.getRouters()
                    .get(1)
                    .runAdminCommand(
                            "{grantRolesToUser: 'app', roles: [{role: 'dbAdmin', db: 'erp'}, 'readAnyDatabase']}");
        });
    }

    private void runScenario(String sourceUri, Runnable grantPrivileges) throws IOException {
        Path clusterDirectory = directory.resolve("cluster");
        cluster = LocalCluster.start(new LocalClusterSettings(clusterDirectory)
                .setNodeCount(3)
                .setSourceUri(sourceUri)
                .setDatabase(APP));
        try (var example = new FieldOpsExample(cluster, clusterDirectory)) {
            example.seedSource();
            for (String database : List.of(APP, ERP, STAGING)) {
                getCollection(database, "parts").insertOne(createPart(database, "moved"));
                if (!database.equals(APP)) {
                    getCollection(database, SentinelStore.COLLECTION)
                            .insertOne(BsonDocument.parse("{_id: 'sentinel'}"));
                }
            }
            String rules = FieldOpsExample.readRules();
            cluster.deployAndWait(rules);
            try (SdkClient syncClient = example.connectClient("ana", 0, SdkClient.Options.HTTP)) {
                grantPrivileges.run();
                assertThatThrownBy(() -> cluster.deployAndWait(rules + ERP_STREAM.replace("erp.", "epr.")))
                        .hasMessageContaining("database=epr, which has no collection");
                cluster.deployAndWait(rules + ERP_STREAM);
                syncClient.waitForValues(TOTALS, "2 0");

                transferStockWhileNodesFail(syncClient);
                dropSecondDatabase(syncClient);
                dropSourceDatabase(syncClient);
            }
        }
    }

    private void transferStockWhileNodesFail(SdkClient syncClient) {
        CompletableFuture<Void> transfers = CompletableFuture.runAsync(() -> {
            while (!isStopped) {
                transferStock();
            }
        });
        checkConfirmations(syncClient);
        // The nodes have different roles, so two of them include a reader and usually the writer or the stream's
        // leader.
        for (var node : cluster.getDescriptor().nodes().subList(1, 3)) {
            cluster.killNode(node.id());
            checkConfirmations(syncClient);
            cluster.startNode(node.id());
            cluster.waitUntilJoined(List.of(node.id()));
            cluster.waitUntilServing(TIMEOUT);
        }
        checkConfirmations(syncClient);
        isStopped = true;
        transfers.join();
        assertThat(readStream().required("resnapshotCount").asLong()).isZero();
    }

    /** Each confirmation must show whole transactions, and all that committed before its edit. */
    private void checkConfirmations(SdkClient syncClient) {
        long expectedCount = transactionCount.get() + 20;
        await().atMost(TIMEOUT)
                .pollInSameThread()
                .pollInterval(Duration.ofMillis(1))
                .until(() -> {
                    long committedCount = transactionCount.get();
                    FieldOpsExample.confirmNotesEdit(
                            syncClient, UUID.randomUUID().toString());
                    assertThat(syncClient.queryValues(TOTALS)).containsExactly("2 0");
                    assertThat(Long.parseLong(syncClient.queryValues(ERP_STOCK).get(0)))
                            .isGreaterThanOrEqualTo(committedCount);
                    return committedCount >= expectedCount;
                });
    }

    /** The source reports the drop in order, so it is replicated like that of any collection. */
    private void dropSecondDatabase(SdkClient syncClient) {
        application.getDatabase(ERP).drop();
        syncClient.waitForValues("SELECT id FROM parts WHERE name = 'moved'", APP);

        getCollection(ERP, "parts")
                .insertMany(IntStream.range(0, 100)
                        .mapToObj(id -> createPart("new-" + id, "new"))
                        .toList());
        syncClient.waitForValues("SELECT count(*) FROM parts WHERE name = 'new'", "100");
    }

    /** Most documents are in the second database and survive, which must not hide the loss. */
    private void dropSourceDatabase(SdkClient syncClient) {
        application.getDatabase(APP).drop();

        await().atMost(TIMEOUT)
                .until(() -> readStream().path("reasonCode").asText().equals("SOURCE_EMPTY"));
        assertThat(syncClient.queryValues("SELECT count(*) FROM work_orders")).containsExactly("2");
    }

    private void transferStock() {
        try (ClientSession session = application.startSession()) {
            session.withTransaction(() -> {
                incrementField(session, ERP, "parts", ERP, "stock_count: 1");
                for (String id : List.of(APP, ERP, STAGING)) {
                    incrementField(session, STAGING, "parts", id, "stock_count: 1000");
                }
                for (String database : List.of(ERP, STAGING)) {
                    incrementField(session, database, SentinelStore.COLLECTION, "sentinel", "counter: 1");
                }
                incrementField(session, APP, "parts", APP, "stock_count: -1");
                return true;
            });
            transactionCount.incrementAndGet();
        } catch (MongoException e) {
            // The totals are the same whether or not the transaction has committed.
        }
    }

    private void incrementField(
            ClientSession session, String database, String collection, String id, String increment) {
        getCollection(database, collection)
                .updateOne(
                        session,
                        BsonDocument.parse("{_id: '%s'}".formatted(id)),
                        BsonDocument.parse("{$inc: {%s}, $set: {name: 'moved'}}".formatted(increment)),
                        new UpdateOptions().upsert(true));
    }

    private JsonNode readStream() {
        return cluster.getAdmin().getActiveStream("default");
    }

    private MongoCollection<BsonDocument> getCollection(String database, String name) {
        return application.getDatabase(database).getCollection(name, BsonDocument.class);
    }

    private static BsonDocument createPart(String id, String name) {
        return BsonDocument.parse("{_id: '%s', name: '%s', stock_count: 0}".formatted(id, name));
    }
}
