package io.sentinelsync.replicator.index;

import com.google.common.hash.BloomFilter;
import com.google.common.hash.Funnels;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.rocksdb.RocksCursor;
import io.sentinelsync.rocksdb.RocksError;
import io.sentinelsync.rocksdb.RocksFamily;
import io.sentinelsync.rocksdb.RocksStore;
import io.sentinelsync.source.DocumentKey;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bloom filters of the document keys of one index. Most changes concern documents outside a stream's rules, and RocksDB
 * needs a cache lookup per file to find that a key is absent. A collection's filter is built only when such reads have
 * cost about as much as a scan of the collection's keys. So a large collection with few changes has no filter, and
 * neither has a member that has never led, except in a stream with several shards. Thread-safe.
 */
final class KeyFilter {
    static final int MISSES_PER_CHECK = 10_000;

    private static final Logger LOG = LoggerFactory.getLogger(KeyFilter.class);
    private static final int SCANNED_KEYS_PER_MISS = 8;
    private static final int KEYS_PER_CURSOR = 50_000;
    private static final int MAX_COLLECTION_COUNT = 4096;
    private static final long MIN_CAPACITY = 100_000;
    private static final int MIN_BITS_PER_KEY = 2;
    private static final int MAX_BITS_PER_KEY = 10;

    /** A filter of one collection, and the number of keys and bits that it was made for. */
    private record Filter(BloomFilter<Long> hashes, long capacity, long bitCount) {}

    private static final class CollectionState {
        final AtomicLong missCount = new AtomicLong();
        volatile @Nullable Filter completeFilter;
        volatile @Nullable Filter incompleteFilter;
    }

    private final RocksStore store;
    private final RocksFamily family;
    private final WriteBehindBuffer buffer;
    private final Executor scanExecutor;

    /** By {@link IndexKeys#getCollectionPrefix}. A collection is added at its first miss. */
    private final Map<Bytes, CollectionState> collections = new ConcurrentHashMap<>();

    private final IndexBudget budget;

    /** The bits of all filters, apart from those that a running scan will replace. */
    @GuardedBy("this")
    private long reservedBitCount;

    @GuardedBy("this")
    private boolean isClosed;

    KeyFilter(
            RocksStore store, RocksFamily family, WriteBehindBuffer buffer, Executor scanExecutor, IndexBudget budget) {
        this.store = store;
        this.family = family;
        this.buffer = buffer;
        this.scanExecutor = scanExecutor;
        this.budget = budget;
    }

    /** Returns false only if the store and the buffer lack {@code key}. */
    boolean mightContain(Bytes key) {
        CollectionState collection = findCollection(key);
        Filter filter = collection == null ? null : collection.completeFilter;
        return filter == null || filter.hashes().mightContain(key.computeHash());
    }

    /** Reports that the store lacked a {@code key} that {@link #mightContain} accepted. */
    void recordMiss(Bytes key) {
        recordMisses(key, 1);
    }

    /** Counts the {@code missCount} misses that a leader has had for each document in {@code changes}, so that a follower builds filters too. */
    void anticipateMisses(List<IndexChange> changes, int missCount) {
        changes.forEach(change -> recordMisses(change.key(), missCount));
    }

    private void recordMisses(Bytes key, int count) {
        CollectionState collection = findCollection(key);
        if (collection == null) {
            if (!IndexKeys.isDocumentKey(key) || collections.size() >= MAX_COLLECTION_COUNT) {
                return;
            }
            Bytes prefix = Bytes.wrap(IndexKeys.getCollectionPrefix(key).toArray());
            collection = collections.computeIfAbsent(prefix, unused -> new CollectionState());
        }
        if (collection.missCount.addAndGet(count) % MISSES_PER_CHECK < count) {
            CollectionState due = collection;
            scanExecutor.execute(() -> rebuildIfDue(IndexKeys.decodeCollection(key), due));
        }
    }

    /**
     * Adds the {@code changes} of one entry to the buffer. Every write must come through here: the monitor makes it
     * either precede a scan or reach that scan's filter.
     */
    synchronized void addChanges(Iterable<IndexChange> changes) {
        for (IndexChange change : changes) {
            CollectionState collection = findCollection(change.key());
            if (collection != null) {
                addKey(collection.completeFilter, change.key());
                addKey(collection.incompleteFilter, change.key());
            }
        }
        buffer.addChanges(changes);
    }

