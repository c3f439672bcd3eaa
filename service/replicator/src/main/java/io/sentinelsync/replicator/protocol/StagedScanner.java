package io.sentinelsync.replicator.protocol;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.ErrorCode;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.replicator.ReplicatorSettings;
import io.sentinelsync.replicator.index.IndexKeys;
import io.sentinelsync.replicator.index.IndexOverlay;
import io.sentinelsync.replicator.index.IndexReader;
import io.sentinelsync.replicator.log.Reason;
import io.sentinelsync.replicator.log.ScanPlan;
import io.sentinelsync.replicator.log.ScanPlan.PendingRange;
import io.sentinelsync.replicator.log.StagingState;
import io.sentinelsync.sentinel.SentinelId;
import io.sentinelsync.source.CollectionInfo;
import io.sentinelsync.source.SourceError;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Fills the buckets of staged rules in the background. Its ranges, identities and failures are separate from {@link
 * SnapshotScanner}'s, so no snapshot, answer, expectation or wait for a reload depends on them (I15). It runs only while that
 * scanner is idle, and after {@link RetiredRowSweeper}.
 *
 * <p>In a collection that the served rules read too, it writes only to staged buckets. A difference in a served one shows a change
 * without events, and re-snapshots that collection.
 *
 * <p>It also takes the events of a collection that only the staged rules read, and records its identity and its {@link
 * ReferenceKey}, which every poll checks. The switch hands both to the stream, whose catalog check precedes the first checkpoint with those rows.
 */
final class StagedScanner {
    /** A merge ends at a multiple of this size, and blocks the stream's events meanwhile. */
    private static final long MERGE_BYTES = 16 << 10;

    /** Only an operator can remove these causes. */
    private static final Set<ErrorCode> FATAL_CODES =
            Set.of(SourceError.COLLECTION_UNSUPPORTED, SourceError.POST_IMAGES_DISABLED);

    /** {@code isFinal} is true if no range was pending when the poll was requested. */
    private record PendingPoll(long id, SentinelId lowWatermark, boolean isFinal) {}

    /** A poll whose lookups are conclusive at {@code barrierIndex}. {@code isFinal} is true if it has also planned no range. */
    private record RepliedPoll(long barrierIndex, boolean isFinal) {}

    private final RevisionLayout layout;
    private final int shardCount;
    private final IndexOverlay index;
    private final Sequencer sequencer;
    private final BarrierScheduler barriers;
    private final CatalogMonitor monitor;
    private final StreamEffects effects;
    private final long pollIntervalNanos;
    private final PollHealth pollHealth;
    private final FailureStreak readFailures;
    private final CollectionCatalog catalog;
    private final PendingRanges ranges = new PendingRanges();
    private final ChunkScheduler chunks;
    private final StagedReloadWait reloads;
    private final Map<String, ReferenceKey> referenceKeys = new TreeMap<>();

    private final StagedKeyCheck keyCheck = new StagedKeyCheck();

    private long lastPollId;
    private @Nullable RepliedPoll repliedPoll;
    private @Nullable PendingPoll pendingPoll;
    private OptionalLong nextPollNanos = OptionalLong.empty();
    private long pollBarrierIndex;
    private Reason problem;
    private long estimatedDocumentCount;
    private long scannedDocumentCount;
    private long scannedBytes;
    private long completedOpId;
    private boolean hasFailed;
    private boolean isChanged;

