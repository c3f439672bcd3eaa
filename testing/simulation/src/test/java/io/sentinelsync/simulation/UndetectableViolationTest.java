package io.sentinelsync.simulation;

import io.sentinelsync.source.Chunk;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The source delivers exactly the events of another, valid history, so the stream publishes that history. */
class UndetectableViolationTest extends ScenarioTestBase {
    @Test
    @ExpectedToFail(
            value = "A query between a rename and its reversal returns what an empty range does.",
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

    @Test
    @ExpectedToFail(
            value = "No event shows that another was omitted (A4).",
            withExceptions = PromiseChecker.Violation.class)
    void answersAfterOmittedEvent() {
        source.putDocument(ORDERS, 0, SECOND_OWNER, false);
        source.getLastCommit().dataEvent = null;

        assertAnswerEqualsSource();
    }

    @Test
    @ExpectedToFail(
            value = "No event shows that its document is from a later write (A2).",
            withExceptions = PromiseChecker.Violation.class)
    void publishesNoDocumentFromAfterItsCheckpoint() {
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

        simulation.runUntil(() -> stream.checker.isAnswered(nonce));
    }
}
