package io.sentinelsync.integration.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.mongodb.client.model.Aggregates;
import com.mongodb.client.model.Filters;
import io.sentinelsync.integration.NodeMetrics;
import io.sentinelsync.integration.fault.RecordingClient.Checkpoint;
import io.sentinelsync.simulator.Fault;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Behaviors of real sources after which a stream must continue exactly where it stopped. */
class SourceBehaviorIT extends FaultClusterFixture {
    private static final int WRITE_COUNT = 40;

    SourceBehaviorIT() {
        super(1);
    }

    static Stream<Fault> listResumableFaults() {
        List<String> commands = List.of("aggregate", "getMore", "findAndModify", "find", "listCollections");
        return Stream.concat(
                Stream.of(
                        new Fault.CloseCursors(ALL_STREAMS, 500),
                        new Fault.SourceFailover(Duration.ofMillis(300)),
                        new Fault.DuplicateWrites(1, UNTIL_CLEARED),
                        new Fault.DropAcknowledgements(1, UNTIL_CLEARED),
                        new Fault.FreezeConnections(1, Duration.ofSeconds(1)),
                        new Fault.BlockStream(ALL_STREAMS, Duration.ofSeconds(1)),
                        new Fault.EarlyEmptyBatches(ALL_STREAMS, UNTIL_CLEARED),
                        new Fault.SilentDatabaseScope(UNTIL_CLEARED)),
                IntStream.of(43, 50, 72, 91, 112, 237, 262, 10107, 11602)
                        .mapToObj(code -> new Fault.FailCommands(commands, code, 0.2, UNTIL_CLEARED)));
    }

    @ParameterizedTest
    @MethodSource("listResumableFaults")
    void deliversEachWriteOnceWithoutResnapshot(Fault fault) {
        Checkpoint initial = confirmEdit();
        Map<String, CompletableFuture<Long>> answers = insertNotes();
        simulator.injectFault(fault);
        answers.putAll(insertNotes());
        // Some faults affect only a cursor that opens during them.
        simulator.injectFault(new Fault.CloseCursors(ALL_STREAMS, 0));
        answers.putAll(insertNotes());

        checkAnswers(answers);
        assertThat(confirmEdit().operationCount() - initial.operationCount()).isEqualTo(answers.size() + 1);
        assertThat(countResnapshots()).isZero();
    }

    @Test
    void givesNoEarlyAnswerFromReadTimePostImages() {
        simulator.injectFault(new Fault.ReadTimePostImages(ALL_STREAMS, UNTIL_CLEARED));
        // Each held sentinel event is then delivered with the counter and the requests of a later bump.
        simulator.injectFault(new Fault.HoldStream(ALL_STREAMS, Duration.ofSeconds(1)));
        Map<String, CompletableFuture<Long>> answers = insertNotes();
        while (countResnapshots(cluster.getAdmin().getActiveStream(RULE_SET)) < 1) {
            answers.putAll(insertNotes());
        }
        simulator.clearFaults();

        checkAnswers(answers);
        confirmEdit();
    }

    @Test
    void stallsWithRemedyWhileSourceIsSharded() {
        simulator.injectFault(new Fault.ReportSharded(false, UNTIL_CLEARED));
        assertThat(waitForStream(stream -> stream.path("reasonCode").asText().equals("SOURCE_SHARDED"))
                        .path("reason")
                        .asText())
                .contains("Remedy");
        // A failover that interrupts the check must not count as a source with one shard.
        simulator.injectFault(new Fault.FailCommands(List.of("listShards"), 91, 1, UNTIL_CLEARED));
        Map<String, CompletableFuture<Long>> answers = insertNotes();
        waitForStream(stream -> stream.path("reason").asText().contains("listShards"));
        assertThat(answers.values()).noneMatch(CompletableFuture::isDone);

        simulator.clearFaults();
        checkAnswers(answers);
    }

    @Test
    void withholdsAnswersWhileListCollectionsFails() {
        writeNote("dropped", "content");
        confirmEdit();
        simulator.injectFault(new Fault.FailCommands(List.of("listCollections"), 91, 1, UNTIL_CLEARED));
        waitForState("stalled");
        notes.drop();

        CompletableFuture<Long> answer = requestAnswer(RULE_SET, USER_ID);
        await().during(Duration.ofSeconds(1)).until(() -> !answer.isDone());
        simulator.clearFaults();

        checkAnswer(answer.join());
    }

    @Test
    void receivesResultOfRoundAndAnswersAfterOut() {
        writeNote("omitted", "content");
        double resultCount = countRoundResults();
        await().atMost(TIMEOUT).until(() -> {
            confirmEdit();
            return countRoundResults() > resultCount;
        });

        notes.aggregate(List.of(Aggregates.match(Filters.exists("absent")), Aggregates.out("notes")))
                .toCollection();

        assertThat(syncClient
                        .waitForCheckpoint(requestAnswer(RULE_SET, USER_ID).join())
                        .rows())
                .doesNotContainKey("notes/omitted");
    }

    @Test
    void removesDocumentThatOutOmitted() {
        writeNote("omitted", "content");
        confirmEdit();

        notes.aggregate(List.of(Aggregates.match(Filters.ne("_id", "omitted")), Aggregates.out("notes")))
                .toCollection();

        waitForStream(stream -> countResnapshots(stream) == 1);
        assertThat(confirmEdit().rows()).doesNotContainKey("notes/omitted");
    }

    @Test
    void reportsCauseOfOutageOnce() {
        simulator.injectFault(
                new Fault.FailCommands(List.of("aggregate", "getMore", "listCollections"), 91, 1, UNTIL_CLEARED));

        await().atMost(TIMEOUT).untilAsserted(() -> {
            JsonNode conditions = cluster.getAdmin().getStatus().required("conditions");
            assertThat(conditions.findValuesAsText("code"))
                    .contains("SOURCE_READS_FAILING", "STREAM_STALLED", "SPOOL_FAILING")
                    .doesNotContain("SOURCE_UNREACHABLE");
            assertThat(conditions.findValuesAsText("message"))
                    .filteredOn(message -> message.contains("An injected fault"))
                    .singleElement()
                    .asString()
                    .contains("Remedy");
        });
    }

    @AfterEach
    void deleteNotes() {
        notes.deleteMany(Filters.empty());
    }

    /** Inserts notes, requests a checkpoint after each, and returns the answers by note ID. */
    private Map<String, CompletableFuture<Long>> insertNotes() {
        Map<String, CompletableFuture<Long>> answers = new LinkedHashMap<>();
        for (int index = 0; index < WRITE_COUNT; index++) {
            String id = UUID.randomUUID().toString();
            writeNote(id, "content");
            answers.put(id, requestAnswer(RULE_SET, USER_ID));
        }
        return answers;
    }

    private void checkAnswers(Map<String, CompletableFuture<Long>> answers) {
        answers.forEach((id, answer) ->
                assertThat(syncClient.waitForCheckpoint(answer.join()).rows()).containsKey("notes/" + id));
    }

    private double countRoundResults() {
        return NodeMetrics.readMetric(cluster.getDescriptor(), "sentinelsync_replicator_round_results_total")
                .sum();
    }
}
