package io.sentinelsync.integration.fault;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.integration.CommandResult;
import io.sentinelsync.integration.NodeMetrics;
import io.sentinelsync.integration.fault.RecordingClient.Checkpoint;
import io.sentinelsync.integration.sdk.SdkClient;
import io.sentinelsync.localcluster.LocalClusterSettings;
import io.sentinelsync.localcluster.TokenIssuer;
import io.sentinelsync.simulator.Fault;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bson.Document;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Changes of the rules whose collections are too large for a change in place. A rate limit makes each scan take seconds. */
class StagedRulesIT extends FaultClusterFixture {
    private static final int DOCUMENT_COUNT = 4000;
    private static final int USER_COUNT = 100;
    private static final int OWN_COUNT = DOCUMENT_COUNT / USER_COUNT;
    private static final String PADDING = "x".repeat(400);
    private static final String NOTES = "SELECT _id AS id, content FROM notes WHERE owner = auth.user_id()";
    private static final String SITES = "SELECT _id AS id, name AS content FROM sites WHERE owner = auth.user_id()";
    private static final String NAMED_SITES = SITES.replace("name AS", "name, name AS");
    private static final String SITES_ON_DEMAND =
            "SELECT _id AS id, name FROM sites AS all_sites WHERE rank = subscription.parameter('rank')";
    private static final String PARTS =
            "SELECT _id AS id, name, name AS content FROM parts WHERE crew IN (SELECT crew FROM members WHERE person = auth.user_id())";
    private static final String SITE_SUMMARY = "SELECT count(*) || ' ' || coalesce(min(name), '') FROM sites";

    private Path directory;

    StagedRulesIT() {
        super(3);
    }

    int getShardCount() {
        return 2;
    }

    @Override
    LocalClusterSettings createSettings(Path clusterDirectory) throws IOException {

        directory = clusterDirectory;
        return super.createSettings(clusterDirectory)
                .addConfigEditor((index, config) ->
                        config.withObjectProperty("replicator").put("scan_bytes_per_second", "1500KiB"));
    }

    @Override
    void deployInitialRules() {
        for (String collection : List.of("notes", "sites", "members")) {
            database.getCollection(collection)
                    .insertMany(IntStream.range(0, DOCUMENT_COUNT)
                            .mapToObj(index -> createDocument(collection, index))
                            .toList());
        }
        database.getCollection("parts")
                .insertOne(new Document("_id", "part").append("crew", "crew-0").append("name", "seal"));
        cluster.deployAndWait(formatRules(NOTES), Map.of("shardCount", getShardCount()));
    }

    @AfterEach
    void restoreRules() {
        simulator.clearFaults();
        waitForVersion(startDeployment(formatRules(NOTES), Map.of("acceptRowLoss", true)));
    }

    @Test
    void sendsOnlyNewBucketsToAnOnlineAndAnOfflineClientWhileNodesFailUnderLoad() throws IOException {
        try (SdkClient online = startSdkClient();
                SdkClient offline = startSdkClient()) {
            offline.disconnect();
            List<String> onlineOperations = listNoteOperations(online);
            List<String> offlineOperations = listNoteOperations(offline);
            long scannedBytes = countScannedBytes();

            assertThat(runOnCluster("rules deploy " + writeRules(NOTES, SITES)))
                    .contains(
                            "Plan: staged",
                            "scans collections=[sites]",
                            "Tables kept: notes",
                            "Tables added: sites",
                            "Started to stage",
                            "% scanned")
                    .doesNotContain("New buckets of notes");
            online.waitForValues(SITE_SUMMARY, OWN_COUNT + " ");
            assertThat(countScannedBytes() - scannedBytes)
                    .as("bytes of one scan of the sites")
                    .isBetween((long) DOCUMENT_COUNT * PADDING.length(), 2L * DOCUMENT_COUNT * PADDING.length());

            runUnderLoad(() -> {
                deployWithFault(formatRules(NOTES, NAMED_SITES), () -> {
                    NodeId leader =
                            new NodeId(waitForState("streaming").path("leader").asText());
                    cluster.killNode(leader);
                    startNodes(List.of(leader));
                });
                online.waitForValues(SITE_SUMMARY, OWN_COUNT + " site");
                deployWithFault(
                        formatRules(PARTS, NOTES, NAMED_SITES),
                        () -> simulator.injectFault(new Fault.CloseCursors(ALL_STREAMS, 5)));
                online.waitForValues("SELECT name FROM parts", "seal");
            });

            offline.connect(cluster.getDescriptor().nodes().get(2).syncUrl());
            offline.waitForValues(SITE_SUMMARY, OWN_COUNT + " site");
            offline.waitForValues("SELECT name FROM parts", "seal");
            assertThat(List.of(listNoteOperations(online), listNoteOperations(offline)))
                    .containsExactly(onlineOperations, offlineOperations);
            assertThat(countResnapshots()).isZero();
            assertThat(Json.MAPPER
                            .readTree(runOnCluster("verify --json"))
                            .required("differenceCount")
                            .asLong())
                    .isZero();
        }
    }

