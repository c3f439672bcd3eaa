package io.sentinelsync.integration.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import io.sentinelsync.bench.fault.DiskFaults;
import io.sentinelsync.core.Directories;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.integration.CommandResult;
import io.sentinelsync.integration.fault.RecordingClient.Checkpoint;
import io.sentinelsync.localcluster.JsonAdminClient;
import io.sentinelsync.localcluster.LocalCluster;
import io.sentinelsync.localcluster.LocalClusterSettings;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.bson.Document;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** A node returns with metadata that lacks changes which the sentinel has recorded, or finds no sentinel (I12). */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class OutdatedMetadataIT extends FaultClusterFixture {
    private static final NodeId FOUNDER = new NodeId("node-1");
    private static final String OTHER_RULE_SET = "other";

    private Path clusterDirectory;

    OutdatedMetadataIT() {
        super(1);
    }

    @Override
    LocalClusterSettings createSettings(Path directory) throws IOException {
        clusterDirectory = directory;
        return super.createSettings(directory);
    }

    @Test
    @Order(1)
    void servesNoRevokedRowAfterOnlyNodeLosesDeployment(@TempDir Path backup) throws IOException {
        syncClient.close();
        notes.insertOne(new Document("_id", "secret").append("owner", "bob").append("content", "of bob"));
        cluster.getAdmin().deployRules(OTHER_RULE_SET, RULES);
        cluster.deployAndWait(RULES.replace(" WHERE owner = auth.user_id()", ""));
        backUpFounder(backup);
        Map<String, Object> revocation = Map.of("rules", RULES, "acceptRowLoss", true);
        JsonNode result = cluster.getAdmin().sendRequest("PUT", "/admin/rule-sets/" + RULE_SET, revocation);
        restoreFounder(backup);
        assertThat(result.path("warnings")).isEmpty();

        syncClient = connectClient();
        waitForProblem("Rule set default serves nobody");
        waitForProblem("rules confirm-restore --rule-set other");
        checkRefusal(RULE_SET, "RULES_OUTDATED");
        cluster.getAdmin().sendRequest("PUT", "/admin/rule-sets/" + RULE_SET, revocation);

        confirmEdit();
        assertThat(syncClient.getCheckpoints())
                .allSatisfy(checkpoint -> assertThat(checkpoint.rows()).containsOnlyKeys("notes/edited"));
        checkRefusal(OTHER_RULE_SET, "RULES_OUTDATED");
        assertThat(CommandResult.runCommand("rules confirm-restore --rule-set other --directory " + clusterDirectory))
                .contains("Rule set other serves again");
        requestAnswer(OTHER_RULE_SET, USER_ID).join();
        cluster.getAdmin().deleteRuleSet(OTHER_RULE_SET);
    }

    @Test
    @Order(2)
    void servesNoOldCheckpointAfterTakeoverAndDeletionOfSentinelWhileStopped(@TempDir Path directory)
            throws IOException {
        // A paused stream would serve its last checkpoint for as long as the pause lasts.
        runStreamCommand("pause");
        waitForStream(stream -> stream.path("reasonCode").asText().equals("STREAM_PAUSED"));
        syncClient.close();
        cluster.killNode(FOUNDER);
        writeNote("edited", "at the successor");
        long successorId;
        try (LocalCluster successor = LocalCluster.start(new LocalClusterSettings(directory)
                .setNodeCount(1)
                .setSourceUri(cluster.getDescriptor().sourceUri()))) {
            successor.getAdmin().sendRequest("POST", "/admin/take-over", Map.of("force", false));
            successor.deployAndWait(RULES);
            successorId = successor
                    .getAdmin()
                    .getActiveStream(RULE_SET)
                    .path("checkpointId")
                    .asLong();
        }
        getSentinels().deleteMany(Filters.empty());

        startNodes(List.of(FOUNDER));
        syncClient = connectClient();
        await().atMost(TIMEOUT).until(() -> !syncClient.getCheckpoints().isEmpty() || hasAdmittedClient());
        runStreamCommand("resume");

        Checkpoint first = syncClient.waitForCheckpoint(0);
        assertThat(first.rows()).containsEntry("notes/edited", "at the successor");
        assertThat(first.id()).isGreaterThan(successorId);
    }

    @Test
    @Order(3)
    void refusesClientsOfFounderWithDiskFromBeforeGrowthUntilItMeetsOtherMembers(@TempDir Path backup)
            throws IOException {
        backUpFounder(backup);
        long membership = readMembershipGeneration();
        List<NodeId> addedNodes = List.of(cluster.addNode(), cluster.addNode());
        cluster.waitUntilJoined(addedNodes);
        await().atMost(TIMEOUT)
                .until(() -> readGenerationRecord().path("voters").size() == 3);
        await().atMost(TIMEOUT).until(() -> readMembershipGeneration() > membership);
        await().atMost(TIMEOUT)
                .until(() -> JsonAdminClient.hasRecovered(cluster.getAdmin().getStatus()));
        addedNodes.forEach(cluster::killNode);

        restoreFounder(backup);

        JsonNode status = waitForProblem("MEMBERSHIP_OUTDATED");
        assertThat(status.at("/nodes/0/ready").asBoolean(true)).isFalse();
        checkRefusal(RULE_SET, "MEMBERSHIP_OUTDATED");
        Document sentinel = getSentinels().find(Filters.eq("sentinel")).first();
        checkRefusal(RULE_SET, "MEMBERSHIP_OUTDATED");
        assertThat(getSentinels().find(Filters.eq("sentinel")).first()).isEqualTo(sentinel);

        startNodes(addedNodes);
        confirmEdit();
    }

    private void backUpFounder(Path backup) throws IOException {
        cluster.killNode(FOUNDER);
        DiskFaults.copyDirectory(cluster.getDataDirectory(FOUNDER), backup.resolve("node"));
        startNodes(List.of(FOUNDER));
        requestAnswer(RULE_SET, USER_ID).join();
    }

    private void restoreFounder(Path backup) throws IOException {
        cluster.killNode(FOUNDER);
        Directories.deleteIfExists(cluster.getDataDirectory(FOUNDER));
        DiskFaults.copyDirectory(backup.resolve("node"), cluster.getDataDirectory(FOUNDER));
        cluster.startNode(FOUNDER);
    }

    private JsonNode waitForProblem(String text) {
        return cluster.getAdmin()
                .waitForStatus(
                        TIMEOUT, status -> status.path("problems").toString().contains(text));
    }

    private void checkRefusal(String ruleSet, String expectedCode) {
        HttpResponse<String> response = requestCheckpoint(ruleSet, USER_ID).join();
        assertThat(response.statusCode()).isEqualTo(503);
        assertThat(response.body()).contains(expectedCode);
    }

    private boolean hasAdmittedClient() {
        return cluster.getAdmin()
                        .getActiveStream(RULE_SET)
                        .path("connectionCount")
                        .asInt()
                > 0;
    }

    private JsonNode readGenerationRecord() {
        return cluster.getAdmin().sendRequest("GET", "/admin/metadata", null).at("/records/generations");
    }

    private long readMembershipGeneration() {
        return getSentinels().find(Filters.eq("sentinel")).first().get("membershipGeneration", 0L);
    }

    private MongoCollection<Document> getSentinels() {
        return database.getCollection("_sentinel_sync");
    }
}
