package io.sentinelsync.integration.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.integration.CommandResult;
import io.sentinelsync.localcluster.LocalCluster;
import io.sentinelsync.localcluster.LocalClusterSettings;
import io.sentinelsync.simulator.Fault;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The owner of the source, and checkpoint IDs after the loss of the logs or the metadata that recorded them (P4). */
class ClusterIdentityIT extends FaultClusterFixture {
    private Path ownerDirectory;

    ClusterIdentityIT() {
        super(1);
    }

    @Override
    LocalClusterSettings createSettings(Path directory) throws IOException {
        ownerDirectory = directory;
        return super.createSettings(directory);
    }

    @Test
    void refusesSecondClusterWithNoEffectOnOwner(@TempDir Path directory) {
        JsonNode export = exportMetadata(cluster);
        Object epoch = getSentinels().find().first().get("epoch");

        try (LocalCluster newcomer = startClusterOnSource(directory)) {
            assertThatThrownBy(() -> newcomer.getAdmin().deployRules(RULE_SET, RULES))
                    .matches(ClusterIdentityIT::isSourceOwned);
            assertThatThrownBy(() -> restoreMetadata(newcomer, export)).matches(ClusterIdentityIT::isSourceOwned);
            assertThatThrownBy(() -> takeOverSource(newcomer, false)).matches(ClusterIdentityIT::isSourceOwned);
            checkRefusal(newcomer, "SOURCE_OWNED");
        }

        confirmEdit();
        assertThat(getSentinels().find().first().get("epoch")).isEqualTo(epoch);
        assertThat(countResnapshots()).isZero();
    }

    @Test
    void reportsOwnerOfSourceInDoctor(@TempDir Path directory) throws IOException {
        String command = "doctor --directory " + directory;
        Path copyFile = directory.resolve("node-1/data/metadata/copy");
        try (LocalCluster newcomer = startClusterOnSource(directory)) {
            await().atMost(TIMEOUT).until(() -> Files.exists(copyFile));
            checkRefusal(newcomer, "SOURCE_OWNED");

            assertThat(CommandResult.runFailingCommand(command)).containsPattern("ERROR +owner");
        }
        Files.delete(copyFile);
        assertThat(CommandResult.runCommand(command)).containsPattern("WARNING +owner");
        assertThat(CommandResult.runCommand("doctor --directory " + ownerDirectory))
                .containsPattern("OK +owner");
    }

    @Test
    void stallsFormerOwnerAfterForcedTakeover(@TempDir Path directory) {
        long ownerCheckpointId = confirmEdit().id();
        long newcomerCheckpointId;

        try (LocalCluster newcomer = startClusterOnSource(directory)) {
            takeOverSource(newcomer, true);
            newcomer.deployAndWait(RULES);
            checkRefusal(cluster, "SOURCE_OWNED");
            waitForStream(stream -> stream.path("reasonCode").asText().equals("SOURCE_OWNED"));
            JsonNode stream = newcomer.getAdmin().getActiveStream(RULE_SET);
            assertThat(stream.path("resnapshotCount").asLong()).isZero();
            newcomerCheckpointId = readCheckpointId(newcomer);
            assertThat(newcomerCheckpointId).isGreaterThan(ownerCheckpointId);
        }
        takeOverSource(cluster, false);

        assertThat(confirmEdit().id()).isGreaterThan(newcomerCheckpointId);
    }

    @Test
    void restoresOldExportTwiceAboveEveryEarlierCheckpoint(@TempDir Path directory) {
        JsonNode export = exportMetadata(cluster);
        long highestId = repairSentinelTwice(cluster);
        listNodes().forEach(cluster::killNode);

        try {
            for (String name : List.of("first", "second")) {
                getSentinels().deleteMany(Filters.empty());
                try (LocalCluster successor = startClusterOnSource(directory.resolve(name))) {
                    restoreMetadata(successor, export);
                    successor.waitUntilServing(TIMEOUT);
                    assertThat(readCheckpointId(successor)).as(name).isGreaterThan(highestId);
                    highestId = repairSentinelTwice(successor);
                }
            }
        } finally {
            startNodes(listNodes());
        }
        takeOverSource(cluster, false);

        assertThat(confirmEdit().id()).isGreaterThan(highestId);
    }

    @Test
    void keepsEpochWhenOwnExportIsRestored() {
        restoreMetadata(cluster, exportMetadata(cluster));

        confirmEdit();
        assertThat(countResnapshots()).isZero();
    }

