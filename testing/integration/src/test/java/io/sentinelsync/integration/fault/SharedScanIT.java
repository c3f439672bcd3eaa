package io.sentinelsync.integration.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.mongodb.MongoNamespace;
import com.mongodb.client.model.RenameCollectionOptions;
import io.sentinelsync.admin.AdminClient;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.integration.NodeMetrics;
import io.sentinelsync.simulator.Fault;
import io.sentinelsync.simulator.SourceBehavior;
import java.util.List;
import java.util.stream.IntStream;
import org.bson.Document;
import org.junit.jupiter.api.Test;

/** Snapshots on the workers of three nodes, as the source and a client see them. */
class SharedScanIT extends FaultClusterFixture {
    private static final int ARCHIVE_COUNT = 60_000;
    private static final int DOCUMENT_BYTES = 500;
    private static final long ARCHIVE_BYTES = (long) ARCHIVE_COUNT * DOCUMENT_BYTES;
    private static final String ARCHIVE_RULES = RULES + """
              archive:
                auto_subscribe: true
                query: SELECT _id AS id, content FROM archive WHERE owner = auth.user_id()
            """;

    SharedScanIT() {
        super(3);
    }

    @Test
    void sharesOneScanAndRepeatsOnlyWhatChanged() {
        // The other fields take 45 bytes.
        String content = "x".repeat(DOCUMENT_BYTES - 45);
        database.getCollection("archive")
                .insertMany(IntStream.range(0, ARCHIVE_COUNT)
                        .mapToObj(id -> new Document("_id", id)
                                .append("owner", "ben" + id % 10)
                                .append("content", content))
                        .toList());
        List<String> ruleSets = List.of("first", "second", "third", "fourth");

        // A snapshot begins by counting documents, so all of them start when this fault ends.
        simulator.injectFault(new Fault.FailCommands(List.of("count"), 262, 1, UNTIL_CLEARED));
        ruleSets.forEach(ruleSet -> cluster.getAdmin().deployRules(ruleSet, ARCHIVE_RULES));
        ruleSets.forEach(ruleSet -> waitForRuleSet(ruleSet, "SOURCE_", 0));
        simulator.setBehavior(SourceBehavior.createDefault().withSnapshotReadLimit(5));
        simulator.clearFaults();
        ruleSets.forEach(ruleSet -> waitForRuleSet(ruleSet, "", 0));
        assertThat(countScannedBytes()).isBetween(ARCHIVE_BYTES, 2 * ARCHIVE_BYTES);
        assertThat(readMetric("source")).hasSize(3).allMatch(bytes -> bytes > ARCHIVE_BYTES / 10);

        checkScopedSnapshot(ruleSets);
        checkResnapshotWithWorkerCrash(ruleSets.get(0));
    }

    private void checkScopedSnapshot(List<String> ruleSets) {
        long initialBytes = countScannedBytes();
        var replacement = database.getCollection("replacement");
        replacement.insertOne(
                new Document("_id", "new").append("owner", USER_ID).append("content", "new"));

        replacement.renameCollection(
                new MongoNamespace(database.getName(), "notes"), new RenameCollectionOptions().dropTarget(true));

        ruleSets.forEach(ruleSet -> waitForRuleSet(ruleSet, "", 1));
        waitForStream(stream -> countResnapshots(stream) > 0);
        assertThat(confirmEdit().rows()).containsOnlyKeys("notes/new", "notes/edited");
        assertThat(countScannedBytes() - initialBytes).isLessThan(10_000);
    }

    private void checkResnapshotWithWorkerCrash(String ruleSet) {
        JsonNode before = waitForRuleSet(ruleSet, "", 1);
        NodeId worker = listNodes().stream()
                .filter(node -> !node.value().equals(before.path("leader").asText()))
                .findFirst()
                .orElseThrow();
        long initialBytes = countScannedBytes();
        List<Double> initialRowBytes = readMetric("row");

        cluster.getAdmin()
                .sendRequest(
                        "POST",
                        AdminClient.formatPath("streams", before.path("id").asText(), "resnapshot"),
                        null);
        await().atMost(TIMEOUT).until(() -> countScannedBytes() > initialBytes + ARCHIVE_BYTES / 10);
        assertThat(readMetric("row")).isEqualTo(initialRowBytes);
        cluster.killNode(worker);

        JsonNode after = waitForRuleSet(ruleSet, "", 2);
        assertThat(after.at("/counters/operationCount")).isEqualTo(before.at("/counters/operationCount"));
        assertThat(countScannedBytes() - initialBytes).isBetween(ARCHIVE_BYTES, 2 * ARCHIVE_BYTES);
        confirmEdit();
    }

    /** Waits for a stall whose code starts with {@code reasonPrefix}, or for streaming if that is empty. */
    private JsonNode waitForRuleSet(String ruleSet, String reasonPrefix, int resnapshotCount) {
        return await().atMost(TIMEOUT)
                .ignoreException(ServiceException.class)
                .until(
                        () -> cluster.getAdmin().getActiveStream(ruleSet),
                        stream -> stream.path("state").asText().equals(reasonPrefix.isEmpty() ? "streaming" : "stalled")
                                && stream.path("reasonCode").asText().startsWith(reasonPrefix)
                                && stream.path("resnapshotCount").asInt() == resnapshotCount);
    }

    private long countScannedBytes() {
        return simulator.getCounters().scannedBytesByStream().values().stream()
                .mapToLong(Long::longValue)
                .sum();
    }

    private List<Double> readMetric(String kind) {
        return NodeMetrics.readMetric(cluster.getDescriptor(), "sentinelsync_replicator_scan_%s_bytes".formatted(kind))
                .boxed()
                .toList();
    }
}
