package io.sentinelsync.replicator.protocol;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.replicator.ReplicatorSettings;
import io.sentinelsync.replicator.index.IndexOverlay;
import io.sentinelsync.replicator.index.IndexReader;
import io.sentinelsync.replicator.log.Reason;
import io.sentinelsync.replicator.log.ReloadState;
import io.sentinelsync.replicator.log.ScanPlan;
import io.sentinelsync.replicator.log.ScanPlan.PendingRange;
import io.sentinelsync.replicator.log.SuspectKey.Cause;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.SentinelId;
import io.sentinelsync.source.CatalogCheck;
import io.sentinelsync.stream.StreamState;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Compares the source's collections with those that the stream has scanned. It polls their identities, and on a source that
 * changes collections without events it also probes keys ({@link TruncationDetector}) and checks before checkpoints ({@link
 * AnswerGate}). It tells {@link SnapshotScanner} which ranges to scan, which collections to scan again, and when a snapshot is
 * complete. {@link ReloadWait} postpones the scan of a dropped collection.
 */
final class CatalogMonitor {
    private static final long NO_BARRIER = Long.MAX_VALUE;

    /** {@code isFinal} is true if no range was pending when the poll was requested, and it follows every discontinuity. */
    private record PendingPoll(long id, SentinelId lowWatermark, boolean isFinal) {}

    private final IndexOverlay index;
    private final Sequencer sequencer;
    private final BarrierScheduler barriers;
    private final CollectionCatalog catalog;
    private final PendingRanges ranges;
    private final ChunkScheduler chunks;
    private final StreamEffects effects;
    private final long pollIntervalNanos;
    private final PollHealth pollHealth;
    private final TruncationDetector truncations;
    private final OutdatedRejections outdatedRejections;
    private final AnswerGate answers;
    private final ReloadWait reloads;
    private long lastPollId;
    private @Nullable PendingPoll pendingPoll;
    private long nextPollNanos;
    private long pollBarrierIndex;
    private long finalPollBarrierIndex;
    private long completionBarrierIndex = NO_BARRIER;
    private Set<String> replacedCollections = Set.of();

    /** Whether a round has found a dropped or replaced collection, which the next poll identifies. */
    private boolean isReplacementSuspected;

    CatalogMonitor(
            ReplicatorSettings settings,
            int shardCount,
            IndexReader appliedIndex,
            IndexOverlay index,
            Sequencer sequencer,
            BarrierScheduler barriers,
            CollectionCatalog catalog,
            PendingRanges ranges,
            ChunkScheduler chunks,
            StreamEffects effects) {
        this.index = index;
        this.sequencer = sequencer;
        this.barriers = barriers;
        this.catalog = catalog;
        this.ranges = ranges;
        this.chunks = chunks;
        this.effects = effects;
        long stallTimeoutNanos = settings.stallTimeout().toNanos();
        pollIntervalNanos = settings.collectionPollInterval().toNanos();
        pollHealth = new PollHealth(stallTimeoutNanos);
        outdatedRejections = new OutdatedRejections(appliedIndex);
        truncations = new TruncationDetector(appliedIndex, index, sequencer, barriers, effects);
        answers = new AnswerGate(index, sequencer, barriers, catalog, ranges, chunks, effects, stallTimeoutNanos);
        reloads = new ReloadWait(
                settings, shardCount, ReloadState.readFrom(appliedIndex), index, sequencer, barriers, effects);
    }

    /** Call it before a rescan of {@code scope} that a drop can have caused. The next poll shows whether one has. */
    void postponeScans(Collection<String> scope) {
        reloads.postponeScans(Maps.filterKeys(catalog.getIdentities(), scope::contains));
    }

    /** Like {@link #postponeScans}, for {@code collections} that have records in the index but no recorded identity. */
    void postponeUnlistedScans(Set<String> collections) {
        reloads.postponeScans(Maps.toMap(collections, collection -> ""));
    }

    /** Reports an event that names collections, after their rescan has begun. */
    void observeDiscontinuity(StreamEvent.Discontinuity event, long nowNanos) {
        if (event.isDrop()) {
            reloads.observeDrop(event.collections().get(0));
        } else if (isRename(event)
                && reloads.releaseCollection(event.collections().get(1))) {
            restartPoll(nowNanos);
        }
    }

    /** On a source that reports every change, only a rename's event names two collections, and its target is the second. */
    boolean isRename(StreamEvent.Discontinuity event) {
        return !pollHealth.hasSilentChanges() && event.collections().size() == 2;
    }

