package io.sentinelsync.replicator.service;

import static io.sentinelsync.replicator.service.SiblingStallGuard.MAX_RETENTION_NANOS;
import static io.sentinelsync.replicator.service.SiblingStallGuard.PROBE_INTERVAL_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.replicator.service.SiblingMonitor.Sibling;
import io.sentinelsync.stream.LogPosition;
import io.sentinelsync.stream.StreamHead;
import io.sentinelsync.stream.StreamState;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SiblingStallGuardTest {
    private static final long PERIOD_NANOS = 250_000_000;
    private static final long OWN_CHECKPOINT_ID = 50;

    private Sibling sibling = createSibling(true, 20);
    private StreamState state = StreamState.STREAMING;
    private long retainedId = 20;
    private long nowNanos;
    private int probeCount;
    private final SiblingStallGuard guard = new SiblingStallGuard(() -> {
        probeCount++;
        return CompletableFuture.completedFuture(List.of(sibling));
    });

    @Test
    void pausesOnlyDuringALongStall() {
        assertThat(pollFor(MAX_RETENTION_NANOS)).isFalse();
        assertThat(probeCount).isZero();
        assertThat(pollFor(PROBE_INTERVAL_NANOS)).isTrue();

        sibling = createSibling(false, 20);

        assertThat(pollFor(2 * PROBE_INTERVAL_NANOS)).isFalse();
    }

    @Test
    void continuesAtOnceWhenACheckpointBecomesCommon() {
        assertThat(pollFor(2 * MAX_RETENTION_NANOS)).isTrue();

        retainedId++;

        assertThat(pollFor(PERIOD_NANOS)).isFalse();
    }

    @Test
    void continuesIfTheStalledShardIsNotBehind() {
        sibling = createSibling(true, OWN_CHECKPOINT_ID);

        assertThat(pollFor(2 * MAX_RETENTION_NANOS)).isFalse();
    }

    @Test
    void continuesDuringItsOwnSnapshot() {
        state = StreamState.RESNAPSHOTTING;

        assertThat(pollFor(2 * MAX_RETENTION_NANOS)).isFalse();
    }

    private static Sibling createSibling(boolean isStalled, long checkpointId) {
        return new Sibling(true, !isStalled, false, isStalled, checkpointId);
    }

    /** Returns the last result. */
    private boolean pollFor(long durationNanos) {
        var head = new StreamHead(LogPosition.START, OWN_CHECKPOINT_ID, OWN_CHECKPOINT_ID, 0, state);
        boolean isPaused = false;
        for (long endNanos = nowNanos + durationNanos; nowNanos < endNanos; nowNanos += PERIOD_NANOS) {
            isPaused = guard.pollPause(head, retainedId, nowNanos);
        }
        return isPaused;
    }
}
