package io.sentinelsync.replicator.protocol;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.sentinelsync.replicator.ReplicatorError;
import io.sentinelsync.replicator.ReplicatorSettings;
import io.sentinelsync.replicator.log.Reason;
import io.sentinelsync.stream.StreamState;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Decides when a {@link StreamProtocol} appends its next log entry, and notices a log that commits nothing. */
final class EntryAppender {
    /** Storage lag is measured periodically, so this bounds how far a scan can exceed its limit before it pauses. */
    private static final long MAX_SCAN_BYTES_PER_TIMER = 64 << 20;

    private final Sequencer sequencer;
    private final PositionTracker position;
    private final SnapshotScanner scanner;
    private final CheckpointRecorder recorder;
    private final LogWriter log;

    private final Supplier<ResourceLimits> limits;
    private final CommitPacer pacer;
    private final long stallTimeoutNanos;
    private long logProgressNanos;
    private long appendedBytesSinceTimer;
    private boolean hasAppended;
    private long checkDurationNanos;

    EntryAppender(
            ReplicatorSettings settings,
            Sequencer sequencer,
            PositionTracker position,
            SnapshotScanner scanner,
            CheckpointRecorder recorder,
            LogWriter log,
            StreamEffects effects,
            Supplier<ResourceLimits> limits,
            long nowNanos) {
        this.sequencer = sequencer;
        this.position = position;
        this.scanner = scanner;
        this.recorder = recorder;
        this.log = log;

        this.limits = limits;
        pacer = new CommitPacer(settings, effects, nowNanos);
        stallTimeoutNanos = settings.stallTimeout().toNanos();
    }

    void markTimerFired() {
        pacer.markTimerFired();
        appendedBytesSinceTimer = 0;
    }

    void markOldestCommitted(long nowNanos) {
        log.markOldestCommitted();
        logProgressNanos = nowNanos;
    }

    boolean hasAppended() {
        return hasAppended;
    }

    long getTokenAgeNanos(long nowNanos) {
        return position.hasPosition() ? pacer.getTokenAgeNanos(nowNanos) : 0;
    }

    /** Chunks use only half of the append capacity, so that the cursor keeps up during a snapshot. */
    boolean hasCapacityForChunks() {
        return appendedBytesSinceTimer < MAX_SCAN_BYTES_PER_TIMER
                && 2 * log.getUncommittedBytes() <= limits.get().appendBytes();
    }

    /** Reports how long the last checkpoint has waited for its check. That time counts as part of the checkpoint interval. */
    void recordCheckDuration(long durationNanos) {
        checkDurationNanos = durationNanos;
    }

    /** Returns whether operations that no checkpoint covers have waited for the checkpoint interval. */
    boolean isCheckpointDue(long nowNanos) {
        return sequencer.hasDataAfterCheckpoint() && pacer.checkDataDue(nowNanos);
    }

    /**
     * Appends an entry for answers, checkpoint records, data or a keepalive. Returns whether one is due that needs a sentinel event first.
     * Data needs none while a checkpoint {@code isAwaitingCheck}.
     */
    boolean appendIfDue(boolean isAwaitingCheck, long nowNanos) {
        boolean hasData = sequencer.hasDataToPublish() || sequencer.hasDataAfterCheckpoint();
        boolean isDataDue = hasData && pacer.checkDataDue(nowNanos);
        boolean isKeepaliveDue = position.hasPosition() && pacer.isKeepaliveDue(nowNanos);
        boolean isEntryDue = sequencer.hasAnsweredRequests()
                || recorder.hasUnloggedRecords()
                || (isDataDue && sequencer.hasDataToPublish())
                || (isKeepaliveDue && pacer.isTokenWorthLogging(position.getTokenReceivedAtNanos()));
        if (isEntryDue && log.canAppendCheckpoint()) {
            appendEntry(nowNanos);
        }
        return !isEntryDue && ((isDataDue && !isAwaitingCheck) || isKeepaliveDue);
    }

    void appendIfFull(long nowNanos) {
        if (sequencer.getPendingBytes() > limits.get().getEntryBytes() || log.isEarlyEntryDue()) {
            appendEntry(nowNanos);
        }
    }

    void appendEntry(long nowNanos) {
        if (sequencer.hasDataToPublish()) {
            pacer.markDataPublished(nowNanos - checkDurationNanos);
        }
        if (position.hasPosition()) {
            pacer.markTokenLogged(position.getTokenReceivedAtNanos());
        }
        if (log.getUncommittedCount() == 0) {
            logProgressNanos = nowNanos;
        }
        hasAppended = true;
        scanner.logPlan();
        recorder.logRecords(log.getCommittedProgress().checkpointId());
        appendedBytesSinceTimer += sequencer.getPendingBytes();
        // Compression takes milliseconds, so only the large entries of a snapshot get it: no confirmation waits for
        // those.
        boolean isCompressed = sequencer.getState() != StreamState.STREAMING
                && 8 * sequencer.getPendingBytes() >= limits.get().getEntryBytes();
        log.appendEntry(position.getPosition(), isCompressed);
    }

    @Nullable
    Reason findStall(long nowNanos) {
        if (log.getUncommittedCount() > 0 && nowNanos - logProgressNanos >= stallTimeoutNanos) {
            return Reason.of(ReplicatorError.LOG_COMMIT_TIMEOUT, """
                    The stream's log has committed nothing for waitSeconds=%d, so clients stay at the last checkpoint. \
                    Remedy: check the disks and the network of the stream's members.\
                    """.formatted(
                            NANOSECONDS.toSeconds(nowNanos - logProgressNanos)));
        }
        return null;
    }
}
