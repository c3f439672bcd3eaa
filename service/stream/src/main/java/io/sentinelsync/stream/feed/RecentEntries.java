package io.sentinelsync.stream.feed;

import io.sentinelsync.stream.FeedEntry;
import io.sentinelsync.stream.LogPosition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/** The decoded tail of a stream log, bounded in bytes and age, so that current subscribers never read the disk. */
final class RecentEntries {
    private static final long MAX_AGE_NANOS = Duration.ofSeconds(2).toNanos();

    /** The decoded objects of an operation, and the index change that shares its array. */
    private static final int OPERATION_OVERHEAD_BYTES = 256;

    /** {@code size} counts a repeated row once, as the heap holds it. {@code expandedSize} counts it per bucket. */
    record CachedEntry(FeedEntry entry, int size, int expandedSize, long addedAtNanos) {
        static CachedEntry create(FeedEntry entry, long nowNanos) {
            int overheadBytes = OPERATION_OVERHEAD_BYTES * entry.operations().size();
            return new CachedEntry(
                    entry, entry.estimateSharedSize() + overheadBytes, entry.estimateSize() + overheadBytes, nowNanos);
        }
    }

    private final Map<LogPosition, CachedEntry> entriesByPredecessor = new LinkedHashMap<>();
    private final LongSupplier maxBytes;
    private long totalBytes;

    RecentEntries(LongSupplier maxBytes) {
        this.maxBytes = maxBytes;
    }

    void addEntry(LogPosition predecessor, CachedEntry cached) {
        evictEntries(cached.addedAtNanos());
        entriesByPredecessor.put(predecessor, cached);
        totalBytes += cached.size();
    }

    /** Returns consecutive entries up to about {@code limitBytes}; none if the successor of {@code after} is not cached. */
    List<FeedEntry> getEntries(LogPosition after, int limitBytes) {
        List<FeedEntry> entries = new ArrayList<>();
        long size = 0;
        CachedEntry next = entriesByPredecessor.get(after);
        while (next != null && size < limitBytes) {
            entries.add(next.entry());
            size += next.expandedSize();
            next = entriesByPredecessor.get(next.entry().head().position());
        }
        return entries;
    }

    void evictEntries(long nowNanos) {
        Iterator<CachedEntry> iterator = entriesByPredecessor.values().iterator();
        while (iterator.hasNext()) {
            CachedEntry oldest = iterator.next();
            if (totalBytes <= maxBytes.getAsLong() && nowNanos - oldest.addedAtNanos() <= MAX_AGE_NANOS) {
                return;
            }
            totalBytes -= oldest.size();
            iterator.remove();
        }
    }

    void clear() {
        entriesByPredecessor.clear();
        totalBytes = 0;
    }
}