    /** Returns the filters' memory to the budget. The caller must drop this object. */
    synchronized void close() {
        isClosed = true;
        budget.releaseFilterBits(reservedBitCount);
        reservedBitCount = 0;
    }

    private @Nullable CollectionState findCollection(Bytes key) {
        return collections.isEmpty() || !IndexKeys.isDocumentKey(key)
                ? null
                : collections.get(IndexKeys.getCollectionPrefix(key));
    }

    private static void addKey(@Nullable Filter filter, Bytes key) {
        // A lookup is cheaper than a put, and most writes are updates.
        if (filter != null && !filter.hashes().mightContain(key.computeHash())) {
            filter.hashes().put(key.computeHash());
        }
    }

    private void rebuildIfDue(String name, CollectionState collection) {
        byte[] startKey =
                IndexKeys.encodeDocumentKey(name, DocumentKey.BEFORE_ALL).toArray();
        byte[] endKey = IndexKeys.encodeDocumentKey(name, DocumentKey.AFTER_ALL).toArray();
        try {
            Filter previous = collection.completeFilter;
            // Every filter has false positives. Only one that has outgrown its capacity gains from a rebuild.
            if (previous != null
                    && previous.hashes().expectedFpp()
                            < 1.5 * computeFalsePositiveRate((double) previous.bitCount() / previous.capacity())) {
                return;
            }
            long keyCount = estimateKeyCount(startKey, endKey);
            if (collection.missCount.get() * SCANNED_KEYS_PER_MISS < keyCount) {
                return;
            }
            Filter filter = beginBuild(collection, Math.max(keyCount, previous == null ? 0 : previous.capacity()));
            if (filter != null) {
                buffer.drainChanges();
                scanKeys(filter, startKey, endKey);
                finishBuild(collection, filter);
            }
        } catch (ServiceException e) {
            // No other build of this collection begins. Reads stay correct, and report a damaged file themselves.
            if (!ServiceException.hasCode(e, RocksError.DATABASE_CLOSED)) {
                LOG.warn("{}: The scan for the key filter failed. {}", e.getCode(), e.getMessage());
            }
        }
    }

    private long estimateKeyCount(byte[] startKey, byte[] endKey) {
        double totalBytes = (double) store.estimateRangeBytes(family, new byte[0], IndexKeys.REJECTIONS_END.toArray());
        double share = totalBytes == 0 ? 1 : store.estimateRangeBytes(family, startKey, endKey) / totalBytes;
        return (long) (Math.min(1, share) * store.estimateKeyCount(family));
    }

    private synchronized @Nullable Filter beginBuild(CollectionState collection, long keyCount) {
        if (isClosed || collection.incompleteFilter != null) {
            return null;
        }
        Filter previous = collection.completeFilter;
        long previousBitCount = previous == null ? 0 : previous.bitCount();
        long capacity = Math.max(MIN_CAPACITY, keyCount * 3 / 2);
        long bitCount = budget.replaceFilterBits(
                previousBitCount,
                MIN_BITS_PER_KEY * capacity,
                Math.min(MAX_BITS_PER_KEY * capacity, budget.getMaxFilterBits() - reservedBitCount + previousBitCount));
        if (bitCount == 0) {
            return null;
        }
        reservedBitCount += bitCount - previousBitCount;
        var filter = new Filter(
                BloomFilter.create(
                        Funnels.longFunnel(), capacity, computeFalsePositiveRate((double) bitCount / capacity)),
                capacity,
                bitCount);
        collection.incompleteFilter = filter;
        return filter;
    }

    private static double computeFalsePositiveRate(double bitsPerKey) {
        return Math.pow(0.5, bitsPerKey * Math.log(2));
    }

    private void scanKeys(Filter filter, byte[] startKey, byte[] endKey) {
        byte[] nextKey = startKey;
        while (nextKey != null) {
            // The cursor is reopened regularly, so that the store can close.
            try (RocksCursor cursor = store.openCursor(family, nextKey, endKey)) {
                for (int count = 0; count < KEYS_PER_CURSOR && cursor.isValid(); count++, cursor.next()) {
                    filter.hashes().put(Bytes.wrap(cursor.getKey()).computeHash());
                }
                nextKey = cursor.isValid() ? cursor.getKey() : null;
            }
        }
    }

    private synchronized void finishBuild(CollectionState collection, Filter filter) {
        collection.completeFilter = filter;
        collection.incompleteFilter = null;
        collection.missCount.set(0);
    }
}
