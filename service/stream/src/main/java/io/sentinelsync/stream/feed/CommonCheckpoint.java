package io.sentinelsync.stream.feed;

import io.sentinelsync.core.Futures;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.stream.CheckpointPage;
import io.sentinelsync.stream.CheckpointRecord;
import io.sentinelsync.stream.CommonHead;
import io.sentinelsync.stream.StreamHead;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Finds the highest checkpoint that all shards of a stream have committed with equal ID, nonce and revision (S2). The minimum
 * of their heads is no such checkpoint: a shard skips the checkpoints at which it scans or has run out of operation IDs, and
 * two shards can reach one ID in different histories of the source, or under different rules.
 */
public final class CommonCheckpoint {
    /** Reads one shard linearizably. */
    public interface PageReader {
        /** Returns the shard's latest records with an ID up to {@code maxId}, which is Long.MAX_VALUE for the first page. */
        CompletableFuture<CheckpointPage> readPage(ShardId shardId, long maxId);
    }

    private CommonCheckpoint() {}

    /**
     * Returns a head whose checkpoint is no lower than any that all shards had committed before the call. Fails with
     * STREAM_RECOVERING if every shard has published a checkpoint but they share none (S5). That is the case after a shard has
     * lost a suffix of its log, when an earlier checkpoint would be below one that clients have seen.
     */
    public static CompletableFuture<CommonHead> readHead(StreamId streamId, int shardCount, PageReader reader) {
        return searchPages(streamId, shardCount, reader, Long.MAX_VALUE);
    }

    private static CompletableFuture<CommonHead> searchPages(
            StreamId streamId, int shardCount, PageReader reader, long maxId) {
        return Futures.collectAll(IntStream.range(0, shardCount)
                        .mapToObj(index -> reader.readPage(ShardId.of(streamId, index, shardCount), maxId)))
                .thenCompose(pages -> {
                    List<StreamHead> heads =
                            pages.stream().map(CheckpointPage::head).toList();
                    if (heads.stream().anyMatch(head -> head.checkpointId() == 0)) {
                        return CompletableFuture.completedFuture(CommonHead.fromShards(streamId, 0, 0, heads));
                    }
                    if (pages.stream().anyMatch(page -> page.records().isEmpty())) {
                        throw createRecoveringError(streamId, heads);
                    }
                    return findHighestCommon(pages)
                            .map(common -> CompletableFuture.completedFuture(
                                    CommonHead.fromShards(streamId, common.id(), common.revision(), heads)))
                            .orElseGet(() -> searchPages(streamId, shardCount, reader, computeNextMaxId(pages)));
                });
    }

    private static Optional<CheckpointRecord> findHighestCommon(List<CheckpointPage> pages) {
        Set<CheckpointRecord> common = new HashSet<>(pages.get(0).records());
        pages.stream().skip(1).forEach(page -> common.retainAll(new HashSet<>(page.records())));
        return pages.get(0).records().stream().filter(common::contains).findFirst();
    }

    /**
     * The pages have excluded every ID that all of them span, and no ID above a shard's newest record is common. The second
     * bound skips the records that the other shards have committed during one shard's snapshot, which can last for hours.
     */
    private static long computeNextMaxId(List<CheckpointPage> pages) {
        long lowestNewestId = Long.MAX_VALUE;
        long highestOldestId = 0;
        for (CheckpointPage page : pages) {
            List<CheckpointRecord> records = page.records();
            lowestNewestId = Math.min(lowestNewestId, records.get(0).id());
            highestOldestId =
                    Math.max(highestOldestId, records.get(records.size() - 1).id());
        }
        return Math.min(lowestNewestId, highestOldestId - 1);
    }

    private static ServiceException createRecoveringError(StreamId streamId, List<StreamHead> heads) {
        return new ServiceException(FeedError.STREAM_RECOVERING, """
                The shards of streamId=%s share no checkpoint: checkpointIds=%s. The stream accepts clients once all \
                shards have published a new one. Remedy: make sure that the source is reachable and that no shard is stalled.\
                """.formatted(
                        streamId, heads.stream().map(StreamHead::checkpointId).toList()));
    }
}
