package io.sentinelsync.replicator.protocol;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.ingest.protocol.CursorSupervisor;
import io.sentinelsync.ingest.spool.SpoolError;
import io.sentinelsync.replicator.ReplicatorError;
import io.sentinelsync.replicator.ReplicatorSettings;
import io.sentinelsync.replicator.index.IndexOverlay;
import io.sentinelsync.replicator.index.IndexReader;
import io.sentinelsync.replicator.log.AppliedState;
import io.sentinelsync.replicator.log.Reason;
import io.sentinelsync.replicator.log.StreamProgress;
import io.sentinelsync.sentinel.CheckpointIds;
import io.sentinelsync.sentinel.SentinelClassifier;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.SentinelEpoch;
import io.sentinelsync.sentinel.SentinelId;
import io.sentinelsync.sentinel.SentinelVerdict;
import io.sentinelsync.sentinel.StreamFence;
import io.sentinelsync.source.CatalogCheck;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import io.sentinelsync.stream.StreamState;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The leader of one stream for one term. Each method takes an input and the monotonic time, and asks {@link
 * StreamEffects} for the I/O that follows. Time drives only pacing and retries (I2). Not thread-safe.
 *
 * <p>Logged transitions: SNAPSHOTTING or RESNAPSHOTTING to STREAMING, at the first sentinel event at which the scans are
 * complete; STREAMING to RESNAPSHOTTING, when events may have been missed (I10) or the rules change; any state to RETIRED, on request.
 */
public final class StreamProtocol {
    /** The period at which the caller invokes {@link #onTimer}. */
    public static final Duration TIMER_PERIOD = Duration.ofMillis(100);

    public static final Reason RETIREMENT =
            Reason.of(ReplicatorError.STREAM_RETIRED, "The stream is sealed and publishes no more checkpoints.");

    private final ShardId shardId;
    private final StreamEffects effects;
    private final IndexOverlay index;
    private final Sequencer sequencer;
    private final LogWriter log;
    private final PositionTracker position;
    private final CursorSupervisor cursor;
    private final SourceContact contact;
    private final BarrierScheduler barriers;
    private final FenceTracker fences;
    private final CheckpointRecorder recorder;
    private final CheckpointGate checkpoints;
    private final DataLossGate dataLossGate;
    private final PauseMarker pauseMarker;
    private final EntryAppender entries;
    private final SnapshotScanner scanner;
    private final CatalogMonitor monitor;
    private final SnapshotTransitions snapshots;
    private final RevisionLayout layout;
    private final StagedScanner staged;
    private final KeyRepairer repairer;
    private final UnservedWork unservedWork;
    private final SentinelValidator validator;
    private ResourceLimits limits;
    private long checkpointLowerBound;
    private long ruleSetCounter;
    private long currentEpoch;
    private boolean hasEpochChanged;

    /** The checkpoint counter of this leader's first barrier, or 0 until that has arrived. */
    private long firstBarrierCounter;

    private boolean hasPublishedOwnBarrier;
    private @Nullable Reason suspension;
    private boolean areScansPaused;
    private boolean areChangesPaused;
    private boolean areCheckpointsPaused;