    @Test
    void sendsNothingForRulesThatAreHeldFailOrAreAborted() throws IOException {
        waitForVersion(startDeployment(formatRules(NOTES, SITES), Map.of()));
        int version = waitForState("streaming").path("version").asInt();
        Checkpoint before =
                syncClient.waitForCheckpoint(requestAnswer(RULE_SET, USER_ID).join());

        assertThat(CommandResult.runFailingCommand("rules deploy %s --directory %s"
                        .formatted(writeRules(NOTES, SITES + " AND rnak >= 0"), directory)))
                .contains(
                        "Plan: staged",
                        "DEPLOYMENT_HELD",
                        "the table sites would fall from %d to 0".formatted(DOCUMENT_COUNT));

        startDeployment(
                formatRules(NOTES, SITES, SITES_ON_DEMAND.replace("name", "json_extract(details, '$.a') AS a")),
                Map.of());
        assertThat(waitForHold()).contains("would remove a served document", "site-0");
        assertThat(runOnCluster("rules migrate abort")).contains("Discarded the staged version");

        startDeployment(formatRules(NOTES, SITES, PARTS), Map.of());
        waitForScan();
        simulator.injectFault(new Fault.ReportShardKey("members", UNTIL_CLEARED));
        simulator.injectFault(new Fault.CloseCursors(ALL_STREAMS, 0));
        assertThat(waitForHold()).contains("has failed", "COLLECTION_UNSUPPORTED");
        runOnCluster("rules migrate abort");

        waitForVersion(version);
        Checkpoint after =
                syncClient.waitForCheckpoint(requestAnswer(RULE_SET, USER_ID).join());
        assertThat(after.rows()).isEqualTo(before.rows());
        assertThat(after.operationCount()).isEqualTo(before.operationCount());
        assertThat(countResnapshots()).isZero();

        waitForVersion(startDeployment(formatRules(NOTES, SITES, SITES_ON_DEMAND), Map.of()));
        assertThat(syncClient
                        .waitForCheckpoint(requestAnswer(RULE_SET, USER_ID).join())
                        .operationCount())
                .as("operations after adding a sync stream without subscribers")
                .isEqualTo(before.operationCount());
    }

    @Test
    void stagesARollbackThatMeetsTheSwitch() {
        startDeployment(formatRules(NOTES, SITES), Map.of());
        // The switch lasts for a few milliseconds, so this loop does not pause.
        long deadlineNanos = System.nanoTime() + Duration.ofMinutes(2).toNanos();
        while (!cluster.getAdmin()
                .sendRequest("GET", "/admin/streams/" + RULE_SET, null)
                .path("rulesText")
                .asText()
                .contains("sites")) {
            assertThat(deadlineNanos - System.nanoTime())
                    .as("nanoseconds left for the switch")
                    .isPositive();
        }

        JsonNode result = cluster.getAdmin()
                .sendRequest("POST", "/admin/rule-sets/" + RULE_SET + "/migration", Map.of("action", "rollback"));

        assertThat(result.path("message").asText()).contains("Started to stage");
    }

    @Test
    void migratesOnlyForRejectionsInACollectionThatTheSwitchReadsAgain() throws IOException {
        String rejectingSites = SITES.replace("name AS", "json_extract(name, '$.a') AS");
        waitForVersion(startDeployment(formatRules(NOTES, rejectingSites), Map.of("acceptRowLoss", true)));
        assertThat(waitForState("streaming").path("rejectedDocumentCount").asInt())
                .isGreaterThan(1000);

        assertThat(runOnCluster("rules deploy --dry-run " + writeRules(NOTES, rejectingSites, PARTS)))
                .contains("Plan: staged");
        assertThat(runOnCluster("rules deploy --dry-run " + writeRules(NOTES, SITES)))
                .contains("Plan: migration", "rejected documents of collections=[sites]");
    }

    @Test
    void refusesRollbackOfAPausedStream() throws IOException {
        waitForVersion(startDeployment(formatRules(NOTES, SITES), Map.of()));
        JsonNode before = waitForState("streaming");
        runOnCluster("stream pause " + RULE_SET);
        try {
            waitForState("stalled");
            assertThat(CommandResult.runFailingCommand("rules migrate rollback --directory " + directory))
                    .contains("was not rolled back", "stream resume");
        } finally {
            runOnCluster("stream resume " + RULE_SET);
        }

        waitForState("streaming");
        assertThat(runOnCluster("rules migrate rollback")).contains("Started to stage");
        waitForVersion(before.path("version").asInt() + 1);
        assertThat(waitForState("streaming").path("id")).isEqualTo(before.path("id"));
    }

