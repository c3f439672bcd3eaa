package io.sentinelsync.integration.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.core.Directories;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.integration.NodeReleases;
import io.sentinelsync.integration.NodeReleases.Release;
import io.sentinelsync.integration.fault.RecordingClient.Checkpoint;
import io.sentinelsync.localcluster.LocalClusterSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import org.bson.Document;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** Takes one cluster of real processes from an earlier release to this one. Each test continues from the last. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
abstract class UpgradeScenarios extends FaultClusterFixture {
    private static final int NOTE_COUNT = 200;

    final Release previous;
    private final String refusalCode;
    NodeReleases releases;
    private int initialOperationCount;

    /** {@code refusalCode} is the error with which {@code previous} refuses the data of a later feature level. */
    UpgradeScenarios(Release previous, String refusalCode) {
        super(3);
        this.previous = previous;
        this.refusalCode = refusalCode;
    }

    @Override
    LocalClusterSettings createSettings(Path directory) throws IOException {
        releases = new NodeReleases(directory, previous);
        return releases.applyTo(super.createSettings(directory));
    }

    @BeforeAll
    void writeNotes() {
        IntStream.range(0, NOTE_COUNT).forEach(index -> writeNote("note-" + index, "content-" + index));
    }

    @BeforeEach
    void recordOperationCount() {
        initialOperationCount = confirmEdit().operationCount();
    }

    /** The first node starts last, and on a copy of the database. Releases before 0.3 did not record the cluster's database. */
    @Test
    @Order(2)
    void opensDataOfPreviousReleaseAfterCrashOfAllNodes() throws IOException {
        var sources = new SourceConfigurations(cluster);
        List<NodeId> firstNode = listNodes().subList(0, 1);
        String uri = cluster.getDescriptor().sourceUri();
        try (MongoClient client = MongoClients.create(uri)) {
            SourceConfigurations.copyDatabase(database, client.getDatabase("outdated"));
        }
        confirmEdit();
        listNodes().forEach(cluster::killNode);
        writeNote("written-while-stopped", "content");

        IntStream.range(0, 3).forEach(releases::selectCurrent);
        startNodes(listNodes().subList(1, 3));
        confirmEdit();
        assertThat(readFeatureLevel().value())
                .isEqualTo(Math.max(
                        FeatureLevel.MINIMUM.value(), previous.getFeatureLevel().value()));

        sources.restartNodes(firstNode, uri, "outdated");
        sources.checkOnlyNodeRefused(firstNode.get(0), "/outdated");
        sources.restartNodes(firstNode, uri, database.getName());
        waitForLevel(FeatureLevel.LATEST);
        checkContinuity();

        restartNodes(listNodes());
        checkContinuity();
    }

    @Test
    @Order(3)
    void refusesPreviousReleaseOnceLevelIsRaised() throws IOException {
        NodeId node = listNodes().get(2);
        Path dataDirectory = cluster.getDataDirectory(node);
        cluster.stopNode(node);
        Map<Path, HashCode> storedFiles = hashFiles(dataDirectory);
        releases.selectPrevious(2);

        assertThatThrownBy(() -> startNodes(List.of(node))).hasMessageContaining(refusalCode);
        assertThat(hashFiles(dataDirectory)).isEqualTo(storedFiles);

        // With an empty disk the previous release has nothing to refuse, so the other nodes refuse it.
        Directories.deleteIfExists(dataDirectory);
        cluster.startNode(node);
        await().atMost(TIMEOUT)
                .until(() ->
                        Files.readString(cluster.getLogFile(listNodes().get(0))).contains("FEATURE_LEVEL_UNSUPPORTED"));
        assertThat(cluster.waitUntilJoined(List.of(node), Duration.ofSeconds(2)))
                .isFalse();

        releases.selectCurrent(2);
        restartNodes(List.of(node));
        checkContinuity();
    }

    /** The added query is first, so the compiler gives its buckets the name that the stored notes have. */
    @Test
    @Order(4)
    void changesStoredStreamInPlaceAndKeepsItsBuckets() {
        database.getCollection("sites").insertOne(new Document("_id", "site").append("content", "depot"));

        JsonNode result = cluster.getAdmin()
                .deployRules(
                        RULE_SET,
                        RULES.replace("query:", "queries:\n      - SELECT _id AS id, content FROM sites\n      -"),
                        Map.of());

        assertThat(result.path("inPlace").asBoolean()).as(result.toString()).isTrue();
        waitForStream(stream -> stream.path("version").asInt() == 2);
        restartNodes(listNodes());
        Checkpoint checkpoint =
                syncClient.waitForCheckpoint(requestAnswer(RULE_SET, USER_ID).join());
        assertThat(checkpoint.rows()).containsEntry("sites/site", "depot").hasSizeGreaterThan(NOTE_COUNT);
        assertThat(checkpoint.operationCount() - initialOperationCount).isLessThan(20);
    }

    static Map<Path, HashCode> hashFiles(Path directory) throws IOException {
        Map<Path, HashCode> hashes = new TreeMap<>();
        for (Path file : MoreFiles.fileTraverser().breadthFirst(directory)) {
            if (Files.isRegularFile(file)) {
                hashes.put(file, MoreFiles.asByteSource(file).hash(Hashing.murmur3_128()));
            }
        }
        return hashes;
    }

    void restartNodes(List<NodeId> nodeIds) {
        nodeIds.forEach(cluster::killNode);
        startNodes(nodeIds);
    }

    /** Release 0.1.0 reports no level. */
    FeatureLevel readFeatureLevel() {
        return new FeatureLevel(
                cluster.getAdmin().getStatus().path("featureLevel").asInt(1));
    }

    void waitForLevel(FeatureLevel level) {
        cluster.getAdmin()
                .waitForStatus(TIMEOUT, status -> status.path("featureLevel").asInt() == level.value());
    }

    Checkpoint confirmEditOnEveryNode() {
        cluster.waitUntilServing(TIMEOUT);
        // This row is compressed from feature level 3 on.
        writeNote("compressible", UUID.randomUUID().toString().repeat(20));
        return listNodes().stream().map(node -> confirmEdit()).toList().get(2);
    }

    void checkContinuity() {
        Checkpoint checkpoint = confirmEditOnEveryNode();
        assertThat(checkpoint.rows()).hasSizeGreaterThan(NOTE_COUNT);
        assertThat(checkpoint.operationCount() - initialOperationCount)
                .as("operations downloaded since the first restart")
                .isLessThan(20);
        assertThat(countResnapshots()).isZero();
    }
}