    /** {@code applied} and {@code appliedIndex} must include every entry of earlier leaders. */
    public StreamProtocol(
            ShardId shardId,
            String ruleSet,
            ReplicatorSettings settings,
            ResourceLimits limits,
            AppliedState applied,
            IndexReader appliedIndex,
            RandomGenerator random,
            StreamEffects effects,
            long nowNanos) {
        this.shardId = shardId;
        this.effects = effects;
        this.limits = limits;
        long stallTimeoutNanos = settings.stallTimeout().toNanos();
        index = new IndexOverlay(appliedIndex);
        layout = effects.getRevisionLayout();
        sequencer = new Sequencer(
                shardId,
                ruleSet,
                applied.progress(),
                index,
                layout::servesBucket,
                effects::recordAnswer,
                effects::repeatRequest);
        log = new LogWriter(applied, sequencer, index, effects);
        position = new PositionTracker(applied.progress().position(), nowNanos);
        cursor = new CursorSupervisor(
                cursorId -> effects.openCursor(cursorId, position.beginCursor()),
                effects::closeCursor,
                stallTimeoutNanos,
                nowNanos);
        contact = new SourceContact(stallTimeoutNanos, nowNanos);
        barriers = new BarrierScheduler(shardId, random, effects);
        fences = new FenceTracker(shardId, barriers);
        recorder = new CheckpointRecorder(shardId, ruleSet, sequencer, appliedIndex, effects);
        dataLossGate = new DataLossGate(sequencer);
        pauseMarker = new PauseMarker(sequencer, appliedIndex, effects);
        scanner = new SnapshotScanner(settings, shardId.getCount(), appliedIndex, index, sequencer, barriers, effects);
        monitor = scanner.getMonitor();
        repairer = scanner.getRepairer();
        checkpoints = new CheckpointGate(
                sequencer,
                recorder,
                repairer.getCounters(),
                settings.keepaliveInterval().toNanos(),
                nowNanos);
        entries = new EntryAppender(
                settings, sequencer, position, scanner, recorder, log, effects, () -> this.limits, nowNanos);
        snapshots =
                new SnapshotTransitions(shardId, sequencer, scanner, position, cursor, barriers, log, effects, entries);
        validator = new SentinelValidator(effects);
        staged = scanner.getStaged();
        unservedWork = new UnservedWork(scanner, sequencer, log, entries);
    }

    public void onTimer(long nowNanos) {
        entries.markTimerFired();
        advanceState(nowNanos);
    }

    public void onCursorOpened(long cursorId, long nowNanos) {
        if (cursor.isCurrent(cursorId)) {
            cursor.markOpen(nowNanos);
            scanner.discardReads(nowNanos);
            barriers.issueBarrier(getHighestKnownCounter(), nowNanos);
        }
    }

    /** Reports that the source skipped writes which the stream does not read, so the cursor is not silent. */
    public void onCursorAdvanced(long cursorId, long nowNanos) {
        if (cursor.isCurrent(cursorId)) {
            cursor.markActive(nowNanos);
        }
    }

    /** Unlike the other methods, this one is thread-safe. */
    public IndexOverlay.Prefetch openPrefetch() {
        return index.openPrefetch();
    }

    /** Handles {@code events}, for whose documents {@code prefetch} has read the index. */
    public void onEvents(long cursorId, List<StreamEvent> events, IndexOverlay.Prefetch prefetch, long nowNanos) {
        index.setPrefetch(prefetch);
        for (StreamEvent event : events) {
            if (!cursor.isCurrent(cursorId)) {
                break;
            }
            cursor.markActive(nowNanos);
            contact.recordEvent(nowNanos);
            if (event instanceof EvaluatedDocument document) {
                handleDocument(document, nowNanos);
            } else if (event instanceof StreamEvent.Sentinel sentinel) {
                handleSentinel(sentinel, nowNanos);
            } else if (event instanceof StreamEvent.Discontinuity discontinuity) {
                handleDiscontinuity(discontinuity, null, nowNanos);
            } else if (event instanceof StreamEvent.KeyMark mark) {
                handleDiscontinuity(mark.discontinuity(), mark.indexKey(), nowNanos);
            } else if (event instanceof StreamEvent.PossibleDelete delete) {
                if (!staged.applyPossibleDelete(delete)) {
                    monitor.observePossibleDelete(delete, repairer);
                }
                rescanReplacedCollections(nowNanos);
            } else {
                scanner.discardReads(nowNanos);
            }
        }
        index.setPrefetch(null);
        advanceState(nowNanos);
    }

    public void onCursorFailed(long cursorId, Throwable failure, long nowNanos) {
        if (!cursor.isCurrent(cursorId)) {
            return;
        }
        if (ServiceException.hasCode(failure, SpoolError.CURSOR_REROUTED)) {
            cursor.closeCursor(nowNanos);
        } else if (SourceException.hasKind(failure, SourceException.Kind.POSITION_LOST)) {
            rejectCursor((SourceException) failure, nowNanos);
        } else {
            recordCursorFailure(failure, nowNanos);
        }
        advanceState(nowNanos);
    }

    public void onPollCompleted(long pollId, CollectionPoll poll, long nowNanos) {
        scanner.completePoll(pollId, poll, limits, nowNanos);
        advanceState(nowNanos);
    }