    boolean endReloadWait(long nowNanos) {
        boolean wasWaiting = reloads.endWait("An operator has ended the wait for a reload.");
        if (wasWaiting) {
            restartPoll(nowNanos);
        }
        return wasWaiting;
    }

    @Nullable
    Reason findReloadWait() {
        return reloads.findReason();
    }

    void observeRetainedCheckpoint(long checkpointId) {
        reloads.observeRetainedCheckpoint(checkpointId);
    }

    /** Reports that the scanner has cleared the identities of some collections, so that the next poll plans their scans. */
    void observeRescan(boolean hasLostProgress, long nowNanos) {
        if (hasLostProgress || sequencer.getState() == StreamState.STREAMING) {
            restartPoll(nowNanos);
        } else {
            // Updates without post-images can be more frequent than barriers, and only a poll enables post-images.
            postponeCompletion();
        }
        answers.observeRescan();
        isReplacementSuspected = false;
        replacedCollections = Set.of();
    }

    /** Reports new pending ranges of {@code collections}. */
    void observeAddedRanges(Set<String> collections) {
        // Also on a source that reports every change, because a leader logs reference keys until its first poll.
        observeScanStart(collections);
        completionBarrierIndex = NO_BARRIER;
        // Later low watermarks must follow this poll in the source's order. Otherwise a key that was written just
        // before an unreported drop would count as touched and survive, and a lagging server could show a false drop.
        pollBarrierIndex = barriers.requestBarrier();
    }

    /** Reports that no chunk has been requested yet for the pending ranges of {@code collections}. */
    void observeScanStart(Set<String> collections) {
        collections.forEach(collection -> answers.getReferenceKey(collection).observeScanStart());
    }

    /** Returns the reference key of {@code collection}, or null if the source reports all changes. */
    @Nullable
    ReferenceKey findReferenceKey(String collection) {
        return pollHealth.hasSilentChanges() ? answers.getReferenceKey(collection) : null;
    }

    /** Reports that {@code collection} has changed without events. See {@link #getReplacedCollections}. */
    void markReplaced(String collection) {
        if (replacedCollections.isEmpty()) {
            replacedCollections = catalog.widenScope(Set.of(collection));
        }
    }

    /**
     * Scans {@code collection} in the background like a new one, so that a difference re-snapshots it. On a source with silent changes,
     * checkpoints would wait for that scan, so it is left to the scrubber. Returns whether the plan has changed.
     */
    boolean verifyCollection(String collection, long nowNanos) {
        if (pollHealth.hasSilentChanges() || !catalog.clearIdentities(List.of(collection))) {
            return false;
        }
        restartPoll(nowNanos);
        return true;
    }

    void discardUnconfirmedReads(long nowNanos) {
        answers.discardUnconfirmedChecks();
        restartPoll(nowNanos);
    }

    void observeLostPosition() {
        reloads.observeGap();
        pollHealth.clearFailures();
    }

    void schedulePoll(long deadlineNanos) {
        nextPollNanos = deadlineNanos;
    }

    /** Returns whether the stream's position follows the poll that planned the pending ranges. */
    boolean hasPassedPoll() {
        return barriers.isObserved(pollBarrierIndex);
    }

    /** Ignores the poll in progress, whose listing can precede the event that was just applied. */
    private void restartPoll(long nowNanos) {
        pendingPoll = null;
        nextPollNanos = nowNanos;
        completionBarrierIndex = NO_BARRIER;
        pollBarrierIndex = barriers.requestBarrier();
    }

    /** Lets polls continue, but only one that follows the event that was just applied can complete the snapshot. */
    private void postponeCompletion() {
        if (pendingPoll != null) {
            pendingPoll = new PendingPoll(pendingPoll.id(), pendingPoll.lowWatermark(), false);
        }
        completionBarrierIndex = NO_BARRIER;
        finalPollBarrierIndex = barriers.requestBarrier();
    }

    /** Applies a source write to the sequencer and to the scans in progress. */
    void applyChange(EvaluatedDocument document, KeyRepairer repairer) {
        if (reloads.observeChange(document)) {
            return;
        }
        if (document.indexRecord() != null) {
            catalog.markIndexed(document.collection());
        }
        boolean insertsReferenceKey = document.isInsert() && isReferenceKey(document.collection(), document.indexKey());
        chunks.observeChange(document);
        boolean wasIndexed =
                pollHealth.hasSilentChanges() ? answers.applyChange(document) : sequencer.applyChange(document);
        if (wasIndexed && document.isInsert()) {
            observeRepeatedInsert(document, insertsReferenceKey, repairer);
        }
    }

