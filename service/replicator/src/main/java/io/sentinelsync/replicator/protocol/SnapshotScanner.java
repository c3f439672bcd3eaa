package io.sentinelsync.replicator.protocol;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.replicator.ReplicatorError;
import io.sentinelsync.replicator.ReplicatorSettings;
import io.sentinelsync.replicator.index.IndexKeys;
import io.sentinelsync.replicator.index.IndexOverlay;
import io.sentinelsync.replicator.index.IndexReader;
import io.sentinelsync.replicator.index.IndexRecords;
import io.sentinelsync.replicator.log.Reason;
import io.sentinelsync.replicator.log.ScanPlan;
import io.sentinelsync.replicator.log.ScanPlan.PendingRange;
import io.sentinelsync.replicator.protocol.ChunkRequest.Priority;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.SentinelId;
import io.sentinelsync.source.CatalogCheck;
import io.sentinelsync.stream.StreamState;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Makes the document index equal to the source while the stream keeps applying events. It scans every collection whose
 * identity the stream has not recorded. So a snapshot starts by clearing the recorded identities of the collections in
 * its scope.
 *
 * <p>A collection that appears while the stream is STREAMING is scanned too. If inserts created it, the scan finds no
 * difference and clients notice nothing. A difference means an unreported rename or drop, and causes a re-snapshot. The
 * keys that {@link TruncationDetector} misses in the source are verified in the same way.
 */
final class SnapshotScanner {
    /** A smaller re-snapshot would lose more by waiting for other streams than the source would gain. */
    private static final long MIN_SHARED_DOCUMENT_COUNT = 20_000;

    private static final long NO_BARRIER = Long.MAX_VALUE;

    /** {@code isFinal} is true if no range was pending when the poll was requested, and it follows every discontinuity. */
    private record PendingPoll(long id, SentinelId lowWatermark, boolean isFinal) {}

    private final IndexOverlay index;
    private final Sequencer sequencer;
    private final BarrierScheduler barriers;
    private final StreamEffects effects;
    private final long pollIntervalNanos;
    private final CollectionCatalog catalog;
    private final PollHealth pollHealth;
    private final FailureStreak readFailures;
    private final PendingRanges ranges = new PendingRanges();
    private final ChunkScheduler chunks;
    private final TruncationDetector truncations;
    private final AnswerGate answers;

    /** The collections with new ranges for which no chunk has been requested. */
    private final Set<String> unstartedScans = new TreeSet<>();

    private Reason reason;
    private long estimatedDocumentCount;
    private long scannedDocumentCount;
    private long scannedBytes;
    private boolean isPlanChanged;
    private long lastPollId;
    private @Nullable PendingPoll pendingPoll;
    private long nextPollNanos;
    private long pollBarrierIndex;
    private long finalPollBarrierIndex;
    private long completionBarrierIndex = NO_BARRIER;
    private Set<String> replacedCollections = Set.of();

    SnapshotScanner(
            ReplicatorSettings settings,
            IndexReader appliedIndex,
            IndexOverlay index,
            Sequencer sequencer,
            BarrierScheduler barriers,
            StreamEffects effects) {
        this.index = index;
        this.sequencer = sequencer;
        this.barriers = barriers;
        this.effects = effects;
        pollIntervalNanos = settings.collectionPollInterval().toNanos();
        pollHealth = new PollHealth(settings.stallTimeout().toNanos());
        readFailures = new FailureStreak(settings.stallTimeout().toNanos());
        ScanPlan plan = ScanPlan.readFrom(appliedIndex);
        catalog = new CollectionCatalog(plan.identities(), IndexKeys.listCollections(appliedIndex));
        plan.ranges().forEach(ranges::addRange);
        chunks = new ChunkScheduler(ranges, index, barriers, effects, readFailures);
        truncations = new TruncationDetector(appliedIndex, index, sequencer, barriers, effects);
        answers = new AnswerGate(
                index,
                sequencer,
                barriers,
                catalog,
                ranges,
                chunks,
                effects,
                settings.stallTimeout().toNanos());
        reason = plan.reason();
        estimatedDocumentCount = plan.estimatedDocumentCount();
        scannedDocumentCount = plan.scannedDocumentCount();
        scannedBytes = plan.scannedBytes();
    }

    /** Discards all progress: a finished range is correct only while the stream has missed no event since its scan. */
    void restartSnapshot(Reason newReason, long nowNanos) {
        rescanCollections(listCollections(), nowNanos);
        discardReads(nowNanos);
        readFailures.recordSuccess();
        pollHealth.clearFailures();
        setReason(newReason, true);
    }

    /** Returns the collections that are scanned in whole or in part. The next poll plans a scan of any other. */
    Set<String> listCollections() {
        Set<String> collections = listPendingCollections();
        collections.addAll(catalog.getIdentities().keySet());
        return collections;
    }