    public void onPollFailed(long pollId, Throwable failure, long nowNanos) {
        monitor.failPoll(pollId, failure, nowNanos);
        closeCursorIfSharded(failure, nowNanos);
    }

    public void onStagedPollCompleted(long pollId, CollectionPoll poll, long nowNanos) {
        staged.completePoll(pollId, poll, nowNanos);
        advanceState(nowNanos);
    }

    public void onStagedPollFailed(long pollId, Throwable failure, long nowNanos) {
        staged.failPoll(pollId, failure, nowNanos);
    }

    public void onCheckCompleted(long checkId, CatalogCheck reply, long nowNanos) {
        monitor.completeCheck(checkId, reply, nowNanos);
        advanceState(nowNanos);
    }

    public void onCheckFailed(long checkId, Throwable failure, long nowNanos) {
        monitor.failCheck(checkId, failure, nowNanos);
        closeCursorIfSharded(failure, nowNanos);
    }

    private void closeCursorIfSharded(Throwable failure, long nowNanos) {
        if (ServiceException.hasCode(failure, SourceError.SOURCE_SHARDED)
                || ServiceException.hasCode(failure, SourceError.SOURCE_SHARD_COUNT_UNKNOWN)) {
            // The open cursor no longer orders writes before the sentinel, so its checkpoints could be early.
            recordCursorFailure(failure, nowNanos);
        }
    }

    public void onProbeCompleted(KeyProbe.Result result, long nowNanos) {
        scanner.completeProbe(result);
        advanceState(nowNanos);
    }

    public void onProbeFailed(Throwable failure) {
        monitor.failProbe(failure);
    }

    /** {@code digest} is null if the worker has read nothing for the request. */
    public void onChunkRead(long scanId, @Nullable ChunkDigest digest, long nowNanos) {
        scanner.completeRead(scanId, digest, nowNanos);
        advanceState(nowNanos);
    }

    public void onChunkCompared(long scanId, ChunkComparison.Page page, long nowNanos) {
        scanner.completeComparison(scanId, page);
        advanceState(nowNanos);
    }

    /** Reports the failure of a read or a comparison. */
    public void onChunkFailed(long scanId, Throwable failure, long nowNanos) {
        scanner.failScan(scanId, failure, nowNanos);
    }

    /** Reports that the oldest uncommitted entry was accepted and is part of the applied index. */
    public void onEntryCommitted(long nowNanos) {
        entries.markOldestCommitted(nowNanos);
        advanceState(nowNanos);
    }

    /** Starts a re-snapshot, or restarts the incomplete snapshot, and runs {@code onCommitted} once that is logged. */
    public void requestResnapshot(Runnable onCommitted, long nowNanos) {
        checkState(!isRetired(), "A retired stream cannot re-snapshot.");
        log.addCommitAction(onCommitted);
        snapshots.restartSnapshot(
                Reason.of(ReplicatorError.RESNAPSHOT_REQUESTED, "An operator requested a re-snapshot."), nowNanos);
        advanceState(nowNanos);
    }

    /**
     * Repairs the document of {@code collection} with {@code key}, or re-snapshots the collection if that is null. Runs {@code onCommitted}
     * once that is logged. Returns false if the stream is already scanning.
     */
    public boolean requestRescan(
            String collection, @Nullable DocumentKey key, String difference, Runnable onCommitted, long nowNanos) {
        if (sequencer.getState() != StreamState.STREAMING) {
            return false;
        }
        log.addCommitAction(onCommitted);
        snapshots.repairDifference(collection, key, difference, nowNanos);
        advanceState(nowNanos);
        return true;
    }

    /** Ends the wait for the reload of dropped collections, and runs {@code onCommitted} once that is logged. Returns false if the stream is not waiting. */
    public boolean endReloadWait(Runnable onCommitted, long nowNanos) {
        if (isRetired() || snapshots.isSuperseded()) {
            return false;
        }
        boolean wasStagingWaiting = staged.endReloadWait();
        if (!monitor.endReloadWait(nowNanos) && !wasStagingWaiting) {
            return false;
        }
        log.addCommitAction(onCommitted);
        entries.appendEntry(nowNanos);
        advanceState(nowNanos);
        return true;
    }

    /** Returns why the stream postpones the scan of dropped collections, or null. */
    public @Nullable Reason findReloadWait() {
        return monitor.findReloadWait();
    }

