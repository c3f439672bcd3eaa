package io.sentinelsync.integration.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import com.mongodb.client.model.Filters;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.integration.fault.RecordingClient.Checkpoint;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bson.Document;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** Failures and the operator's commands on a stream with four shards. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ShardedStreamIT extends ShardedClusterFixture {
    ShardedStreamIT() {
        super(4);
    }

    @Test
    @Order(1)
    void showsOneStreamWithALeaderOnEveryNode() {
        JsonNode stream = waitForStream(status -> Set.copyOf(
                        status.path("shards").findValuesAsText("leader"))
                .equals(Set.copyOf(listNodes().stream().map(NodeId::value).toList())));
        assertThat(stream.path("shards")).hasSize(4);
        assertThat(runOnCluster("status"))
                .contains("Stream %s has 4 shards".formatted(stream.path("id").asText()));
        assertThat(runOnCluster("doctor")).contains("deploy with --shards 1");
    }

    @Test
    @Order(1)
    void raisesTheRetainedCheckpoint() {
        long confirmedId = confirmEdit().id();
        await().atMost(TIMEOUT)
                .until(() -> cluster
                        .getAdmin()
                        .exportMetadata()
                        .findValues("retained-checkpoints/"
                                + waitForOnlyStream(4).path("id").asText())
                        .stream()
                        .anyMatch(retained -> retained.path("checkpointId").asLong() >= confirmedId));
    }

    @Test
    @Order(2)
    void keepsTransactionsWholeWhileEachNodeIsKilled() {
        runDuringTransactions(() -> listNodes().forEach(nodeId -> {
            cluster.killNode(nodeId);
            confirmNewNote("without-" + nodeId);
            startNodes(List.of(nodeId));
            cluster.waitUntilServing(TIMEOUT);
        }));
        assertThat(countResnapshots()).isZero();
    }

    @Test
    @Order(3)
    void pausesResnapshotsAndVerifiesEveryShard() {
        runDuringTransactions(() -> {
            runStreamCommand("pause");
            waitForStream(stream -> stream.path("shards")
                    .valueStream()
                    .allMatch(shard -> shard.path("reasonCode").asText().equals("STREAM_PAUSED")));
            runStreamCommand("resume");
            confirmNewNote("after-pause");
            runStreamCommand("resnapshot");
            confirmNewNote("after-resnapshot");
        });
        waitForStream(stream -> stream.path("state").asText().equals("streaming")
                && stream.path("shards").valueStream().allMatch(shard -> countResnapshots(shard) == 1));
        JsonNode report = Json.decode(Bytes.fromUtf8(runOnCluster("verify --json")), JsonNode.class);
        assertThat(report.required("differenceCount").asInt()).isZero();
        assertThat(report.required("sourceDocumentCount").asLong()).isEqualTo(notes.countDocuments());
    }

    @Test
    @Order(4)
    void changesRulesInPlaceInEveryShard() {
        String streamId = waitForOnlyStream(4).path("id").asText();
        database.getCollection("labels").insertOne(new Document("_id", "red").append("content", "urgent"));
        runDuringTransactions(() -> {
            cluster.deployAndWait(SHARDED_RULES
                    + "  labels: {auto_subscribe: true, query: 'SELECT _id AS id, content FROM labels'}\n");
            await().atMost(TIMEOUT)
                    .until(() -> Iterables.getLast(syncClient.getCheckpoints())
                            .rows()
                            .containsKey("labels/red"));
            cluster.deployAndWait(SHARDED_RULES, Map.of("acceptRowLoss", true));
        });
        assertThat(waitForOnlyStream(4).path("id").asText()).isEqualTo(streamId);
    }

    @Test
    @Order(4)
    void servesTheLastCheckpointAfterARestartWhileOneShardScans() throws IOException {
        var parts = database.getCollection("parts");
        parts.insertOne(new Document("_id", "valve").append("content", "valve").append("stock", 1));
        cluster.deployAndWait(SHARDED_RULES
                + "  parts: {auto_subscribe: true, query: 'SELECT _id AS id, content FROM parts WHERE stock = 1'}\n");
        Checkpoint confirmed =
                syncClient.waitForCheckpoint(requestAnswer(RULE_SET, USER_ID).join());
        ScheduledExecutorService loader = Executors.newSingleThreadScheduledExecutor();
        parts.drop();
        // A load that no rule selects keeps every shard in its snapshot.
        loader.scheduleWithFixedDelay(
                () -> parts.insertMany(Stream.generate(Document::new).limit(100).toList()),
                0,
                50,
                TimeUnit.MILLISECONDS);
        try {
            waitForStream(stream -> stream.path("reasonCode").asText().equals("RELOAD_PENDING")
                    && Collections.frequency(stream.path("shards").findValuesAsText("reasonCode"), "RELOAD_PENDING")
                            == 4);
            listNodes().forEach(cluster::killNode);
            startNodes(listNodes());
            try (RecordingClient newClient = connectClient()) {
                assertThat(newClient.waitForCheckpoint(confirmed.id()).rows()).isEqualTo(confirmed.rows());
            }
        } finally {
            loader.shutdownNow();
        }
        cluster.deployAndWait(SHARDED_RULES, Map.of("acceptRowLoss", true));
        confirmEdit();
    }

    @Test
    @Order(5)
    void movesEveryShardToAReplacementNode() {
        NodeId removed = listNodes().get(2);
        requestNodeIndexes = List.of(0, 1);
        runDuringTransactions(() -> {
            cluster.waitUntilJoined(List.of(cluster.addNode()));
            cluster.getAdmin().controlNode(removed.value(), "drain");
            waitForStream(
                    stream -> !stream.path("shards").findValuesAsText("leader").contains(removed.value()));
            confirmNewNote("after-drain");
            runOnCluster("node remove --node " + removed);
            cluster.getAdmin()
                    .waitForStatus(TIMEOUT, status -> status.path("nodes").size() == 3);
            cluster.killNode(removed);
            confirmNewNote("after-removal");
        });
        assertThat(countResnapshots()).isZero();
    }

    /** Each note has a row and a lookup, mostly in two shards, so a count for each shard would exceed twice the remaining notes. */
    @Test
    @Order(6)
    void holdsAResnapshotOnlyIfMostDocumentsAreMissing() {
        runStreamCommand("pause");
        waitForState("stalled");
        notes.deleteMany(Filters.in(
                "_id",
                IntStream.range(0, 12).mapToObj(index -> "linked-" + index).toList()));
        dropSentinel();
        runStreamCommand("resume");
        Checkpoint confirmed = confirmEdit();

        runStreamCommand("pause");
        waitForState("stalled");
        dropSentinel();
        notes.drop();
        runStreamCommand("resume");
        waitForStream(stream -> stream.path("reasonCode").asText().equals("SOURCE_EMPTY")
                || Iterables.getLast(syncClient.getCheckpoints()).rows().isEmpty());
        assertThat(Iterables.getLast(syncClient.getCheckpoints()).rows()).isEqualTo(confirmed.rows());
        runOnCluster("cluster confirm-resnapshot --database " + database.getName());
        assertThat(confirmEdit().rows()).hasSize(1);
    }

    /** Returns once the service has repaired the sentinel. */
    private void dropSentinel() {
        var sentinels = database.getCollection("_sentinel_sync");
        sentinels.drop();
        await().atMost(TIMEOUT)
                .until(() -> sentinels.find().into(new ArrayList<>()).stream()
                        .anyMatch(document -> document.containsKey("counter")));
    }
}