    @ParameterizedTest(name = "hasOtherRuleSet={0}")
    @ValueSource(booleans = {false, true})
    void startsAboveDeletedRuleSetAfterRestoreOfSource(boolean hasOtherRuleSet) throws IOException {
        if (hasOtherRuleSet) {
            // A stream that is held back logs no counter that would reveal the restore.
            String streamId = cluster.getAdmin().deployRules("other", RULES);
            simulator.injectFault(new Fault.HoldStream(List.of(streamId), UNTIL_CLEARED));
        }
        simulator.injectFault(new Fault.CreateBackup());
        IntStream.range(0, 200)
                .forEach(index -> requestAnswer(RULE_SET, USER_ID).join());
        long deletedCheckpointId = confirmEdit().id();
        syncClient.close();
        cluster.getAdmin().deleteRuleSet(RULE_SET);
        listNodes().forEach(cluster::killNode);
        simulator.injectFault(new Fault.RestoreBackup(false));
        startNodes(listNodes());

        cluster.getAdmin().deployRules(RULE_SET, RULES);

        long firstCheckpointId = readCheckpointId(cluster);
        if (hasOtherRuleSet) {
            cluster.getAdmin().deleteRuleSet("other");
        }
        assertThat(firstCheckpointId).isGreaterThan(deletedCheckpointId);
    }

    @Test
    void stallsAtSentinelOfLaterVersionWithoutRepair() {
        long damageCount = countDamageEvents();
        getSentinels().updateOne(Filters.empty(), Updates.set("version", 2));
        Document laterSentinel = getSentinels().find().first();

        JsonNode stream =
                waitForStream(status -> status.path("reasonCode").asText().equals("UNKNOWN_FORMAT_VERSION"));

        assertThat(stream.path("reason").asText()).contains("version=2");
        assertThat(countResnapshots(stream)).isZero();
        checkRefusal(cluster, "UNKNOWN_FORMAT_VERSION");
        assertThat(getSentinels().find().first()).isEqualTo(laterSentinel);
        assertThat(countDamageEvents()).isEqualTo(damageCount);

        takeOverSource(cluster, false);
        confirmEdit();
    }

    private LocalCluster startClusterOnSource(Path directory) {
        return LocalCluster.start(new LocalClusterSettings(directory)
                .setNodeCount(1)
                .setSourceUri(cluster.getDescriptor().sourceUri()));
    }

    /** Returns a checkpoint ID of the second new epoch. */
    private long repairSentinelTwice(LocalCluster target) {
        for (int repairCount = 0; repairCount < 2; repairCount++) {
            long resnapshotCount = target.getAdmin()
                    .getActiveStream(RULE_SET)
                    .path("resnapshotCount")
                    .asLong();
            getSentinels().deleteMany(Filters.empty());
            target.getAdmin()
                    .waitForStatus(
                            TIMEOUT,
                            status -> target.isServing(status)
                                    && status.at("/streams/0/resnapshotCount").asLong() > resnapshotCount);
        }
        return readCheckpointId(target);
    }

    private long countDamageEvents() {
        return cluster.getAdmin().sendRequest("GET", "/admin/events", null).findValuesAsText("code").stream()
                .filter("SENTINEL_DAMAGED"::equals)
                .count();
    }

    private MongoCollection<Document> getSentinels() {
        return database.getCollection("_sentinel_sync");
    }

    private static long readCheckpointId(LocalCluster target) {
        return await().atMost(TIMEOUT)
                .until(
                        () -> target.getAdmin()
                                .getActiveStream(RULE_SET)
                                .path("checkpointId")
                                .asLong(),
                        id -> id > 0);
    }

    private static void checkRefusal(LocalCluster target, String expectedCode) {
        JsonNode status = target.getAdmin()
                .waitForStatus(
                        TIMEOUT,
                        current -> current.path("problems")
                                .toString()
                                .contains("does not use the source. " + expectedCode));
        assertThat(status.at("/nodes/0/ready").asBoolean(true)).isFalse();
    }

    private static JsonNode exportMetadata(LocalCluster target) {
        return target.getAdmin().sendRequest("GET", "/admin/metadata", null);
    }

    private static void restoreMetadata(LocalCluster target, JsonNode export) {
        target.getAdmin().sendRequest("PUT", "/admin/metadata", export);
    }

    private static void takeOverSource(LocalCluster target, boolean isForced) {
        target.getAdmin().sendRequest("POST", "/admin/take-over", Map.of("force", isForced));
    }

    private static boolean isSourceOwned(Throwable failure) {
        return ServiceException.from(failure).getCode().equals("SOURCE_OWNED");
    }
}
