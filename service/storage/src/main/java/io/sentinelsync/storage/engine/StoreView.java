package io.sentinelsync.storage.engine;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.rocksdb.RocksView;
import io.sentinelsync.storage.BucketPage;
import io.sentinelsync.storage.BucketRange;
import io.sentinelsync.storage.BucketSummary;
import io.sentinelsync.stream.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** Answers reads from one state of a store. A result is empty if its partition is not complete in that state. */
public final class StoreView implements AutoCloseable {
    private final RocksView storeView;
    private final PartitionState partitions;
    private final EngineLimits limits;
    private final PayloadReader payloads;
    private final SupersededWindowCache windows;

    StoreView(RocksView storeView, PartitionState partitions, EngineLimits limits, SupersededWindowCache windows) {
        this.windows = windows;
        this.storeView = storeView;
        this.partitions = partitions;
        this.limits = limits;
        payloads = new PayloadReader(storeView, partitions);
    }

    /** Costs one point read per bucket, and one seek more if {@code throughOpId} is below the bucket's tail. */
    public List<Optional<BucketSummary>> readSummaries(List<String> buckets, long throughOpId) {
        return buckets.stream()
                .map(bucket -> openView(bucket, throughOpId).map(BucketView::readSummary))
                .toList();
    }

    /** Spends {@code maxBytes} on {@code ranges} in order. */
    public List<Optional<BucketPage>> readPages(
            List<BucketRange> ranges, long throughOpId, int maxBytes, CompactionBounds bounds) {
        List<Optional<BucketPage>> pages = new ArrayList<>(ranges.size());
        long usedBytes = 0;
        for (BucketRange range : ranges) {
            long remainingBytes = Math.max(1, maxBytes) - usedBytes;
            Optional<BucketPage> page = openView(range.bucket(), throughOpId)
                    .map(view ->
                            new PageReader(view, limits, bounds, windows).readPage(range, remainingBytes, payloads));
            if (page.isPresent()) {
                usedBytes += page.get().operations().stream()
                        .mapToLong(Operation::estimatePlainSize)
                        .sum();
            }
            pages.add(page);
        }
        return pages;
    }

    /** Lists the rows after {@code cursor} that exist at {@code throughOpId}. All intact replicas give the same page.
     * Its hashes cover the results of {@code plainRowReader}. */
    public Optional<RowPage> listRows(RowCursor cursor, long throughOpId, Function<Operation, Bytes> plainRowReader) {
        return partitions.isComplete(cursor.partition())
                ? Optional.of(new RowLister(storeView, payloads, limits, throughOpId, plainRowReader).listRows(cursor))
                : Optional.empty();
    }

    @Override
    public void close() {
        payloads.close();
        storeView.close();
    }

    private Optional<BucketView> openView(String bucket, long throughOpId) {
        var keys = new BucketKeys(bucket);
        return partitions.isComplete(keys.getPartition())
                ? Optional.of(BucketView.open(storeView, keys, throughOpId))
                : Optional.empty();
    }
}
