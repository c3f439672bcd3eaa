package io.sentinelsync.replicator.index;

import com.google.common.collect.Lists;
import io.sentinelsync.core.Bytes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** The leader's view of the index: the applied state plus the changes of uncommitted entries. Not thread-safe. */
public final class IndexOverlay {
    private static final int MAX_PREFETCH_BYTES = 64 << 10;

    /** Exceeds the index changes of a source reply of documents with few buckets each. */
    private static final int MAX_RETAINED_BYTES = 4 << 20;

    /** All entries from the requested start to {@code end}, exclusive. Only {@code end} tells whether the range has more. */
    public record Page(NavigableMap<Bytes, Bytes> entries, Bytes end) {}

    /**
     * Reads applied values on another thread, ahead of their use. A stale value is never returned: the overlay keeps the
     * changes that commit meanwhile, and ignores the prefetch once those exceed {@link #MAX_RETAINED_BYTES}.
     */
    public final class Prefetch implements AutoCloseable {
        private final long firstEntryNumber = releasedEntryCount;
        private final Map<Bytes, Optional<Bytes>> values = new HashMap<>();
        private long readBytes;

        private Prefetch() {}

        /** Reads the value that {@code nextRecord} will replace, if that is likely to be needed. */
        public void readValue(Bytes key, @Nullable Bytes nextRecord) {
            if (isTruncated() || appliedIndex.isKnownUpdateInPlace(key, nextRecord)) {
                return;
            }
            Bytes value = appliedIndex.readValue(key);
            readBytes += value == null ? 0 : value.length();
            if (!isTruncated()) {
                values.put(key, Optional.ofNullable(value));
            }
        }

        /** Returns whether the values exceeded the size limit. The overlay reads the omitted ones when it needs them. */
        public boolean isTruncated() {
            return readBytes > MAX_PREFETCH_BYTES;
        }

        public long getHeldBytes() {
            return Math.min(readBytes, MAX_PREFETCH_BYTES);
        }

        @Override
        public void close() {
            openPrefetches.remove(this);
        }
    }

    /** A range that another thread can read. It is right for every key that has not changed since it was opened. */
    public final class RangeView {
        private final Bytes start;
        private final Bytes end;
        private final List<IndexChange> changes = new ArrayList<>();

        private RangeView(Bytes start, Bytes end) {
            this.start = start;
            this.end = end;
            for (List<IndexChange> entry : uncommittedEntries) {
                for (int index = findFirstIndex(entry, start);
                        index < entry.size() && entry.get(index).key().compareTo(end) < 0;
                        index++) {
                    changes.add(entry.get(index));
                }
            }
            for (IndexChange change : nextEntry) {
                if (change.key().compareTo(start) >= 0 && change.key().compareTo(end) < 0) {
                    changes.add(change);
                }
            }
        }

        public Bytes getStart() {
            return start;
        }

        /** Reads a prefix of the range, which ends with the applied entry that reaches one of the limits. */
        public Page readPage(int maxAppliedCount, long maxAppliedBytes) {
            return readPage(new PageCollector(maxAppliedCount, maxAppliedBytes, true));
        }

        /** Reads a prefix of the range, of which only the keys are valid. */
        public Page readKeys(int maxAppliedCount) {
            return readPage(new PageCollector(maxAppliedCount, Long.MAX_VALUE, false));
        }

        private Page readPage(PageCollector collector) {
            appliedIndex.visitRange(start, end, collector::addEntry);
            NavigableMap<Bytes, Bytes> entries = collector.entries;
            Bytes pageEnd = collector.isFull() ? IndexKeys.getSuccessor(entries.lastKey()) : end;
            for (IndexChange change : changes) {
                if (change.key().compareTo(pageEnd) < 0) {
                    entries.compute(change.key(), (key, applied) -> change.value());
                }
            }
            return new Page(entries, pageEnd);
        }
    }

    private static final class PageCollector {
        final NavigableMap<Bytes, Bytes> entries = new TreeMap<>();
        private final int maxCount;
        private final long maxBytes;
        private final boolean keepsValues;
        private long valueBytes;

        PageCollector(int maxCount, long maxBytes, boolean keepsValues) {
            this.maxCount = maxCount;
            this.maxBytes = maxBytes;
            this.keepsValues = keepsValues;
        }

        /** Returns whether the page takes another entry. */
        boolean addEntry(Bytes key, Bytes value) {
            entries.put(key, keepsValues ? value : Bytes.EMPTY);
            valueBytes += value.length();
            return !isFull();
        }

