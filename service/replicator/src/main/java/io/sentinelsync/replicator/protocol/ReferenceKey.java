package io.sentinelsync.replicator.protocol;

import com.google.common.collect.Iterables;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.replicator.index.IndexKeys;
import io.sentinelsync.replicator.index.IndexOverlay;
import io.sentinelsync.replicator.log.StoredReferenceKey;
import io.sentinelsync.source.DocumentKey;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Selects the reference key of one collection: an indexed key that a truncation without events has removed if it has removed any
 * indexed key. A key therefore stays the reference key for as long as the index has it. The event that removes it proves that no
 * truncation preceded that event, so any key that the index had then can succeed it, or else the oldest later one.
 */
final class ReferenceKey {
    private static final int FIRST_PAGE_KEY_COUNT = 64;
    private static final int MAX_PAGE_KEY_COUNT = 4096;
    private static final int MAX_ADDED_KEY_COUNT = 256;

    private final String collection;
    private final IndexOverlay index;

    /** The index keys that events have added while the search for a successor is due, oldest first. */
    private final Set<Bytes> addedKeys = new LinkedHashSet<>();

    private @Nullable Bytes indexKey;
    private @Nullable Bytes loggedKey;
    private boolean isSearchDue;
    private Bytes searchStart;

    ReferenceKey(String collection, IndexOverlay index) {
        this.collection = collection;
        this.index = index;
        searchStart = encodeBound(DocumentKey.BEFORE_ALL);
        Bytes stored = index.readValue(IndexKeys.encodeReferenceKey(collection));
        if (stored != null) {
            loggedKey = StoredReferenceKey.decode(stored).indexKey();
        }
        indexKey = loggedKey;
        observeScan();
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
        } else if (isSearchDue && !wasIndexed) {
            addedKeys.add(document.indexKey());
            if (addedKeys.size() == MAX_ADDED_KEY_COUNT) {
                searchIndex();
            }
        }
    }

    /** Reports that keys may have been added or removed without events. */
    void observeScan() {
        if (indexKey == null || index.readValue(indexKey) == null) {
            removeReferenceKey();
        }
    }

    /** Adds the reference key to the next entry. The next leader could not tell older keys from those that followed a truncation. */
    void logKey(Sequencer sequencer) {
        Bytes key = addedKeys.isEmpty() ? indexKey : findIndexKey();
        if (key != null && !key.equals(loggedKey)) {
            loggedKey = key;
            sequencer.addIndexChange(new StoredReferenceKey(key).toIndexChange());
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
        isSearchDue = true;
    }

    private Bytes encodeBound(DocumentKey bound) {
        return IndexKeys.encodeDocumentKey(collection, bound);
    }
}
