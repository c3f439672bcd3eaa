package io.sentinelsync.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.mongodb.MongoException;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoCollection;
import io.sentinelsync.core.NodeId;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.Document;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FailoverIT {
    private static final int CLUSTER_SIZE = 15;
    private static final int WRITER_COUNT = 6;

    private final Set<Integer> acknowledgedIds = ConcurrentHashMap.newKeySet();
    private final AtomicInteger nextId = new AtomicInteger();
    private final Queue<Integer> streamedIds = new ConcurrentLinkedQueue<>();
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private volatile boolean isWriting = true;
    private volatile boolean isStreaming = true;

    @AfterEach
    void stopThreads() {
        isWriting = false;
        isStreaming = false;
        threads.shutdownNow();
    }

    @Test
    void losesAndRepeatsNothingWhenThePrimaryOfFifteenNodesIsKilledOrPaused(@TempDir Path directory) throws Exception {
        try (var cluster = new SimulatorProcesses(
                directory,
                CLUSTER_SIZE,
                SourceBehavior.createDefault(),
                BaseData.EMPTY,
                List.of("-Xmx256m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"))) {
            SimulatorControl control = cluster.startAll();
            try (MongoClient client = MongoClients.create(
                            SimulatorConfig.formatUri(cluster.getNodes()) + "&socketTimeoutMS=2000");
                    MongoClient streamClient =
                            SimulatorExtension.connectToNode(cluster.getNodes().get(CLUSTER_SIZE - 1), "")) {
                MongoCollection<Document> items = client.getDatabase("app").getCollection("items");
                BsonDocument firstToken =
                        RawChangeStream.openCluster(streamClient, "a", "").getBatchToken();
                Future<?> streamReader = threads.submit(() -> readStream(streamClient, firstToken));
                List<CompletableFuture<Void>> writers = Stream.generate(
                                () -> CompletableFuture.runAsync(() -> writeAndReadItems(items), threads))
                        .limit(WRITER_COUNT)
                        .toList();

                waitForMoreWrites();
                NodeId pausedPrimary = control.findPrimary();
                cluster.sendSignal(pausedPrimary, "STOP");
                waitForMoreWrites();
                cluster.sendSignal(pausedPrimary, "CONT");
                for (int round = 0; round < 2; round++) {
                    waitForMoreWrites();
                    NodeId killedPrimary = control.findPrimary();
                    cluster.killNode(killedPrimary);
                    waitForMoreWrites();
                    cluster.startNode(killedPrimary);
                    control.waitUntilReady();
                }
                isWriting = false;
                writers.forEach(CompletableFuture::join);

                List<Integer> committedIds = readCommittedIds(control);
                assertThat(acknowledgedIds).allMatch(Set.copyOf(committedIds)::contains);
                assertThat(items.find().map(item -> item.getInteger("_id")).into(new ArrayList<>()))
                        .isEqualTo(committedIds.stream().sorted().toList());
                await().atMost(SimulatorExtension.TIMEOUT)
                        .until(() -> streamReader.isDone() || streamedIds.size() >= committedIds.size());
                isStreaming = false;
                streamReader.get();
                assertThat(List.copyOf(streamedIds)).isEqualTo(committedIds);
            }
        }
    }

    /** The driver chooses a node for each command, so most reads reach another node than their write did. */
    private void writeAndReadItems(MongoCollection<Document> items) {
        while (isWriting) {
            var item = new Document("_id", nextId.incrementAndGet());
            try {
                items.insertOne(item);
                acknowledgedIds.add(item.getInteger("_id"));
                assertThat(items.find(item).first()).isEqualTo(item);
            } catch (MongoException e) {
                // An unacknowledged write may or may not have committed; the commit order decides.
            }
        }
    }

    private void readStream(MongoClient client, BsonDocument firstToken) {
        BsonDocument token = firstToken;
        while (isStreaming) {
            try {
                RawChangeStream stream = RawChangeStream.openCluster(client, "a", "resumeAfter: " + token.toJson());
                while (isStreaming) {
                    stream.fetchBatch().forEach(event -> streamedIds.add(RawChangeStream.getDocumentId(event)));
                    token = stream.getBatchToken();
                }
            } catch (MongoException e) {
                assertThat(e.getCode()).as(e.toString()).isEqualTo(91);
            }
        }
    }

    private void waitForMoreWrites() {
        int targetCount = acknowledgedIds.size() + 200;
        await().atMost(SimulatorExtension.TIMEOUT).until(() -> acknowledgedIds.size() >= targetCount);
    }

    private static List<Integer> readCommittedIds(SimulatorControl control) {
        List<Integer> ids = new ArrayList<>();
        CommitPage page;
        do {
            page = control.readCommitPage(ids.size());
            for (CommitRecord commit : page.records()) {
                ids.add(commit.fields().getInt32("_id").getValue());
                assertThat(commit.index()).isEqualTo(ids.size());
            }
        } while (!page.complete());
        return ids;
    }
}
