package io.sentinelsync.integration.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.mongodb.client.model.Filters;
import io.sentinelsync.core.Directories;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.integration.CommandResult;
import io.sentinelsync.localcluster.LocalClusterSettings;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.bson.Document;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** Rows with and without a dictionary, through every path that moves or rewrites them. Each test continues from the last. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RowCompressionIT extends FaultClusterFixture {
    private static final int NOTE_COUNT = 400;
    private static final String CONTENT = "Inspect the meter and photograph its seal. ".repeat(20);

    private Path clusterDirectory;

    RowCompressionIT() {
        super(3);
    }

    @Override
    LocalClusterSettings createSettings(Path directory) throws IOException {
        clusterDirectory = directory;
        return super.createSettings(directory)
                .addConfigEditor((index, config) -> config.withObjectProperty("storage")
                        .put("flush_interval", "1s")
                        .put("compaction_delay", "1s"));
    }

    @Test
    @Order(1)
    void servesRowsOfEarlierLeaderAndResnapshotsWithoutDownload() throws IOException {
        notes.insertMany(IntStream.range(0, NOTE_COUNT)
                .mapToObj(index -> new Document("_id", "note-" + index)
                        .append("owner", USER_ID)
                        .append("content", CONTENT + UUID.randomUUID()))
                .toList());
        rewriteNotes();

        var leader = new NodeId(waitForState("streaming").required("leader").asText());
        cluster.killNode(leader);
        rewriteNotes();
        startNodes(List.of(leader));

        int operationCount = confirmEdit().operationCount();
        runStreamCommand("resnapshot");
        waitForStream(stream -> countResnapshots(stream) == 1);
        waitForState("streaming");
        assertThat(confirmEdit().operationCount() - operationCount).isEqualTo(1);
        checkNewClient();
    }

    @Test
    @Order(2)
    void servesCopiedRowsFromEmptiedNodeAfterHistoryExpires() throws IOException {
        notes.deleteOne(Filters.eq("note-0"));
        rewriteNotes();
        runStreamCommand("expire-history");

        NodeId emptied = listNodes().get(2);
        cluster.killNode(emptied);
        Directories.deleteIfExists(cluster.getDataDirectory(emptied));
        startNodes(List.of(emptied));
        cluster.getAdmin()
                .waitForStatus(
                        TIMEOUT,
                        status -> cluster.isServing(status)
                                && status.at("/storage/nodes")
                                                .valueStream()
                                                .filter(node -> node.path("partitionCount")
                                                                .asInt()
                                                        == 256)
                                                .count()
                                        == 3);
        requestNodeIndexes = List.of(2);
        checkNewClient();

        JsonNode report =
                Json.MAPPER.readTree(CommandResult.runCommand("verify --json --directory " + clusterDirectory));
        assertThat(report.path("differenceCount").asInt(-1)).isZero();
        assertThat(report.path("sourceDocumentCount").asInt()).isGreaterThanOrEqualTo(NOTE_COUNT);
    }

    /** Scan workers compress the rows of the new stream. */
    @Test
    @Order(3)
    void servesRowsOfFirstSnapshotAfterRestartOfAllNodes() throws IOException {
        String firstStreamId = waitForState("streaming").required("id").asText();
        syncClient.close();
        cluster.getAdmin().deleteRuleSet(RULE_SET);
        cluster.deployAndWait(RULES);
        String streamId = waitForState("streaming").required("id").asText();
        assertThat(streamId).isNotEqualTo(firstStreamId);
        await().atMost(TIMEOUT).until(() -> hasDictionary(streamId));

        listNodes().forEach(cluster::killNode);
        startNodes(listNodes());
        checkNewClient();
    }

    /** Replaces some notes once the stream has a dictionary, so that their earlier versions are compacted. */
    private void rewriteNotes() {
        String streamId = waitForState("streaming").required("id").asText();
        await().atMost(TIMEOUT).until(() -> hasDictionary(streamId));
        IntStream.range(1, 50).forEach(index -> writeNote("note-" + index, CONTENT + UUID.randomUUID()));
        confirmEdit();
    }

    private void checkNewClient() throws IOException {
        try (RecordingClient newClient = connectClient()) {
            syncClient.close();
            syncClient = newClient;
            assertThat(confirmEdit().rows()).hasSizeGreaterThanOrEqualTo(NOTE_COUNT);
        }
    }

    /** No interface shows dictionaries, so this searches the nodes' copies of the metadata for the key. */
    private boolean hasDictionary(String streamId) throws IOException {
        for (NodeId node : listNodes()) {
            Path copy = cluster.getDataDirectory(node).resolve("metadata/copy");
            if (Files.readString(copy, StandardCharsets.ISO_8859_1).contains("row-dictionaries/" + streamId)) {
                return true;
            }
        }
        return false;
    }
}