    StagedScanner(
            ReplicatorSettings settings,
            RevisionLayout layout,
            int shardCount,
            IndexReader appliedIndex,
            IndexOverlay index,
            Sequencer sequencer,
            BarrierScheduler barriers,
            CatalogMonitor monitor,
            ChunkScheduler snapshotChunks,
            StreamEffects effects) {
        this.layout = layout;
        this.shardCount = shardCount;
        this.index = index;
        this.sequencer = sequencer;
        this.barriers = barriers;
        this.monitor = monitor;
        this.effects = effects;
        pollIntervalNanos = settings.collectionPollInterval().toNanos();
        pollHealth = new PollHealth(settings.stallTimeout().toNanos());
        readFailures = new FailureStreak(settings.stallTimeout().toNanos());
        chunks = snapshotChunks.createSibling(ranges, readFailures);
        StagingState state = StagingState.readFrom(appliedIndex, layout.getRevision())
                .orElseGet(() -> new StagingState(
                        0, new ScanPlan(StagingState.NO_PROBLEM, Map.of(), List.of(), 0, 0, 0), 0, false, Map.of()));
        reloads = new StagedReloadWait(settings, state.reloadRates().keySet(), barriers);
        ScanPlan plan = state.plan();
        catalog = new CollectionCatalog(
                plan.identities(),
                layout.isStaging()
                        ? IndexKeys.listCollections(appliedIndex).stream()
                                .filter(layout::isStagedOnly)
                                .toList()
                        : List.of());
        plan.ranges().forEach(ranges::addRange);
        problem = plan.reason();
        estimatedDocumentCount = plan.estimatedDocumentCount();
        scannedDocumentCount = plan.scannedDocumentCount();
        scannedBytes = plan.scannedBytes();
        completedOpId = state.completedOpId();
        hasFailed = state.hasFailed();
    }

    ChunkScheduler getChunks() {
        return chunks;
    }

    /** Reports a source write. Returns true if it has applied the write, because only the staged rules read its collection. */
    boolean applyChange(EvaluatedDocument document) {
        if (!layout.isStaging()) {
            return false;
        }
        String collection = document.collection();
        chunks.observeChange(document);
        if (!layout.isStagedOnly(collection)) {
            if (!ranges.listRanges(collection).isEmpty()) {
                resolveReferenceKey(collection);
            }
            return false;
        }
        if (document.isInsert()) {
            reloads.observeInsert(collection);
        } else {
            keyCheck.observeExistingKey(collection, document.indexKey());
        }
        if (document.indexRecord() != null) {
            catalog.markIndexed(collection);
        }
        ReferenceKey referenceKey = findReferenceKey(collection);
        boolean isReferenceKey = referenceKey != null && referenceKey.matchesKey(document.indexKey());
        boolean wasIndexed = sequencer.applyChange(document);
        if (referenceKey != null) {
            referenceKey.observeChange(document, wasIndexed);
        }
        if (wasIndexed
                && document.isInsert()
                && (isReferenceKey || ranges.findRange(collection, document.indexKey()) == null)) {
            restartScans(catalog.widenScope(Set.of(collection)));
        }
        return true;
    }

    /** Like {@link #applyChange}, for a document that may have been deleted while its collection had another name. */
    boolean applyPossibleDelete(StreamEvent.PossibleDelete delete) {
        PendingRange range = ranges.findRange(delete.collection(), delete.indexKey());
        boolean isStagedOnly = layout.isStagedOnly(delete.collection());
        if (range != null) {
            chunks.discardChannel(range.channel());
        } else if (isStagedOnly && index.readValue(delete.indexKey()) != null) {
            restartScans(catalog.widenScope(Set.of(delete.collection())));
        }
        return isStagedOnly;
    }

    /**
     * Reports that {@code collections} have changed without document events. A re-snapshot writes the staged rows of a served
     * collection, so only the others are scanned again. A collection without an identity can be the other half of a rename.
     */
    void observeReplacement(Collection<String> collections) {
        restartScans(catalog.widenScope(Set.copyOf(collections)).stream()
                .filter(layout::isStagedOnly)
                .toList());
    }

    /** Reports the event of a drop of {@code collection}. Call it after {@link #observeReplacement}. */
    void observeDrop(String collection) {
        // A scan that is still complete had not listed the collection.
        if (completedOpId == 0) {
            reloads.observeDrop(collection);
            isChanged = true;
        }
    }

    /** Reports a rename over {@code collection}, which is atomic. Call it after {@link #observeReplacement}. */
    void observeRename(String collection) {
        if (reloads.releaseCollection(collection)) {
            observeEndOfReload();
        }
    }

    /** A finished range is correct only while the stream has missed no event since its scan. */
    void observeLostPosition() {
        observeReplacement(listCollections());
        reloads.observeGap();
    }

