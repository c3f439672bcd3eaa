package io.sentinelsync.integration.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Stopwatch;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import com.mongodb.MongoException;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.ReplaceOptions;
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
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bson.Document;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Small changes of the rules beside the table {@code notes}, which is 1,000 times larger. */
class InPlaceRulesIT extends FaultClusterFixture {
    private static final int SITE_COUNT = 110;
    private static final int NOTE_COUNT = 1000 * SITE_COUNT;
    private static final String CONFIG = "config: {edition: 3}\nstreams:\n";
    private static final String NOTES = "SELECT _id AS id, content FROM notes WHERE owner = auth.user_id()";
    private static final String SITES =
            "SELECT _id AS id, name, name AS content FROM sites WHERE owner = auth.user_id()";
    private static final String PARTS =
            "SELECT _id AS id, name, name AS content FROM parts WHERE crew IN (SELECT crew FROM members WHERE person = auth.user_id())";
    private static final String SITE_SUMMARY = "SELECT count(*) || ' ' || coalesce(min(name), '') FROM sites";

    private Path directory;

    InPlaceRulesIT() {
        super(3);
    }

    @Override
    LocalClusterSettings createSettings(Path clusterDirectory) throws IOException {
        directory = clusterDirectory;
        return super.createSettings(clusterDirectory).setSourceNodes(3, 3);
    }

    @BeforeAll
    void writeDocuments() {
        Lists.partition(
                        IntStream.range(0, NOTE_COUNT)
                                .mapToObj(index -> new Document("_id", "note-" + index)
                                        .append("owner", index % 400 == 0 ? USER_ID : "user-" + index % 400)
                                        .append("content", "text"))
                                .toList(),
                        5000)
                .forEach(notes::insertMany);
        database.getCollection("sites")
                .insertMany(IntStream.range(0, SITE_COUNT)
                        .mapToObj(index -> new Document("_id", "site-" + index)
                                .append("owner", USER_ID)
                                .append("name", "site")
                                .append("rank", index))
                        .toList());
        database.getCollection("parts")
                .insertOne(new Document("_id", "part").append("crew", "red").append("name", "seal"));
        database.getCollection("members").insertOne(new Document("crew", "red").append("person", USER_ID));
    }

    /** Runs before the fixture's next test, which expects only notes. */
    @AfterEach
    void restoreRules() {
        simulator.clearFaults();
        deployInPlace(RULES, Map.of("acceptRowLoss", true));
    }

