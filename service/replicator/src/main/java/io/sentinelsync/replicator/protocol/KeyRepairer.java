package io.sentinelsync.replicator.protocol;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.replicator.ReplicatorError;
import io.sentinelsync.replicator.ReplicatorSettings;
import io.sentinelsync.replicator.index.IndexChange;
import io.sentinelsync.replicator.index.IndexKeys;
import io.sentinelsync.replicator.index.IndexReader;
import io.sentinelsync.replicator.log.Reason;
import io.sentinelsync.replicator.log.ScanPlan;
import io.sentinelsync.replicator.log.ScanPlan.PendingRange;
import io.sentinelsync.replicator.log.SuspectKey;
import io.sentinelsync.replicator.log.SuspectKey.Cause;
import io.sentinelsync.replicator.protocol.ChunkComparison.Difference;
import io.sentinelsync.sentinel.SentinelId;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.KeyRange;
import io.sentinelsync.stream.StreamState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads single documents again whose events do not determine their rows, so that their collections need no scan. The stream stays
 * STREAMING, and keeps its checkpoint requests.
 *
 * <p><b>Invariant:</b> a key is <em>suspect</em> from its mark until a chunk is merged whose low watermark follows its last mark. A
 * sentinel event at which a key was suspect becomes a checkpoint only if that chunk has the index's rows, and the key has had no event
 * since that sentinel event. By the argument of {@link ChunkScan}, the source then had those rows throughout.
 *
 * <p>So {@link CheckpointGate} holds the proposals until their keys are verified, and marks that overlap in time delay checkpoints
 * without stopping them. The other scans leave a suspect key to this class. See journal/replication/key-repair.md.
 */
final class KeyRepairer {
    private static final class Suspect {
        final Set<Cause> causes = EnumSet.noneOf(Cause.class);

        /** See {@link SuspectCounters}. */
        long counter;

        /** A chunk with a lower scan ID has a low watermark before the last mark. */
        long minScanId;
    }

    private final Sequencer sequencer;
    private final CollectionCatalog catalog;
    private final CatalogMonitor monitor;
    private final PendingRanges snapshotRanges;
    private final ChunkScheduler snapshotChunks;
    private final ChunkScheduler stagedChunks;
    private final StreamEffects effects;
    private final long stallTimeoutNanos;
    private final FailureStreak readFailures;
    private final PendingRanges ranges = new PendingRanges();
    private final ChunkScheduler chunks;
    private final NavigableMap<Bytes, Suspect> suspects = new TreeMap<>();
    private final SuspectCounters counters = new SuspectCounters();

    /** Since when every sentinel event has had a suspect key, and none has become a checkpoint. */
    private OptionalLong blockedSinceNanos = OptionalLong.empty();

    KeyRepairer(
            ReplicatorSettings settings,
            IndexReader appliedIndex,
            Sequencer sequencer,
            CollectionCatalog catalog,
            CatalogMonitor monitor,
            PendingRanges snapshotRanges,
            ChunkScheduler snapshotChunks,
            ChunkScheduler stagedChunks,
            StreamEffects effects) {
        this.sequencer = sequencer;
        this.catalog = catalog;
        this.monitor = monitor;
        this.snapshotRanges = snapshotRanges;
        this.snapshotChunks = snapshotChunks;
        this.stagedChunks = stagedChunks;
        this.effects = effects;
        stallTimeoutNanos = settings.stallTimeout().toNanos();
        readFailures = new FailureStreak(stallTimeoutNanos);
        chunks = snapshotChunks.createKeyScheduler(ranges, readFailures);
        snapshotChunks.setSkippedKeys(suspects.navigableKeySet());
        stagedChunks.setSkippedKeys(suspects.navigableKeySet());
        for (SuspectKey stored : SuspectKey.readAll(appliedIndex)) {
            addSuspect(stored.indexKey(), 0).causes.addAll(stored.causes());
        }
        if (!isStreaming()) {
            // The snapshot scans such a collection, unless new rules no longer read it.
            removeCollections(collection -> !catalog.hasIdentity(collection));
        }
    }

