package io.sentinelsync.replicator.protocol;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.ingest.protocol.CursorSupervisor;
import io.sentinelsync.replicator.ReplicatorError;
import io.sentinelsync.replicator.index.IndexKeys;
import io.sentinelsync.replicator.log.Reason;
import io.sentinelsync.replicator.log.SuspectKey.Cause;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.stream.StreamState;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Starts, widens and restarts the snapshots of a {@link StreamProtocol}, when events were lost or the rules change, and
 * records each such transition in the stream's log.
 */
public final class SnapshotTransitions {
    private final ShardId shardId;
    private final Sequencer sequencer;
    private final SnapshotScanner scanner;
    private final PositionTracker position;
    private final CursorSupervisor cursor;
    private final BarrierScheduler barriers;
    private final LogWriter log;
    private final StreamEffects effects;
    private final EntryAppender entries;

    /** The collections for whose marks this leader has recorded an event. */
    private final Set<String> repairedCollections = new HashSet<>();

    private @Nullable RulesChange rulesChange;
    private long rulesBarrierIndex;

    /** The collections for whose scans {@link #rulesChange} waits, or null before its barrier has arrived. */
    private @Nullable Set<String> awaitedScans;

    /** The latest revision that this shard would no longer defer. */
    private int readyRevision;

    /** The latest revision that no shard of the stream would defer. It stays 0 in a stream with one shard. */
    private int commonReadyRevision;

    private boolean isSuperseded;

    SnapshotTransitions(
            ShardId shardId,
            Sequencer sequencer,
            SnapshotScanner scanner,
            PositionTracker position,
            CursorSupervisor cursor,
            BarrierScheduler barriers,
            LogWriter log,
            StreamEffects effects,
            EntryAppender entries) {
        this.shardId = shardId;
        this.sequencer = sequencer;
        this.scanner = scanner;
        this.position = position;
        this.cursor = cursor;
        this.barriers = barriers;
        this.log = log;
        this.effects = effects;
        this.entries = entries;
    }

    /** Returns the event for a snapshot after the first that starts because of {@code cause}. */
    public static Reason describeResnapshot(Reason cause) {
        return new Reason(
                cause.code(),
                cause.message()
                        + (cause.hasCode(ReplicatorError.RULES_CHANGED)
                                ? " Clients keep the last checkpoint until the scan completes."
                                : " The stream re-snapshots; clients keep the last checkpoint until it completes."));
    }

    /** Discards the position and scans every collection. */
    void restartSnapshot(Reason reason, long nowNanos) {
        discardPosition(reason, nowNanos);
        entries.appendEntry(nowNanos);
    }

    /** Starts a snapshot of {@code scope}, or adds it to the incomplete one. The position and other scans stay valid. */
    void rescanCollections(Collection<String> scope, Reason cause, long nowNanos) {
        boolean isStreaming = sequencer.getState() == StreamState.STREAMING;
        var reason = new Reason(cause.code(), "%s The scan covers collections=%s.".formatted(cause.message(), scope));
        scanner.getMonitor().postponeScans(scope);
        scanner.getStaged().observeReplacement(scope);
        boolean hasLostProgress = scanner.rescanCollections(scope, nowNanos);
        scanner.suspendBackgroundScans();
        // A run of updates without post-images is one cause, and takes one entry and one event.
        if (isStreaming || hasLostProgress) {
            log.recordOnCommit(beginResnapshot() ? describeResnapshot(reason) : reason);
            scanner.setReason(reason, isStreaming);
            entries.appendEntry(nowNanos);
        }
    }

    /** Reads the document at {@code indexKey} again. Returns false if the caller must rescan its collection instead. */
    boolean repairKey(Bytes indexKey, String cause) {
        boolean isMarked = scanner.getRepairer().markKey(indexKey, Cause.MARK);
        if (isMarked && repairedCollections.add(IndexKeys.decodeCollection(indexKey))) {
            log.recordOnCommit(Reason.of(
                    ReplicatorError.KEY_REPAIR_STARTED,
                    "The stream reads %s again, and reports no further documents of its collection. %s"
                            .formatted(IndexKeys.decodeDocumentKey(indexKey), cause)));
        }
        return isMarked;
    }

    /** Repairs a {@code difference} that the scrubber has found in the document with {@code key}, or in several if that is null. */
    void repairDifference(String collection, @Nullable DocumentKey key, String difference, long nowNanos) {
        String cause = "The scrubber found a change of the source that no event reported: %s.".formatted(difference);
        if (key != null && scanner.getRepairer().markKey(IndexKeys.encodeDocumentKey(collection, key), Cause.MARK)) {
            // One change without an event suggests others.
            scanner.verifyCollection(collection, nowNanos);
            log.recordOnCommit(
                    Reason.of(ReplicatorError.KEY_REPAIR_STARTED, cause + " The stream reads that document again."));
            entries.appendEntry(nowNanos);
        } else {
            rescanCollections(List.of(collection), Reason.of(ReplicatorError.SCRUB_FOUND_DIFFERENCE, cause), nowNanos);
        }
    }

