package io.sentinelsync.simulator;

import static io.sentinelsync.simulator.SimulatorExtension.assertFailsWithCode;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.mongodb.MongoException;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.UpdateOptions;
import com.mongodb.client.model.Updates;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.rocksdb.RocksStore;
import io.sentinelsync.simulator.node.EmbeddedSimulator;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicationTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 5})
    void keepsDocumentsTokensAndFaultsAcrossARestartOfAllNodes(int voterCount) {
        try (var cluster = EmbeddedSimulator.start(
                directory, voterCount, voterCount, SourceBehavior.createDefault(), BaseData.EMPTY)) {
            SimulatorConfig.Node firstNode = cluster.getNodes().get(0);
            String resumeOption;
            try (MongoClient client = SimulatorExtension.connectToNode(firstNode, "")) {
                resumeOption = "resumeAfter: "
                        + RawChangeStream.openCluster(client, "a", "")
                                .getBatchToken()
                                .toJson();
            }
            upsertItem(firstNode, 1, 0);
            cluster.getControl().injectFault(new Fault.InvalidateStream(List.of("b")));

            cluster.getNodes().forEach(node -> cluster.stopNode(node.id()));
            cluster.getNodes().forEach(node -> cluster.startNode(node.id()));
            cluster.getControl().waitUntilReady();

            upsertItem(firstNode, 2, 0);
            try (MongoClient client = SimulatorExtension.connectToNode(firstNode, "")) {
                assertThat(client.getDatabase("app").getCollection("items").distinct("_id", Integer.class))
                        .containsExactly(1, 2);
                assertThat(RawChangeStream.openCluster(client, "a", resumeOption)
                                .readIds(2))
                        .containsExactly(1, 2);
                assertFailsWithCode(72, "invalidated", () -> RawChangeStream.openCluster(client, "b", resumeOption));
            }
        }
    }

    @Test
    void servesEverythingFromAVoterThatReturnedWithAnEmptyDisk() {
        try (var cluster = EmbeddedSimulator.start(directory, 4, 3, SourceBehavior.createDefault(), BaseData.EMPTY)) {
            SimulatorControl control = cluster.getControl();
            SimulatorConfig.Node router = cluster.getNodes().get(3);
            upsertItem(router, 1, 100_000);
            NodeId replacedNode = control.findPrimary();
            cluster.stopNode(replacedNode);
            RocksStore.deleteDirectory(directory.resolve(replacedNode.value()));
            upsertItem(router, 2, 100_000);
            List<CommitRecord> commits = control.readCommits(0);

            cluster.startNode(replacedNode);
            await().atMost(SimulatorExtension.TIMEOUT).until(() -> {
                control.injectFault(new Fault.SourceFailover(Duration.ZERO));
                return control.findPrimary().equals(replacedNode);
            });

            assertThat(control.readCommits(0)).hasSize(2).isEqualTo(commits);
            try (MongoClient client = SimulatorExtension.connectToNode(router, "")) {
                assertThat(client.getDatabase("app").getCollection("items").distinct("_id", Integer.class))
                        .containsExactly(1, 2);
            }
        }
    }

    private static void upsertItem(SimulatorConfig.Node node, int id, int paddingBytes) {
        try (MongoClient client = SimulatorExtension.connectToNode(node, "")) {
            MongoCollection<Document> items = client.getDatabase("app").getCollection("items");
            await().atMost(SimulatorExtension.TIMEOUT)
                    .ignoreExceptionsInstanceOf(MongoException.class)
                    .until(() -> items.updateOne(
                                    Filters.eq(id),
                                    Updates.set("padding", new byte[paddingBytes]),
                                    new UpdateOptions().upsert(true))
                            .wasAcknowledged());
        }
    }
}
