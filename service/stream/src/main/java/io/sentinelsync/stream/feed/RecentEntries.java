package io.sentinelsync.stream.feed;

import io.sentinelsync.core.ByteBudget;
import io.sentinelsync.core.ByteBudget.Reservation;
import io.sentinelsync.stream.FeedEntry;
import io.sentinelsync.stream.LogPosition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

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
    private final ByteBudget budget;
    private long totalBytes;

    /** That of the last entry, if it exceeds {@link #maxBytes}. Such an entry stays until the next eviction. */
    private @Nullable Reservation reservation;

    RecentEntries(LongSupplier maxBytes, ByteBudget budget) {
        this.budget = budget;
        this.maxBytes = maxBytes;
    }

    /** Omits an oversized entry for which the node has no memory now. Its subscribers then read it from the log. */
    void addEntry(LogPosition predecessor, CachedEntry cached) {
        evictEntries(cached.addedAtNanos());
        if (cached.size() > maxBytes.getAsLong()) {
            reservation = budget.reserveBytes(cached.size());
            if (!reservation.getGrant().isDone()) {
                releaseReservation();
                return;
            }
        }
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
        releaseReservation();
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

    private void releaseReservation() {
        if (reservation != null) {
            reservation.close();
            reservation = null;
        }
    }

    void clear() {
        releaseReservation();
        entriesByPredecessor.clear();
        totalBytes = 0;
    }
}
