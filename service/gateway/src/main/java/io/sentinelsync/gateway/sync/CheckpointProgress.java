package io.sentinelsync.gateway.sync;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.TimeUnit.SECONDS;

/** The checkpoints that one session has announced and completed, and those that it still owes its client. */
final class CheckpointProgress {
    /**
     * The total duration of interrupted transfers that leave no fewer operations to send. Beyond it a checkpoint is sent whole, so
     * one completes even if writes outpace the client's link (I16). The limit lets urgent rows pass while a bulk update is still
     * arriving. It is far below a token's lifetime, because a reconnect resets the total.
     */
    private static final long MAX_NANOS_WITHOUT_REDUCTION = SECONDS.toNanos(20);

    /** Keeps the one long transfer that has announced a bulk update from exhausting that total. */
    private static final long MAX_COUNTED_TRANSFER_NANOS = SECONDS.toNanos(5);

    private static final long UNKNOWN_CHECKPOINT_ID = Long.MAX_VALUE;

    /** No lower checkpoint may be announced (I7). */
    private long minimumCheckpointId;
    /** A checkpoint at least this high must be completed even if no bucket changes. */
    private long requiredCheckpointId;
    /** The highest answer to a checkpoint request of this user. */
    private long answeredCheckpointId;
    /**
     * A lower checkpoint is announced without a write checkpoint. A client that reports no bucket can hold a write checkpoint
     * of another service, which every ID here exceeds, so only a checkpoint from after its connect may confirm its edits (P3).
     * A marker continues that wait after a reconnect.
     */
    private long firstWriteCheckpointId;

    /** Whether the last announcement had no write checkpoint. A stream can commit the cutover request after its checkpoint. */
    private boolean lacksWriteCheckpoint;

    private boolean hasIncompleteCheckpoint;
    private long completedCheckpointId;
    private long completedAtNanos;

    /** Since the last whole checkpoint. */
    private long nanosWithoutReduction;

    /** Whether a transfer was interrupted since the last whole checkpoint. */
    private boolean wasInterrupted;

    CheckpointProgress(long nowNanos) {
        completedAtNanos = nowNanos;
    }

    long getMinimumCheckpointId() {
        return minimumCheckpointId;
    }

    void setMinimumCheckpointId(long checkpointId) {
        minimumCheckpointId = checkpointId;
    }

    long getCompletedCheckpointId() {
        return completedCheckpointId;
    }

    /** Returns the time of the last whole checkpoint, or of the connect. */
    long getCompletedAtNanos() {
        return completedAtNanos;
    }

    void requireCheckpoint(long checkpointId) {
        requiredCheckpointId = Math.max(requiredCheckpointId, checkpointId);
    }

    boolean requiresCheckpointAbove(long checkpointId) {
        return requiredCheckpointId > checkpointId;
    }

    /** Returns whether {@code checkpointId} must be sent even if it changes no bucket. */
    boolean isCheckpointRequired(long checkpointId) {
        return hasIncompleteCheckpoint
                || (lacksWriteCheckpoint && isWriteCheckpoint(checkpointId))
                || (requiredCheckpointId > completedCheckpointId && checkpointId > completedCheckpointId);
    }

    void recordAnswer(long checkpointId) {
        answeredCheckpointId = Math.max(answeredCheckpointId, checkpointId);
    }

    boolean hasAnswer() {
        return answeredCheckpointId != 0;
    }

    boolean isConfirmationDue() {
        return answeredCheckpointId > completedCheckpointId;
    }

    /** Withholds the write checkpoint until {@link #setFirstWriteCheckpointId}. */
    void withholdWriteCheckpoint() {
        firstWriteCheckpointId = UNKNOWN_CHECKPOINT_ID;
    }

    boolean isWriteCheckpointWithheld() {
        return firstWriteCheckpointId == UNKNOWN_CHECKPOINT_ID;
    }

    void setFirstWriteCheckpointId(long checkpointId) {
        firstWriteCheckpointId = checkpointId;
    }

    boolean isWriteCheckpoint(long checkpointId) {
        return checkpointId >= firstWriteCheckpointId;
    }

    void recordAnnouncement(long checkpointId) {
        checkState(
                checkpointId >= minimumCheckpointId,
                "checkpointId=%s is below minimumCheckpointId=%s",
                checkpointId,
                minimumCheckpointId);
        minimumCheckpointId = checkpointId;
        hasIncompleteCheckpoint = true;
        lacksWriteCheckpoint = !isWriteCheckpoint(checkpointId);
    }

    /** Returns whether the session has completed the last checkpoint that it announced. */
    boolean isLive() {
        return completedCheckpointId != 0 && !hasIncompleteCheckpoint;
    }

    boolean wasInterrupted() {
        return wasInterrupted;
    }

    /** Counts an interruption {@code transferNanos} after the announcement. Returns false if that checkpoint must be completed instead. */
    boolean tryInterrupt(boolean hasReducedBacklog, long transferNanos) {
        if (nanosWithoutReduction >= MAX_NANOS_WITHOUT_REDUCTION) {
            return false;
        }
        nanosWithoutReduction += hasReducedBacklog ? 0 : Math.min(transferNanos, MAX_COUNTED_TRANSFER_NANOS);
        wasInterrupted = true;
        return true;
    }

    void recordCompletion(long checkpointId, long nowNanos) {
        hasIncompleteCheckpoint = false;
        completedCheckpointId = checkpointId;
        completedAtNanos = nowNanos;
        nanosWithoutReduction = 0;
        wasInterrupted = false;
    }
}
