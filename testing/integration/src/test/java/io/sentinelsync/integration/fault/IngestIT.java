package io.sentinelsync.integration.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.MoreFiles;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import io.sentinelsync.admin.AdminMessages;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.ingest.spool.SpoolDirectory;
import io.sentinelsync.integration.fault.RecordingClient.Checkpoint;
import io.sentinelsync.simulator.SourceBehavior;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.bson.Document;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The spools keep a stream's position for longer than the source does. */
class IngestIT extends FaultClusterFixture {
    private static final SourceBehavior SHORT_RETENTION =
            SourceBehavior.createDefault().withRetention(7, 0);

    private int noteCount;

    /** The spools become readers in the order in which their nodes joined, which need not be that of their IDs. */
    private int copierIndex = -1;

    IngestIT() {
        super(3);
    }

    @BeforeEach
    void waitForSteadyState() {
        cluster.getAdmin().waitForStatus(TIMEOUT, status -> {
            List<String> readerFlags = status.findValuesAsText("isReader");
            int index = readerFlags.indexOf("false");
            boolean isSteady = readerFlags.stream().sorted().toList().equals(List.of("false", "true", "true"))
                    && (copierIndex < 0 || index == copierIndex)
                    && status.findValuesAsText("isHealthy").equals(readerFlags)
                    && status.findValuesAsText("readsSpools").equals(List.of("true"));
            if (isSteady) {
                copierIndex = index;
            }
            return isSteady;
        });
    }

    @Test
    void resumesWithoutResnapshotAfterBothReadersAndTheMajorityWereDownBeyondRetention() {
        Checkpoint initial = confirmEdit();
        int initialNoteCount = noteCount;
        List<NodeId> readers = listReaders();

        readers.forEach(cluster::killNode);
        writeBeyondRetention();
        startNodes(readers);

        assertThat(confirmEdit().operationCount() - initial.operationCount())
                .isEqualTo(noteCount - initialNoteCount + 1);
        assertThat(countResnapshots()).isZero();
    }

    @Test
    void readsSourceAndAnswersOperatorAfterRestartWithoutQuorum() {
        Checkpoint initial = confirmEdit();
        int initialNoteCount = noteCount;
        NodeId survivor = listNodes().get(copierIndex);
        List<NodeId> readers = listReaders();
        cluster.getAdmin()
                .waitForStatus(
                        TIMEOUT,
                        status -> !status.findValuesAsText("holdsPosition").contains("false"));

        listNodes().forEach(cluster::killNode);
        var spool = new SpoolDirectory(getCopierSpoolPath());
        List<Long> initialSegmentIds = spool.listSegments();
        cluster.startNode(survivor);
        cluster.getAdmin().waitForStatus(TIMEOUT, status -> status.toString().contains("NO_QUORUM"));
        CompletableFuture<JsonNode> export = CompletableFuture.supplyAsync(cluster.getAdmin()::exportMetadata);
        // The short retention truncates the log at once, so it must wait for the reader. A new segment shows its first
        // fetch, which a bump can precede (see ImageVerifyingCursor).
        await().atMost(TIMEOUT).until(() -> !initialSegmentIds.containsAll(spool.listSegments()));
        var sentinelQuery = database.getCollection("_sentinel_sync").find(Filters.eq("sentinel"));
        var initialSentinel = sentinelQuery.first();
        await().atMost(TIMEOUT).until(() -> !initialSentinel.equals(sentinelQuery.first()));
        writeBeyondRetention();
        assertThat(export.join().required("records").has(AdminMessages.EXPORTED_WITHOUT_QUORUM))
                .isTrue();
        readers.forEach(cluster::startNode);
        cluster.waitUntilJoined(listNodes());

        assertThat(confirmEdit().operationCount() - initial.operationCount())
                .isEqualTo(noteCount - initialNoteCount + 1);
        assertThat(countResnapshots()).isZero();
    }