    /** Returns a new set of the collections that have a pending range. */
    Set<String> listPendingCollections() {
        return ranges.listCollections();
    }

    /** Makes the next poll plan a scan of each collection in {@code scope}, and returns whether any progress is lost. */
    boolean rescanCollections(Collection<String> scope, long nowNanos) {
        boolean hasLostProgress = catalog.clearIdentities(scope);
        for (PendingRange range : removeRanges(scope)) {
            catalog.markIndexed(range.collection());
            hasLostProgress = true;
        }
        if (hasLostProgress || sequencer.getState() == StreamState.STREAMING) {
            restartPoll(nowNanos);
        } else {
            // Updates without post-images can be more frequent than barriers, and only a poll enables post-images.
            postponeCompletion();
        }
        answers.observeRescan();
        isPlanChanged |= hasLostProgress;
        replacedCollections = Set.of();
        return hasLostProgress;
    }

    /** With {@code isNewSnapshot}, the progress counts start again from the ranges that remain. */
    void setReason(Reason newReason, boolean isNewSnapshot) {
        reason = newReason;
        if (isNewSnapshot) {
            estimatedDocumentCount = ranges.listRanges().stream()
                    .mapToLong(PendingRange::estimatedDocumentCount)
                    .sum();
            scannedDocumentCount = 0;
            scannedBytes = 0;
        }
        isPlanChanged = true;
    }

