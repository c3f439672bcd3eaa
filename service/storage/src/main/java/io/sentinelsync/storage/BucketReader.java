package io.sentinelsync.storage;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Reads bucket history from storage replicas. Thread-safe and non-blocking; futures can complete on I/O threads.
 *
 * <p>A future fails with {@link StorageError#READ_POINT_COMPACTED} if compaction of a requested bucket has passed the
 * read point: continue at a newer checkpoint, with the same positions and continuations. It fails with {@link
 * StorageError#STORAGE_UNAVAILABLE} if no replica of a bucket answered within a few seconds.
 */
public interface BucketReader {
    Duration LEASE_DURATION = Duration.ofSeconds(30);

    /**
     * Asks every replica of {@code buckets} to keep them readable at {@code point} for {@link #LEASE_DURATION}. Reads can still fail
     * with READ_POINT_COMPACTED, if a replica misses the request or lacks the disk space.
     */
    void leaseBuckets(ReadPoint point, List<String> buckets);

    /** Returns the summary of each of {@code buckets}, in order. A bucket without operations has the empty summary. */
    CompletableFuture<List<BucketSummary>> readSummaries(ReadPoint point, List<String> buckets);

    /**
     * Returns the next page of each of {@code ranges}, in order.
     *
     * @param maxBytes the approximate limit for all pages together, exceeded by at most one operation per storage node and shard.
     *     At least one range advances; a range for which no budget remains gets an empty page with {@code hasMore}
     */
    CompletableFuture<List<BucketPage>> readPages(ReadPoint point, List<BucketRange> ranges, int maxBytes);
}