    SuspectCounters getCounters() {
        return counters;
    }

    ChunkScheduler getChunks() {
        return chunks;
    }

    /** Makes the stream read the document at {@code indexKey} again. Returns false if the caller must rescan its collection instead. */
    boolean markKey(Bytes indexKey, Cause cause) {
        String collection = IndexKeys.decodeCollection(indexKey);
        boolean hasSilentChanges = monitor.hasSilentChanges();
        if (!effects.hasFeatureLevel7() || (!catalog.hasIdentity(collection) && (hasSilentChanges || !isStreaming()))) {
            return false;
        }
        Suspect suspect = suspects.get(indexKey);
        PendingRange range = hasSilentChanges ? snapshotRanges.findRange(collection, indexKey) : null;
        // A new leader assumes silent changes until its first poll, and can have inherited a suspect key in a pending
        // range.
        if (range != null && suspect == null) {
            // That scan must not skip the key, because ReferenceKey relies on the order of its reads.
            snapshotChunks.discardChannel(range.channel());
            return cause == Cause.MARK && !isStreaming();
        }
        if (suspect != null) {
            invalidateProposals(suspect);
        } else if (suspects.size() < SuspectKey.MAX_COUNT) {
            suspect = addSuspect(indexKey, sequencer.getHighestCounter());
        } else {
            return false;
        }
        if (cause == Cause.REPEATED_INSERT && hasSilentChanges) {
            // The truncation that the insert suggests can precede every proposal.
            counters.invalidateProposalsAbove(0);
        }
        suspect.minScanId = chunks.getLastScanId() + 1;
        if (suspect.causes.add(cause)) {
            sequencer.addIndexChange(new SuspectKey(indexKey, suspect.causes).toIndexChange());
        }
        return true;
    }

    /** Reports a source write. No chunk can verify the rows that it replaces. */
    void observeChange(EvaluatedDocument document) {
        Suspect suspect = suspects.isEmpty() ? null : suspects.get(document.indexKey());
        if (suspect != null) {
            invalidateProposals(suspect);
            chunks.observeChange(document);
        }
    }

    /** Discards the suspect keys of the collections that satisfy {@code isRescanned}. Requires a snapshot that scans them. */
    void removeCollections(Predicate<String> isRescanned) {
        Collection<String> collections =
                ranges.listCollections().stream().filter(isRescanned).toList();
        ranges.removeCollections(collections).forEach(range -> removeSuspect(PendingRanges.getStartKey(range)));
        chunks.withdrawCollections(collections);
    }

    /** Merges a chunk whose barrier has arrived, and returns false if there is none. It can find {@link CatalogMonitor#getReplacedCollections}. */
    boolean mergeChunk(ResourceLimits limits) {
        // What a repeated insert means depends on the kind of source.
        ChunkScan scan = monitor.hasPollReply() ? chunks.findMergeableScan() : null;
        if (scan == null) {
            return false;
        }
        PendingRange range = scan.getDigest().range();
        Bytes indexKey = PendingRanges.getStartKey(range);
        List<Difference> differences = new ArrayList<>(1);
        boolean isMerged = scan.mergeDifferences(ranges, limits.getEntryBytes(), differences::add);
        checkState(isMerged, "The chunk of range=%s has more than one page.", range);
        chunks.finishScan(scan);
        Suspect suspect = requireNonNull(suspects.get(indexKey));
        if (scan.getId() < suspect.minScanId) {
            ranges.addRange(range);
        } else if (isInsertUnexplained(suspect)
                || !differences.stream().allMatch(difference -> applyDifference(suspect, difference))) {
            // The rescan removes the key.
            ranges.addRange(range);
            monitor.markReplaced(range.collection());
        } else {
            removeSuspect(indexKey);
            snapshotChunks.touchKey(indexKey);
            stagedChunks.touchKey(indexKey);
        }
        return true;
    }

