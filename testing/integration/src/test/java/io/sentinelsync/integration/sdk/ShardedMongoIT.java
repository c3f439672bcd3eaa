package io.sentinelsync.integration.sdk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.mongodb.MongoException;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoCollection;
import io.sentinelsync.localcluster.LocalCluster;
import io.sentinelsync.localcluster.LocalClusterSettings;
import io.sentinelsync.localcluster.TokenIssuer;
import io.sentinelsync.source.MongoServer;
import io.sentinelsync.source.ShardedMongo;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * A real SDK edits a document on shard1, with the sentinel on shard0, while the sharded source and the service's nodes fail.
 * Meanwhile transactions move stock between source shards and change shard keys, so the client must always see the same totals.
 */
class ShardedMongoIT {
    private static final String DATABASE = "app";
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final int PART_COUNT = 8;
    private static final String TOTALS = "SELECT count(*) || ' ' || sum(stock_count) FROM parts WHERE name = 'moved'";
    private static final String EXPECTED_TOTALS = PART_COUNT + " 0";

    private final AtomicLong confirmationCount = new AtomicLong();
    private final AtomicLong transactionCount = new AtomicLong();
    private final ExecutorService executor = Executors.newCachedThreadPool();
    private final List<Future<?>> loops = new ArrayList<>();
    private volatile boolean isStopped;

    private ShardedMongo source;
    private LocalCluster cluster;

    @AfterEach
    void stopProcesses() {
        isStopped = true;
        executor.shutdownNow();
        Optional.ofNullable(cluster).ifPresent(LocalCluster::close);
        Optional.ofNullable(source).ifPresent(ShardedMongo::close);
    }

