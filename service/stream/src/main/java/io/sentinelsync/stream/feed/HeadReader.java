package io.sentinelsync.stream.feed;

import io.sentinelsync.core.CoalescedRead;
import io.sentinelsync.core.FailureTimeouts;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.rpc.LeaderCache;
import io.sentinelsync.rpc.RetryPolicy;
import io.sentinelsync.stream.StreamHead;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Reads one stream's head from its leader, for all connections of a node at once. */
final class HeadReader {
    private static final RetryPolicy RETRY_POLICY =
            new RetryPolicy(FailureTimeouts.scaleMillis(400), Duration.ofMillis(25), FailureTimeouts.scaleMillis(5000));

    private final ShardId shardId;
    private final LeaderCache leader;
    private final CoalescedRead<StreamHead> reads = new CoalescedRead<>(this::readWithRetries);

    HeadReader(ShardId shardId, LeaderCache leader) {
        this.shardId = shardId;
        this.leader = leader;
    }

    CompletableFuture<StreamHead> readLatestHead() {
        return reads.readValue();
    }

    private CompletableFuture<StreamHead> readWithRetries() {
        return RETRY_POLICY
                .retryCall(timeout -> leader.callLeader(FeedProtocol.READ_LATEST_HEAD, shardId, timeout), () -> false)
                .exceptionally(failure -> {
                    String cause = ServiceException.hasCode(failure, FeedError.STREAM_RECOVERING)
                            ? "is recovering. " + ServiceException.from(failure).getMessage()
                            : "has no reachable leader with a quorum.";
                    throw new ServiceException(
                            FeedError.FEED_UNAVAILABLE, "streamId=%s %s".formatted(shardId, cause), failure);
                });
    }
}