    /** See {@link SnapshotScanner#discardReads}. */
    void discardReads() {
        if (layout.isStaging()) {
            chunks.discardScans();
            restartPoll();
        }
    }

    void pollIfDue(SentinelId lastSentinel, long nowNanos) {
        if (!isActive()) {
            return;
        }
        if (reloads.advanceWait(nowNanos)) {
            observeEndOfReload();
        }
        Reason stall = ranges.getCount() > 0 && readFailures.findStall(nowNanos) != null
                ? readFailures.findStall(nowNanos)
                : pollHealth.findStall(nowNanos);
        setProblem(stall != null ? stall : reloads.findReason());
        finishPollIfDue();
        if (pendingPoll == null
                && repliedPoll == null
                && nowNanos - nextPollNanos.orElse(nowNanos) >= 0
                && pollHealth.isRetryDue(nowNanos)
                && barriers.isObserved(pollBarrierIndex)) {
            pendingPoll = new PendingPoll(++lastPollId, lastSentinel, ranges.getCount() == 0);
            pollHealth.recordRequest(nowNanos);
            Set<String> knownNames = catalog.getIdentities().keySet();
            Map<String, Bytes> indexKeys = findReferenceKeys();
            keyCheck.startLookup(indexKeys);
            effects.pollStagedCollections(
                    lastPollId,
                    Map.copyOf(Maps.transformValues(indexKeys, IndexKeys::decodeDocumentKey)),
                    collection -> needsScan(collection) && !knownNames.contains(collection));
        }
    }

    /** Returns false if the scan was not waiting for a reload. */
    boolean endReloadWait() {
        boolean wasWaiting = reloads.endWait();
        if (wasWaiting) {
            observeEndOfReload();
        }
        return wasWaiting;
    }

    private void observeEndOfReload() {
        nextPollNanos = OptionalLong.empty();
        isChanged = true;
    }

    /** Returns the collections that only the staged rules read, and that may be being reloaded. */
    Set<String> getReloadingCollections() {
        return reloads.getCollections();
    }

    void completePoll(long pollId, CollectionPoll poll, long nowNanos) {
        PendingPoll request = takePoll(pollId);
        if (request == null || !pollHealth.checkReply(poll, request.lowWatermark(), true, nowNanos)) {
            return;
        }
        Set<String> replaced = catalog.findReplacedCollections(poll.collections());
        if (!replaced.isEmpty()) {
            restartScans(replaced);
            return;
        }
        nextPollNanos = OptionalLong.of(nowNanos + pollIntervalNanos);
        isChanged |= reloads.observePoll(poll);
        Set<String> skipped = poll.collections().stream()
                .map(CollectionInfo::name)
                .filter(name -> !needsScan(name))
                .collect(Collectors.toSet());
        List<PendingRange> added = catalog.applyPoll(poll, skipped);
        if (!added.isEmpty()) {
            addRanges(added);
        }
        keyCheck.recordReply(poll.collectionsWithoutKey());
        repliedPoll = new RepliedPoll(
                keyCheck.hasUnseenKeys() ? barriers.requestBarrier() : 0, request.isFinal() && added.isEmpty());
        finishPollIfDue();
    }

    private void finishPollIfDue() {
        RepliedPoll poll = repliedPoll;
        if (poll == null || !barriers.isObserved(poll.barrierIndex())) {
            return;
        }
        repliedPoll = null;
        Set<String> truncated = keyCheck.finishLookup();
        if (!truncated.isEmpty()) {
            restartScans(catalog.widenScope(truncated));
        } else if (keyCheck.hasUnseenKeys()) {
            nextPollNanos = OptionalLong.empty();
        } else if (poll.isFinal() && completedOpId == 0 && !reloads.delayCompletion()) {
            completedOpId = Math.max(1, sequencer.getLastOpId());
            isChanged = true;
        }
    }

    void failPoll(long pollId, Throwable failure, long nowNanos) {
        if (takePoll(pollId) != null) {
            pollHealth.recordFailure(failure, nowNanos);
            failIfFatal(failure);
        }
    }

