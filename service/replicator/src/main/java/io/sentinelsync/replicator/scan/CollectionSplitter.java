package io.sentinelsync.replicator.scan;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.ImmutableList;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.replicator.log.ScanPlan;
import io.sentinelsync.replicator.log.ScanPlan.PendingRange;
import io.sentinelsync.replicator.scan.ScanMethods.SplitRequest;
import io.sentinelsync.source.CollectionInfo;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.KeyRange;
import io.sentinelsync.source.Source;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Splits collections into ranges, one for each channel. The boundaries come from a random sample, so two splits of one
 * collection differ. Streams can share a read only if they assign its keys to the same channel, so one worker splits
 * each collection for all streams. Thread-safe; every method blocks.
 */
public final class CollectionSplitter {
    private static final int MIN_DOCUMENTS_PER_RANGE = 10_000;

    /** Long enough for a stream to join the scan of a large collection hours after its start. */
    private static final Duration MAX_SPLIT_AGE = Duration.ofHours(6);

    private record Split(long documentCount, List<KeyRange> ranges) {}

    private final Source source;
    private final Cache<CollectionInfo, Split> splits = CacheBuilder.newBuilder()
            .maximumSize(1000)
            .expireAfterWrite(MAX_SPLIT_AGE)
            .build();

    CollectionSplitter(Source source) {
        this.source = source;
    }

    /** Returns ranges that cover every key of {@code collection}. */
    public List<PendingRange> splitCollection(CollectionInfo collection, ScanClient client) {
        var request = new SplitRequest(
                collection.name(), collection.identity(), source.estimateDocumentCount(collection.name()));
        if (countRanges(request) <= 1) {
            return assignChannels(request, List.of(KeyRange.ALL));
        }
        NodeId worker = client.selectWorker(getFirstChannel(request));
        return client.callWorker(worker, ScanMethods.SPLIT_COLLECTION, request).join();
    }

    /** Repeats the last split of the collection, unless its size has changed by more than a quarter. */
    List<PendingRange> findOrCreateSplit(SplitRequest request) {
        var key = new CollectionInfo(request.collection(), request.identity());
        Split known = splits.getIfPresent(key);
        if (known != null && 4 * Math.abs(known.documentCount() - request.documentCount()) > known.documentCount()) {
            splits.asMap().remove(key, known);
        }
        Split split = splits.asMap()
                .computeIfAbsent(
                        key,
                        unused -> new Split(
                                request.documentCount(),
                                splitOffTail(
                                        request.collection(),
                                        source.splitKeyRanges(request.collection(), countRanges(request)))));
        return assignChannels(request, split.ranges());
    }

    /** Makes the last range start at a key near the collection's last one, so that a query for that one is cheap on any source. */
    private List<KeyRange> splitOffTail(String collection, List<KeyRange> ranges) {
        KeyRange last = ranges.get(ranges.size() - 1);
        DocumentKey key =
                ranges.size() == 1 ? null : source.sampleKeys(collection).keys().lower(last.end());
        if (key == null || key.compareTo(last.start()) <= 0) {
            return ranges;
        }
        return ImmutableList.<KeyRange>builder()
                .addAll(ranges.subList(0, ranges.size() - 1))
                .add(new KeyRange(last.start(), key), new KeyRange(key, last.end()))
                .build();
    }

    private static int countRanges(SplitRequest request) {
        return (int) Math.min(ScanPlan.CHANNEL_COUNT, request.documentCount() / MIN_DOCUMENTS_PER_RANGE);
    }

    private static int getFirstChannel(SplitRequest request) {
        return Math.floorMod(request.collection().hashCode(), ScanPlan.CHANNEL_COUNT);
    }

    /** The last of several ranges has no estimate, so a stream reads its tail first. It also holds all ascending keys since a cached split. */
    private static List<PendingRange> assignChannels(SplitRequest request, List<KeyRange> ranges) {
        return IntStream.range(0, ranges.size())
                .mapToObj(index -> new PendingRange(
                        request.collection(),
                        ranges.get(index),
                        index > 0 && index == ranges.size() - 1
                                ? 0
                                : request.documentCount() / Math.max(1, ranges.size() - 1),
                        (getFirstChannel(request) + index) % ScanPlan.CHANNEL_COUNT))
                .toList();
    }
}