    @Test
    void scansAndSendsOnlyTheSmallTable() throws IOException {
        try (SdkClient online = startSdkClient();
                SdkClient offline = startSdkClient()) {
            offline.disconnect();
            List<String> noteOperations = listNoteOperations(online);
            List<String> offlineNoteOperations = listNoteOperations(offline);
            // Each SDK numbers its buckets in the order of their download, origin markers included.
            assertThat(offlineNoteOperations)
                    .usingElementComparator(Comparator.comparing(row -> row.substring(row.indexOf(' '))))
                    .containsExactlyElementsOf(noteOperations);
            long scannedBytes = countScannedBytes();

            assertThat(runOnCluster("rules deploy --dry-run " + writeRules(SITES, NOTES)))
                    .contains("Plan: in place", "Tables kept: notes", "Tables added: sites")
                    .contains("New buckets of sites, which clients download in full: sites")
                    .doesNotContain("New buckets of notes")
                    .containsPattern("Estimated bytes: \\d,\\d{3} to scan, \\d,\\d{3} to send");
            assertThat(waitForState("streaming").path("migration").isObject()).isFalse();
            assertThat(online.queryValues(SITE_SUMMARY)).containsExactly("0 ");

            checkChange(online, "rules deploy " + writeRules(SITES, NOTES), SITE_COUNT, "110 site");
            String upperCase = SITES.replace("name, name", "upper(name) AS name, name");
            checkChange(online, "rules deploy " + writeRules(upperCase, NOTES), SITE_COUNT, "110 SITE");
            checkChange(online, "rules deploy " + writeRules(upperCase + " AND rank >= 10", NOTES), 100, "100 SITE");
            checkChange(online, "rules migrate rollback", SITE_COUNT, "110 SITE");
            assertThat(CommandResult.runFailingCommand(
                            "rules deploy --dry-run %s --directory %s".formatted(writeRules(NOTES), directory)))
                    .contains("DEPLOYMENT_HELD", "because the new rules omit it");
            checkChange(online, "rules deploy --accept-row-loss " + writeRules(NOTES), 0, "0 ");
            checkChange(online, "rules migrate rollback", SITE_COUNT, "110 SITE");
            // The new query is first, so the compiler gives its buckets the name that the notes have.
            checkChange(online, "rules deploy " + writeRules(PARTS, upperCase, NOTES), 1, "110 SITE");
            online.waitForValues("SELECT name FROM parts", "seal");
            assertThat(countScannedBytes() - scannedBytes)
                    .as("bytes of all scans; the notes have 6 MB")
                    .isBetween(1L, 100_000L);

            scannedBytes = countScannedBytes();
            checkChange(online, "rules deploy " + writeRules(NOTES, upperCase, PARTS), 0, "110 SITE");
            assertThat(countScannedBytes()).isEqualTo(scannedBytes);

            offline.connect(getSyncUrl(2));
            offline.waitForValues(SITE_SUMMARY, "110 SITE");
            offline.waitForValues("SELECT name FROM parts", "seal");
            assertThat(List.of(listNoteOperations(online), listNoteOperations(offline)))
                    .containsExactly(noteOperations, offlineNoteOperations);
            verifyStream();
        }
    }

    @Test
    void plansAdditionToTheLargeBucketsInPlaceAndTheirNarrowingAsStaged() throws IOException {
        Path file = directory.resolve("shared.yaml");

        Files.writeString(file, CONFIG + formatStream("notes", List.of(SITES, NOTES)));
        assertThat(runOnCluster("rules deploy --dry-run " + file))
                .contains("Plan: in place", "scans only collections=[sites]")
                .doesNotContain("New buckets");

        Files.writeString(file, CONFIG + formatStream("notes", List.of(SITES, NOTES + " AND content != ''")));
        assertThat(runOnCluster("rules deploy --dry-run " + file))
                .contains(
                        "Plan: staged",
                        "collections=[notes, sites]",
                        "New buckets of notes, which clients download in full: notes, sites");
    }

    @Test
    void plansStagingForTheLargeTableAndMigrationForPacedDeployment() throws IOException {
        assertThat(runOnCluster("rules deploy --dry-run " + writeRules(NOTES.replace("content", "content, owner"))))
                .contains("Plan: staged", "collections=[notes]", "Tables changed: notes")
                .containsPattern("Estimated bytes: \\d,\\d{3},\\d{3} to scan");
        assertThat(runOnCluster("rules deploy --dry-run --migrate-over 1m " + writeRules(NOTES, SITES)))
                .contains("Plan: migration", "sets its pace");
        assertThat(cluster.getAdmin().getStatus().path("streams")).hasSize(1);
    }

    /** {@link StagedRulesIT} has several stream shards, and a rate limit instead of a large collection. */
    @Test
    void stagesASyncStreamOnTheLargeTableWithoutSendingAnything() throws IOException {
        try (SdkClient sdk = startSdkClient()) {
            List<String> noteOperations = listNoteOperations(sdk);
            int operationCount = syncClient
                    .waitForCheckpoint(requestAnswer(RULE_SET, USER_ID).join())
                    .operationCount();
            Path file = Files.writeString(
                    directory.resolve("staged.yaml"),
                    RULES + "  search:\n    query: "
                            + NOTES.replace(
                                    "owner = auth.user_id()",
                                    "owner = subscription.parameter('owner') AND content != ''")
                            + "\n");

            assertThat(runOnCluster("rules deploy " + file)).contains("Plan: staged", "Started to stage");

            assertThat(syncClient
                            .waitForCheckpoint(requestAnswer(RULE_SET, USER_ID).join())
                            .operationCount())
                    .isEqualTo(operationCount);
            assertThat(listNoteOperations(sdk)).isEqualTo(noteOperations);
        }
    }

