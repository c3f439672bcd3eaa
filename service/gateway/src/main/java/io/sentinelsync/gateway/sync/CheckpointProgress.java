package io.sentinelsync.gateway.sync;

import static com.google.common.base.Preconditions.checkState;

/** The checkpoints that one session has announced and completed, and those that it still owes its client. */
final class CheckpointProgress {
    /**
     * Every other interruption leaves fewer operations to send, so a whole checkpoint completes even if writes arrive faster than
     * the client's link carries them (I16). The limit lets urgent rows pass while a bulk update is still arriving.
     */
    static final int MAX_INTERRUPTIONS_WITHOUT_REDUCTION = 64;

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
    private int interruptionsWithoutReduction;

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

    /** Counts an interruption of the announced checkpoint. Returns false if that checkpoint must be completed instead. */
    boolean tryInterrupt(boolean hasReducedBacklog) {
        if (interruptionsWithoutReduction == MAX_INTERRUPTIONS_WITHOUT_REDUCTION) {
            return false;
        }
        interruptionsWithoutReduction += hasReducedBacklog ? 0 : 1;
        return true;
    }

    void recordCompletion(long checkpointId, long nowNanos) {
        hasIncompleteCheckpoint = false;
        completedCheckpointId = checkpointId;
        completedAtNanos = nowNanos;
        interruptionsWithoutReduction = 0;
    }
}
