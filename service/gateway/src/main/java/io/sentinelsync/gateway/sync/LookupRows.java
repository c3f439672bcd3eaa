package io.sentinelsync.gateway.sync;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.gateway.GatewayError;
import io.sentinelsync.storage.BucketPage;
import io.sentinelsync.storage.BucketRange;
import io.sentinelsync.storage.BucketReader;
import io.sentinelsync.storage.BucketSummary;
import io.sentinelsync.storage.ReadPoint;
import io.sentinelsync.stream.Operation;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a lookup bucket, or changes to them: a removed row stays as a tombstone until {@link #mergeOlder}. With a
 * budget, rows are kept only while it has room for them, and the owner must call {@link #releaseMemory}.
 */
public final class LookupRows {
    static final int MAX_ROW_COUNT = 100_000;

    /** A history can add rows before it removes others. If it removes over half of them, storage sweeps the bucket. */
    private static final int MAX_REPLAYED_ROW_COUNT = 2 * MAX_ROW_COUNT;

    private static final int MAX_PAGE_BYTES = 1 << 20;

    /**
     * The first read has this size for each lookup, and each later one is larger by {@link #PAGE_GROWTH_FACTOR}. So the bytes in
     * transit are proportional to what the subscribers and the earlier pages have reserved, and no read waits for memory.
     */
    private static final int FIRST_PAGE_BYTES = 4 * BucketBudget.BYTES_PER_BUCKET;

    private static final int PAGE_GROWTH_FACTOR = 4;

    /** The map's entry and slot, two {@link Bytes} and the headers of their arrays. */
    private static final int ROW_OVERHEAD_BYTES = 144;

    private Map<Bytes, @Nullable Bytes> rows = new LinkedHashMap<>(2);
    private @Nullable BucketBudget budget;
    private long heapBytes;
    private long reservedBucketCount;
    private boolean isOverBudget;
    private boolean isComplete;
    private boolean isTruncated;
    private long lastReadOpId;

    LookupRows(boolean isComplete) {
        this(isComplete, null);
    }

    LookupRows(boolean isComplete, @Nullable BucketBudget budget) {
        this.isComplete = isComplete;
        this.budget = budget;
    }

    /** Reads each of {@code buckets} at {@code point}. The read of a bucket stops once it exceeds MAX_REPLAYED_ROW_COUNT. */
    public static CompletableFuture<Map<String, LookupRows>> readBuckets(
            BucketReader storage, ReadPoint point, List<String> buckets) {
        return readBuckets(storage, point, buckets, null);
    }

    /** Also stops the read of a bucket that exceeds {@code budget}. A failed read releases its memory. */
    static CompletableFuture<Map<String, LookupRows>> readBuckets(
            BucketReader storage, ReadPoint point, List<String> buckets, @Nullable BucketBudget budget) {
        Map<String, LookupRows> result = Maps.toMap(buckets, bucket -> new LookupRows(true, budget));
        return readRanges(
                        storage,
                        point,
                        buckets.stream()
                                .map(bucket -> new BucketRange(bucket, 0))
                                .toList(),
                        budget == null ? MAX_PAGE_BYTES : (long) FIRST_PAGE_BYTES * buckets.size(),
                        result)
                .whenComplete((rows, failure) -> {
                    if (failure != null) {
                        result.values().forEach(LookupRows::releaseMemory);
                    }
                });
    }

    private static CompletableFuture<Map<String, LookupRows>> readRanges(
            BucketReader storage,
            ReadPoint point,
            List<BucketRange> ranges,
            long requestedBytes,
            Map<String, LookupRows> result) {
        if (ranges.isEmpty()) {
            return CompletableFuture.completedFuture(result);
        }
        int pageBytes = (int) Math.min(MAX_PAGE_BYTES, requestedBytes);
        return storage.readPages(point, ranges, pageBytes).thenCompose(pages -> {
            List<BucketRange> nextRanges = new ArrayList<>();
            for (BucketPage page : pages) {
                LookupRows bucketRows = requireNonNull(result.get(page.bucket()));
                page.operations().forEach(bucketRows::applyOperation);
                bucketRows.lastReadOpId = page.nextAfter();
                if (page.hasMore() && !bucketRows.hasDroppedRows()) {
                    nextRanges.add(page.getNextRange());
                }
            }
            return readRanges(storage, point, nextRanges, (long) PAGE_GROWTH_FACTOR * pageBytes, result);
        });
    }

    /** Summarizes a result of {@link #readBuckets}. No client receives a lookup, so it needs no checksum or count. */
    BucketSummary getSummary() {
        return new BucketSummary(0, 0, lastReadOpId);
    }

    long getReservedBucketCount() {
        return reservedBucketCount;
    }

    int getRowCount() {
        return rows.size();
    }

    boolean exceedsLimit() {
        return isTruncated || rows.size() > MAX_ROW_COUNT;
    }

    /** Returns whether an operation was dropped for a limit. That is final, and {@link #getData} then throws. */
    boolean hasDroppedRows() {
        return isTruncated || isOverBudget;
    }

    /** Ends the reservation. The rows stay valid for those who still refer to them. */
    void releaseMemory() {
        if (budget != null) {
            budget.resizeReservation(reservedBucketCount, 0);
            budget = null;
        }
    }

    void applyOperation(Operation operation) {
        isTruncated |= rows.size() > MAX_REPLAYED_ROW_COUNT;
        if (hasDroppedRows()) {
            return;
        }
        // Copies, because a view would keep a whole feed message or page reachable.
        Bytes key = Bytes.wrap(operation.rowKey().toArray());
        switch (operation.kind()) {
            case PUT -> putRow(key, Bytes.wrap(operation.data().toArray()));
            case REMOVE -> {
                if (isComplete) {
                    removeRow(key);
                } else {
                    putRow(key, null);
                }
            }
            case CLEAR -> clearRows();
            case MOVE -> {}
        }
        updateReservation();
    }

    /** Completes these changes with the rows that preceded them. */
    void mergeOlder(LookupRows older) {
        isTruncated |= older.isTruncated;
        isOverBudget |= older.isOverBudget;
        older.rows.forEach((key, data) -> {
            if (!rows.containsKey(key)) {
                putRow(key, data);
            }
        });
        if (!isTruncated) {
            List.copyOf(Maps.filterValues(rows, Objects::isNull).keySet()).forEach(this::removeRow);
        }
        isComplete = true;
        updateReservation();
    }

    public List<Bytes> getData(String bucket) {
        if (exceedsLimit()) {
            throw GatewayError.BUCKET_RESOLUTION_FAILED.createException(
                    "The lookup %s has more than %d rows. Remedy: narrow its subquery."
                            .formatted(bucket, MAX_ROW_COUNT));
        }
        if (isOverBudget) {
            throw GatewayError.LIMIT_EXCEEDED.createException(
                    "This node cannot hold the rows of the lookup %s within maxBuckets. Retry at another node."
                            .formatted(bucket));
        }
        List<Bytes> data = new ArrayList<>(rows.size());
        rows.values().forEach(value -> data.add(requireNonNull(value)));
        return data;
    }

    private void putRow(Bytes key, @Nullable Bytes data) {
        int previousCount = rows.size();
        Bytes previous = rows.put(key, data);
        heapBytes += rows.size() > previousCount ? estimateRowBytes(key, data) : getLength(data) - getLength(previous);
    }

    private void removeRow(Bytes key) {
        if (rows.containsKey(key)) {
            heapBytes -= estimateRowBytes(key, rows.remove(key));
        }
    }

    private void clearRows() {
        rows = new LinkedHashMap<>(2);
        heapBytes = 0;
    }

    /** Rounds down, because the reservation of each subscriber covers a few rows. */
    private void updateReservation() {
        long bucketCount = isOverBudget ? 0 : heapBytes / BucketBudget.BYTES_PER_BUCKET;
        if (budget != null && bucketCount != reservedBucketCount) {
            if (!budget.tryResizeReservation(reservedBucketCount, bucketCount)) {
                isOverBudget = true;
                bucketCount = 0;
                budget.resizeReservation(reservedBucketCount, 0);
            }
            reservedBucketCount = bucketCount;
        }
        if (isOverBudget) {
            clearRows();
        }
    }

    private static int estimateRowBytes(Bytes key, @Nullable Bytes data) {
        return ROW_OVERHEAD_BYTES + key.length() + getLength(data);
    }

    private static int getLength(@Nullable Bytes data) {
        return data == null ? 0 : data.length();
    }
}