    boolean canStartRead(long nowNanos) {
        return isActive() && barriers.isObserved(pollBarrierIndex) && chunks.canStartRead(nowNanos);
    }

    void completeRead(long scanId, @Nullable ChunkDigest digest, long nowNanos) {
        chunks.completeRead(scanId, digest, catalog, nowNanos);
    }

    void failScan(long scanId, Throwable failure, long nowNanos) {
        chunks.failScan(scanId, failure, nowNanos);
        failIfFatal(failure);
    }

    /** Merges a part of a chunk whose barrier has arrived, and returns false if there is no such chunk. */
    boolean mergePage(ResourceLimits limits, Runnable afterDocument) {
        ChunkScan scan = chunks.findMergeableScan();
        if (scan == null) {
            return false;
        }
        ChunkDigest digest = scan.getDigest();
        String collection = digest.range().collection();
        boolean isStagedOnly = layout.isStagedOnly(collection);
        ReferenceKey referenceKey = isStagedOnly ? findReferenceKey(collection) : resolveReferenceKey(collection);
        Set<String> truncated = new HashSet<>();
        boolean isMerged = scan.mergeDifferences(ranges, Math.min(MERGE_BYTES, limits.getEntryBytes()), difference -> {
            boolean removesReferenceKey = difference.current() == null
                    && referenceKey != null
                    && referenceKey.matchesKey(difference.indexKey());
            if (removesReferenceKey && isStagedOnly) {
                truncated.add(collection);
            } else if (sequencer.applyVerifiedDifference(
                    removesReferenceKey ? difference.withPlaceholder() : difference)) {
                afterDocument.run();
            } else {
                monitor.markReplaced(collection);
            }
        });
        if (referenceKey != null) {
            referenceKey.observeMerge(scan);
        }
        if (isStagedOnly && digest.entries().length() > 0) {
            catalog.markIndexed(collection);
        }
        isChanged = true;
        if (isMerged) {
            chunks.finishScan(scan);
            scannedDocumentCount += digest.scannedCount();
            scannedBytes += digest.sourceBytes();
        }
        if (ranges.getCount() == 0) {
            nextPollNanos = OptionalLong.empty();
        }
        if (!truncated.isEmpty()) {
            catalog.markIndexed(collection);
            restartScans(catalog.widenScope(truncated));
        }
        return true;
    }

    /** Returns whether the index has the staged rows of every document of {@code collection}, as far as this scan must write them. */
    boolean isComplete(String collection) {
        return !needsScan(collection)
                || (catalog.hasIdentity(collection)
                        && ranges.listRanges(collection).isEmpty()
                        && !reloads.getCollections().contains(collection));
    }

    /** Returns the identities of the completely scanned collections that only the staged rules read. */
    Map<String, String> getCompleteIdentities() {
        return Maps.filterKeys(
                catalog.getIdentities(), collection -> layout.isStagedOnly(collection) && isComplete(collection));
    }

    /** Returns every collection to which this scan can have written. */
    Set<String> listCollections() {
        return Set.copyOf(Sets.union(ranges.listCollections(), catalog.listNames()));
    }

    /** Adds the progress and the reference keys to the next entry. */
    void logState() {
        referenceKeys.values().forEach(ReferenceKey::logKey);
        if (isChanged) {
            isChanged = false;
            var plan = new ScanPlan(
                    problem,
                    catalog.getIdentities(),
                    ranges.listRanges(),
                    estimatedDocumentCount,
                    scannedDocumentCount,
                    scannedBytes);
            sequencer.addIndexChange(new StagingState(
                            layout.getRevision(),
                            plan,
                            completedOpId,
                            hasFailed,
                            Maps.toMap(reloads.getCollections(), collection -> 0L))
                    .toIndexChange());
        }
    }

    /** Returns whether the coordinator waits for a state that no entry has yet. */
    boolean hasUnloggedOutcome() {
        return isChanged && (hasFailed || completedOpId > 0);
    }

    private boolean isActive() {
        return layout.isStaging() && !hasFailed;
    }