    @Test
    void holdsMisspelledRulesBeforeTheStreamSeesThem() throws IOException {
        deployInPlace(formatRules(NOTES, SITES, PARTS), Map.of());
        try (SdkClient sdk = startSdkClient()) {
            String lastSnapshotReason =
                    waitForState("streaming").path("lastSnapshotReason").asText();
            Map.of(
                            formatRules(NOTES, SITES.replace("FROM sites", "FROM site"), PARTS),
                                    "the table sites would fall from 110 to 0",
                            formatRules(NOTES, SITES, PARTS.replace("person", "persn")),
                                    "the lookup of members would fall from 1 to 0",
                            formatRules(NOTES, SITES.replace("auth.user_id()", "auth.parameter('usr')"), PARTS),
                                    "rows of the table sites",
                            formatRules(NOTES, SITES, PARTS.replace("auth.user_id()", "auth.parameter('aud')")),
                                    "rows of the table parts",
                            // The rows stay in the user's bucket only if they are compared with the right column.
                            formatRules(NOTES, SITES.replace("WHERE owner", "WHERE name"), PARTS),
                                    "rows of the table sites in",
                            formatRules(
                                            NOTES.replace("auth.user_id()", "auth.parameter('usr')"),
                                            SITES.replace("auth.user_id()", "auth.parameter('usr')"),
                                            PARTS),
                                    "rows of the table notes")
                    .forEach((rules, expected) -> assertThat(cluster.getAdmin()
                                    .deployRules(RULE_SET, rules, Map.of())
                                    .path("holdReason")
                                    .asText())
                            .contains(expected));
            assertThat(CommandResult.runFailingCommand("rules deploy %s --directory %s"
                            .formatted(writeRules(NOTES, SITES + " AND rnak > 0", PARTS), directory)))
                    .contains("Plan: in place", "DEPLOYMENT_HELD", "from 110 to 0");
            assertThat(runOnCluster("status")).contains("warning DEPLOYMENT_HELD", "is held until confirmed");
            assertThat(waitForState("streaming").path("lastSnapshotReason").asText())
                    .isEqualTo(lastSnapshotReason);
            assertThat(sdk.queryValues(SITE_SUMMARY)).containsExactly("110 site");

            runOnCluster("rules migrate confirm");
            sdk.waitForValues(SITE_SUMMARY, "0 ");
        }
    }

