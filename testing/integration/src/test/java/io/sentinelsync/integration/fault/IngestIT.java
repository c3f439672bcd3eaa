package io.sentinelsync.integration.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.integration.fault.RecordingClient.Checkpoint;
import io.sentinelsync.simulator.SourceBehavior;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.bson.Document;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The spools keep a stream's position for longer than the source does. */
class IngestIT extends FaultClusterFixture {
    private static final SourceBehavior SHORT_RETENTION =
            SourceBehavior.createDefault().withRetention(7, 0);

    private int noteCount;

    IngestIT() {
        super(3);
    }

    @BeforeEach
    void waitForSteadyState() {
        cluster.getAdmin()
                .waitForStatus(
                        TIMEOUT,
                        status -> status.findValuesAsText("isHealthy").equals(List.of("true", "true", "false"))
                                && status.findValuesAsText("isReader").equals(List.of("true", "true", "false"))
                                && status.findValuesAsText("readsSpools").equals(List.of("true")));
    }

    @Test
    void resumesWithoutResnapshotAfterBothReadersAndTheMajorityWereDownBeyondRetention() {
        Checkpoint initial = confirmEdit();
        int initialNoteCount = noteCount;
        List<NodeId> readers = listNodes().subList(0, 2);

        readers.forEach(cluster::killNode);
        writeBeyondRetention();
        startNodes(readers);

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
    void resnapshotsToRightDataWhenOnlyCopyOfBacklogIsDamaged() throws IOException {
        List<NodeId> readers = listNodes().subList(0, 2);
        readers.forEach(cluster::killNode);
        writeBeyondRetention();

        Path spool =
                Path.of(cluster.getDescriptor().nodes().get(2).dataDirectory().toString(), "spool");
        for (Path segment : MoreFiles.listFiles(spool)) {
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
        requestNodeIndexes = List.of(2);
        syncClient.close();
        syncClient = connectClient();
        for (NodeId reader : listNodes().subList(0, 2)) {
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