    private boolean needsScan(String collection) {
        return layout.needsScan(collection, shardCount);
    }

    private void setProblem(@Nullable Reason stall) {
        Reason current = requireNonNullElse(stall, StagingState.NO_PROBLEM);
        if (!current.code().equals(problem.code())) {
            problem = current;
            isChanged = true;
        }
    }

    private void failIfFatal(Throwable failure) {
        if (isActive() && FATAL_CODES.stream().anyMatch(code -> ServiceException.hasCode(failure, code))) {
            hasFailed = true;
            setProblem(Reason.fromFailure(failure));
            isChanged = true;
            chunks.discardScans();
        }
    }

    private @Nullable ReferenceKey findReferenceKey(String collection) {
        return monitor.hasSilentChanges()
                ? referenceKeys.computeIfAbsent(
                        collection, name -> new ReferenceKey(name, index, sequencer, ranges, chunks, () -> true))
                : null;
    }

    /** Returns the index keys to look up. A collection without an identity awaits a scan, which chooses another key. */
    private Map<String, Bytes> findReferenceKeys() {
        Map<String, Bytes> indexKeys = new TreeMap<>();
        for (String collection : catalog.getIdentities().keySet()) {
            ReferenceKey referenceKey = layout.isStagedOnly(collection) ? findReferenceKey(collection) : null;
            Bytes indexKey = referenceKey == null ? null : referenceKey.findIndexKey();
            if (indexKey != null) {
                indexKeys.put(collection, indexKey);
            }
        }
        return indexKeys;
    }

    /** Ends the search for a successor of a served collection's key, which must precede the keys that events and chunks add. */
    private @Nullable ReferenceKey resolveReferenceKey(String collection) {
        ReferenceKey referenceKey = monitor.findReferenceKey(collection);
        if (referenceKey != null) {
            referenceKey.searchIfDue();
        }
        return referenceKey;
    }

    /** Makes the next poll plan a scan of each collection in {@code scope}. */
    private void restartScans(Collection<String> scope) {
        Maps.filterKeys(
                        catalog.getIdentities(),
                        collection -> scope.contains(collection) && layout.isStagedOnly(collection))
                .forEach(reloads::observeRestart);
        List<PendingRange> removed = removeRanges(scope);
        removed.stream()
                .map(PendingRange::collection)
                .filter(layout::isStagedOnly)
                .forEach(catalog::markIndexed);
        // Updates without post-images can be more frequent than barriers, and only a poll enables post-images.
        if (catalog.clearIdentities(scope) || !removed.isEmpty()) {
            completedOpId = 0;
            isChanged = true;
            restartPoll();
        }
    }

    private void restartPoll() {
        pendingPoll = null;
        repliedPoll = null;
        keyCheck.discardLookups();
        nextPollNanos = OptionalLong.empty();
        pollBarrierIndex = barriers.requestBarrier();
    }

    /** A worker accepts one request for each channel of a revision, so these ranges get other channels than a snapshot's. */
    private void addRanges(List<PendingRange> added) {
        Set<String> collections = added.stream().map(PendingRange::collection).collect(Collectors.toSet());
        removeRanges(collections);
        for (PendingRange range : added) {
            ranges.addRange(new PendingRange(
                    range.collection(),
                    range.keys(),
                    range.estimatedDocumentCount(),
                    ScanPlan.CHANNEL_COUNT + range.channel()));
            estimatedDocumentCount += range.estimatedDocumentCount();
        }
        collections.stream()
                .filter(layout::isStagedOnly)
                .map(this::findReferenceKey)
                .filter(Objects::nonNull)
                .forEach(ReferenceKey::observeScanStart);
        completedOpId = 0;
        isChanged = true;
        // See CatalogMonitor.observeAddedRanges.
        pollBarrierIndex = barriers.requestBarrier();
    }

    private List<PendingRange> removeRanges(Collection<String> collections) {
        List<PendingRange> removed = ranges.removeCollections(collections);
        chunks.withdrawCollections(collections);
        removed.forEach(range -> estimatedDocumentCount -= range.estimatedDocumentCount());
        return removed;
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