    /** Changes the rules in place, unless {@code change} is already requested or logged. */
    public void requestRulesChange(RulesChange change) {
        snapshots.requestRulesChange(change);
    }

    /** Returns the latest revision of the rules that this shard has applied, or would apply without waiting for a scan. */
    public int getReadyRevision() {
        return snapshots.getReadyRevision();
    }

    /** Reports the lowest {@link #getReadyRevision} of the stream's shards. With several shards, a change of rules waits for it. */
    public void observeCommonReadyRevision(int revision) {
        snapshots.observeCommonReadyRevision(revision);
    }

    /** Lets this shard delete the records of the checkpoints below {@code checkpointId}. */
    public void observeRetainedCheckpoint(long checkpointId) {
        recorder.observeRetainedCheckpoint(checkpointId);
        monitor.observeRetainedCheckpoint(checkpointId);
    }

    /** Must be the first call if the caller's rules have another {@code revision} than the one that the log names. */
    public void replaceUnknownRules(int revision, long nowNanos) {
        if (!isRetired()) {
            snapshots.replaceUnknownRules(revision, nowNanos);
        }
    }

    /** Appends the last entry of the log and stops reading the source. */
    public void sealStream(long nowNanos) {
        if (!isRetired()) {
            cursor.closeCursor(nowNanos);
            sequencer.retireStream();
            log.recordOnCommit(RETIREMENT);
            entries.appendEntry(nowNanos);
        }
    }

    /**
     * Reports checkpoints of other streams of the rule set. A barrier that is issued afterwards and is not above them
     * reveals a restore from backup that this stream's own position preceded.
     *
     * @param lowerBound the final checkpoint of the last retired stream; only higher ones are published
     * @param otherCheckpointId a checkpoint that another stream has published, or 0
     */
    public void observeRuleSet(long lowerBound, long otherCheckpointId) {
        checkpointLowerBound = Math.max(checkpointLowerBound, lowerBound);
        long counter = CheckpointIds.toCounter(Math.max(lowerBound, otherCheckpointId));
        if (counter > ruleSetCounter && counter > sequencer.getHighestCounter()) {
            barriers.requestBarrier();
        }
        ruleSetCounter = Math.max(ruleSetCounter, counter);
    }

    /** Reports the sentinel's epoch in the metadata. A position in an earlier one always ends in a re-snapshot. */
    public void observeEpoch(long epoch) {
        hasEpochChanged |= epoch != currentEpoch;
        currentEpoch = epoch;
    }

    /** Stops reading the source for {@code reason}, or continues from the position if it is null. */
    public void setSuspension(@Nullable Reason reason) {
        suspension = reason;
    }

    /** Reports that an operator has paused the stream, for which the caller must keep a suspension set. See {@link PauseMarker}. */
    public void observePause(long nowNanos) {
        checkState(suspension != null, "A paused stream needs a suspension.");
        if (!isRetired() && !snapshots.isSuperseded()) {
            cursor.closeCursor(nowNanos);
            if (pauseMarker.setMarker()) {
                entries.appendEntry(nowNanos);
            }
        }
    }

    public void setLimits(ResourceLimits newLimits) {
        limits = newLimits;
    }

    /** Stops reading and merging chunks while the readers of the log are too far behind. */
    public void setScansPaused(boolean isPaused) {
        areScansPaused = isPaused;
    }

    /** Stops fetches of events, with the cursor kept open, while storage is too far behind. */
    public void setChangesPaused(boolean isPaused) {
        areChangesPaused = isPaused;
    }

    /** Applies events without publishing them while the lower bound of {@link #observeRuleSet} is not known yet. */
    public void setCheckpointsPaused(boolean isPaused) {
        if (areCheckpointsPaused && !isPaused) {
            barriers.requestBarrier();
        }
        areCheckpointsPaused = isPaused;
    }

    /** Returns false while the caller must stop fetching events, because too much is uncommitted or changes are paused. */
    public boolean hasAppendCapacity() {
        return !areChangesPaused && !exceedsAppendLimit();
    }

    /** Returns whether the uncommitted entries fill the stream's share of the node's memory. */
    public boolean exceedsAppendLimit() {
        return log.getUncommittedBytes() >= limits.appendBytes();
    }