    @Test
    void confirmsEditsAndShowsWholeTransactionsUnderFaults(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
            throws Exception {
        Path clusterDirectory = directory.resolve("cluster");
        source = ShardedMongo.start(directory.resolve("source"), 2, 3, 1);
        source.createDatabase(DATABASE);
        cluster = LocalCluster.start(new LocalClusterSettings(clusterDirectory)
                .setNodeCount(3)
                .setSourceUri(source.createServiceUser(DATABASE))
                .setDatabase(DATABASE));
        try (var example = new FieldOpsExample(cluster, clusterDirectory)) {
            example.seedSource();
            source.shardCollection(DATABASE, "work_orders", "technician_id");
            source.shardCollection(DATABASE, "parts", "region");
            getCollection("parts")
                    .insertMany(IntStream.range(0, PART_COUNT)
                            .mapToObj(id ->
                                    BsonDocument.parse("{_id: 'moved-%d', name: 'moved', region: %d, stock_count: 0}"
                                            .formatted(id, id % 2)))
                            .toList());
            cluster.deployAndWait(FieldOpsExample.readRules());
            try (SdkClient syncClient = example.connectClient("ana", 0, SdkClient.Options.HTTP)) {
                startLoop(this::transferStock);
                startLoop(() -> {
                    FieldOpsExample.confirmNotesEdit(
                            syncClient, UUID.randomUUID().toString());
                    assertThat(syncClient.queryValues(TOTALS)).containsExactly(EXPECTED_TOTALS);
                    confirmationCount.incrementAndGet();
                });

                failOverShards();
                killServiceNodes();
                addAndRemoveShard();
                assertThat(cluster.getAdmin()
                                .getActiveStream("default")
                                .required("resnapshotCount")
                                .asLong())
                        .isZero();
                reshardCollection();
                checkStallOnDuplicateId();
                checkOutageInStatus();

                isStopped = true;
                for (Future<?> loop : loops) {
                    loop.get();
                }
                FieldOpsExample.confirmNotesEdit(syncClient, "last");
                assertThat(syncClient.queryValues("SELECT id || ' ' || stock_count FROM parts"))
                        .containsExactlyInAnyOrderElementsOf(getCollection("parts")
                                .find()
                                .map(part -> part.getString("_id").getValue() + " "
                                        + part.getNumber("stock_count").intValue()));
            }
        }
    }

    /** While no node runs, no cursor passes cluster times between the source shards, so mongos reverses most pairs of writes. */
    @Test
    void keepsDocumentsWhoseInsertArrivesBeforeDeleteOfExcludedOne(
            @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
        source = ShardedMongo.start(directory.resolve("source"), 1, 1);
        source.createDatabase(DATABASE);
        MongoCollection<BsonDocument> parts = source.createShardedCollection(DATABASE, "parts", "region");
        List<BsonDocument> excluded = IntStream.range(0, PART_COUNT)
                .mapToObj(id -> BsonDocument.parse("{_id: 'part-%d', region: 1}".formatted(id)))
                .toList();
        parts.insertMany(excluded);
        cluster = LocalCluster.start(new LocalClusterSettings(directory.resolve("cluster"))
                .setNodeCount(1)
                .setSourceUri(source.createServiceUser(DATABASE))
                .setDatabase(DATABASE));
        cluster.deployAndWait(
                "{config: {edition: 3}, streams: {rows: {auto_subscribe: true, query: 'SELECT _id AS id FROM parts WHERE region = 0'}}}");
        var node = cluster.getDescriptor().nodes().get(0);

        cluster.stopNode(node.id());
        for (BsonDocument part : excluded) {
            // These writes put the cluster time of shard1 ahead of shard0's.
            parts.updateMany(BsonDocument.parse("{region: 1}"), BsonDocument.parse("{$inc: {version: 1}}"));
            parts.deleteOne(part);
            source.getRouters()
                    .get(1)
                    .getCollection(DATABASE, "parts")
                    .insertOne(part.clone().append("region", new BsonInt32(0)));
        }
        cluster.startNode(node.id());

        String token = new TokenIssuer(cluster.getDescriptor().signingKey())
                .issueToken("ana", "default", Map.of(), TokenIssuer.DEFAULT_LIFETIME);
        try (SdkClient syncClient = SdkClient.start(
                Files.createDirectory(directory.resolve("client")),
                node.syncUrl(),
                token,
                "",
                SdkClient.Options.HTTP)) {
            syncClient.waitForValues("SELECT count(*) FROM parts", String.valueOf(PART_COUNT));
        }
    }

    @Test
    void finishesScanWhileOneDocumentIsRepeatedlyDeletedAndInserted(
            @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
        source = ShardedMongo.start(directory.resolve("source"), 1, 1);
        source.createDatabase(DATABASE);
        MongoCollection<BsonDocument> parts = source.createShardedCollection(DATABASE, "parts", "region");
        BsonDocument part = BsonDocument.parse("{_id: 'part-0', region: 1}");
        parts.insertOne(part);
        cluster = LocalCluster.start(new LocalClusterSettings(directory.resolve("cluster"))
                .setNodeCount(1)
                .setSourceUri(source.createServiceUser(DATABASE))
                .setDatabase(DATABASE));
        startLoop(() -> {
            try (ClientSession session = source.getApplication().startSession()) {
                session.withTransaction(() -> {
                    parts.deleteOne(session, part);
                    return parts.insertOne(session, part);
                });
                transactionCount.incrementAndGet();
            }
        });
        await().until(() -> transactionCount.get() > 0);

        cluster.deployAndWait(
                "{config: {edition: 3}, streams: {rows: {auto_subscribe: true, query: 'SELECT _id AS id FROM parts'}}}");

        assertThat(loops).noneMatch(Future::isDone);
        assertThat(cluster.getAdmin()
                        .getActiveStream("default")
                        .required("state")
                        .asText())
                .isEqualTo("streaming");
    }

    private void failOverShards() throws IOException {
        waitForProgress();
        source.electMember(source.getMembers("shard0").get(1));
        waitForProgress();
        List<MongoServer> members = source.getMembers("shard1");
        members.get(0).killProcess();
        source.electAnyMember(members.subList(1, 3));
        waitForProgress();
        members.get(0).startProcess();
    }

    /** The nodes have different roles, so two of them include a reader and usually the writer or the stream's leader. */
    private void killServiceNodes() {
        for (var node : cluster.getDescriptor().nodes().subList(1, 3)) {
            cluster.killNode(node.id());
            waitForProgress();
            cluster.startNode(node.id());
            cluster.waitUntilJoined(List.of(node.id()));
            cluster.waitUntilServing(TIMEOUT);
        }
    }

    private void addAndRemoveShard() {
        source.addShard("shard2");
        for (String shard : List.of("shard2", "shard1")) {
            source.moveChunk(DATABASE + ".work_orders", "{technician_id: 'ana'}", shard);
            source.moveChunk(DATABASE + ".parts", "{region: 1}", shard);
            waitForProgress();
        }
        source.removeShard("shard2");
        waitForProgress();
    }

    private void reshardCollection() {
        source.runAdminCommand("""
                {reshardCollection: '%s.work_orders', key: {_id: 1}, _presetReshardedChunks: [
                  {recipientShardId: 'shard0', min: {_id: {$minKey: 1}}, max: {_id: 'wo-1'}},
                  {recipientShardId: 'shard1', min: {_id: 'wo-1'}, max: {_id: {$maxKey: 1}}}]}
                """.formatted(DATABASE));
        waitForProgress();
    }

    private void checkStallOnDuplicateId() {
        // The seeded document has no region, so it is on shard0.
        BsonDocument duplicate = BsonDocument.parse("{_id: 'part-1', region: 1}");
        getCollection("parts").insertOne(duplicate);
        cluster.getAdmin()
                .waitForStatus(
                        TIMEOUT,
                        status -> status.at("/streams/0/state").asText().equals("stalled")
                                && status.at("/streams/0/reason").asText().contains("the same {\"_id\": \"part-1\"}"));
        getCollection("parts").deleteOne(duplicate);
        waitForProgress();
    }

    private void checkOutageInStatus() throws IOException {
        List<MongoServer> secondaries = source.getMembers("shard1").stream()
                .filter(member -> !member.runAdminCommand("{hello: 1}")
                        .getBoolean("isWritablePrimary")
                        .getValue())
                .toList();
        secondaries.forEach(MongoServer::killProcess);
        cluster.getAdmin()
                .waitForStatus(
                        TIMEOUT, status -> status.path("problems").toString().contains("the source shard shard1"));
        secondaries.get(0).startProcess();
        waitForProgress();
    }

    private void transferStock() {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        MongoCollection<BsonDocument> parts = getCollection("parts");
        try (ClientSession session = source.getApplication().startSession()) {
            session.withTransaction(() -> {
                for (int amount : List.of(1, -1)) {
                    BsonDocument part = parts.find(
                                    session,
                                    BsonDocument.parse("{_id: 'moved-%d'}".formatted(random.nextInt(PART_COUNT))))
                            .first();
                    parts.updateOne(
                            session,
                            part,
                            BsonDocument.parse("{$inc: {stock_count: %d}, $set: {region: %d}}"
                                    .formatted(amount, random.nextInt(2))));
                }
                return true;
            });
            transactionCount.incrementAndGet();
        } catch (MongoException e) {
            // The totals are the same whether or not the transaction has committed.
        }
    }

    private MongoCollection<BsonDocument> getCollection(String name) {
        return source.getApplication().getDatabase(DATABASE).getCollection(name, BsonDocument.class);
    }

    private void startLoop(Runnable step) {
        loops.add(executor.submit(() -> {
            while (!isStopped) {
                step.run();
            }
        }));
    }

    /** Waits for further confirmations and transactions, and rethrows the failure of a loop. */
    private void waitForProgress() {
        long expectedConfirmationCount = confirmationCount.get() + 10;
        long expectedTransactionCount = transactionCount.get() + 10;
        await().atMost(TIMEOUT).until(() -> {
            for (Future<?> loop : loops) {
                if (loop.isDone()) {
                    loop.get();
                }
            }
            return confirmationCount.get() >= expectedConfirmationCount
                    && transactionCount.get() >= expectedTransactionCount;
        });
    }
}
