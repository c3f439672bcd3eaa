package io.sentinelsync.replicator.protocol;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.sentinelsync.replicator.ReplicatorError;
import io.sentinelsync.replicator.ReplicatorSettings;
import io.sentinelsync.replicator.index.IndexKeys;
import io.sentinelsync.replicator.index.IndexOverlay;
import io.sentinelsync.replicator.index.IndexReader;
import io.sentinelsync.replicator.log.Reason;
import io.sentinelsync.replicator.log.ScanPlan;
import io.sentinelsync.replicator.log.ScanPlan.PendingRange;
import io.sentinelsync.replicator.protocol.ChunkRequest.Priority;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.SentinelId;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.KeyRange;
import io.sentinelsync.stream.StreamState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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

    private final Sequencer sequencer;
    private final IndexOverlay index;
    private final RevisionLayout layout;
    private final CollectionCatalog catalog;
    private final FailureStreak readFailures;
    private final PendingRanges ranges = new PendingRanges();
    private final ChunkScheduler chunks;
    private final CatalogMonitor monitor;
    private final StagedScanner staged;
    private final RetiredRowSweeper sweeper;
    private final KeyRepairer repairer;

    /** The collections with new ranges for which no chunk has been requested. */
    private final Set<String> unstartedScans = new TreeSet<>();

    /** The ranges of background scans that wait for the end of a snapshot. The log has them as pending, so a new leader scans them at once. */
    private final List<PendingRange> suspendedRanges = new ArrayList<>();

    private Reason reason;
    private long estimatedDocumentCount;
    private long scannedDocumentCount;
    private long scannedBytes;
    private boolean isPlanChanged;

    SnapshotScanner(
            ReplicatorSettings settings,
            int shardCount,
            IndexReader appliedIndex,
            IndexOverlay index,
            Sequencer sequencer,
            BarrierScheduler barriers,
            StreamEffects effects) {
        this.sequencer = sequencer;
        this.index = index;
        layout = effects.getRevisionLayout();
        sweeper = new RetiredRowSweeper(layout, appliedIndex, index, sequencer);
        readFailures = new FailureStreak(settings.stallTimeout().toNanos());
        ScanPlan plan = ScanPlan.readFrom(appliedIndex);
        Predicate<String> isScanned = collection -> !sweeper.isUnserved(collection);
        catalog = new CollectionCatalog(
                Maps.filterKeys(plan.identities(), isScanned::test),
                IndexKeys.listCollections(appliedIndex).stream()
                        .filter(isScanned)
                        .toList());
        plan.ranges().stream()
                .filter(range -> isScanned.test(range.collection()))
                .forEach(ranges::addRange);
        isPlanChanged = catalog.getIdentities().size() < plan.identities().size()
                || ranges.getCount() < plan.ranges().size();
        chunks = new ChunkScheduler(ranges, index, barriers, effects, readFailures);
        monitor = new CatalogMonitor(
                settings, shardCount, appliedIndex, index, sequencer, barriers, catalog, ranges, chunks, effects);
        staged = new StagedScanner(
                settings, layout, shardCount, appliedIndex, index, sequencer, barriers, monitor, chunks, effects);
        repairer = new KeyRepairer(
                settings, appliedIndex, sequencer, catalog, monitor, ranges, chunks, staged.getChunks(), effects);
        reason = plan.reason();
        estimatedDocumentCount = plan.estimatedDocumentCount();
        scannedDocumentCount = plan.scannedDocumentCount();
        scannedBytes = plan.scannedBytes();
    }

    CatalogMonitor getMonitor() {
        return monitor;
    }

    StagedScanner getStaged() {
        return staged;
    }

    KeyRepairer getRepairer() {
        return repairer;
    }

    RetiredRowSweeper getSweeper() {
        return sweeper;
    }

    /** Returns whether the index has the served rows of every document, as far as the stream knows. */
    boolean isIdle() {
        return sequencer.getState() == StreamState.STREAMING && ranges.getCount() == 0;
    }

    /**
     * Ends the staging of this revision, if any, and returns the collections whose staged rows a switch must still scan. The snapshot
     * of the change then scans only those and the {@link DisputedKeys}.
     */
    Set<String> endStaging(boolean isSwitch) {
        Set<String> incomplete = new TreeSet<>();
        if (!layout.isStaging()) {
            return incomplete;
        }
        if (isSwitch) {
            catalog.addIdentities(staged.getCompleteIdentities());
            // A drop can follow the coordinator's decision.
            monitor.postponeUnlistedScans(staged.getReloadingCollections());
        }
        int keyCount = 0;
        for (String collection : new TreeSet<>(
                Sets.union(Sets.union(listCollections(), catalog.listNames()), staged.listCollections()))) {
            if (isSwitch
                    ? layout.retiresPrefix(collection)
                    : layout.affectsCollection(collection) || layout.isStagedOnly(collection)) {
                sweeper.addCollection(collection);
            }
            if (isSwitch && layout.sharesCollection(collection)) {
                Set<DocumentKey> keys = DisputedKeys.listKeys(index, collection);
                keyCount += keys.size();
                if (!staged.isComplete(collection) || (!keys.isEmpty() && keyCount > DisputedKeys.MAX_COUNT)) {
                    incomplete.add(collection);
                } else {
                    keys.forEach(key -> addKeyRange(collection, key));
                }
            }
        }
        isPlanChanged = true;
        return incomplete;
    }

    private void addKeyRange(String collection, DocumentKey key) {
        if (ranges.findRange(collection, IndexKeys.encodeDocumentKey(collection, key)) == null) {
            ranges.addRange(new PendingRange(
                    collection, new KeyRange(key, key.getSuccessor()), 1, ranges.getCount() % ScanPlan.CHANNEL_COUNT));
        }
    }

    /** Discards all progress: a finished range is correct only while the stream has missed no event since its scan. */
    void restartSnapshot(Reason newReason, long nowNanos) {
        Set<String> collections = listCollections();
        monitor.postponeScans(collections);
        rescanCollections(collections, nowNanos);
        repairer.removeCollections(collection -> true);
        discardReads(nowNanos);
        readFailures.recordSuccess();
        monitor.observeLostPosition();
        staged.observeLostPosition();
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
        repairer.removeCollections(scope::contains);
        monitor.observeRescan(hasLostProgress, nowNanos);
        isPlanChanged |= hasLostProgress;
        return hasLostProgress;
    }

    /** See {@link CatalogMonitor#verifyCollection}. */
    void verifyCollection(String collection, long nowNanos) {
        isPlanChanged |= monitor.verifyCollection(collection, nowNanos);
    }

    /**
     * Keeps the background scans out of a snapshot that starts now, which ends only when no range is pending. The stream has been
     * publishing without them, unless the source has silent changes. Their collections count as scanned meanwhile, as while it streams.
     */
    void suspendBackgroundScans() {
        if (sequencer.getState() == StreamState.STREAMING && !monitor.hasSilentChanges()) {
            suspendedRanges.addAll(removeRanges(ranges.listCollections().stream()
                    .filter(catalog::hasIdentity)
                    .toList()));
        }
    }

    /** Call it when a snapshot has ended. */
    void resumeBackgroundScans() {
        for (PendingRange range : suspendedRanges) {
            ranges.addRange(range);
            estimatedDocumentCount += range.estimatedDocumentCount();
        }
        suspendedRanges.clear();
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
        staged.discardReads();
        repairer.getChunks().discardScans();
        monitor.discardUnconfirmedReads(nowNanos);
    }

    void observeSentinel(SentinelDocument sentinel, long nowNanos) {
        chunks.observeSentinel(sentinel.getId(), nowNanos);
        if (layout.isStaging()) {
            staged.getChunks().observeSentinel(sentinel.getId(), nowNanos);
        }
        repairer.observeSentinel(sentinel.getId(), nowNanos);
        monitor.observeSentinel(sentinel, nowNanos);
    }

    void completePoll(long pollId, CollectionPoll poll, ResourceLimits limits, long nowNanos) {
        monitor.completePoll(pollId, poll, this::addRanges, limits, nowNanos);
    }

    void completeProbe(KeyProbe.Result result) {
        monitor.completeProbe(result).ifPresent(range -> addRanges(List.of(range)));
    }

    /** A lagging cursor delays barriers and so keeps chunks held, which throttles the reads. */
    boolean canStartRead(long nowNanos) {
        return monitor.hasPassedPoll() && chunks.canStartRead(nowNanos);
    }

    void startReads(SentinelId sentinel, ResourceLimits limits, boolean isUrgent) {
        // The scan also verifies the keys of all events so far, so a truncation before this point needs no second scan.
        monitor.observeScanStart(unstartedScans);
        unstartedScans.clear();
        // A change of rules is applied in place only if its scan is small.
        boolean isSmall = estimatedDocumentCount < MIN_SHARED_DOCUMENT_COUNT
                || (isUrgent && reason.hasCode(ReplicatorError.RULES_CHANGED));
        Priority urgency = isSmall ? Priority.IMMEDIATE : Priority.URGENT;
        chunks.startReads(
                sentinel,
                limits,
                isUrgent || monitor.areAnswersWaitingForScan() ? urgency : Priority.BACKGROUND,
                monitor.canScanDelayAnswers());
    }

    void completeRead(long scanId, @Nullable ChunkDigest digest, long nowNanos) {
        if (staged.getChunks().hasScan(scanId)) {
            staged.completeRead(scanId, digest, nowNanos);
        } else {
            selectScheduler(scanId).completeRead(scanId, digest, catalog, nowNanos);
        }
    }

    void startComparisons(ResourceLimits limits) {
        chunks.startComparisons(limits);
    }

    boolean hasUnmergedPage(long scanId) {
        return selectScheduler(scanId).hasUnmergedPage(scanId);
    }

    void completeComparison(long scanId, ChunkComparison.Page page) {
        selectScheduler(scanId).completeComparison(scanId, page);
    }

    private ChunkScheduler selectScheduler(long scanId) {
        if (repairer.getChunks().hasScan(scanId)) {
            return repairer.getChunks();
        }
        return staged.getChunks().hasScan(scanId) ? staged.getChunks() : chunks;
    }

    void failScan(long scanId, Throwable failure, long nowNanos) {
        if (staged.getChunks().hasScan(scanId)) {
            staged.failScan(scanId, failure, nowNanos);
        } else {
            selectScheduler(scanId).failScan(scanId, failure, nowNanos);
        }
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
        ReferenceKey referenceKey = monitor.findReferenceKey(digest.range().collection());
        KeyRange keys = digest.range().keys();
        boolean isDisputedKey =
                !isVerification && keys.end().equals(keys.start().getSuccessor());
        boolean isMerged = scan.mergeDifferences(ranges, limits.getEntryBytes(), difference -> {
            boolean removesReferenceKey = difference.current() == null
                    && referenceKey != null
                    && referenceKey.matchesKey(difference.indexKey());
            // A disputed document can lose its record because of the switch. If it is missing, the snapshot's final
            // check finds that.
            if ((!removesReferenceKey || isDisputedKey)
                    && applyDifference(
                            removesReferenceKey ? difference.withPlaceholder() : difference, isVerification)) {
                afterDocument.run();
            } else {
                monitor.markReplaced(digest.range().collection());
            }
        });
        if (referenceKey != null) {
            referenceKey.observeMerge(scan);
        }
        // The index has documents here if the chunk has records, or if a verification has left differences in place.
        // Other documents of the source do not count: a collection that the rules no longer read still has those.
        if (digest.entries().length() > 0 || !monitor.getReplacedCollections().isEmpty()) {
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
            monitor.schedulePoll(nowNanos);
        }
        return true;
    }

    private boolean applyDifference(ChunkComparison.Difference difference, boolean isVerification) {
        if (isVerification) {
            return sequencer.applyVerifiedDifference(difference);
        }
        sequencer.applyDifference(
                difference.indexKey(), difference.previous(), difference.current(), difference.rows());
        return true;
    }

    /**
     * Returns whether the sentinel event that was just applied may become a checkpoint. If the source reports no drops or
     * renames, only polls and scans find them, so a stream whose polls or scans have stalled cannot vouch for its rows.
     */
    boolean allowsCheckpoint(long nowNanos) {
        return sequencer.getState() == StreamState.STREAMING
                ? !monitor.hasSilentChanges() || (findStall(nowNanos) == null && !monitor.isReplacementSuspected())
                : monitor.isComplete();
    }

    /** Adds the monitor's state and the scan progress to the next entry, which holds the operations of the merged pages. */
    void logPlan() {
        monitor.logState();
        staged.logState();
        sweeper.logPositions();
        if (isPlanChanged) {
            isPlanChanged = false;
            var plan = new ScanPlan(
                    reason,
                    catalog.getIdentities(),
                    Stream.concat(ranges.listRanges().stream(), suspendedRanges.stream())
                            .toList(),
                    estimatedDocumentCount,
                    scannedDocumentCount,
                    scannedBytes);
            sequencer.addIndexChange(plan.toIndexChange());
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
        Reason stall = monitor.findStall(nowNanos);
        return stall != null ? stall : readFailures.findStall(nowNanos);
    }

    private List<PendingRange> removeRanges(Collection<String> collections) {
        List<PendingRange> removed = ranges.removeCollections(collections);
        suspendedRanges.removeIf(range -> collections.contains(range.collection()));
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
        unstartedScans.addAll(collections);
        isPlanChanged = true;
        monitor.observeAddedRanges(collections);
    }
}