    /** Returns whether a page of {@code comparison} can exceed the stream's share of the node's memory. */
    public boolean isOversized(ChunkComparison comparison) {
        return comparison.getDigest().rowBytes() > limits.scanBytes();
    }

    /** Returns whether a page of the scan is being fetched or waits for its merge. */
    public boolean hasUnmergedPage(long scanId) {
        return scanner.hasUnmergedPage(scanId);
    }

    /** Returns whether the stream merges no page until further notice. */
    public boolean areMergesPaused() {
        return suspension != null || areScansPaused;
    }

    /** Returns the state after the last entry that has committed and whose events are recorded. */
    public StreamProgress getCommittedProgress() {
        return log.getCommittedProgress();
    }

    /** Returns the fence that the caller must lift in the metadata before the stream can publish. */
    public @Nullable StreamFence getFenceToLift() {
        return fences.getFenceToLift();
    }

    /** Returns whether a barrier of this leader has returned, with a counter that shows no damage. */
    public boolean hasObservedOwnBarrier() {
        return barriers.isObserved(1);
    }

    /** Returns whether the stream has caught up, and would publish unless {@link #setCheckpointsPaused} or a fence prevents it. */
    public boolean canPublish(long nowNanos) {
        return hasObservedOwnBarrier()
                && findStall(nowNanos) == null
                && !pauseMarker.isSet()
                && scanner.allowsCheckpoint(nowNanos)
                && dataLossGate.getDueCheck() == null;
    }

    public DataLossGate getDataLossGate() {
        return dataLossGate;
    }

    /** Returns whether a snapshot is in progress that has another cause than new rules. */
    public boolean isRepairingLoss() {
        return !snapshots.hasLostNothing();
    }

    public boolean isRetired() {
        return sequencer.getState() == StreamState.RETIRED;
    }

    public StreamHealth getHealth(long nowNanos) {
        if (isRetired()) {
            return StreamHealth.INITIAL;
        }
        long silenceNanos = contact.getSilenceNanos(nowNanos);
        return new StreamHealth(
                findStall(nowNanos),
                Math.max(barriers.getLagNanos(nowNanos), silenceNanos),
                entries.getTokenAgeNanos(nowNanos),
                silenceNanos,
                sequencer.getHighestCounter());
    }

    private void handleDocument(EvaluatedDocument document, long nowNanos) {
        switch (position.observeChange(document.contentHash(), document.computeCursorIndependentHash())) {
            case APPLY -> {
                repairer.observeChange(document);
                if (!staged.applyChange(document)) {
                    monitor.applyChange(document, repairer);
                }
                rescanReplacedCollections(nowNanos);
                entries.appendIfFull(nowNanos);
            }
            case RESNAPSHOT -> handleMismatch(nowNanos);
            case DISCARD -> {}
        }
    }

    private void handleDiscontinuity(StreamEvent.Discontinuity event, @Nullable Bytes markedKey, long nowNanos) {
        var cause = new ServiceException(ReplicatorError.CHANGE_STREAM_INVALIDATED, event.reason());
        SentinelId last = position.getLastSentinel();
        if (event.removesSentinel() && last != null) {
            // A restore can bring back the same counter before any bump, and only a repair checks for lost data.
            validator.reportDamage(new SentinelVerdict.Damaged(last.epoch(), event.reason()));
        }
        if (event.collections().isEmpty()) {
            handleLostPosition(cause, nowNanos);
            return;
        }
        long hash = event.computeHash();
        switch (position.observeChange(hash, hash)) {
            case APPLY -> {
                if (event.collections().stream().anyMatch(layout::isStagedOnly)
                        && event.collections().stream().noneMatch(layout::servesCollection)) {
                    sequencer.countChange();
                    staged.observeReplacement(event.collections());
                    if (event.isDrop()) {
                        staged.observeDrop(event.collections().get(0));
                    }
                } else if (markedKey != null && snapshots.repairKey(markedKey, event.reason())) {
                    sequencer.countChange();
                    entries.appendIfFull(nowNanos);
                } else {
                    snapshots.rescanCollections(event.collections(), Reason.fromFailure(cause), nowNanos);
                    monitor.observeDiscontinuity(event, nowNanos);
                }
                if (monitor.isRename(event)) {
                    staged.observeRename(event.collections().get(1));
                }
            }
            case RESNAPSHOT -> handleMismatch(nowNanos);
            case DISCARD -> {}
        }
    }