    /**
     * Schedules {@code change} for a barrier that is requested now. The position is then recent, so the source can deliver
     * the events of an added collection from it even if no spool has recorded them.
     */
    void requestRulesChange(RulesChange change) {
        if (change.revision() > (rulesChange == null ? sequencer.getAppliedRevision() : rulesChange.revision())) {
            rulesChange = change;
            rulesBarrierIndex = barriers.requestBarrier();
            awaitedScans = null;
        }
    }

    /**
     * Logs the requested revision and its scope once its barrier has arrived, and leaves the scan to the next protocol
     * instance. No event, poll or chunk that was evaluated with the previous rules reaches that one. Call it only at a
     * sentinel event, because a position between two includes a digest of the events, which depends on the rules.
     */
    boolean changeRulesIfDue(long nowNanos) {
        RulesChange change = rulesChange;
        if (change == null || !barriers.isObserved(rulesBarrierIndex) || !admitChange(change)) {
            return false;
        }
        // Publishes the last checkpoint of the previous rules, so that its requests do not wait for the scan.
        entries.appendEntry(nowNanos);
        Set<String> incomplete = scanner.endStaging(change.includesSwitch());
        List<String> scope = scanner.listCollections().stream()
                .filter(change.scope().or(incomplete::contains))
                .toList();
        Reason reason = Reason.of(
                ReplicatorError.RULES_CHANGED,
                (change.stagedVersion() == 0
                                ? "The rules change in place to version=%d.".formatted(change.version())
                                : "The stream prepares to stage version=%d, whose own scan follows in the background."
                                        .formatted(change.stagedVersion()))
                        + " The scan covers collections=%s and any new ones.".formatted(scope));
        scanner.rescanCollections(scope, nowNanos);
        if (hasLostNothing()) {
            scanner.setReason(reason, sequencer.getState() == StreamState.STREAMING);
        }
        sequencer.beginSnapshot();
        sequencer.applyRules(change.revision());
        log.recordOnCommit(describeResnapshot(reason));
        log.addCommitAction(effects::restartLeader);
        entries.appendEntry(nowNanos);
        cursor.closeCursor(nowNanos);
        isSuperseded = true;
        return true;
    }

    int getReadyRevision() {
        return Math.max(readyRevision, sequencer.getAppliedRevision());
    }

    void observeCommonReadyRevision(int revision) {
        if (rulesChange != null && commonReadyRevision < rulesChange.revision() && revision >= rulesChange.revision()) {
            rulesBarrierIndex = barriers.requestBarrier();
        }
        commonReadyRevision = revision;
    }

    /** No checkpoint is common while shards have different revisions, so a shard also waits while another would defer the change. */
    private boolean admitChange(RulesChange change) {
        if (readyRevision < change.revision() && !isDeferred(change)) {
            readyRevision = change.revision();
        }
        return (shardId.getCount() == 1 ? readyRevision : commonReadyRevision) >= change.revision();
    }

    /**
     * A snapshot ends only when no range is pending, so it would stop all checkpoints for the rest of a background scan. The
     * change therefore waits for the scans outside its scope, but for none that starts while it waits.
     */
    private boolean isDeferred(RulesChange change) {
        Set<String> scans = scanner.listPendingCollections();
        scans.removeIf(change.scope());
        if (awaitedScans != null) {
            scans.retainAll(awaitedScans);
        }
        awaitedScans = scans;
        return sequencer.getState() == StreamState.STREAMING && !scans.isEmpty();
    }

    /** Returns whether the log names later rules than those with which this instance's events and chunks are evaluated. */
    boolean isSuperseded() {
        return isSuperseded;
    }

    /** Scans everything with {@code revision}. The metadata has dropped the logged one, so no scope can be computed. */
    void replaceUnknownRules(int revision, long nowNanos) {
        discardPosition(
                Reason.of(
                        ReplicatorError.RULES_CHANGE_LOST,
                        "The log has lost a change of the rules that had been published."),
                nowNanos);
        sequencer.applyRules(revision);
        entries.appendEntry(nowNanos);
    }

    private void discardPosition(Reason reason, long nowNanos) {
        log.recordOnCommit(
                beginResnapshot()
                        ? describeResnapshot(reason)
                        : new Reason(reason.code(), reason.message() + " The incomplete snapshot starts again."));
        cursor.closeCursor(nowNanos);
        position.discardPosition();
        scanner.restartSnapshot(reason, nowNanos);
    }

    /** Stops publishing, and returns whether that counts as a further re-snapshot. The caller then sets the reason. */
    private boolean beginResnapshot() {
        boolean isNew = hasLostNothing();
        if (isNew) {
            sequencer.countResnapshot();
        }
        sequencer.beginSnapshot();
        return isNew;
    }

    /** Returns whether the stream is streaming, or scans only because of new rules. */
    boolean hasLostNothing() {
        return sequencer.getState() == StreamState.STREAMING
                || scanner.getReason().hasCode(ReplicatorError.RULES_CHANGED);
    }
}
