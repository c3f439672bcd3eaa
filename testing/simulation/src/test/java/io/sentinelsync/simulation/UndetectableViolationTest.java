package io.sentinelsync.simulation;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The source delivers exactly the events of another, valid history, so the stream publishes that history. */
class UndetectableViolationTest extends ScenarioTestBase {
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
