package io.sentinelsync.integration.sdk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import io.sentinelsync.cluster.ClusterEvent;
import io.sentinelsync.control.status.ClusterStatus;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.integration.NodeMetrics;
import io.sentinelsync.localcluster.Descriptors;
import io.sentinelsync.localcluster.LocalCluster;
import io.sentinelsync.localcluster.LocalClusterSettings;
import io.sentinelsync.simulator.Fault;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The scrubber on three nodes and a stream with two shards, as an SDK and an operator see it. */
class ScrubberIT {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    @Test
    void repairsOmittedEventAfterLossOfCoordinatorButNoConcurrentWrite(
            @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
        LocalClusterSettings settings = new LocalClusterSettings(directory)
                .setSourceNodes(1, 1)
                .addConfigEditor(
                        (index, config) -> config.withObjectProperty("source").put("scrub_interval", "1s"));
        try (var cluster = LocalCluster.start(settings);
                var example = new FieldOpsExample(cluster, directory);
                MongoClient source = MongoClients.create(cluster.getDescriptor().sourceUri())) {
            MongoCollection<Document> workOrders =
                    source.getDatabase(cluster.getDescriptor().database()).getCollection("work_orders");
            example.seedSource();
            cluster.deployAndWait(FieldOpsExample.readRules(), Map.of("shardCount", 2));

            changeRulesDuringWrites(cluster, workOrders);
            assertThat(readResnapshotCount(cluster)).isZero();

            NodeId coordinator = findCoordinator(cluster);
            int nodeIndex = cluster.getDescriptor().nodes().get(0).id().equals(coordinator) ? 1 : 0;
            try (SdkClient client = example.connectClient("ana", nodeIndex, SdkClient.Options.HTTP)) {
                cluster.killNode(coordinator);
                Descriptors.createSimulatorControl(cluster.getDescriptor())
                        .injectFault(new Fault.OmitEvents(List.of(), List.of("wo-2"), Duration.ofHours(1)));
                workOrders.updateOne(Filters.eq("wo-2"), Updates.set("title", "No event"));

                client.waitForValues("SELECT title FROM work_orders WHERE id = 'wo-2'", "No event");
                FieldOpsExample.confirmNotesEdit(client, "after the repair");
            }

            cluster.startNode(coordinator);
            cluster.waitUntilJoined(List.of(coordinator));
            waitForPass(cluster);
            assertThat(readResnapshotCount(cluster)).isZero();
            assertThat(cluster.getAdmin().listEvents())
                    .filteredOn(event -> event.code().equals("KEY_REPAIR_STARTED"))
                    .isNotEmpty()
                    .map(ClusterEvent::message)
                    .allMatch(message -> message.contains("wo-2") && message.contains("collection=work_orders"));
            assertThat(NodeMetrics.readMetric(cluster.getDescriptor(), "sentinelsync_scrubber_differences_total")
                            .sum())
                    .isOne();
        }
    }

    /** The document alternates between two owners, so consecutive reads often disagree. */
    private static void changeRulesDuringWrites(LocalCluster cluster, MongoCollection<Document> workOrders)
            throws IOException {
        var isStopped = new AtomicBoolean();
        CompletableFuture<Void> writer = CompletableFuture.runAsync(() -> {
            for (int version = 0; !isStopped.get(); version++) {
                workOrders.updateOne(Filters.eq("wo-3"), Updates.set("technician_id", "user-" + version % 2));
            }
        });
        try {
            waitForPass(cluster);
            cluster.deployAndWait(
                    FieldOpsExample.readRules().replace("name, stock_count", "name, stock_count, 1 AS pack_size"));
            waitForPass(cluster);
        } finally {
            isStopped.set(true);
            writer.join();
        }
    }

    /** Waits for the end of a pass that starts after the call. */
    private static void waitForPass(LocalCluster cluster) {
        for (int count = 0; count < 2; count++) {
            Instant previousStart = readPassStart(cluster);
            await().atMost(TIMEOUT).until(() -> readPassStart(cluster).isAfter(previousStart));
        }
    }

    private static Instant readPassStart(LocalCluster cluster) {
        return cluster.getAdmin()
                .waitForStatus(ClusterStatus.class, TIMEOUT, status -> status.scrub() != null)
                .scrub()
                .startedAt();
    }

    private static long readResnapshotCount(LocalCluster cluster) {
        cluster.waitUntilServing(TIMEOUT);
        return cluster.getAdmin()
                .getActiveStream("default")
                .required("resnapshotCount")
                .asLong();
    }

    private static NodeId findCoordinator(LocalCluster cluster) {
        JsonNode nodes = cluster.getAdmin()
                .waitForStatus(
                        TIMEOUT,
                        status -> status.findValuesAsText("coordinator").contains("true"))
                .required("nodes");
        return nodes.valueStream()
                .filter(node -> node.path("coordinator").asBoolean())
                .map(node -> new NodeId(node.required("id").asText()))
                .findFirst()
                .orElseThrow();
    }
}