        boolean isFull() {
            return entries.size() >= maxCount || valueBytes > maxBytes;
        }
    }

    private final IndexReader appliedIndex;
    private final Map<Bytes, IndexChange> pendingChanges = new HashMap<>();
    private final Queue<Prefetch> openPrefetches = new ConcurrentLinkedQueue<>();

    /** The changes of the last released entries, which an open prefetch may not have seen. */
    private final Queue<List<IndexChange>> retainedEntries = new ArrayDeque<>();

    /** The changes of each uncommitted entry in key order, so that a range finds its own without reading all. */
    private final Queue<List<IndexChange>> uncommittedEntries = new ArrayDeque<>();

    private List<IndexChange> nextEntry = new ArrayList<>();
    private volatile long releasedEntryCount;
    private long retainedBytes;
    private @Nullable Prefetch currentPrefetch;

    public IndexOverlay(IndexReader appliedIndex) {
        this.appliedIndex = appliedIndex;
    }

    /** Returns whether {@code key} is known, without a read, to have other rows at the locations of {@code record}. */
    public boolean isKnownUpdateInPlace(Bytes key, @Nullable Bytes record) {
        // For a key with a pending change, readValue needs no read either.
        return !pendingChanges.containsKey(key) && appliedIndex.isKnownUpdateInPlace(key, record);
    }

    public @Nullable Bytes readValue(Bytes key) {
        IndexChange pending = pendingChanges.get(key);
        if (pending != null) {
            return pending.value();
        }
        Optional<Bytes> prefetched =
                currentPrefetch == null || currentPrefetch.firstEntryNumber < getFirstRetainedNumber()
                        ? null
                        : currentPrefetch.values.get(key);
        return prefetched != null ? prefetched.orElse(null) : appliedIndex.readValue(key);
    }

    /** Any thread may call this. The caller must close the result. */
    public Prefetch openPrefetch() {
        var prefetch = new Prefetch();
        openPrefetches.add(prefetch);
        return prefetch;
    }

    /** Makes {@code prefetch}, whose reads are complete, serve {@link #readValue}. */
    public void setPrefetch(@Nullable Prefetch prefetch) {
        currentPrefetch = prefetch;
    }

    /** Returns a view of the document keys from {@code start} to {@code end}, exclusive. */
    public RangeView openRange(Bytes start, Bytes end) {
        return new RangeView(start, end);
    }

    public void addChange(IndexChange change) {
        nextEntry.add(change);
        pendingChanges.put(change.key(), change);
    }

    /** Returns the changes since the last call, for the next entry. */
    public List<IndexChange> finishEntry() {
        List<IndexChange> changes = nextEntry;
        nextEntry = new ArrayList<>();
        // RocksDB inserts sorted keys faster too. The sort is stable, so the last change of a key stays last.
        changes.sort(Comparator.comparing(IndexChange::key));
        uncommittedEntries.add(changes);
        return changes;
    }

    /** Reports that the applied state now includes the oldest uncommitted entry. */
    public void releaseEntry() {
        List<IndexChange> changes = uncommittedEntries.remove();
        retainedEntries.add(changes);
        for (IndexChange change : changes) {
            retainedBytes += change.estimateSize();
        }
        long entryCount = releasedEntryCount + 1;
        releasedEntryCount = entryCount;
        Prefetch oldest = openPrefetches.peek();
        long firstNeededNumber = oldest == null ? entryCount : oldest.firstEntryNumber;
        while (getFirstRetainedNumber() < firstNeededNumber || retainedBytes > MAX_RETAINED_BYTES) {
            removeChanges(retainedEntries.remove());
        }
    }

    /** Returns the index of the first of {@code sortedChanges} at or after {@code key}. */
    private static int findFirstIndex(List<IndexChange> sortedChanges, Bytes key) {
        // The comparison never reports a match, so the search ends before all changes of an equal key.
        return -1
                - Collections.binarySearch(
                        Lists.transform(sortedChanges, IndexChange::key),
                        key,
                        (candidate, unused) -> candidate.compareTo(key) < 0 ? -1 : 1);
    }

    private long getFirstRetainedNumber() {
        return releasedEntryCount - retainedEntries.size();
    }

    /** A later change with an equal value must stay. */
    @SuppressWarnings("ReferenceEquality")
    private void removeChanges(List<IndexChange> changes) {
        for (IndexChange change : changes) {
            retainedBytes -= change.estimateSize();
            pendingChanges.computeIfPresent(change.key(), (key, latest) -> latest == change ? null : latest);
        }
    }
}