    /**
     * Reports the insert of a key that the index had. Unless a snapshot has yet to scan that key, the source has removed it
     * without an event, as DocumentDB's {@code $out} does before it inserts its result, and can have removed others. A
     * reference key is not stale even before its scan. On a sharded MongoDB, a marked delete can follow and explain the insert.
     */
    private void observeRepeatedInsert(EvaluatedDocument document, boolean isReferenceKey, KeyRepairer repairer) {
        String collection = document.collection();
        boolean isVerified = sequencer.getState() == StreamState.STREAMING
                || (catalog.hasIdentity(collection)
                        && (isReferenceKey || ranges.findRange(collection, document.indexKey()) == null));
        boolean canBeReordered = !pollHealth.hasReply() || !pollHealth.hasSilentChanges();
        if (isVerified && !(canBeReordered && repairer.markKey(document.indexKey(), Cause.REPEATED_INSERT))) {
            markReplaced(collection);
        }
    }

    /** Makes {@code repairer} verify the key if the index has it, unless a snapshot has yet to do so. */
    void observePossibleDelete(StreamEvent.PossibleDelete delete, KeyRepairer repairer) {
        PendingRange range = ranges.findRange(delete.collection(), delete.indexKey());
        if (range != null) {
            chunks.discardChannel(range.channel());
        }
        boolean isVerified = sequencer.getState() == StreamState.STREAMING
                || (range == null && catalog.hasIdentity(delete.collection()));
        if (isVerified
                && index.readValue(delete.indexKey()) != null
                && !repairer.markKey(delete.indexKey(), Cause.POSSIBLE_DELETE)) {
            markReplaced(delete.collection());
        }
    }

    private boolean isReferenceKey(String collection, Bytes indexKey) {
        return pollHealth.hasSilentChanges()
                && answers.getReferenceKey(collection).matchesKey(indexKey);
    }

    void observeSentinel(SentinelDocument sentinel, long nowNanos) {
        if (answers.observeSentinel(sentinel, nowNanos) && !isReplacementSuspected) {
            isReplacementSuspected = true;
            // The listing of the poll in progress can precede that of the round.
            pendingPoll = null;
            nextPollNanos = nowNanos;
        }
        truncations.observeSentinel();
    }

    /** Requests a round after the lift of {@code liftedGeneration} if one is needed. Returns {@link RoundTracker#getListedGeneration}. */
    long observeLift(long liftedGeneration, long nowNanos) {
        if (pollHealth.hasSilentChanges() && sequencer.hasUnlistedCollections()) {
            answers.getRounds().requestRoundAfterLift(liftedGeneration, nowNanos);
        }
        return answers.getRounds().getListedGeneration();
    }

    /** Returns whether a checkpoint could show later writes beside the rows of a collection that a round has found dropped. */
    boolean isReplacementSuspected() {
        return isReplacementSuspected;
    }

    void pollIfDue(SentinelId lastSentinel, long nowNanos) {
        if (reloads.advanceWait(nowNanos)) {
            // The poll in progress plans no ranges for the collection that was released.
            restartPoll(nowNanos);
        }
        if (pendingPoll == null
                && nowNanos - nextPollNanos >= 0
                && pollHealth.isRetryDue(nowNanos)
                && barriers.isObserved(pollBarrierIndex)) {
            boolean isFinal = ranges.getCount() == 0 && barriers.isObserved(finalPollBarrierIndex);
            pendingPoll = new PendingPoll(++lastPollId, lastSentinel, isFinal);
            pollHealth.recordRequest(nowNanos);
            effects.pollCollections(
                    lastPollId,
                    Set.copyOf(Sets.union(catalog.getIdentities().keySet(), reloads.listDroppedCollections())));
        }
        if (pollHealth.hasReply() && pollHealth.hasSilentChanges()) {
            answers.startCheckIfDue(lastSentinel, nowNanos);
        }
    }

