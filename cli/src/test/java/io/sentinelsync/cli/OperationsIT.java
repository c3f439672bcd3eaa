package io.sentinelsync.cli;

import static io.sentinelsync.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sentinelsync.bench.cluster.LocalCluster;
import io.sentinelsync.bench.cluster.LocalClusterSettings;
import io.sentinelsync.core.NodeId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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
        assertThat(renderPage(dashboardUrl + "#token=" + cluster.getDescriptor().adminToken()))
                .contains(
                        ">streaming<",
                        ">degraded<",
                        "node-3",
                        "SENTINEL_DAMAGED",
                        "&lt;i&gt;deep",
                        "<path class=\"p99\" d=\"M");
        assertThat(renderPage(dashboardUrl + "#token=wrong"))
                .contains("<form id=\"login\">", "missing or wrong")
                .doesNotContain("node-3");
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
        long oldCheckpoint = readTabletCheckpoint();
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
            tablet.connect(
                    newCluster.getDescriptor().nodes().get(0).syncUrl(),
                    runCommand("token --user ana --directory " + newDirectory));

            tablet.waitForValues(TITLES, "Replace pump seal");
            assertThat(readTabletCheckpoint()).isGreaterThan(oldCheckpoint);
        }
    }

    @Test
    void appliesDeleteOnTabletThatWasOfflineBeyondResumeWindow() {
        tablet.disconnect();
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

        tablet.connect(example.getSyncUrl(1));

        tablet.waitForValues(TITLES, "Replace pump seal");
        confirmEdit("after the return");
    }

    /** Returns the document that headless Chromium holds once the page's requests have finished. */
    private String renderPage(String url) throws IOException {
        var browser = new ProcessBuilder(
                "chromium",
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--user-data-dir=" + Files.createTempDirectory(directory, "browser"),
                "--virtual-time-budget=7000",
                "--dump-dom",
                url);
        if (System.getProperty("user.name").equals("root")) {
            browser.command().add(1, "--no-sandbox");
        }
        return CommandResult.runProcess(browser.redirectError(ProcessBuilder.Redirect.DISCARD))
                .getOutput(0);
    }
}