    private void handleSentinel(StreamEvent.Sentinel event, long nowNanos) {
        Optional<ServiceException> unsupported = SentinelClassifier.findUnsupportedVersion(
                position.getLastSentinel(), event.content(), event.knownEpoch());
        if (unsupported.isPresent()) {
            recordCursorFailure(unsupported.get(), nowNanos);
            return;
        }
        boolean isOwnBarrier = barriers.isCarriedBy(event.content());
        switch (position.observeSentinel(event, isOwnBarrier, nowNanos)) {
            case APPLY -> {
                SentinelId previous = position.getLastSentinel();
                Reason problem = validator.findProblem(
                        previous,
                        event,
                        sequencer.getHighestCounter(),
                        isOwnBarrier ? barriers.getCounterAtIssue() : 0);
                if (problem == null) {
                    applySentinel(event, (SentinelDocument) event.content(), isOwnBarrier, nowNanos);
                } else if (previous != null) {
                    snapshots.restartSnapshot(problem, nowNanos);
                }
            }
            case RESNAPSHOT -> handleMismatch(nowNanos);
            case DISCARD -> {}
        }
    }

    private void applySentinel(
            StreamEvent.Sentinel event, SentinelDocument sentinel, boolean isOwnBarrier, long nowNanos) {
        markProgress(nowNanos);
        position.advancePosition(event.token(), sentinel.getId(), nowNanos);
        sequencer.observeSentinel(sentinel);
        if (isOwnBarrier) {
            barriers.markObserved(nowNanos);
            if (pauseMarker.observeOwnBarrier()) {
                checkpoints.requireCheckpoint(nowNanos);
            }
            if (firstBarrierCounter == 0) {
                firstBarrierCounter = sentinel.getCheckpointCounter();
                checkpoints.requireCheckpoint(nowNanos);
            }
        }
        scanner.observeSentinel(sentinel, nowNanos);
        if (!position.hasPosition()) {
            return;
        }
        boolean isStreaming = sequencer.getState() == StreamState.STREAMING;
        long counter = sentinel.getCheckpointCounter();
        boolean isCandidate = recorder.observeSentinel(sentinel);
        if (isCandidate && needsCheckpoint(nowNanos)) {
            checkpoints.requireCheckpoint(nowNanos);
        }
        if (isCandidate
                && allowsCheckpoint(nowNanos)
                && admitCheckpoint(event.knownEpoch(), counter, nowNanos)
                && sequencer.admitCheckpoint(checkpointLowerBound)) {
            monitor.skipCheckIfUnneeded();
            checkpoints.proposeCheckpoint(
                    sentinel,
                    FenceTracker.findPassedGeneration(
                            event.knownEpoch().findFence(shardId).orElse(null),
                            counter,
                            sequencer.getLoggedCheckpointId()),
                    nowNanos);
        }
        publishCheckpoint(nowNanos);
        if (!entries.hasAppended() && !isStreaming) {
            // The hash chain rejects a deposed leader only after an entry of its successor. A scan that finds no
            // difference
            // appends none, so the deposed leader's next keepalive would end this leader instead.
            entries.appendEntry(nowNanos);
        }
        if (snapshots.changeRulesIfDue(nowNanos)) {
            return;
        }
        mergeChunks(nowNanos);
        startReads(sentinel, nowNanos);
    }

    private boolean allowsCheckpoint(long nowNanos) {
        return !areCheckpointsPaused && !pauseMarker.isSet() && scanner.allowsCheckpoint(nowNanos);
    }

    /** Returns whether the candidate that was just observed starts a check. A check's own barrier does not, because that check is still awaited. */
    private boolean needsCheckpoint(long nowNanos) {
        // A shard cannot know whether another one has data or answers at the candidate.
        return shardId.getCount() > 1
                || sequencer.hasOwnRequests()
                || (!checkpoints.isAwaitingCheck() && (isCheckpointUrgent() || entries.isCheckpointDue(nowNanos)));
    }

    private boolean isCheckpointUrgent() {
        return isAtOrBelowLowerBound() || (sequencer.getState() != StreamState.STREAMING && monitor.isComplete());
    }