    /** Passes the ranges that the poll plans, if any, to {@code addRanges}. */
    void completePoll(
            long pollId,
            CollectionPoll poll,
            Consumer<List<PendingRange>> addRanges,
            ResourceLimits limits,
            long nowNanos) {
        PendingPoll request = takePoll(pollId);
        boolean isSnapshotting = sequencer.getState() != StreamState.STREAMING;
        if (request == null || !pollHealth.checkReply(poll, request.lowWatermark(), isSnapshotting, nowNanos)) {
            return;
        }
        nextPollNanos = nowNanos + pollIntervalNanos;
        replacedCollections = catalog.findReplacedCollections(poll.collections());
        if (!replacedCollections.isEmpty()) {
            return;
        }
        if (isReplacementSuspected) {
            // The collection has its name back.
            isReplacementSuspected = false;
        }
        reloads.observePoll(poll);
        List<PendingRange> added = catalog.applyPoll(poll, reloads.getCollections());
        if (added.isEmpty() && isIdle() && effects.hasFeatureLevel6()) {
            added = outdatedRejections.listNextRanges(catalog.getIdentities().keySet());
        }
        if (!added.isEmpty()) {
            addRanges.accept(added);
        } else if (request.isFinal() && reloads.getCollections().isEmpty() && completionBarrierIndex == NO_BARRIER) {
            completionBarrierIndex = isSnapshotting ? barriers.requestCompletionBarrier() : barriers.requestBarrier();
        }
        answers.observePoll(poll.sentinel());
        if (poll.hasSilentChanges() && isIdle()) {
            truncations.startProbe(catalog.getIdentities().keySet(), limits);
        }
    }

    /** Marks the sentinel events that no unnoticed change can precede. It can find {@link #getReplacedCollections} instead. */
    void evaluateChecks() {
        skipCheckIfUnneeded();
        if (replacedCollections.isEmpty()) {
            Set<String> truncated = answers.evaluateCheck();
            replacedCollections = truncated.isEmpty() ? Set.of() : catalog.widenScope(truncated);
        }
    }

    /** Marks every sentinel event as checked, if the source reports all changes. */
    void skipCheckIfUnneeded() {
        if (!pollHealth.hasSilentChanges()) {
            sequencer.markAllChecked();
        }
    }

    void completeCheck(long checkId, CatalogCheck reply, long nowNanos) {
        if (answers.completeCheck(checkId, reply, nowNanos)) {
            nextPollNanos = nowNanos;
        }
    }

    void failCheck(long checkId, Throwable failure, long nowNanos) {
        answers.failCheck(checkId, failure, nowNanos);
    }

    /** Returns the range that the scanner must verify because the source lacks keys in it, if any. */
    Optional<PendingRange> completeProbe(KeyProbe.Result result) {
        boolean isAccepted = isIdle() && catalog.hasIdentity(result.collection());
        int channel = Math.floorMod(result.collection().hashCode(), ScanPlan.CHANNEL_COUNT);
        return truncations
                .completeProbe(result, isAccepted)
                .map(range -> new PendingRange(result.collection(), range, 0, channel));
    }

    void failProbe(Throwable failure) {
        truncations.failProbe(failure);
    }

    void failPoll(long pollId, Throwable failure, long nowNanos) {
        if (takePoll(pollId) != null) {
            pollHealth.recordFailure(failure, nowNanos);
        }
    }

    /** Returns whether the index equals the source at the stream's position. */
    boolean isComplete() {
        return barriers.isObserved(completionBarrierIndex);
    }

    /** Returns the collections that may have changed without events. The caller must rescan them before the next entry. */
    Set<String> getReplacedCollections() {
        return replacedCollections;
    }

    /** Returns whether the source can drop, rename or truncate a collection without a change event. */
    boolean hasSilentChanges() {
        return pollHealth.hasSilentChanges();
    }

    /** Until then, {@link #hasSilentChanges} is an assumption. */
    boolean hasPollReply() {
        return pollHealth.hasReply();
    }

    /** Returns whether a checkpoint request would wait for a scan that is in progress now. */
    boolean canScanDelayAnswers() {
        return sequencer.getState() == StreamState.STREAMING && pollHealth.hasReply() && pollHealth.hasSilentChanges();
    }

    boolean areAnswersWaitingForScan() {
        return answers.isWaitingForScan();
    }

    /** Adds the reference keys and the wait for reloads to the next entry. */
    void logState() {
        reloads.logState();
        if (pollHealth.hasSilentChanges()) {
            answers.logReferenceKeys();
        }
    }

    @Nullable
    Reason findStall(long nowNanos) {
        Reason stall = pollHealth.findStall(nowNanos);
        return stall != null || !pollHealth.hasSilentChanges() ? stall : answers.findStall(nowNanos);
    }

    @Nullable
    Reason findAnswerStall(long nowNanos) {
        return answers.findScanStall(nowNanos);
    }

    private boolean isIdle() {
        return sequencer.getState() == StreamState.STREAMING && ranges.getCount() == 0;
    }

    private @Nullable PendingPoll takePoll(long pollId) {
        PendingPoll poll = pendingPoll;
        if (poll == null || poll.id() != pollId) {
            return null;
        }
        pendingPoll = null;
        return poll;
    }
}
