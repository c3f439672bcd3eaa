package io.sentinelsync.replicator.protocol;

import static java.util.Objects.requireNonNull;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.replicator.index.IndexKeys;
import io.sentinelsync.replicator.index.IndexOverlay;
import io.sentinelsync.replicator.index.IndexReader;
import io.sentinelsync.replicator.index.IndexRecords;
import io.sentinelsync.replicator.log.SweepPositions;
import io.sentinelsync.source.DocumentKey;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Removes the rows of the buckets that a switch or a cancelled staging has retired. It reads only the index, so it puts no load
 * on the source, and also ends for a collection that the source can no longer read.
 */
final class RetiredRowSweeper {
    /** One page follows each sentinel event, so a page must leave most of that event's operation IDs to the source's writes. */
    private static final int PAGE_RECORD_COUNT = 1024;

    private static final int PAGE_BYTES = 256 << 10;

    private final RevisionLayout layout;
    private final IndexOverlay index;
    private final Sequencer sequencer;
    private final NavigableMap<String, DocumentKey> nextKeys;
    private boolean isChanged;

    RetiredRowSweeper(RevisionLayout layout, IndexReader appliedIndex, IndexOverlay index, Sequencer sequencer) {
        this.layout = layout;
        this.index = index;
        this.sequencer = sequencer;
        nextKeys = new TreeMap<>(SweepPositions.readFrom(appliedIndex).nextKeys());
    }

    boolean isPending() {
        return !nextKeys.isEmpty();
    }

    /** Returns whether the served rules do not read {@code collection}, and this object or the staged scan owns its index records. */
    boolean isUnserved(String collection) {
        return layout.isStagedOnly(collection)
                || (nextKeys.containsKey(collection) && !layout.servesCollection(collection));
    }

    /** Sweeps {@code collection} from its first key. Call it only when the revision ends, because the next one decides what is retired. */
    void addCollection(String collection) {
        nextKeys.put(collection, DocumentKey.BEFORE_ALL);
        isChanged = true;
    }

    /** No scan may be in progress, because it has compared its chunks with the previous records. */
    void sweepPage(CatalogMonitor monitor, ResourceLimits limits) {
        String collection = nextKeys.firstKey();
        Bytes end = IndexKeys.encodeDocumentKey(collection, DocumentKey.AFTER_ALL);
        IndexOverlay.Page page = index.openRange(
                        IndexKeys.encodeDocumentKey(collection, requireNonNull(nextKeys.get(collection))), end)
                .readPage(PAGE_RECORD_COUNT, Math.min(PAGE_BYTES, limits.getEntryBytes()));
        boolean isServed = layout.servesCollection(collection);
        ReferenceKey referenceKey = isServed ? monitor.findReferenceKey(collection) : null;
        Bytes keptKey = referenceKey == null ? null : referenceKey.findIndexKey();
        page.entries().forEach((key, record) -> {
            if (IndexRecords.hasRows(record)) {
                Bytes remaining = IndexRecords.retainRows(
                        record, bucket -> layout.servesBucket(bucket) || layout.stagesBucket(bucket));
                // Only an event can remove the reference key, because only an event proves that no truncation has
                // preceded it.
                sequencer.removeRows(
                        key, record, remaining == null && key.equals(keptKey) ? IndexRecords.PLACEHOLDER : remaining);
            } else if (!isServed && !layout.isStagedOnly(collection)) {
                sequencer.removeRows(key, record, null);
            }
        });
        if (page.end().equals(end)) {
            nextKeys.remove(collection);
        } else {
            nextKeys.put(collection, IndexKeys.decodeDocumentKey(page.end()));
        }
        isChanged = true;
    }

    /** Adds the positions to the next entry, which holds the operations of the swept pages. */
    void logPositions() {
        if (isChanged) {
            isChanged = false;
            sequencer.addIndexChange(new SweepPositions(nextKeys).toIndexChange());
        }
    }
}