    @Test
    void keepsPromisesWhileNodesAndSourceFailDuringChanges() throws Exception {
        deployInPlace(formatNumberedRules(0), Map.of());
        List<Runnable> faults = List.of(
                () -> {
                    NodeId leader = getLeader();
                    cluster.killNode(leader);
                    startNodes(List.of(leader));
                },
                () -> simulator.injectFault(new Fault.SourceFailover(Duration.ofSeconds(2))),
                () -> {
                    NodeId leader = getLeader();
                    cluster.pauseNode(leader);
                    Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(2));
                    cluster.resumeNode(leader);
                },
                () -> {
                    listNodes().forEach(cluster::killNode);
                    startNodes(listNodes());
                });
        try (SdkClient sdk = startSdkClient()) {
            int operationCount = confirmNote().operationCount();
            int checkpointCount = syncClient.getCheckpoints().size();
            var isLoaded = new AtomicBoolean(true);
            var editCount = new AtomicInteger();
            ExecutorService threads = Executors.newFixedThreadPool(2);
            CompletableFuture<Void> load = CompletableFuture.allOf(
                    CompletableFuture.runAsync(
                            () -> {
                                for (; isLoaded.get(); editCount.incrementAndGet()) {
                                    confirmNote();
                                }
                            },
                            threads),
                    CompletableFuture.runAsync(
                            () -> {
                                while (isLoaded.get()) {
                                    writeOtherDocuments();
                                }
                            },
                            threads));
            int number = 0;
            try {
                for (Runnable fault : faults) {
                    // The second deployment and the fault arrive while the first change is in progress.
                    startInPlace(formatNumberedRules(++number), Map.of());
                    startInPlace(formatNumberedRules(++number), Map.of());
                    Uninterruptibles.sleepUninterruptibly(
                            Duration.ofMillis(ThreadLocalRandom.current().nextInt(300)));
                    fault.run();
                    sdk.waitForValues(SITE_SUMMARY, "110 site" + number);
                    cluster.waitUntilServing(TIMEOUT);
                }
            } finally {
                isLoaded.set(false);
                threads.shutdown();
            }
            load.join();

            Checkpoint last = confirmNote();
            List<Checkpoint> checkpoints = syncClient.getCheckpoints();
            assertThat(checkpoints.subList(checkpointCount, checkpoints.size()).stream()
                            .map(InPlaceRulesIT::findRulesNumber)
                            .toList())
                    .isSorted()
                    .endsWith(number);
            assertThat(last.operationCount() - operationCount)
                    .isLessThanOrEqualTo(number * (SITE_COUNT + 2) + 2 * (editCount.get() + 1));
            assertThat(countResnapshots()).isZero();
            assertThat(runOnCluster("status --events 200")).doesNotContain("The stream re-snapshots");
            verifyStream();
        }
    }

    /** Odd numbers also add the parts, so each checkpoint must agree on the number in its rows and in its buckets. */
    private static String formatNumberedRules(int number) {
        String sites = SITES.replace("name, name", "name || %d AS name, name || %d".formatted(number, number));
        return number % 2 == 1 ? formatRules(PARTS, sites, NOTES) : formatRules(NOTES, sites);
    }

    private static int findRulesNumber(Checkpoint checkpoint) {
        Collection<String> names = Maps.filterKeys(checkpoint.rows(), key -> key.startsWith("sites/"))
                .values();
        assertThat(names).hasSize(SITE_COUNT);
        int number =
                Integer.parseInt(Iterables.getOnlyElement(Set.copyOf(names)).substring("site".length()));
        assertThat(checkpoint.rows().containsKey("parts/part"))
                .as("parts with number=%d", number)
                .isEqualTo(number % 2 == 1);
        return number;
    }

    /** Writes to the large and the small collection, for other users. A write can fail while the source fails over. */
    private void writeOtherDocuments() {
        for (String collection : List.of("notes", "parts")) {
            await().atMost(TIMEOUT)
                    .pollDelay(Duration.ofMillis(5))
                    .pollInSameThread()
                    .ignoreExceptionsInstanceOf(MongoException.class)
                    .until(() -> database.getCollection(collection)
                            .replaceOne(
                                    Filters.eq("other-"
                                            + ThreadLocalRandom.current().nextInt(20)),
                                    new Document("owner", "ben")
                                            .append("crew", "blue")
                                            .append("content", UUID.randomUUID().toString()),
                                    new ReplaceOptions().upsert(true))
                            .wasAcknowledged());
        }
    }

    /** Requires that the first checkpoint at or above the answer has the edit (P3). */
    private Checkpoint confirmNote() {
        String content = UUID.randomUUID().toString();
        writeNote("edited", content);
        Checkpoint checkpoint =
                syncClient.waitForCheckpoint(requestAnswer(RULE_SET, USER_ID).join());
        assertThat(checkpoint.rows()).containsEntry("notes/edited", content);
        return checkpoint;
    }

    /** Runs {@code command} while checkpoint requests are sent, none of which may be refused. */
    private void checkChange(SdkClient sdk, String command, int expectedOperationCount, String expectedSummary)
            throws IOException {
        int operationCount = syncClient
                .waitForCheckpoint(requestAnswer(RULE_SET, USER_ID).join())
                .operationCount();
        int version = waitForState("streaming").path("version").asInt() + 1;
        var isChanging = new AtomicBoolean(true);
        CompletableFuture<Long> longestWaitMillis = CompletableFuture.supplyAsync(() -> {
            long longestMillis = 0;
            while (isChanging.get()) {
                Stopwatch stopwatch = Stopwatch.createStarted();
                assertThat(requestCheckpoint(RULE_SET, "ben").join().statusCode())
                        .isEqualTo(200);
                longestMillis = Math.max(longestMillis, stopwatch.elapsed().toMillis());
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(30));
            }
            return longestMillis;
        });
        try {
            assertThat(runOnCluster(command)).contains("in place to version " + version);
            waitForVersion(version);
        } finally {
            isChanging.set(false);
        }
        System.out.printf("version=%d, longestConfirmationMillis=%d%n", version, longestWaitMillis.join());
        assertThat(syncClient
                                .waitForCheckpoint(
                                        requestAnswer(RULE_SET, USER_ID).join())
                                .operationCount()
                        - operationCount)
                .as("operations for `%s`", command)
                .isEqualTo(expectedOperationCount);
        sdk.waitForValues(SITE_SUMMARY, expectedSummary);
    }

    private void verifyStream() throws IOException {
        assertThat(Json.MAPPER
                        .readTree(runOnCluster("verify --json"))
                        .required("differenceCount")
                        .asLong())
                .isZero();
    }

    private void deployInPlace(String rules, Map<String, ?> options) {
        waitForVersion(startInPlace(rules, options));
    }

    private int startInPlace(String rules, Map<String, ?> options) {
        JsonNode result = cluster.getAdmin().deployRules(RULE_SET, rules, options);
        assertThat(result.path("streamCreated").asBoolean() || result.hasNonNull("holdReason"))
                .as(result.toString())
                .isFalse();
        return result.path("version").asInt();
    }

    private void waitForVersion(int version) {
        waitForStream(stream -> stream.path("version").asInt() == version
                && stream.path("state").asText().equals("streaming"));
    }

    private NodeId getLeader() {
        return new NodeId(waitForStream(stream -> stream.hasNonNull("leader"))
                .path("leader")
                .asText());
    }

    /** A row that was downloaded again would have another operation ID or bucket. */
    private static List<String> listNoteOperations(SdkClient sdk) {
        List<String> operations =
                sdk.queryValues("SELECT bucket || ' ' || op_id FROM ps_oplog WHERE row_type = 'notes' ORDER BY op_id");
        assertThat(operations).hasSizeGreaterThan(NOTE_COUNT / 400);
        return operations;
    }

    private long countScannedBytes() {
        return (long) NodeMetrics.readMetric(cluster.getDescriptor(), "sentinelsync_replicator_scan_source_bytes_total")
                .sum();
    }

    private SdkClient startSdkClient() throws IOException {
        return SdkClient.start(
                Files.createTempDirectory(directory, "client"),
                getSyncUrl(1),
                new TokenIssuer(cluster.getDescriptor().signingKey()).issueToken(USER_ID),
                "",
                SdkClient.Options.HTTP);
    }

    private String getSyncUrl(int nodeIndex) {
        return cluster.getDescriptor().nodes().get(nodeIndex).syncUrl();
    }

    /** Gives the sites a sync stream of their own, so that they share no bucket with the notes. */
    private static String formatRules(String... queries) {
        Map<Boolean, List<String>> queriesBySites =
                Stream.of(queries).collect(Collectors.partitioningBy(query -> query.contains("FROM site")));
        return CONFIG
                + formatStream("notes", queriesBySites.get(false))
                + (queriesBySites.get(true).isEmpty() ? "" : formatStream("sites", queriesBySites.get(true)));
    }

    private static String formatStream(String name, List<String> queries) {
        return "  %s:\n    auto_subscribe: true\n    queries:\n".formatted(name)
                + queries.stream().map("      - %s\n"::formatted).collect(Collectors.joining());
    }

    private Path writeRules(String... queries) throws IOException {
        return Files.writeString(Files.createTempFile(directory, "rules", ".yaml"), formatRules(queries));
    }

    private String runOnCluster(String arguments) throws IOException {
        return CommandResult.runCommand(arguments + " --directory " + directory);
    }
}
