package io.sentinelsync.storage.engine;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.storage.BucketReader;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The read points that compaction keeps readable in single buckets, because slow downloads need them. A lease is only a hint: a read
 * that compaction has passed is refused with or without it (I8), so leases are not stored. Thread-safe.
 *
 * <p>A bucket keeps its leases while all leased buckets together have at most {@code maxBytes} of unswept operations, or while it has
 * at most an equal share of {@code maxBytes}. So they hold at most twice that much, and a hot bucket cannot end the leases of others.
 */
public final class ReadLeases {
    /** Limits the heap of one store's leases to about 10 MB. */
    private static final int MAX_LEASE_COUNT = 50_000;

    private static final class LeasedBucket {
        final NavigableMap<Long, Long> expiryNanosByOpId = new TreeMap<>();
        long unsweptBytes;
    }

    /** Keyed by the hash of the bucket's name, which can be long. A collision only retains more. */
    @GuardedBy("this")
    private final Map<Long, LeasedBucket> bucketsByHash = new HashMap<>();

    @GuardedBy("this")
    private int leaseCount;

    @GuardedBy("this")
    private long unsweptBytes;

    @GuardedBy("this")
    private long maxBytes;

    /** Starts or renews the lease of {@code throughOpId} in each of {@code buckets}. */
    public synchronized void leaseBuckets(List<String> buckets, long throughOpId, long nowNanos) {
        for (String bucket : buckets) {
            long hash = computeHash(bucket);
            LeasedBucket leased = bucketsByHash.get(hash);
            if (leased == null || !leased.expiryNanosByOpId.containsKey(throughOpId)) {
                if (leaseCount == MAX_LEASE_COUNT) {
                    continue;
                }
                leaseCount++;
                leased = bucketsByHash.computeIfAbsent(hash, ignored -> new LeasedBucket());
            }
            leased.expiryNanosByOpId.put(throughOpId, nowNanos + BucketReader.LEASE_DURATION.toNanos());
        }
    }

    public synchronized void setMaxBytes(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    public synchronized void removeExpiredLeases(long nowNanos) {
        bucketsByHash
                .values()
                .forEach(leased ->
                        leased.expiryNanosByOpId.values().removeIf(expiryNanos -> expiryNanos - nowNanos <= 0));
        bucketsByHash.values().removeIf(leased -> leased.expiryNanosByOpId.isEmpty());
        leaseCount = bucketsByHash.values().stream()
                .mapToInt(leased -> leased.expiryNanosByOpId.size())
                .sum();
        unsweptBytes = bucketsByHash.values().stream()
                .mapToLong(leased -> leased.unsweptBytes)
                .sum();
    }

    /** Returns the highest horizon up to {@code horizonOpId} that keeps the leases of {@code bucket}, and counts what they retain. */
    synchronized long limitHorizon(String bucket, BucketHead head, long horizonOpId) {
        LeasedBucket leased = bucketsByHash.isEmpty() ? null : bucketsByHash.get(computeHash(bucket));
        if (leased == null) {
            return horizonOpId;
        }
        unsweptBytes -= leased.unsweptBytes;
        leased.unsweptBytes = 0;
        // A gateway renews a lease that compaction has passed, until the download's next read fails.
        Long leasedOpId = leased.expiryNanosByOpId.ceilingKey(head.compactedOpId);
        long bucketBytes = head.unswept.plus(EntryTotals.sumEntries(head.tail)).bytes();
        if (leasedOpId == null
                || leasedOpId >= horizonOpId
                || (unsweptBytes + bucketBytes > maxBytes && bucketBytes > maxBytes / bucketsByHash.size())) {
            return horizonOpId;
        }
        leased.unsweptBytes = bucketBytes;
        unsweptBytes += bucketBytes;
        return leasedOpId;
    }

    private static long computeHash(String bucket) {
        return Bytes.fromUtf8(bucket).computeHash();
    }
}