    @Test
    void plansThatAMigrationSendsUnchangedTablesAgain() throws IOException {
        assertThat(runOnCluster("rules deploy --dry-run --migrate " + writeRules(NOTES, SITES)))
                .contains("Plan: migration", "Tables unchanged, which clients download again: notes")
                .doesNotContain("Tables kept");
    }

    private static Document createDocument(String collection, int index) {
        String userId = index % USER_COUNT == 0 ? USER_ID : "user-" + index % USER_COUNT;
        return new Document("_id", collection.substring(0, collection.length() - 1) + "-" + index)
                .append("owner", userId)
                .append("person", userId)
                .append("crew", "crew-" + index % USER_COUNT)
                .append("name", "site")
                .append("rank", index)
                .append("content", "text")
                .append("details", index == 0 ? "{" : "{}")
                .append("padding", PADDING);
    }

    /** Injects {@code fault} once the staged scan has started. */
    private void deployWithFault(String rules, Runnable fault) {
        int version = startDeployment(rules, Map.of());
        waitForScan();
        fault.run();
        waitForVersion(version);
    }

    /** Writes to other users' documents and confirms edits while {@code step} runs. Each answer's checkpoint must have its edit (P3). */
    private void runUnderLoad(Runnable step) {
        var isLoaded = new AtomicBoolean(true);
        CompletableFuture<Void> load = CompletableFuture.runAsync(() -> {
            while (isLoaded.get()) {
                String content = UUID.randomUUID().toString();
                int index = 1 + USER_COUNT * ThreadLocalRandom.current().nextInt(OWN_COUNT);
                database.getCollection("sites").updateOne(Filters.eq("site-" + index), Updates.set("name", content));
                database.getCollection("members")
                        .updateOne(Filters.eq("member-" + index), Updates.set("crew", content));
                writeNote("edited", content);
                assertThat(syncClient
                                .waitForCheckpoint(
                                        requestAnswer(RULE_SET, USER_ID).join())
                                .rows())
                        .containsEntry("notes/edited", content);
            }
        });
        try {
            step.run();
        } finally {
            isLoaded.set(false);
        }
        load.join();
    }

    private int startDeployment(String rules, Map<String, ?> options) {
        JsonNode result = cluster.getAdmin().deployRules(RULE_SET, rules, options);
        assertThat(result.path("streamCreated").asBoolean() || result.hasNonNull("holdReason"))
                .as(result.toString())
                .isFalse();
        return result.path("version").asInt();
    }

    private void waitForScan() {
        waitForStream(stream -> stream.at("/migration/description")
                .asText()
                .matches("Staging version \\d+: (\\d+% scanned|comparing).*"));
    }

    private String waitForHold() {
        return waitForStream(stream -> stream.at("/migration/holdReason").isTextual())
                .at("/migration/holdReason")
                .asText();
    }

    private void waitForVersion(int version) {
        waitForStream(stream -> stream.path("version").asInt() == version
                && stream.path("state").asText().equals("streaming")
                && !stream.path("migration").isObject());
    }

    /** A row that was downloaded again would have another operation ID or bucket. */
    private static List<String> listNoteOperations(SdkClient sdk) {
        List<String> operations = sdk.queryValues(
                "SELECT bucket || ' ' || op_id FROM ps_oplog WHERE row_type = 'notes' AND row_id != 'edited' ORDER BY op_id");
        assertThat(operations).hasSize(OWN_COUNT);
        return operations;
    }

    private long countScannedBytes() {
        return (long) NodeMetrics.readMetric(cluster.getDescriptor(), "sentinelsync_replicator_scan_source_bytes_total")
                .sum();
    }

    private SdkClient startSdkClient() throws IOException {
        return SdkClient.start(
                Files.createTempDirectory(directory, "client"),
                cluster.getDescriptor().nodes().get(1).syncUrl(),
                new TokenIssuer(cluster.getDescriptor().signingKey()).issueToken(USER_ID),
                "",
                SdkClient.Options.HTTP);
    }

    /** Gives each query a sync stream of its own, named after its collection. */
    private static String formatRules(String... queries) {
        return "config: {edition: 3}\nstreams:\n"
                + Stream.of(queries)
                        .map(query -> {
                            boolean isOnDemand = query.contains("subscription");
                            return "  %s:\n    auto_subscribe: %s\n    query: %s\n"
                                    .formatted(
                                            isOnDemand ? "on_demand" : query.replaceFirst(".*? FROM (\\w+).*", "$1"),
                                            !isOnDemand,
                                            query);
                        })
                        .collect(Collectors.joining());
    }

    private Path writeRules(String... queries) throws IOException {
        return Files.writeString(Files.createTempFile(directory, "rules", ".yaml"), formatRules(queries));
    }

    private String runOnCluster(String arguments) throws IOException {
        return CommandResult.runCommand(arguments + " --directory " + directory);
    }
}