    /**
     * On a sharded source, the delete of the earlier document can follow the insert. It is then a mark, and precedes the chunk's barrier.
     * Otherwise the source has removed the key without an event, and can have removed others.
     */
    private boolean isInsertUnexplained(Suspect suspect) {
        return suspect.causes.contains(Cause.REPEATED_INSERT)
                && (!suspect.causes.contains(Cause.MARK) || monitor.hasSilentChanges());
    }

    /** Returns false, and applies nothing, if the difference can concern further documents. */
    private boolean applyDifference(Suspect suspect, Difference difference) {
        String collection = IndexKeys.decodeCollection(difference.indexKey());
        ReferenceKey referenceKey = monitor.findReferenceKey(collection);
        if (referenceKey != null
                && (referenceKey.findIndexKey() == null
                        || (difference.current() == null && referenceKey.matchesKey(difference.indexKey())))) {
            return false;
        }
        if (suspect.causes.contains(Cause.POSSIBLE_DELETE) && difference.current() == null) {
            return false;
        }
        if (difference.current() != null) {
            catalog.markIndexed(collection);
        }
        if (OutdatedRejections.isOutdated(difference.previous()) || !sequencer.applyVerifiedDifference(difference)) {
            invalidateProposals(suspect);
            sequencer.applyDifference(
                    difference.indexKey(), difference.previous(), difference.current(), difference.rows());
        }
        return true;
    }

    void observeSentinel(SentinelId sentinel, long nowNanos) {
        if (suspects.isEmpty()) {
            blockedSinceNanos = OptionalLong.empty();
        } else {
            blockedSinceNanos = OptionalLong.of(isStreaming() ? blockedSinceNanos.orElse(nowNanos) : nowNanos);
            chunks.observeSentinel(sentinel, nowNanos);
        }
    }

    void observeCheckpoint() {
        blockedSinceNanos = OptionalLong.empty();
    }

    @Nullable
    Reason findStall(long nowNanos) {
        if (suspects.isEmpty()) {
            return null;
        }
        Reason stall = readFailures.findStall(nowNanos);
        if (stall != null || !isStreaming() || nowNanos - blockedSinceNanos.orElse(nowNanos) < stallTimeoutNanos) {
            return stall;
        }
        return Reason.of(ReplicatorError.KEY_REPAIR_PENDING, """
                Checkpoints wait until keyCount=%d documents are read again, such as %s of collection=%s. \
                Remedy: enable post-images on that collection, or stop deleting and inserting one _id under different shard keys.\
                """.formatted(
                        suspects.size(),
                        IndexKeys.decodeDocumentKey(suspects.firstKey()),
                        IndexKeys.decodeCollection(suspects.firstKey())));
    }

    private Suspect addSuspect(Bytes indexKey, long counter) {
        var suspect = new Suspect();
        suspect.counter = counter;
        suspects.put(indexKey, suspect);
        counters.addCounter(counter);
        DocumentKey key = IndexKeys.decodeDocumentKey(indexKey);
        ranges.addRange(new PendingRange(
                IndexKeys.decodeCollection(indexKey),
                new KeyRange(key, key.getSuccessor()),
                1,
                ScanPlan.getRepairChannel(indexKey)));
        return suspect;
    }

    private void removeSuspect(Bytes indexKey) {
        counters.removeCounter(requireNonNull(suspects.remove(indexKey)).counter);
        sequencer.addIndexChange(new IndexChange(IndexKeys.toSuspectKey(indexKey), null));
        if (suspects.isEmpty()) {
            readFailures.recordSuccess();
        }
    }

    private void invalidateProposals(Suspect suspect) {
        counters.invalidateProposalsAbove(suspect.counter);
        counters.removeCounter(suspect.counter);
        suspect.counter = sequencer.getHighestCounter();
        counters.addCounter(suspect.counter);
    }

    private boolean isStreaming() {
        return sequencer.getState() == StreamState.STREAMING;
    }
}
