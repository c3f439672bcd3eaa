package io.sentinelsync.integration;

import static io.sentinelsync.integration.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sentinelsync.core.NodeId;
import io.sentinelsync.integration.sdk.BrowserPage;
import io.sentinelsync.localcluster.LocalCluster;
import io.sentinelsync.localcluster.LocalClusterSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.bson.Document;
import org.junit.jupiter.api.Test;

class OperationsIT extends ExampleClusterFixture {
    @Test
    void explainsForcedResnapshotInCommandsAndDashboard() throws IOException {
        confirmEdit("first");
        assertThat(runOnCluster("client inspect --user ana")).contains("node-1", "state: current", "work_orders");
        assertThat(runOnCluster("client inspect --user nobody")).contains("no connection");
        assertThat(runOnCluster("doctor")).contains("file-limit").doesNotContain("ERROR");

        Document tooDeep = Stream.iterate(new Document(), inner -> new Document("inner", inner))
                .skip(30)
                .findFirst()
                .orElseThrow();
        writeToSource(database -> {
            database.getCollection("parts").insertOne(new Document("_id", "<i>deep</i>").append("name", tooDeep));
            database.getCollection("_sentinel_sync").deleteMany(new Document());
        });
        cluster.getAdmin()
                .waitForStatus(
                        TIMEOUT,
                        status -> status.at("/streams/0/resnapshotCount").asInt() > 0 && cluster.isServing(status));
        confirmEdit("second");

        assertThat(runOnCluster("status")).contains("SENTINEL_DAMAGED", "rejects 1 documents");
        String dashboardUrl = cluster.getDescriptor().nodes().get(1).adminUrl() + "/";
        try (var page = new BrowserPage(directory.resolve("browser.log"))) {
            page.callMethod(
                    "goto", dashboardUrl + "#token=" + cluster.getDescriptor().adminToken());
            page.waitForText("body", "streaming", "warning: needs attention", "node-3", "SENTINEL_DAMAGED", "<i>deep");
            page.callMethod("waitForSelector", "path.p99[d^=M]", Map.of("state", "attached"));
            page.callMethod("goto", dashboardUrl + "#token=wrong");
            page.waitForText("#login", "The admin token is wrong.");
            assertThat(page.callMethod("content").asText()).doesNotContain("node-3");
        }
    }

    @Test
    void replacesNodeAndRestartsAllWithoutResnapshot() throws IOException {
        assertThat(runOnCluster("node add")).isEqualTo("node-4");
        runOnCluster("node drain --node node-2");
        cluster.getAdmin()
                .waitForStatus(
                        TIMEOUT,
                        status -> status.at("/nodes/1/state").asText().equals("draining")
                                && !status.at("/nodes/1/ready").asBoolean());
        runOnCluster("node remove --node node-2");
        await().atMost(TIMEOUT)
                .until(() -> cluster.findProcess(new NodeId("node-2")).isEmpty());

        for (String nodeId : List.of("node-1", "node-3", "node-4")) {
            cluster.stopNode(new NodeId(nodeId));
            runOnCluster("cluster start-node --node " + nodeId);
            confirmEdit("after the restart of " + nodeId);
        }
        assertThat(cluster.getAdmin()
                        .getActiveStream("default")
                        .path("resnapshotCount")
                        .asInt())
                .isZero();
        assertThat(runOnCluster("status --events 100")).contains("NODE_REMOVED");
    }

    @Test
    void servesHigherCheckpointsAfterLossOfEveryNodeAndSentinel() throws IOException {
        confirmEdit("on the old cluster");
        long oldCheckpoint = readClientCheckpoint();
        Path export = directory.resolve("metadata.json");
        runOnCluster("metadata export " + export);
        cluster.getDescriptor().nodes().forEach(node -> cluster.killNode(node.id()));
        writeToSource(database -> {
            database.getCollection("work_orders").deleteOne(new Document("_id", "wo-2"));
            database.getCollection("_sentinel_sync").deleteMany(new Document());
        });

        Path newDirectory = directory.resolve("new");
        try (LocalCluster newCluster = LocalCluster.start(new LocalClusterSettings(newDirectory)
                .setNodeCount(1)
                .setSourceUri(cluster.getDescriptor().sourceUri()))) {
            runCommand("metadata restore %s --directory %s".formatted(export, newDirectory));
            syncClient.connect(
                    newCluster.getDescriptor().nodes().get(0).syncUrl(),
                    runCommand("token --user ana --directory " + newDirectory));

            syncClient.waitForValues(TITLES, "Replace pump seal");
            assertThat(readClientCheckpoint()).isGreaterThan(oldCheckpoint);
        }
    }

    @Test
    void appliesDeleteOnClientThatWasOfflineBeyondResumeWindow() {
        syncClient.disconnect();
        long changeCount = cluster.getAdmin()
                .getActiveStream("default")
                .at("/counters/changeCount")
                .asLong();
        writeToSource(database -> database.getCollection("work_orders").deleteOne(new Document("_id", "wo-2")));
        long checkpointId = cluster.getAdmin()
                .waitForStatus(
                        TIMEOUT,
                        status -> status.at("/streams/0/counters/changeCount").asLong() > changeCount)
                .at("/streams/0/checkpointId")
                .asLong();
        cluster.getAdmin()
                .waitForStatus(
                        TIMEOUT, status -> status.at("/streams/0/checkpointId").asLong() > checkpointId);
        cluster.getAdmin().sendRequest("POST", "/admin/streams/default/expire-history", null);

        syncClient.connect(example.getSyncUrl(1));

        syncClient.waitForValues(TITLES, "Replace pump seal");
        confirmEdit("after the return");
    }
}
