package io.sentinelsync.integration.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.mongodb.MongoNamespace;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.RenameCollectionOptions;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.integration.fault.RecordingClient.Checkpoint;
import io.sentinelsync.sentinel.CheckpointIds;
import io.sentinelsync.simulator.Fault;
import io.sentinelsync.simulator.SourceBehavior;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.bson.Document;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each cause of a re-snapshot, as clients and operators see it (P5). */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ResnapshotIT extends FaultClusterFixture {
    private static final int UNCHANGED_NOTE_COUNT = 20;

    ResnapshotIT() {
        super(3);
    }

    @BeforeEach
    void resetNotes() {
        notes.deleteMany(Filters.empty());
        IntStream.range(0, UNCHANGED_NOTE_COUNT).forEach(index -> writeNote("unchanged-" + index, "initial"));
        writeNote("updated", "initial");
        writeNote("deleted", "initial");
    }

    @Test
    void resnapshotsAfterExpiredToken() throws IOException {
        checkResnapshot("RESUME_TOKEN_EXPIRED", this::changeNotesBeyondRetention);
    }

    @Test
    void resnapshotsWhenSourceSkipsLostHistoryWithoutError() throws IOException {
        checkResnapshot("RESUME_MISMATCH", () -> {
            simulator.injectFault(new Fault.SkipLostHistory(ALL_STREAMS, UNTIL_CLEARED));
            changeNotesBeyondRetention();
        });
    }

    @Test
    void resnapshotsWhenAcceptedTokenSkipsEvents() throws IOException {
        checkResnapshot("RESUME_MISMATCH", () -> {
            changeNotes();
            simulator.injectFault(new Fault.SkipOnResume(ALL_STREAMS));
        });
    }

    @Test
    void resnapshotsAfterInvalidatedStream() throws IOException {
        checkResnapshot("RESUME_TOKEN_EXPIRED", () -> {
            changeNotes();
            simulator.injectFault(new Fault.InvalidateStream(ALL_STREAMS));
        });
    }

    @Test
    void resnapshotsAfterGapInCounter() throws IOException {
        checkResnapshot("SENTINEL_GAP", () -> {
            database.getCollection("_sentinel_sync")
                    .updateOne(Filters.empty(), Document.parse("{$inc: {counter: 5, complement: -5}}"));
            changeNotes();
        });
    }

    @ParameterizedTest
    @EnumSource
    void resnapshotsAfterSentinelDamage(Fault.SentinelDamage damage) throws IOException {
        checkResnapshot("SENTINEL_DAMAGED", () -> {
            simulator.injectFault(new Fault.DamageSentinel(damage));
            changeNotes();
        });
    }

    /** Runs first, because a restart of all nodes moves the IDs to the clock, which is above the damaged counter. */
    @Test
    @Order(1)
    void keepsCheckpointIdsBelowDamagedCounter() throws IOException {
        resnapshotsAfterSentinelDamage(Fault.SentinelDamage.HUGE);

        assertThat(confirmEdit().id()).isLessThan(CheckpointIds.fromCounter(1L << 40));
    }

    @ParameterizedTest(name = "acceptsOldTokens={0}")
    @ValueSource(booleans = {true, false})
    void resnapshotsAfterRestoreFromBackup(boolean acceptsOldTokens) throws IOException {
        simulator.injectFault(new Fault.CreateBackup());
        changeNotes();
        checkResnapshot(
                acceptsOldTokens ? "RESUME_MISMATCH" : "RESUME_TOKEN_EXPIRED",
                () -> simulator.injectFault(new Fault.RestoreBackup(acceptsOldTokens)));
    }

    @Test
    void removesRowsAfterUnreportedDrop() {
        confirmEdit();
        notes.drop();

        waitForStream(stream -> countResnapshots(stream) > 0);
        assertThat(confirmEdit().rows()).containsOnlyKeys("notes/edited");
    }

    @Test
    void sendsOnlyDifferencesAfterUnreportedRename() {
        Checkpoint initial = confirmEdit();
        var replacement = database.getCollection("replacement");
        replacement.insertMany(notes.find(Filters.ne("_id", "deleted")).into(new ArrayList<>()));
        replacement.renameCollection(
                new MongoNamespace(database.getName(), "notes"), new RenameCollectionOptions().dropTarget(true));

        waitForStream(stream -> countResnapshots(stream) > 0);
        checkDifferences(initial, confirmEdit());
        assertThat(countResnapshots()).isEqualTo(1);
    }

    @Test
    void finishesResnapshotAfterCrashOfLeaderAndOfAllNodesDuringScan() {
        String padding = "x".repeat(1000);
        notes.insertMany(IntStream.range(0, 20_000)
                .mapToObj(index -> new Document("_id", "other-" + index)
                        .append("owner", "ben")
                        .append("content", padding))
                .toList());
        Checkpoint initial = confirmEdit();
        simulator.setBehavior(SourceBehavior.createDefault().withSnapshotReadLimit(0.5));
        runWhileNodesArePaused(() -> {
            changeNotes();
            simulator.injectFault(new Fault.InvalidateStream(ALL_STREAMS));
        });

        waitForScanProgress();
        var leader = new NodeId(waitForStream(stream -> countResnapshots(stream) > 0)
                .path("leader")
                .asText());
        cluster.killNode(leader);
        waitForScanProgress();
        listNodes().forEach(cluster::killNode);
        assertThat(Iterables.getLast(syncClient.getCheckpoints()).rows()).isEqualTo(initial.rows());
        simulator.setBehavior(SourceBehavior.createDefault());
        startNodes(listNodes());

        checkDifferences(initial, confirmEdit());
        assertThat(countResnapshots()).isEqualTo(1);
    }

    /** Runs {@code cause}, which must change notes without the stream seeing it, and follows the re-snapshot. */
    private void checkResnapshot(String expectedCode, Runnable cause) throws IOException {
        Checkpoint initial = confirmEdit();
        long initialEventCount = countEvents(expectedCode);
        // A snapshot begins by counting documents, so it cannot end before this fault does.
        simulator.injectFault(new Fault.FailCommands(List.of("count"), 262, 1, UNTIL_CLEARED));
        runWhileNodesArePaused(cause);

        assertThat(waitForStream(stream -> countResnapshots(stream) > 0)
                        .path("state")
                        .asText())
                .isIn("resnapshotting", "stalled");
        await().atMost(TIMEOUT).until(() -> countEvents(expectedCode) > initialEventCount);
        writeNote("written during the snapshot", "content");
        assertThat(requestCheckpoint(RULE_SET, USER_ID).join().body()).contains("SNAPSHOT_IN_PROGRESS");
        try (RecordingClient newClient = connectClient()) {
            Checkpoint first = newClient.waitForCheckpoint(0);
            assertThat(first.id()).isGreaterThanOrEqualTo(initial.id());
            assertThat(first.rows()).isEqualTo(initial.rows());
            assertThat(Iterables.getLast(syncClient.getCheckpoints()).rows()).isEqualTo(initial.rows());

            simulator.clearFaults();
            long answer = requestAnswer(RULE_SET, USER_ID).join();
            Checkpoint last = checkAnswer(answer);
            checkDifferences(initial, last);
            checkDifferences(first, newClient.waitForCheckpoint(answer));
            assertThat(syncClient.getCheckpoints())
                    .filteredOn(checkpoint -> checkpoint.id() >= initial.id() && checkpoint.id() <= last.id())
                    .extracting(Checkpoint::rows)
                    .hasSameElementsAs(List.of(initial.rows(), last.rows()));
            // The damaged counter is 2^40. An earlier restart of all nodes can have moved the IDs to the clock.
            assertThat(last.id() - initial.id()).isLessThan(CheckpointIds.fromCounter(1L << 39));
        }
        assertThat(countResnapshots()).isEqualTo(1);
    }

    private static void checkDifferences(Checkpoint before, Checkpoint after) {
        var difference = Maps.difference(before.rows(), after.rows());
        assertThat(difference.entriesInCommon()).hasSizeGreaterThanOrEqualTo(UNCHANGED_NOTE_COUNT);
        assertThat(after.operationCount() - before.operationCount())
                .as("operations downloaded for %s", difference)
                .isEqualTo(difference.entriesDiffering().size()
                        + difference.entriesOnlyOnLeft().size()
                        + difference.entriesOnlyOnRight().size());
    }

    /** Closes the cursor first, so that no event of {@code action} is waiting in a socket afterwards. */
    private void runWhileNodesArePaused(Runnable action) {
        listNodes().forEach(cluster::pauseNode);
        try {
            simulator.injectFault(new Fault.CloseCursors(ALL_STREAMS, 0));
            action.run();
        } finally {
            listNodes().forEach(cluster::resumeNode);
        }
    }

    private void changeNotes() {
        writeNote("inserted", "changed");
        writeNote("updated", "changed");
        notes.deleteOne(Filters.eq("deleted"));
    }

    private void changeNotesBeyondRetention() {
        changeNotes();
        simulator.setBehavior(SourceBehavior.createDefault().withRetention(0.1, 0));
        waitForTruncation();
        simulator.setBehavior(SourceBehavior.createDefault());
    }

    private long countEvents(String code) {
        return Collections.frequency(
                cluster.getAdmin().sendRequest("GET", "/admin/events", null).findValuesAsText("code"), code);
    }

    private void waitForScanProgress() {
        Map<String, Long> initialBytes = simulator.getCounters().scannedBytesByStream();
        await().atMost(TIMEOUT)
                .until(() -> !simulator.getCounters().scannedBytesByStream().equals(initialBytes));
    }
}
