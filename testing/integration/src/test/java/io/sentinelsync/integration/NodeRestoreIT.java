package io.sentinelsync.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import io.sentinelsync.bench.fault.DiskFaults;
import io.sentinelsync.cluster.metadata.MetadataBackup;
import io.sentinelsync.cluster.metadata.MetadataPlacement;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.StreamPlacement;
import io.sentinelsync.core.Directories;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.integration.sdk.FieldOpsExample;
import io.sentinelsync.integration.sdk.SdkClient;
import io.sentinelsync.localcluster.Descriptors;
import io.sentinelsync.localcluster.JsonAdminClient;
import io.sentinelsync.simulator.Fault;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A sole founder that returns with an old or an empty disk, as a client with the real SDK sees it. */
class NodeRestoreIT extends ExampleClusterFixture {
    private static final NodeId FOUNDER = new NodeId("node-1");
    private static final String TITLE = "SELECT title FROM work_orders WHERE id = 'wo-1'";

    private final HttpClient httpClient =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    NodeRestoreIT() {
        super(1);
    }

    @Test
    void correctsRowAfterRestoredHistoryRepeatsItsWritesInAnotherOrder() throws IOException {
        Path backup = directory.resolve("backup");
        cluster.killNode(FOUNDER);
        DiskFaults.copyDirectory(cluster.getDataDirectory(FOUNDER), backup);
        Descriptors.createSimulatorControl(cluster.getDescriptor()).injectFault(new Fault.CreateBackup());
        startFounder();
        writeTitles("open", "closed");
        // The second history's writes must get IDs below the client's position, so that it does not download them.
        requestCheckpoints(200);
        syncClient.waitForValues(TITLE, "closed");
        long streamCheckpoint = cluster.getAdmin()
                .getActiveStream("default")
                .path("checkpointId")
                .asLong();
        requestCheckpoints(1);
        await().atMost(TIMEOUT).pollInSameThread().until(() -> readClientCheckpoint() > streamCheckpoint);
        syncClient.disconnect();
        long oldCheckpoint = readClientCheckpoint();

        cluster.killNode(FOUNDER);
        Directories.deleteIfExists(cluster.getDataDirectory(FOUNDER));
        Files.move(backup, cluster.getDataDirectory(FOUNDER));
        Descriptors.createSimulatorControl(cluster.getDescriptor()).injectFault(new Fault.RestoreBackup(true));
        startFounder();
        writeTitles("closed", "open");
        requestCheckpoints(300);
        syncClient.connect(example.getSyncUrl(0));

        syncClient.expectChecksumMismatch();
        syncClient.waitForValues(TITLE, "open");
        assertThat(readClientCheckpoint()).isGreaterThan(oldCheckpoint);
    }

    @Test
    void refusesWipedFounderThatStartsAloneAndRejoinsIt() throws IOException {
        List<NodeId> intactNodes = List.of(cluster.addNode(), cluster.addNode());
        cluster.waitUntilJoined(intactNodes);
        // A new member votes shortly after it has caught up, which status does not show.
        await().atMost(TIMEOUT)
                .during(Duration.ofSeconds(3))
                .until(() -> hasThreeCopies(cluster.getAdmin().getStatus()));
        confirmEdit("before the loss");
        cluster.getDescriptor().nodes().forEach(node -> cluster.killNode(node.id()));
        Directories.deleteIfExists(cluster.getDataDirectory(FOUNDER));

        cluster.startNode(FOUNDER);

        JsonNode status = cluster.getAdmin()
                .waitForStatus(
                        TIMEOUT, current -> current.path("problems").toString().contains("SOURCE_OWNED"));
        assertThat(status.at("/nodes/0/ready").asBoolean(true)).isFalse();
        assertThatThrownBy(() -> cluster.getAdmin().deployRules("default", FieldOpsExample.readRules()))
                .hasMessageContaining("start the other nodes");

        cluster.startNode(intactNodes.get(0));
        await().atMost(TIMEOUT).until(() -> cluster.findProcess(FOUNDER).isEmpty());
        cluster.startNode(intactNodes.get(1));
        cluster.waitUntilJoined(intactNodes);
        startFounder();

        confirmEdit("after the loss");
        assertThat(cluster.getAdmin().getStatus().path("nodes")).hasSize(3);
        assertThat(cluster.getAdmin()
                        .getActiveStream("default")
                        .path("resnapshotCount")
                        .asLong())
                .isZero();
    }

    @Test
    void confirmsEditsAtCheckpointIdsBeyondDoublePrecisionAfterTakeover() throws IOException {
        assertThat(runOnCluster("cluster take-over")).contains("now owns the source");
        await().atMost(TIMEOUT).pollInSameThread().until(() -> {
            requestCheckpoints(1);
            return readClientCheckpoint() > 1L << 53;
        });

        confirmEdit("over HTTP");
        try (SdkClient second = example.connectClient("ana", 0, new SdkClient.Options("web-socket", "requests"))) {
            FieldOpsExample.confirmNotesEdit(second, "first over WebSocket");
            FieldOpsExample.confirmNotesEdit(second, "second over WebSocket");
        }
    }

    private boolean hasThreeCopies(JsonNode status) {
        MetadataView metadata =
                MetadataBackup.parseExport(Json.encode(cluster.getAdmin().sendRequest("GET", "/admin/metadata", null)));
        return cluster.isServing(status)
                && JsonAdminClient.hasRecovered(status)
                && metadata.get(MetadataPlacement.KEY).orElseThrow().members().size() == 3
                && metadata.list(StreamPlacement.TABLE).get(0).members().size() == 3
                && status.at("/storage/movingPartitionCount").asInt(-1) == 0;
    }

    private void startFounder() {
        cluster.startNode(FOUNDER);
        cluster.waitUntilJoined(List.of(FOUNDER));
        cluster.waitUntilServing(TIMEOUT);
    }

    private void writeTitles(String... titles) {
        // A re-snapshot would merge the writes, so any that the restart causes must end first.
        requestCheckpoints(1);
        writeToSource(database -> List.of(titles)
                .forEach(title -> database.getCollection("work_orders")
                        .updateOne(Filters.eq("wo-1"), Updates.set("title", title))));
    }

    /** Raises the counter by at least {@code count}. */
    private void requestCheckpoints(int count) {
        HttpRequest request = HttpRequest.newBuilder(URI.create(example.getSyncUrl(0) + "/write-checkpoint2.json"))
                .header("Authorization", "Token " + example.issueToken("ana"))
                .build();
        for (int index = 0; index < count; index++) {
            await().atMost(TIMEOUT)
                    .pollInSameThread()
                    .pollInterval(Duration.ofMillis(5))
                    .until(() -> httpClient
                                    .send(request, HttpResponse.BodyHandlers.discarding())
                                    .statusCode()
                            == 200);
        }
    }
}