    /** Publishes the proposed checkpoints, except those that still wait for a check. */
    private void publishCheckpoint(long nowNanos) {
        if (checkpoints.hasProposals() && !allowsCheckpoint(nowNanos)) {
            checkpoints.withdrawProposals();
        }
        boolean isStreaming = sequencer.getState() == StreamState.STREAMING;
        if (!checkpoints.publishProposals(checkpointLowerBound)) {
            return;
        }
        repairer.observeCheckpoint();
        entries.recordCheckDuration(nowNanos - checkpoints.getPublishedEventNanos());
        boolean isFirstOfTerm = !hasPublishedOwnBarrier
                && firstBarrierCounter > 0
                && checkpoints.getPublishedCounter() >= firstBarrierCounter;
        if (isFirstOfTerm) {
            hasPublishedOwnBarrier = true;
            log.addCommitAction(effects::confirmRecovery);
        }
        if (!isStreaming) {
            log.recordOnCommit(scanner.describeCompletion());
            scanner.resumeBackgroundScans();
        }
        if (isFirstOfTerm || !isStreaming || isAtOrBelowLowerBound()) {
            entries.appendEntry(nowNanos);
        }
    }

    /** Asks both gates, so that one check for lost data serves the publication and the lift of the fence. */
    private boolean admitCheckpoint(SentinelEpoch known, long counter, long nowNanos) {
        boolean isChecked =
                dataLossGate.admitCheckpoint(known.findFence(shardId).orElse(null));
        boolean isAdmitted = fences.admitCheckpoint(known, counter, nowNanos);
        checkpoints.observeListing(monitor.observeLift(fences.getLiftedGeneration(), nowNanos));
        return isAdmitted && isChecked;
    }

    private void startReads(SentinelDocument sentinel, long nowNanos) {
        if (repairer.getChunks().canStartRead(nowNanos)) {
            repairer.getChunks().startReads(sentinel.getId(), limits, ChunkRequest.Priority.IMMEDIATE, false);
        }
        boolean isUrgent = sequencer.getState() == StreamState.RESNAPSHOTTING;
        if (!areScansPaused && scanner.canStartRead(nowNanos)) {
            scanner.startReads(sentinel.getId(), limits, isUrgent);
        }
        if (!areScansPaused) {
            unservedWork.observeSentinel(sentinel.getId(), limits, nowNanos);
        }
    }

    private void markProgress(long nowNanos) {
        cursor.markProgress();
        contact.markProgress(nowNanos);
    }

    private void recordCursorFailure(Throwable failure, long nowNanos) {
        cursor.recordFailure(failure, nowNanos);
        contact.recordFailure(failure, nowNanos);
    }

    private void handleMismatch(long nowNanos) {
        Reason mismatch = position.describeMismatch();
        rejectCursor(new ServiceException(mismatch.toErrorCode(), mismatch.message()), nowNanos);
    }

    private void rejectCursor(ServiceException cause, long nowNanos) {
        SentinelId last = position.getLastSentinel();
        ServiceException failure = effects.rejectCursor(last, cause);
        if (failure == null || (last != null && last.epoch() < currentEpoch)) {
            handleLostPosition(cause, nowNanos);
        } else {
            recordCursorFailure(failure, nowNanos);
        }
    }

    private void handleLostPosition(ServiceException cause, long nowNanos) {
        if (position.hasPosition()) {
            snapshots.restartSnapshot(Reason.fromFailure(cause), nowNanos);
        } else {
            recordCursorFailure(cause, nowNanos);
        }
    }

