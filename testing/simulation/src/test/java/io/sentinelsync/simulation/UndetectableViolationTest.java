package io.sentinelsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sentinelsync.replicator.ReplicatorError;
import io.sentinelsync.source.Chunk;
import io.sentinelsync.source.DocumentKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.bson.BsonInt32;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The source delivers exactly the events of another, valid history, so the stream publishes that history. */
class UndetectableViolationTest extends ScenarioTestBase {
    /** Assumption A7: a query between a rename and its reversal returns what an empty range does. */
    @Test
    @ExpectedToFail(
            value = "A scan takes an empty result for the end of its range.",
            withExceptions = PromiseChecker.Violation.class)
    void keepsRowsOfCollectionThatHadAnotherNameOnlyBetweenLookups() {
        String identity = source.getLastCommit().collections.get(ORDERS).identity();
        var readCount = new AtomicInteger();
        simulation.workers.forEach(worker ->
                worker.chunkTransform = chunk -> !chunk.documents().isEmpty() && readCount.incrementAndGet() == 3
                        ? new Chunk(chunk.sentinel(), List.of(), chunk.coveredRange(), chunk.remainingRange(), identity)
                        : chunk);
        source.invalidateStreams();

        assertAnswerEqualsSource();
    }

    /** The limit of A4, which a restore of the data without the sentinel breaks too. */
    @Test
    void answersWithoutOmittedEventAndReportsNothing() {
        putDocumentWithoutEvent();

        assertThatThrownBy(this::assertAnswerEqualsSource)
                .isInstanceOf(PromiseChecker.Violation.class)
                .hasMessageStartingWith("P2");

        assertThat(listNewOperations()).isEmpty();
        assertThat(stream.events).isEmpty();
    }

    @Test
    void repairsOmittedEventInRequestedResnapshot() {
        putDocumentWithoutEvent();

        stream.getLeader().runOnLeader(nowNanos -> stream.getLeader().protocol.requestResnapshot(() -> {}, nowNanos));

        assertResnapshotsOnce(ReplicatorError.RESNAPSHOT_REQUESTED);
        assertThat(listNewOperations()).hasSize(2).allMatch(operation -> operation.endsWith(" 0"));
    }

    @Test
    void repairsOmittedEventInRescanThatScrubberRequestsAndRefusesAnotherMeanwhile() {
        putDocumentWithoutEvent();
        List<Boolean> results = new ArrayList<>();

        stream.getLeader().runOnLeader(nowNanos -> {
            results.add(stream.getLeader().protocol.requestRescan(ORDERS, null, "a row", () -> {}, nowNanos));
            results.add(stream.getLeader().protocol.requestRescan(ORDERS, null, "a row", () -> {}, nowNanos));
        });

        assertResnapshotsOnce(ReplicatorError.SCRUB_FOUND_DIFFERENCE);
        assertThat(results).containsExactly(true, false);
        assertThat(listNewOperations()).hasSize(2).allMatch(operation -> operation.endsWith(" 0"));
    }

    @Test
    void rescansCollectionIfBackgroundScanAfterRepairOfOneKeyFindsSecondDifference() {
        source.hasSilentChanges = false;
        loop.runFor(Duration.ofSeconds(2));
        ModelLeader leader = stream.getLeader();
        // The checker would reject the checkpoints before the second difference is found.
        leader.protocol.setCheckpointsPaused(true);
        putDocumentWithoutEvent();
        DocumentKey otherKey = DocumentKey.fromBsonValue(new BsonInt32(1));

        leader.runOnLeader(nowNanos -> leader.protocol.requestRescan(ORDERS, otherKey, "a row", () -> {}, nowNanos));
        simulation.runUntil(() -> stream.getProgress().resnapshotCount() > 0);
        leader.protocol.setCheckpointsPaused(false);

        assertResnapshotsOnce(ReplicatorError.KEY_REPAIR_STARTED, ReplicatorError.COLLECTION_REPLACED);
    }

    /** The limit of A2: until the second event arrives, the stream has received a history with one update. */
    @Test
    void publishesLaterImageOfDocumentAndReportsNothing() {
        // The barrier of a check would follow the second event.
        source.hasSilentChanges = false;
        loop.runFor(Duration.ofSeconds(2));
        source.holdsCursors = true;
        source.putDocument(ORDERS, 0, SECOND_OWNER, false);
        ModelSource.Commit firstUpdate = source.getLastCommit();
        long nonce = stream.requestCheckpoint();
        simulation.runUntil(() -> source.getLastCommit().isSentinelWrite);
        source.putDocument(ORDERS, 0, SECOND_OWNER, false);

        firstUpdate.dataEvent = source.getLastCommit().dataEvent;
        // Without this delay, the checker would report the second event's repeated version instead.
        source.getLastCommit().deliveryTime = Duration.ofMinutes(1);
        source.holdsCursors = false;

        assertThatThrownBy(() -> simulation.runUntil(() -> stream.checker.isAnswered(nonce)))
                .isInstanceOf(PromiseChecker.Violation.class)
                .hasMessageStartingWith("P1");
        assertThat(stream.events).isEmpty();
    }

    private void putDocumentWithoutEvent() {
        source.putDocument(ORDERS, 0, SECOND_OWNER, false);
        source.getLastCommit().dataEvent = null;
    }
}