    /**
     * Discards the reads that no barrier has confirmed. They can be ahead of the stream's position, and a restore from
     * backup can undo what they saw while leaving that position valid.
     */
    void discardReads(long nowNanos) {
        chunks.discardScans();
        answers.discardUnconfirmedChecks();
        restartPoll(nowNanos);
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
    void applyChange(EvaluatedDocument document) {
        if (document.indexRecord() != null) {
            catalog.markIndexed(document.collection());
        }
        boolean insertsReferenceKey = document.isInsert() && isReferenceKey(document.collection(), document.indexKey());
        chunks.observeChange(document);
        boolean wasIndexed =
                pollHealth.hasSilentChanges() ? answers.applyChange(document) : sequencer.applyChange(document);
        if (wasIndexed && document.isInsert()) {
            observeRepeatedInsert(document, insertsReferenceKey);
        }
    }

    /**
     * Reports the insert of a key that the index had. Unless a snapshot has yet to scan that key, the source has removed it
     * without an event, as DocumentDB's {@code $out} does before it inserts its result, and can have removed others. A
     * reference key is not stale even before its scan.
     */
    private void observeRepeatedInsert(EvaluatedDocument document, boolean isReferenceKey) {
        String collection = document.collection();
        if (sequencer.getState() == StreamState.STREAMING
                || (catalog.hasIdentity(collection)
                        && (isReferenceKey || ranges.findRange(collection, document.indexKey()) == null))) {
            replacedCollections = catalog.widenScope(Set.of(collection));
        }
    }

    /** Rescans the collection if the index has the key, unless a snapshot has yet to verify it. */
    void observePossibleDelete(StreamEvent.PossibleDelete delete) {
        PendingRange range = ranges.findRange(delete.collection(), delete.indexKey());
        if (range != null) {
            chunks.discardChannel(range.channel());
        }
        boolean isVerified = sequencer.getState() == StreamState.STREAMING
                || (range == null && catalog.hasIdentity(delete.collection()));
        if (isVerified && index.readValue(delete.indexKey()) != null) {
            replacedCollections = catalog.widenScope(Set.of(delete.collection()));
        }
    }

    private boolean isReferenceKey(String collection, Bytes indexKey) {
        return pollHealth.hasSilentChanges()
                && answers.getReferenceKey(collection).matchesKey(indexKey);
    }

    void observeSentinel(SentinelDocument sentinel, long nowNanos) {
        chunks.observeSentinel(sentinel.getId(), nowNanos);
        answers.observeSentinel(sentinel);
        truncations.observeSentinel();
    }

    void pollIfDue(SentinelId lastSentinel, long nowNanos) {
        if (pendingPoll == null
                && nowNanos - nextPollNanos >= 0
                && pollHealth.isRetryDue(nowNanos)
                && barriers.isObserved(pollBarrierIndex)) {
            boolean isFinal = ranges.getCount() == 0 && barriers.isObserved(finalPollBarrierIndex);
            pendingPoll = new PendingPoll(++lastPollId, lastSentinel, isFinal);
            pollHealth.recordRequest(nowNanos);
            effects.pollCollections(lastPollId, catalog.getIdentities().keySet());
        }
        if (pollHealth.hasReply() && pollHealth.hasSilentChanges()) {
            answers.startCheckIfDue(lastSentinel, nowNanos);
        }
    }

    void completePoll(long pollId, CollectionPoll poll, ResourceLimits limits, long nowNanos) {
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
        List<PendingRange> added = catalog.applyPoll(poll);
        if (!added.isEmpty()) {
            addRanges(added);
        } else if (request.isFinal() && completionBarrierIndex == NO_BARRIER) {
            completionBarrierIndex = barriers.requestBarrier();
        }
        answers.observePoll(poll.sentinel());
        if (poll.hasSilentChanges() && isIdle()) {
            truncations.startProbe(catalog.getIdentities().keySet(), limits);
        }
    }

    /** Answers the requests that no change without events can precede. It can find {@link #getReplacedCollections} instead. */
    void answerRequests() {
        answerWithoutCheck();
        if (replacedCollections.isEmpty()) {
            Set<String> truncated = answers.evaluateCheck();
            replacedCollections = truncated.isEmpty() ? Set.of() : catalog.widenScope(truncated);
        }
    }

    /** Answers every request that a checkpoint covers, if the source reports all changes. */
    void answerWithoutCheck() {
        if (!pollHealth.hasSilentChanges()) {
            sequencer.answerRequests(sequencer.getHighestCounter());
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

    void completeProbe(KeyProbe.Result result) {
        boolean isAccepted = isIdle() && catalog.getIdentities().containsKey(result.collection());
        truncations.completeProbe(result, isAccepted).ifPresent(range -> {
            int channel = Math.floorMod(result.collection().hashCode(), ScanPlan.CHANNEL_COUNT);
            addRanges(List.of(new PendingRange(result.collection(), range, 0, channel)));
        });
    }

    void failProbe(Throwable failure) {
        truncations.failProbe(failure);
    }

    void failPoll(long pollId, Throwable failure, long nowNanos) {
        if (takePoll(pollId) != null) {
            pollHealth.recordFailure(failure, nowNanos);
        }
    }

    /** A lagging cursor delays barriers and so keeps chunks held, which throttles the reads. */
    boolean canStartRead(long nowNanos) {
        return barriers.isObserved(pollBarrierIndex) && chunks.canStartRead(nowNanos);
    }

    void startReads(SentinelId sentinel, ResourceLimits limits, boolean isUrgent) {
        // The scan also verifies the keys of all events so far, so a truncation before this point needs no second scan.
        unstartedScans.forEach(collection -> answers.getReferenceKey(collection).observeScanStart());
        unstartedScans.clear();
        // A change of rules is applied in place only if its scan is small.
        boolean isSmall = estimatedDocumentCount < MIN_SHARED_DOCUMENT_COUNT
                || (isUrgent && reason.hasCode(ReplicatorError.RULES_CHANGED));
        Priority urgency = isSmall ? Priority.IMMEDIATE : Priority.URGENT;
        boolean canDelayAnswers =
                sequencer.getState() == StreamState.STREAMING && pollHealth.hasReply() && pollHealth.hasSilentChanges();
        chunks.startReads(
                sentinel,
                limits,
                isUrgent || answers.isWaitingForScan() ? urgency : Priority.BACKGROUND,
                canDelayAnswers);
    }

    void completeRead(long scanId, @Nullable ChunkDigest digest, long nowNanos) {
        if (digest != null && catalog.hasOtherIdentity(digest.range().collection(), digest.collectionIdentity())) {
            // The collection can have its name back by the next poll. Otherwise that poll restarts its scan.
            effects.releaseChunk(digest);
            chunks.completeRead(scanId, null, nowNanos);
        } else {
            chunks.completeRead(scanId, digest, nowNanos);
        }
    }

    void startComparisons(ResourceLimits limits) {
        chunks.startComparisons(limits);
    }

    void completeComparison(long scanId, ChunkComparison.Page page) {
        chunks.completeComparison(scanId, page);
    }

    void failScan(long scanId, Throwable failure, long nowNanos) {
        chunks.failScan(scanId, failure, nowNanos);
    }

    /**
     * Merges a part of a chunk whose barrier has arrived, and returns false if there is no such chunk.
     *
     * @param afterDocument may append an entry; a new leader then scans the part again and finds fewer differences
     */
    boolean mergePage(ResourceLimits limits, Runnable afterDocument, long nowNanos) {
        ChunkScan scan = chunks.findMergeableScan();
        if (scan == null) {
            return false;
        }
        ChunkDigest digest = scan.getDigest();
        boolean isVerification = sequencer.getState() == StreamState.STREAMING;
        ReferenceKey referenceKey = pollHealth.hasSilentChanges()
                ? answers.getReferenceKey(digest.range().collection())
                : null;
        boolean isMerged = scan.mergeDifferences(ranges, limits.getEntryBytes(), difference -> {
            boolean isTruncated = difference.current() == null
                    && isReferenceKey(digest.range().collection(), difference.indexKey());
            boolean changesRows =
                    IndexRecords.hasRows(difference.previous()) || IndexRecords.hasRows(difference.current());
            if (!isTruncated && !(isVerification && changesRows)) {
                sequencer.applyDifference(
                        difference.indexKey(), difference.previous(), difference.current(), difference.rows());
                afterDocument.run();
            } else if (replacedCollections.isEmpty()) {
                replacedCollections = catalog.widenScope(Set.of(digest.range().collection()));
            }
        });
        if (referenceKey != null) {
            referenceKey.observeMerge(scan);
        }
        // The index has documents here if the chunk has records, or if a verification has left differences in place.
        // Other documents of the source do not count: a collection that the rules no longer read still has those.
        if (digest.entries().length() > 0 || !replacedCollections.isEmpty()) {
            catalog.markIndexed(digest.range().collection());
        }
        isPlanChanged = true;
        if (isMerged) {
            chunks.finishScan(scan);
            scannedDocumentCount += digest.scannedCount();
            scannedBytes += digest.sourceBytes();
        }
        if (ranges.getCount() == 0) {
            // A drop during a scan looks like the end of a range, so a snapshot ends with another poll.
            nextPollNanos = nowNanos;
        }
        return true;
    }

    /**
     * Returns whether the sentinel event that was just applied may become a checkpoint. If the source reports no drops or
     * renames, only polls and scans find them, so a stream whose polls or scans have stalled cannot vouch for its rows.
     */
    boolean allowsCheckpoint(long nowNanos) {
        return sequencer.getState() == StreamState.STREAMING
                ? !pollHealth.hasSilentChanges() || findStall(nowNanos) == null
                : isComplete();
    }

    /** Returns whether the index equals the source at the stream's position. */
    boolean isComplete() {
        return barriers.isObserved(completionBarrierIndex);
    }

    /** Returns the collections that may have changed without events. The caller must rescan them before the next entry. */
    Set<String> getReplacedCollections() {
        return replacedCollections;
    }

    /** Adds the reference keys and the scan progress to the next entry, which holds the operations of the merged pages. */
    void logPlan() {
        if (pollHealth.hasSilentChanges()) {
            answers.logReferenceKeys();
        }
        if (isPlanChanged) {
            isPlanChanged = false;
            var plan = new ScanPlan(
                    reason,
                    catalog.getIdentities(),
                    ranges.listRanges(),
                    estimatedDocumentCount,
                    scannedDocumentCount,
                    scannedBytes);
            sequencer.addIndexChange(plan.toIndexChange(effects.hasFeatureLevel2()));
        }
    }

    Reason getReason() {
        return reason;
    }

    Reason describeCompletion() {
        return Reason.of(
                ReplicatorError.SNAPSHOT_COMPLETED,
                "The snapshot is complete and published: scannedDocumentCount=%d, scannedBytes=%d."
                        .formatted(scannedDocumentCount, scannedBytes));
    }

    @Nullable
    Reason findStall(long nowNanos) {
        Reason stall = pollHealth.findStall(nowNanos);
        stall = stall != null || !pollHealth.hasSilentChanges() ? stall : answers.findStall(nowNanos);
        return stall != null ? stall : readFailures.findStall(nowNanos);
    }

    @Nullable
    Reason findAnswerStall(long nowNanos) {
        return answers.findScanStall(nowNanos);
    }

    private boolean isIdle() {
        return sequencer.getState() == StreamState.STREAMING && ranges.getCount() == 0;
    }

    private List<PendingRange> removeRanges(Collection<String> collections) {
        List<PendingRange> removed = ranges.removeCollections(collections);
        chunks.withdrawCollections(collections);
        removed.forEach(range -> estimatedDocumentCount -= range.estimatedDocumentCount());
        if (ranges.getCount() == 0) {
            readFailures.recordSuccess();
        }
        return removed;
    }

    private void addRanges(List<PendingRange> added) {
        Set<String> collections = added.stream().map(PendingRange::collection).collect(Collectors.toSet());
        removeRanges(collections);
        for (PendingRange range : added) {
            ranges.addRange(range);
            estimatedDocumentCount += range.estimatedDocumentCount();
        }
        // Also on a source that reports every change, because a leader logs reference keys until its first poll.
        collections.forEach(collection -> answers.getReferenceKey(collection).observeScanStart());
        unstartedScans.addAll(collections);
        isPlanChanged = true;
        completionBarrierIndex = NO_BARRIER;
        // Later low watermarks must follow this poll in the source's order. Otherwise a key that was written just
        // before an unreported drop would count as touched and survive, and a lagging server could show a false drop.
        pollBarrierIndex = barriers.requestBarrier();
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
