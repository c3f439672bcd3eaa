package io.sentinelsync.stream.feed;

import io.sentinelsync.core.CoalescedRead;
import io.sentinelsync.core.FailureTimeouts;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.rpc.LeaderCache;
import io.sentinelsync.rpc.RetryPolicy;
import io.sentinelsync.stream.CheckpointPage;
import io.sentinelsync.stream.CommonHead;
import io.sentinelsync.stream.StreamHead;
import io.sentinelsync.stream.feed.FeedProtocol.CheckpointRead;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** Reads the heads of shards and streams from their leaders, for all connections of a node at once. */
final class HeadReader {
    private static final RetryPolicy RETRY_POLICY =
            new RetryPolicy(FailureTimeouts.scaleMillis(400), Duration.ofMillis(25), FailureTimeouts.scaleMillis(5000));

    /** Spans the usual distance between healthy shards. */
    private static final int FIRST_PAGE_RECORD_COUNT = 64;

    /** Shards that differ in their rules or their history can have many records of which none is common. */
    private static final int LATER_PAGE_RECORD_COUNT = 1024;

    private final Function<ShardId, LeaderCache> leaders;
    private final Map<ShardId, CoalescedRead<StreamHead>> shardReads = new ConcurrentHashMap<>();

    /** By the ID of each stream's shard 0, which also names the shard count. */
    private final Map<ShardId, CoalescedRead<CommonHead>> streamReads = new ConcurrentHashMap<>();

    HeadReader(Function<ShardId, LeaderCache> leaders) {
        this.leaders = leaders;
    }

    CompletableFuture<StreamHead> readLatestHead(ShardId shardId) {
        return shardReads
                .computeIfAbsent(
                        shardId,
                        id -> new CoalescedRead<>(() -> readWithRetries(
                                id.getStreamId(),
                                timeout -> leaders.apply(id).callLeader(FeedProtocol.READ_LATEST_HEAD, id, timeout))))
                .readValue();
    }

    CompletableFuture<CommonHead> readCommonHead(StreamId streamId, int shardCount) {
        ShardId firstShard = ShardId.of(streamId, 0, shardCount);

        return streamReads
                .computeIfAbsent(
                        firstShard,
                        id -> new CoalescedRead<>(() -> readWithRetries(
                                streamId,
                                timeout -> CommonCheckpoint.readHead(
                                        streamId, shardCount, (shardId, maxId) -> readPage(shardId, maxId, timeout)))))
                .readValue();
    }

    private CompletableFuture<CheckpointPage> readPage(ShardId shardId, long maxId, Duration timeout) {
        int maxCount = maxId == Long.MAX_VALUE ? FIRST_PAGE_RECORD_COUNT : LATER_PAGE_RECORD_COUNT;
        return leaders.apply(shardId)
                .callLeader(FeedProtocol.READ_CHECKPOINTS, new CheckpointRead(shardId, maxId, maxCount), timeout);
    }

    private static <T> CompletableFuture<T> readWithRetries(
            StreamId streamId, Function<Duration, CompletableFuture<T>> read) {
        return RETRY_POLICY.retryCall(read, () -> false).exceptionally(failure -> {
            String cause = ServiceException.hasCode(failure, FeedError.STREAM_RECOVERING)
                    ? "is recovering. " + ServiceException.from(failure).getMessage()
                    : "has no reachable leader with a quorum.";
            throw new ServiceException(
                    FeedError.FEED_UNAVAILABLE, "streamId=%s %s".formatted(streamId, cause), failure);
        });
    }
}
