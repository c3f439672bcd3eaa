package io.sentinelsync.simulation;

import io.sentinelsync.core.ErrorCode;
import io.sentinelsync.replicator.ReplicatorError;
import org.junit.jupiter.api.Test;

/** The same interleavings with the stream on spools. */
class SpooledInterleavingTest extends InterleavingTest {
    SpooledInterleavingTest(long seed) {
        super(seed);
        simulation.startSpools();
    }

    /** The stream first reads the undone history to its end, from the spools. */
    @Override
    ErrorCode getCauseAfterRestore() {
        return ReplicatorError.RESUME_MISMATCH;
    }

    /** A new leader opens no cursor on the source, so the readers must reopen theirs for the source to skip anything. */
    @Test
    @Override
    void resnapshotsWhenAcceptedTokenSkipsExpectedSentinel() {
        source.closeCursors();

        super.resnapshotsWhenAcceptedTokenSkipsExpectedSentinel();
    }
}