    @Test
    void resumesPausedStreamBeyondRetentionAndAnswersNothingMeanwhile() {
        runStreamCommand("pause");
        waitForStream(stream -> stream.path("reasonCode").asText().equals("STREAM_PAUSED"));
        writeBeyondRetention();
        CompletableFuture<Long> answer = requestAnswer(RULE_SET, USER_ID);
        Map<String, Long> tokenErrorCounts = simulator.getCounters().tokenErrorCountsByStream();
        await().during(Duration.ofSeconds(1)).until(() -> !answer.isDone());

        runStreamCommand("resume");

        checkAnswer(answer.join());
        assertThat(countResnapshots()).isZero();
        assertThat(simulator.getCounters().tokenErrorCountsByStream()).isEqualTo(tokenErrorCounts);
    }

    @Test
    void resumesBeyondRetentionAfterLeaderChangedDuringPause() {
        Predicate<JsonNode> isPaused =
                stream -> stream.path("reasonCode").asText().equals("STREAM_PAUSED");
        runStreamCommand("pause");
        var leader = new NodeId(waitForStream(isPaused).required("leader").asText());
        cluster.killNode(leader);
        startNodes(List.of(leader));
        waitForStream(isPaused);
        writeBeyondRetention();

        runStreamCommand("resume");

        confirmEdit();
        assertThat(countResnapshots()).isZero();
    }

    @Test
    void resnapshotsToRightDataWhenOnlyCopyOfBacklogIsDamaged() throws IOException {
        List<NodeId> readers = listReaders();
        readers.forEach(cluster::killNode);
        writeBeyondRetention();

        for (Path segment : MoreFiles.listFiles(getCopierSpoolPath())) {
            try (var file = new RandomAccessFile(segment.toFile(), "rw")) {
                file.seek(file.length() / 2);
                file.writeLong(-1);
            }
        }
        startNodes(readers);

        confirmEdit();
        assertThat(countResnapshots()).isEqualTo(1);
    }

    @Test
    void confirmsEditsWhileEachReaderIsPausedInTurn() throws IOException {
        requestNodeIndexes = List.of(copierIndex);
        syncClient.close();
        syncClient = connectClient();
        for (NodeId reader : listReaders()) {
            cluster.pauseNode(reader);
            try {
                IntStream.range(0, 5).forEach(unused -> confirmEdit());
            } finally {
                cluster.resumeNode(reader);
            }
            waitForSteadyState();
        }
        requestNodeIndexes = List.of(0, 1, 2);

        assertThat(countResnapshots()).isZero();
    }

    @Test
    void resnapshotsToRightDataAfterForeignWriteOfSentinel() {
        MongoCollection<Document> sentinels = database.getCollection("_sentinel_sync");
        listNodes().forEach(cluster::killNode);
        IntStream.range(0, 20).forEach(index -> writeNote("foreign-" + index, "while stopped"));
        sentinels.updateMany(Filters.empty(), Updates.set("schemaVersion", 2));
        startNodes(listNodes());

        confirmEdit();
        assertThat(countResnapshots()).isEqualTo(1);

        waitForSteadyState();
        runStreamCommand("pause");
        waitForStream(stream -> stream.path("reasonCode").asText().equals("STREAM_PAUSED"));
        IntStream.range(0, 20).forEach(index -> writeNote("foreign-" + index, "while paused"));
        sentinels.updateMany(Filters.empty(), Updates.set("schemaVersion", 3));
        runStreamCommand("resume");

        confirmEdit();
        assertThat(countResnapshots()).isEqualTo(2);
    }

    private Path getCopierSpoolPath() {
        return Path.of(
                cluster.getDescriptor().nodes().get(copierIndex).dataDirectory().toString(), "spool");
    }

    private List<NodeId> listReaders() {
        NodeId copier = listNodes().get(copierIndex);
        return listNodes().stream().filter(node -> !node.equals(copier)).toList();
    }

    /** Writes until the source has truncated all that was committed before the call, and then a second time. */
    private void writeBeyondRetention() {
        simulator.setBehavior(SHORT_RETENTION);
        for (int period = 0; period < 2; period++) {
            long commitIndex = simulator.getCounters().commitIndex();
            await().atMost(TIMEOUT).pollInterval(Duration.ofMillis(20)).until(() -> {
                writeNote("backlog-" + noteCount++, "content");
                return simulator.getCounters().truncatedIndex() > commitIndex;
            });
        }
        simulator.setBehavior(SourceBehavior.createDefault());
    }
}
