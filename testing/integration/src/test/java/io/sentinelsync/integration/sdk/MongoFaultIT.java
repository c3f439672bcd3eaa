package io.sentinelsync.integration.sdk;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.localcluster.LocalCluster;
import io.sentinelsync.localcluster.LocalClusterSettings;
import io.sentinelsync.sentinel.CheckpointIds;
import io.sentinelsync.source.MongoServer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.bson.BsonDocument;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sentinel damage, drops and a crash on real MongoDB, as one connected client experiences them. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class MongoFaultIT {
    private static final String DATABASE = "app";
    private static final String PART_COUNT = "SELECT count(*) FROM parts";

    private MongoServer server;
    private LocalCluster cluster;
    private FieldOpsExample example;
    private SdkClient syncClient;
    private long initialResnapshotCount;

    @BeforeAll
    void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
        Path clusterDirectory = directory.resolve("cluster");
        server = MongoServer.startReplicaSet(directory.resolve("source"));
        cluster = LocalCluster.start(new LocalClusterSettings(clusterDirectory)
                .setNodeCount(1)
                .setSourceUri(server.getUri())
                .setDatabase(DATABASE));
        example = new FieldOpsExample(cluster, clusterDirectory);
        example.seedSource();
        cluster.deployAndWait(FieldOpsExample.readRules());
        syncClient = example.connectClient("ana", 0, SdkClient.Options.HTTP);
    }

    @BeforeEach
    void recordResnapshotCount() {
        initialResnapshotCount = readStreamField("resnapshotCount");
    }

    @AfterAll
    void stopCluster() {
        Optional.ofNullable(example).ifPresent(FieldOpsExample::close);
        Optional.ofNullable(cluster).ifPresent(LocalCluster::close);
        Optional.ofNullable(server).ifPresent(MongoServer::close);
        Optional.ofNullable(syncClient).ifPresent(SdkClient::close);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{delete: '_sentinel_sync', deletes: [{q: {}, limit: 0}]}",
                "{drop: '_sentinel_sync'}",
                "{findAndModify: '_sentinel_sync', update: {$inc: {counter: -2}}}",
                "{findAndModify: '_sentinel_sync', update: {$set: {counter: 'text'}}}",
                "{findAndModify: '_sentinel_sync', update: {$set: {counter: 1099511627776}}}",
                "{findAndModify: '_sentinel_sync', update: {$inc: {epoch: 100}}}"
            })
    void repairsSentinelWithOneResnapshot(String damageCommand) {
        long checkpointId = readStreamField("checkpointId");

        server.getClient().getDatabase(DATABASE).runCommand(BsonDocument.parse(damageCommand));

        confirmEdit();
        assertThat(readStreamField("resnapshotCount")).isEqualTo(initialResnapshotCount + 1);
        assertThat(readStreamField("checkpointId"))
                .isStrictlyBetween(checkpointId, CheckpointIds.fromCounter(1L << 40));
    }

    @Test
    void removesRowsOfDroppedDatabaseOnceConfirmedAndReplicatesItsReplacement() throws IOException {
        server.getClient().getDatabase(DATABASE).drop();
        cluster.getAdmin()
                .waitForStatus(
                        Duration.ofMinutes(2),
                        status -> status.at("/streams/0/reasonCode").asText().equals("SOURCE_EMPTY"));
        syncClient.waitForValues(PART_COUNT, "2");

        cluster.getAdmin().sendRequest("POST", "/admin/source/confirm-resnapshot", Map.of("database", DATABASE));
        syncClient.waitForValues(PART_COUNT, "0");

        example.seedSource();

        syncClient.waitForValues(PART_COUNT, "2");
        confirmEdit();
        assertThat(readStreamField("resnapshotCount")).isGreaterThan(initialResnapshotCount);
    }

    @Test
    void resumesWithoutResnapshotAfterSourceCrash() throws IOException {
        server.restartProcess();

        confirmEdit();
        assertThat(readStreamField("resnapshotCount")).isEqualTo(initialResnapshotCount);
    }

    private void confirmEdit() {
        FieldOpsExample.confirmNotesEdit(syncClient, UUID.randomUUID().toString());
    }

    private long readStreamField(String name) {
        return cluster.getAdmin().getActiveStream("default").required(name).asLong();
    }
}