    /** Takes every step that the last input made possible. */
    private void advanceState(long nowNanos) {
        if (isRetired() || snapshots.isSuperseded()) {
            return;
        }
        mergeChunks(nowNanos);
        unservedWork.advanceScan(limits, suspension != null || areScansPaused, nowNanos);
        rescanReplacedCollections(nowNanos);
        monitor.evaluateChecks();
        rescanReplacedCollections(nowNanos);
        publishCheckpoint(nowNanos);
        if (suspension == null && !areScansPaused) {
            scanner.startComparisons(limits);
        }
        if (suspension == null) {
            repairer.getChunks().startComparisons(limits);
        }
        boolean needsSentinelEvent = entries.appendIfDue(checkpoints.isAwaitingCheck(), nowNanos);
        superviseCursor(nowNanos);
        if (!cursor.isOpen()) {
            return;
        }
        if (position.hasPosition()) {
            SentinelId lastSentinel = requireNonNull(position.getLastSentinel());
            monitor.pollIfDue(lastSentinel, nowNanos);
            unservedWork.pollIfDue(lastSentinel, nowNanos);
        }
        if (!position.hasPosition()
                || needsSentinelEvent
                || needsProposal(nowNanos)
                || repairer.getChunks().canStartRead(nowNanos)
                || (!areScansPaused && (scanner.canStartRead(nowNanos) || unservedWork.needsSentinelEvent(nowNanos)))) {
            barriers.requestSentinelEvent();
        }
        barriers.sendBarrier(getHighestKnownCounter(), nowNanos);
    }

    private boolean needsProposal(long nowNanos) {
        boolean lacksCheckpoint = recorder.hasSkippedCandidate() || checkpoints.lacksRequiredCheckpoint();
        return !checkpoints.isAwaitingCheck()
                && (isCheckpointUrgent() || (lacksCheckpoint && allowsCheckpoint(nowNanos)));
    }

    private void superviseCursor(long nowNanos) {
        if (suspension != null || !hasAppendCapacity() || (cursor.isOpen() && !barriers.isOutstanding())) {
            cursor.markActive(nowNanos);
            contact.markProgress(nowNanos);
        }
        if (suspension != null) {
            cursor.closeCursor(nowNanos);
        } else {
            if (hasEpochChanged) {
                // No event can arrive before the repair has checked for lost data and written the sentinel.
                hasEpochChanged = false;
                contact.recordEvent(nowNanos);
            }
            SentinelId last = position.getLastSentinel();
            if (last != null && last.epoch() < currentEpoch && contact.isSilent(nowNanos)) {
                // The token can be another server's, for which the source accepts a cursor that delivers nothing.
                snapshots.restartSnapshot(
                        Reason.of(
                                ReplicatorError.SENTINEL_EPOCH_CHANGED,
                                "The position has epoch=%d, which epoch=%d has replaced."
                                        .formatted(last.epoch(), currentEpoch)),
                        nowNanos);
            }
            cursor.closeIfSilent(barriers.getOutstandingNanos(nowNanos), nowNanos);
            cursor.openIfDue(nowNanos);
        }
    }

    private void mergeChunks(long nowNanos) {
        // Checkpoints wait for a repair, so it is paused only together with the events.
        while (monitor.getReplacedCollections().isEmpty()
                && suspension == null
                && hasAppendCapacity()
                && repairer.mergeChunk(limits)) {
            entries.appendIfFull(nowNanos);
        }
        while (monitor.getReplacedCollections().isEmpty()) {
            boolean canMerge = suspension == null && !areScansPaused && entries.hasCapacityForChunks();
            if (!canMerge || !scanner.mergePage(limits, () -> entries.appendIfFull(nowNanos), nowNanos)) {
                return;
            }
        }
        rescanReplacedCollections(nowNanos);
    }

    private void rescanReplacedCollections(long nowNanos) {
        if (!monitor.getReplacedCollections().isEmpty()) {
            snapshots.rescanCollections(
                    monitor.getReplacedCollections(),
                    Reason.of(
                            ReplicatorError.COLLECTION_REPLACED,
                            "A collection was dropped, renamed or replaced without change events."),
                    nowNanos);
        }
    }

    private boolean isAtOrBelowLowerBound() {
        return sequencer.getState() == StreamState.STREAMING
                && sequencer.getLoggedCheckpointId() <= checkpointLowerBound;
    }

    private long getHighestKnownCounter() {
        return Math.max(ruleSetCounter, sequencer.getHighestCounter());
    }

    private @Nullable Reason findStall(long nowNanos) {
        if (suspension != null) {
            return suspension;
        }
        Reason stall = entries.findStall(nowNanos);
        stall = stall != null ? stall : contact.findStall(nowNanos);
        stall = stall != null ? stall : scanner.findStall(nowNanos);
        stall = stall != null ? stall : repairer.findStall(nowNanos);
        return stall != null ? stall : monitor.findAnswerStall(nowNanos);
    }
}
