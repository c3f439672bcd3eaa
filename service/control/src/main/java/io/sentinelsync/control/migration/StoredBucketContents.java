package io.sentinelsync.control.migration;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.gateway.sync.LookupRows;
import io.sentinelsync.rules.SyncRules;
import io.sentinelsync.storage.BucketPage;
import io.sentinelsync.storage.BucketRange;
import io.sentinelsync.storage.BucketReader;
import io.sentinelsync.storage.BucketSummary;
import io.sentinelsync.storage.ReadPoint;
import io.sentinelsync.stream.Operation;
import io.sentinelsync.stream.RowKey;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Reads a stream's buckets from storage, at a recent checkpoint that can differ between calls. */
final class StoredBucketContents implements BucketContents {
    private static final int MAX_READ_BUCKETS_PER_PREFIX = 8;
    private static final int MAX_READ_BYTES_PER_BUCKET = 32 * 1024;

    private final BucketReader storage;
    private final Supplier<ReadPoint> recentPoint;

    StoredBucketContents(BucketReader storage, Supplier<ReadPoint> recentPoint) {
        this.storage = storage;
        this.recentPoint = recentPoint;
    }

    @Override
    public Map<String, List<Bytes>> readLookups(List<String> lookupBuckets) {
        return LookupRows.readBuckets(storage, recentPoint.get(), lookupBuckets).join().entrySet().stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, lookup -> lookup.getValue().getData(lookup.getKey())));
    }

    @Override
    public List<RowSample> sampleRows(List<String> buckets) {
        if (buckets.isEmpty()) {
            return List.of();
        }
        ReadPoint point = recentPoint.get();
        List<BucketSummary> summaries = storage.readSummaries(point, buckets).join();
        Multiset<String> readPrefixes = HashMultiset.create();
        List<CompletableFuture<RowSample>> samples = new ArrayList<>();
        for (int index = 0; index < buckets.size(); index++) {
            String bucket = buckets.get(index);
            long operationCount = summaries.get(index).count();
            boolean isRead = operationCount > 0
                    && readPrefixes.add(SyncRules.getBucketPrefix(bucket), 1) < MAX_READ_BUCKETS_PER_PREFIX;
            samples.add(
                    isRead
                            ? readFirstPageWithRows(point, new BucketRange(bucket, 0))
                                    .thenApply(page -> countRows(page, operationCount))
                            : CompletableFuture.completedFuture(new RowSample(Map.of(), operationCount)));
        }
        return samples.stream().map(CompletableFuture::join).toList();
    }

    /** A page has no row if later operations supersede all of its own. */
    private CompletableFuture<BucketPage> readFirstPageWithRows(ReadPoint point, BucketRange range) {
        return storage.readPages(point, List.of(range), MAX_READ_BYTES_PER_BUCKET)
                .thenCompose(pages -> {
                    BucketPage page = pages.get(0);
                    boolean hasRows =
                            page.operations().stream().anyMatch(operation -> operation.kind() == Operation.Kind.PUT);
                    return hasRows || !page.hasMore()
                            ? CompletableFuture.completedFuture(page)
                            : readFirstPageWithRows(point, page.getNextRange());
                });
    }

    private static RowSample countRows(BucketPage page, long operationCount) {
        Set<Bytes> rowKeys = new HashSet<>();
        for (Operation operation : page.operations()) {
            switch (operation.kind()) {
                case PUT -> rowKeys.add(operation.rowKey());
                case REMOVE -> rowKeys.remove(operation.rowKey());
                case CLEAR -> rowKeys.clear();
                case MOVE -> {}
            }
        }
        return new RowSample(
                rowKeys.stream()
                        .collect(Collectors.groupingBy(key -> RowKey.decode(key).table(), Collectors.counting())),
                page.hasMore() ? Math.max(1, operationCount - page.operations().size()) : 0);
    }
}
