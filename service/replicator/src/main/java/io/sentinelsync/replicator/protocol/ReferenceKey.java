package io.sentinelsync.replicator.protocol;

import com.google.common.collect.Iterables;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.replicator.index.IndexChange;
import io.sentinelsync.replicator.index.IndexKeys;
import io.sentinelsync.replicator.index.IndexOverlay;
import io.sentinelsync.replicator.log.StoredReferenceKey;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.KeyRange;
import io.sentinelsync.stream.StreamState;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Selects the reference key of one collection: an indexed key that a truncation without events has removed if it has removed any
 * indexed key. A key therefore stays the reference key for as long as the index has it. The event that removes it proves that no
 * truncation preceded that event, so any key that the index had then can succeed it, or else the oldest later one.
 *
 * <p>During a snapshot, the keys of the pending ranges can be stale, so their absence proves nothing. The scan of a collection therefore
 * starts without a reference key, and takes the key that an event or a chunk shows to have existed earliest. A truncation before
 * that point precedes every record that the snapshot keeps, and a later one removes the key.
 */
final class ReferenceKey {
    private static final int FIRST_PAGE_KEY_COUNT = 64;
    private static final int MAX_PAGE_KEY_COUNT = 4096;
    private static final int MAX_ADDED_KEY_COUNT = 256;

    private final String collection;
    private final IndexOverlay index;
    private final Sequencer sequencer;
    private final PendingRanges ranges;
    private final ChunkScheduler chunks;

    /** Whether the keys of the pending ranges can be stale. */
    private final BooleanSupplier isSnapshotting;

    /** The index keys that events have added while the search for a successor is due, oldest first. */
    private final Set<Bytes> addedKeys = new LinkedHashSet<>();

    private @Nullable Bytes indexKey;
    private @Nullable Bytes loggedKey;
    private boolean isSearchDue;
    private Bytes searchStart;

    /** The chunks with lower scan IDs can precede a truncation that {@link #indexKey} follows. */
    private long firstCoveredScanId;

    ReferenceKey(
            String collection, IndexOverlay index, Sequencer sequencer, PendingRanges ranges, ChunkScheduler chunks) {
        this(collection, index, sequencer, ranges, chunks, () -> sequencer.getState() != StreamState.STREAMING);
    }

    ReferenceKey(
            String collection,
            IndexOverlay index,
            Sequencer sequencer,
            PendingRanges ranges,
            ChunkScheduler chunks,
            BooleanSupplier isSnapshotting) {
        this.isSnapshotting = isSnapshotting;
        this.collection = collection;
        this.index = index;
        this.sequencer = sequencer;
        this.ranges = ranges;
        this.chunks = chunks;
        searchStart = encodeBound(DocumentKey.BEFORE_ALL);
        Bytes stored = index.readValue(IndexKeys.encodeReferenceKey(collection));
        if (stored != null) {
            loggedKey = StoredReferenceKey.decode(stored).indexKey();
        }
        indexKey = loggedKey;
        if (indexKey == null || index.readValue(indexKey) == null) {
            removeReferenceKey();
        }
    }

    boolean matchesKey(Bytes key) {
        return key.equals(indexKey);
    }

    /** Returns null if the index has no key of the collection. */
    @Nullable
    Bytes findIndexKey() {
        searchIfDue();
        return indexKey;
    }

    void searchIfDue() {
        if (isSearchDue) {
            searchIndex();
        }
    }

    /** Reports an event that the index has applied. */
    void observeChange(EvaluatedDocument document, boolean wasIndexed) {
        if (document.indexRecord() == null) {
            addedKeys.remove(document.indexKey());
            if (document.indexKey().equals(indexKey)) {
                removeReferenceKey();
            }
        } else if (indexKey == null && !isSearchDue) {
            indexKey = document.indexKey();
            firstCoveredScanId = chunks.getLastScanId() + 1;
        } else if (isSearchDue && !wasIndexed) {
            addedKeys.add(document.indexKey());
            if (addedKeys.size() == MAX_ADDED_KEY_COUNT) {
                searchIndex();
            }
        }
    }

