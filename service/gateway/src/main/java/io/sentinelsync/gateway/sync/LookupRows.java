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

/** The rows of a lookup bucket, or changes to them: a removed row stays as a tombstone until {@link #mergeOlder}. */
public final class LookupRows {
    static final int MAX_ROW_COUNT = 100_000;

    /** A history can add rows before it removes others. If it removes over half of them, storage sweeps the bucket. */
    private static final int MAX_REPLAYED_ROW_COUNT = 2 * MAX_ROW_COUNT;

    private static final int PAGE_BYTES = 1 << 20;

    private final Map<Bytes, @Nullable Bytes> rows = new LinkedHashMap<>(2);
    private boolean isComplete;
    private boolean isTruncated;
    private long lastReadOpId;

    LookupRows(boolean isComplete) {
        this.isComplete = isComplete;
    }

    /** Reads each of {@code buckets} at {@code point}. The read of a bucket stops once it exceeds MAX_REPLAYED_ROW_COUNT. */
    public static CompletableFuture<Map<String, LookupRows>> readBuckets(
            BucketReader storage, ReadPoint point, List<String> buckets) {
        Map<String, LookupRows> result = Maps.toMap(buckets, bucket -> new LookupRows(true));
        return readRanges(
                storage,
                point,
                buckets.stream().map(bucket -> new BucketRange(bucket, 0)).toList(),
                result);
    }

    private static CompletableFuture<Map<String, LookupRows>> readRanges(
            BucketReader storage, ReadPoint point, List<BucketRange> ranges, Map<String, LookupRows> result) {
        if (ranges.isEmpty()) {
            return CompletableFuture.completedFuture(result);
        }
        return storage.readPages(point, ranges, PAGE_BYTES).thenCompose(pages -> {
            List<BucketRange> nextRanges = new ArrayList<>();
            for (BucketPage page : pages) {
                LookupRows bucketRows = requireNonNull(result.get(page.bucket()));
                page.operations().forEach(bucketRows::applyOperation);
                bucketRows.lastReadOpId = page.nextAfter();
                if (page.hasMore() && !bucketRows.isTruncated) {
                    nextRanges.add(page.getNextRange());
                }
            }
            return readRanges(storage, point, nextRanges, result);
        });
    }

    /** Summarizes a result of {@link #readBuckets}. No client receives a lookup, so it needs no checksum or count. */
    BucketSummary getSummary() {
        return new BucketSummary(0, 0, lastReadOpId);
    }

    int getRowCount() {
        return rows.size();
    }

    boolean exceedsLimit() {
        return isTruncated || rows.size() > MAX_ROW_COUNT;
    }

    /** Once an operation has been dropped, the rows exceed the limit for good, so that they are never used. */
    void applyOperation(Operation operation) {
        isTruncated |= rows.size() > MAX_REPLAYED_ROW_COUNT;
        if (isTruncated) {
            return;
        }
        // Copies, because a view would keep a whole feed message or page reachable.
        Bytes key = Bytes.wrap(operation.rowKey().toArray());
        switch (operation.kind()) {
            case PUT -> rows.put(key, Bytes.wrap(operation.data().toArray()));
            case REMOVE -> {
                if (isComplete) {
                    rows.remove(key);
                } else {
                    rows.put(key, null);
                }
            }
            case CLEAR -> rows.clear();
            case MOVE -> {}
        }
    }

    /** Completes these changes with the rows that preceded them. */
    void mergeOlder(LookupRows older) {
        isTruncated |= older.isTruncated;
        older.rows.forEach((key, data) -> {
            if (!rows.containsKey(key)) {
                rows.put(key, data);
            }
        });
        if (!isTruncated) {
            rows.values().removeIf(Objects::isNull);
        }
        isComplete = true;
    }

    public List<Bytes> getData(String bucket) {
        if (exceedsLimit()) {
            throw GatewayError.BUCKET_RESOLUTION_FAILED.createException(
                    "The lookup %s has more than %d rows. Remedy: narrow its subquery."
                            .formatted(bucket, MAX_ROW_COUNT));
        }
        List<Bytes> data = new ArrayList<>(rows.size());
        rows.values().forEach(value -> data.add(requireNonNull(value)));
        return data;
    }
}
