package io.sentinelsync.integration;

import static io.sentinelsync.integration.CommandResult.runCommand;
import static io.sentinelsync.integration.CommandResult.runFailingCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import io.sentinelsync.integration.sdk.FieldOpsExample;
import io.sentinelsync.integration.sdk.SdkClient;
import io.sentinelsync.localcluster.LocalCluster;
import io.sentinelsync.localcluster.LocalClusterSettings;
import io.sentinelsync.localcluster.TokenIssuer;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.bson.Document;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** An operator's mistakes, made through the command line while SDK clients are connected. Each test has its own rule set. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MistypedCommandIT {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final String TITLE = "SELECT title FROM work_orders WHERE id = 'wo-1'";
    private static final String ORDER_COUNT = "SELECT count(*) FROM work_orders";
    private static final String RULES = """
            config: {edition: 3}
            streams:
              orders:
                auto_subscribe: true
                query: SELECT _id AS id, title, notes FROM work_orders WHERE technician_id = auth.parameter('technician')
              sites:
                auto_subscribe: true
                query: >
                  SELECT _id AS id, name FROM sites
                  WHERE crew_id IN (SELECT crew_id FROM crew_members WHERE technician_id = auth.user_id())
              manuals:
                auto_subscribe: true
                query: SELECT _id AS id, content FROM manuals WHERE reader = auth.parameter('sub')
            """;

    private Path directory;
    private LocalCluster cluster;
    private FieldOpsExample example;

    @BeforeAll
    void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path root) throws IOException {
        directory = root;
        cluster = LocalCluster.start(new LocalClusterSettings(directory).setSourceNodes(1, 1));
        example = new FieldOpsExample(cluster, directory);
        example.seedSource();
        // This bucket is larger than the part of it that a deployment's check reads.
        try (MongoClient client = MongoClients.create(cluster.getDescriptor().sourceUri())) {
            client.getDatabase(cluster.getDescriptor().database())
                    .getCollection("manuals")
                    .insertMany(IntStream.range(0, 300)
                            .mapToObj(index -> new Document("reader", "ana").append("content", "x".repeat(1000)))
                            .toList());
        }
        cluster.deployAndWait(RULES);
    }

    @AfterAll
    void stopCluster() {
        Optional.ofNullable(example).ifPresent(FieldOpsExample::close);
        Optional.ofNullable(cluster).ifPresent(LocalCluster::close);
    }

    @Test
    void impliesNoRuleSetAndNamesTheTargetOfEachRemedy() throws IOException {
        try (SdkClient north = deployAndConnect("north");
                SdkClient other = connectClient("default")) {
            String misspelled = RULES.replace("FROM work_orders", "FROM work_order");
            runFailingOnCluster(formatDeploy("default", misspelled));
            String remedy =
                    findCommand(runFailingOnCluster(formatDeploy("north", misspelled)), "rules migrate confirm");

            for (String command : List.of(
                    "rules migrate confirm",
                    "rules migrate abort",
                    "stream resume",
                    "rules deploy " + writeRules(RULES))) {
                assertThat(runFailingOnCluster(command)).contains("none is implied", "default", "north");
            }
            assertThat(runOnCluster(remedy)).contains("Rule set north: Accepted any loss of rows in version 2.");
            north.waitForValues(ORDER_COUNT, "0");
            assertThat(getStream("default", 2).at("/migration/holdReason").asText())
                    .contains("--rule-set default");
            assertThat(other.queryValues(ORDER_COUNT)).containsExactly("2");
            assertThat(runOnCluster("rules migrate abort --rule-set default"))
                    .contains("Rule set default: All users return to version 1, and version 2 is deleted.");

            assertThat(runOnCluster("stream pause north")).contains("(north, version 1): Paused");
            waitForStream(
                    "north", 1, stream -> stream.path("reasonCode").asText().equals("STREAM_PAUSED"));
            assertThat(runOnCluster("stream resume default")).contains("(default, version 1): Nothing changed");
            assertThat(runOnCluster(
                            findCommand(getStream("north", 1).path("reason").asText(), "stream resume")))
                    .contains("(north, version 1): Resumed");
            assertThat(runOnCluster("rules delete --rule-set north")).contains("Deleted the rule set north");
        }
    }

    @Test
    void holdsChangeThatRefusesConnectedUsersAndUndoesItOnAbort() throws IOException {
        try (SdkClient syncClient = deployAndConnect("field")) {
            String deploy = formatDeploy("field", RULES);
            assertThat(runFailingOnCluster(deploy + " --audience feild"))
                    .contains("DEPLOYMENT_HELD", "refuse 1 of 1 sampled users", "has aud=[field]")
                    .doesNotContain("Unchanged");
            assertThat(runOnCluster("status --events 100"))
                    .contains("warning DEPLOYMENT_HELD", "Next for rule set field")
                    .containsPattern("node-\\d +DEPLOYMENT_HELD .*feild");
            reconnectClient(syncClient, "field");
            assertThat(runOnCluster("rules migrate abort --rule-set field")).contains("Discarded the held change");
            assertThat(cluster.getAdmin().getStatus().path("problems").toString())
                    .doesNotContain("feild");

            assertThat(runFailingOnCluster(deploy + " --required-claim technican=ana"))
                    .contains("lacks that claim");
            assertThat(requestCheckpoint("field")).isEqualTo(200);
            assertThat(runOnCluster("rules migrate confirm --rule-set field")).contains("Changed audiences=[field] to");
            waitForCheckpointStatus("field", 401);
            assertThat(runOnCluster("rules migrate abort --rule-set field")).contains("to audiences=[field].");
            waitForCheckpointStatus("field", 200);

            assertThat(runOnCluster(deploy + " --required-claim technician=ana"))
                    .contains("Deployed", "requiredClaim");
            assertThat(runOnCluster("status --events 100")).containsPattern("TOKEN_POLICY_CHANGED .*technician=ana");
            reconnectClient(syncClient, "field");
        }
    }

    @Test
    void holdsRulesWithMisspelledClaimOrParameter() throws IOException {
        try (SdkClient syncClient = deployAndConnect("claims")) {
            assertThat(runFailingOnCluster(formatDeploy("claims", RULES.replace("'technician'", "'technican'"))))
                    .contains("DEPLOYMENT_HELD", "Of 1 sampled users with rows of the table work_orders")
                    .doesNotContain("table sites");
            // This claim exists, and its value selects an empty lookup.
            assertThat(runFailingOnCluster(
                            formatDeploy("claims", RULES.replace("auth.user_id()", "auth.parameter('aud')"))))
                    .contains("rows of the table sites")
                    .doesNotContain("table work_orders");
            assertThat(runFailingOnCluster(
                            formatDeploy("claims", RULES.replace("auth.parameter", "connection.parameter"))))
                    .contains("rows of the table work_orders", "rows of the table manuals");
            assertThat(syncClient.queryValues(ORDER_COUNT)).containsExactly("2");

            // Larger rows make the check read fewer of them, which is no loss.
            runOnCluster(formatDeploy(
                    "claims",
                    RULES.replace("title,", "upper(title) AS title,")
                            .replace("content", "content || content || content AS content")));
            syncClient.waitForValues(TITLE, "REPLACE PUMP SEAL");
        }
    }

    @Test
    void holdsRulesWithMisspelledClaimAfterLastClientHasDisconnected() throws IOException {
        deployAndDisconnect("offline");
        String deploy = formatDeploy("offline", RULES.replace("'technician'", "'technican'"));

        assertThat(runFailingOnCluster(deploy)).contains("DEPLOYMENT_HELD", "Of 1 sampled users");
    }

    @Test
    void holdsMisspelledAudienceAfterLastClientHasDisconnected() throws IOException {
        deployAndDisconnect("night");

        assertThat(runFailingOnCluster(formatDeploy("night", RULES) + " --audience nihgt"))
                .contains("DEPLOYMENT_HELD", "refuse 1 of 1 sampled users");
        runOnCluster("rules migrate abort --rule-set night");
    }

    private void deployAndDisconnect(String ruleSet) throws IOException {
        deployAndConnect(ruleSet).close();
        await().atMost(Duration.ofMinutes(1))
                .until(() -> cluster.getAdmin().getStatus().path("nodes").findValues("connectionCount").stream()
                        .allMatch(count -> count.asInt() == 0));
    }

    @Test
    void keepsTheGoodVersionAfterRollbackAndInTheRollbackWindow() throws IOException {
        try (SdkClient syncClient = deployAndConnect("west")) {
            runOnCluster(formatDeploy("west", RULES.replace("title,", "'bad' AS title,")));
            syncClient.waitForValues(TITLE, "bad");
            String corrected = formatDeploy("west", RULES.replace("title,", "upper(title) AS title,"));
            assertThat(runOnCluster(corrected + " --no-wait")).contains("Queued version 3");
            long rollbackSeconds =
                    getStream("west", 2).at("/migration/rollbackSeconds").asLong();
            assertThat(rollbackSeconds).isBetween(3000L, 3600L);
            assertThat(runOnCluster("status"))
                    .containsPattern(
                            "`rules migrate rollback --rule-set west` can return all users to version 1 for at least 3\\d{3} s more")
                    .contains("Version 3 is queued");

            assertThat(runOnCluster("rules migrate rollback --rule-set west"))
                    .contains("All users return to version 1", "Cancelled the queued deployment of version 3")
                    .doesNotContain("finish");
            syncClient.waitForValues(TITLE, "Replace pump seal");
            assertThat(runFailingOnCluster("rules migrate finish --rule-set west"))
                    .contains("was rolled back from version=2");
            assertThat(syncClient.queryValues(TITLE)).containsExactly("Replace pump seal");

            assertThat(runOnCluster(corrected + " --manual")).contains("version 2 is deleted", "Queued version 3");
            assertThat(syncClient.queryValues(TITLE)).containsExactly("Replace pump seal");
            String nextStep = getStream("west", 3).at("/migration/nextStep").asText();
            assertThat(runOnCluster(findCommand(nextStep, "rules migrate finish")))
                    .contains("All users move to version 3");
            syncClient.waitForValues(TITLE, "REPLACE PUMP SEAL");
        }
    }

    private SdkClient deployAndConnect(String ruleSet) throws IOException {
        cluster.getAdmin().deployRules(ruleSet, RULES);
        waitForStream(ruleSet, 1, stream -> stream.path("checkpointId").asLong() > 0);
        return connectClient(ruleSet);
    }

    private SdkClient connectClient(String ruleSet) throws IOException {
        return SdkClient.start(
                Files.createTempDirectory(directory, "client"),
                formatSyncUrl(ruleSet),
                issueToken(ruleSet),
                "",
                SdkClient.Options.HTTP);
    }

    private void reconnectClient(SdkClient syncClient, String ruleSet) {
        syncClient.connect(formatSyncUrl(ruleSet));
        syncClient.waitForCheckpoint();
    }

    private String formatSyncUrl(String ruleSet) {
        return example.getSyncUrl(1) + "/rule-sets/" + ruleSet;
    }

    private String issueToken(String audience) {
        return new TokenIssuer(cluster.getDescriptor().signingKey())
                .issueToken("ana", audience, Map.of("technician", "ana"), TokenIssuer.DEFAULT_LIFETIME);
    }

    private int requestCheckpoint(String ruleSet) {
        HttpRequest request = HttpRequest.newBuilder(
                        URI.create(formatSyncUrl(ruleSet) + "/write-checkpoint2.json?client_id=test"))
                .header("Authorization", "Bearer " + issueToken(ruleSet))
                .build();
        return HttpClient.newHttpClient()
                .sendAsync(request, HttpResponse.BodyHandlers.discarding())
                .join()
                .statusCode();
    }

    private void waitForCheckpointStatus(String ruleSet, int expectedStatus) {
        Awaitility.await().atMost(TIMEOUT).until(() -> requestCheckpoint(ruleSet) == expectedStatus);
    }

    private JsonNode getStream(String ruleSet, int version) {
        return findStream(cluster.getAdmin().getStatus(), ruleSet, version).orElseThrow();
    }

    private void waitForStream(String ruleSet, int version, Predicate<JsonNode> condition) {
        cluster.getAdmin()
                .waitForStatus(
                        TIMEOUT,
                        status -> findStream(status, ruleSet, version)
                                .filter(condition)
                                .isPresent());
    }

    private static Optional<JsonNode> findStream(JsonNode status, String ruleSet, int version) {
        return status.path("streams")
                .valueStream()
                .filter(stream -> stream.path("ruleSet").asText().equals(ruleSet)
                        && stream.path("version").asInt() == version)
                .findFirst();
    }

    /** Returns the quoted command in {@code text} that starts with {@code prefix}, as an operator would copy it. */
    private static String findCommand(String text, String prefix) {
        Matcher matcher = Pattern.compile("`(" + prefix + "[^`]*)`").matcher(text);
        assertThat(matcher.find()).as(text).isTrue();
        return matcher.group(1);
    }

    private Path writeRules(String rules) throws IOException {
        return Files.writeString(Files.createTempFile(directory, "rules", ".yaml"), rules);
    }

    private String formatDeploy(String ruleSet, String rules) throws IOException {
        return "rules deploy %s --rule-set %s --migrate-over 1s --retire-after 1h"
                .formatted(writeRules(rules), ruleSet);
    }

    private String runOnCluster(String arguments) throws IOException {
        return runCommand(arguments + " --directory " + directory);
    }

    private String runFailingOnCluster(String arguments) throws IOException {
        return runFailingCommand(arguments + " --directory " + directory);
    }
}
