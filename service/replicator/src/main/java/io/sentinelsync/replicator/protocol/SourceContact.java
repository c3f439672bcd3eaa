package io.sentinelsync.replicator.protocol;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.sentinelsync.replicator.ReplicatorError;
import io.sentinelsync.replicator.log.Reason;
import org.jspecify.annotations.Nullable;

/** Decides whether a stream has lost contact with the source, and why. */
final class SourceContact {
    private final long stallTimeoutNanos;
    private final FailureStreak failures;
    private long progressAtNanos;
    private long eventAtNanos;
    private long failureAtNanos;

    SourceContact(long stallTimeoutNanos, long nowNanos) {
        this.stallTimeoutNanos = stallTimeoutNanos;
        failures = new FailureStreak(stallTimeoutNanos);
        progressAtNanos = nowNanos;
        eventAtNanos = nowNanos;
    }

    void recordEvent(long nowNanos) {
        eventAtNanos = nowNanos;
    }

    /** Returns whether the stream has waited for the stall timeout without an event of any kind. */
    boolean isSilent(long nowNanos) {
        return Math.min(getSilenceNanos(nowNanos), nowNanos - eventAtNanos) >= stallTimeoutNanos;
    }

    /** Records that the stream accepted a new sentinel event, or was not waiting for one. */
    void markProgress(long nowNanos) {
        progressAtNanos = nowNanos;
        failures.recordSuccess();
    }

    void recordFailure(Throwable failure, long nowNanos) {
        failures.recordFailure(failure, nowNanos);
        failureAtNanos = nowNanos;
    }

    /** Returns how long the stream has been waiting for a new sentinel event. */
    long getSilenceNanos(long nowNanos) {
        return nowNanos - progressAtNanos;
    }

    @Nullable
    Reason findStall(long nowNanos) {
        if (getSilenceNanos(nowNanos) < stallTimeoutNanos) {
            return failures.findStall(nowNanos);
        }
        Reason failure = failures.getLastReason();
        // A cursor that has delivered events for that long since the failure is reading a backlog.
        return failure != null && eventAtNanos - failureAtNanos < stallTimeoutNanos
                ? failure
                : Reason.of(ReplicatorError.BARRIER_TIMEOUT, """
                        No sentinel event has come through the change stream for waitSeconds=%d, so clients stay at the \
                        last checkpoint. Remedy: run `doctor`, and check that the source accepts writes and delivers change events. \
                        A backlog of writes, as after an outage, needs no action. If the source was \
                        rebuilt, run `cluster take-over`, which discards its old tokens and re-snapshots.\
                        """.formatted(
                                NANOSECONDS.toSeconds(getSilenceNanos(nowNanos))));
    }
}