    /** Reports new pending ranges, of which no chunk has been requested. In a snapshot they must cover all keys. */
    void observeScanStart() {
        if (!isSnapshotting.getAsBoolean()) {
            searchIfDue();
        } else {
            indexKey = null;
            addedKeys.clear();
            isSearchDue = false;
            logKey();
        }
    }

    /** Reports that a page of {@code scan} is merged. */
    void observeMerge(ChunkScan scan) {
        if (indexKey == null || scan.getId() < firstCoveredScanId) {
            Bytes key = scan.findUntouchedKey();
            if (key != null && index.readValue(key) != null) {
                indexKey = key;
                firstCoveredScanId = scan.getId();
            }
        }
    }

    /** Adds the reference key to the next entry. The next leader could not tell older keys from those that followed a truncation. */
    void logKey() {
        Bytes key = addedKeys.isEmpty() ? indexKey : findIndexKey();
        if (key != null && !key.equals(loggedKey)) {
            loggedKey = key;
            sequencer.addIndexChange(new StoredReferenceKey(key).toIndexChange());
        } else if (key == null && loggedKey != null && !isSearchDue) {
            loggedKey = null;
            sequencer.addIndexChange(new IndexChange(IndexKeys.encodeReferenceKey(collection), null));
        }
    }

    /** Starts at the previous reference key, so that it does not pass the same deleted keys again during a bulk delete. */
    private void searchIndex() {
        List<Bytes> olderKeys = readOlderKeys(searchStart, encodeBound(DocumentKey.AFTER_ALL));
        if (olderKeys.isEmpty()) {
            olderKeys = readOlderKeys(encodeBound(DocumentKey.BEFORE_ALL), searchStart);
        }
        // Applications often delete in key order, so the first key would need a successor sooner.
        indexKey = olderKeys.isEmpty() ? Iterables.getFirst(addedKeys, null) : Iterables.getLast(olderKeys);
        addedKeys.clear();
        isSearchDue = false;
    }

    /** Returns the first indexed keys from {@code start} to {@code end} that are not among {@link #addedKeys}. */
    private List<Bytes> readOlderKeys(Bytes start, Bytes end) {
        List<Bytes> olderKeys = List.of();
        Bytes pageStart = start;
        for (int keyCount = FIRST_PAGE_KEY_COUNT;
                olderKeys.isEmpty() && !pageStart.equals(end);
                keyCount = Math.min(MAX_PAGE_KEY_COUNT, 2 * keyCount)) {
            IndexOverlay.Page page = index.openRange(pageStart, end).readKeys(keyCount);
            olderKeys = page.entries().keySet().stream()
                    .filter(key -> !addedKeys.contains(key))
                    .toList();
            pageStart = page.end();
        }
        return olderKeys;
    }

    private void removeReferenceKey() {
        if (indexKey != null) {
            searchStart = indexKey;
        }
        indexKey = null;
        if (ranges.listRanges(collection).isEmpty()) {
            isSearchDue = true;
        } else if (!isSnapshotting.getAsBoolean()) {
            searchIndex();
        } else {
            indexKey = findVerifiedKey();
        }
    }

    /** Returns an indexed key that the snapshot will not compare with the source any more. */
    private @Nullable Bytes findVerifiedKey() {
        RangeSet<Bytes> scannedRanges = TreeRangeSet.create();
        Range<Bytes> allKeys = encodeRange(KeyRange.ALL);
        scannedRanges.add(allKeys);
        ranges.listRanges(collection).forEach(range -> scannedRanges.remove(encodeRange(range.keys())));
        for (Range<Bytes> part : List.of(Range.atLeast(searchStart), Range.lessThan(searchStart))) {
            for (Range<Bytes> range : scannedRanges.subRangeSet(part).asRanges()) {
                List<Bytes> keys = readOlderKeys(range.lowerEndpoint(), range.upperEndpoint());
                if (!keys.isEmpty()) {
                    return Iterables.getLast(keys);
                }
            }
        }
        return chunks.findWrittenKey(allKeys);
    }

    private Range<Bytes> encodeRange(KeyRange keys) {
        return Range.closedOpen(encodeBound(keys.start()), encodeBound(keys.end()));
    }

    private Bytes encodeBound(DocumentKey bound) {
        return IndexKeys.encodeDocumentKey(collection, bound);
    }
}
