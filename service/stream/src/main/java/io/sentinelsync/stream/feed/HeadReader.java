package io.sentinelsync.stream.feed;

import io.sentinelsync.core.CoalescedRead;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.rpc.RetryPolicy;
import io.sentinelsync.rpc.Rpc;
import io.sentinelsync.stream.StreamHead;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Reads one stream's head from its leader, for all connections of a node at once. */
final class HeadReader {
    private static final RetryPolicy RETRY_POLICY =
            new RetryPolicy(Duration.ofMillis(400), Duration.ofMillis(25), Duration.ofSeconds(5));

    private final StreamId streamId;
    private final Rpc rpc;
    private final MemberLocator locator;
    private final CoalescedRead<StreamHead> reads = new CoalescedRead<>(this::readWithRetries);

    HeadReader(StreamId streamId, Rpc rpc, MemberLocator locator) {
        this.streamId = streamId;
        this.rpc = rpc;
        this.locator = locator;
    }

    CompletableFuture<StreamHead> readLatestHead() {
        return reads.readValue();
    }

    private CompletableFuture<StreamHead> readWithRetries() {
        return RETRY_POLICY.retryCall(this::callLeader, () -> false).exceptionally(failure -> {
            String cause = ServiceException.hasCode(failure, FeedError.STREAM_RECOVERING)
                    ? "is recovering. " + ServiceException.from(failure).getMessage()
                    : "has no reachable leader with a quorum.";
            throw new ServiceException(
                    FeedError.FEED_UNAVAILABLE, "streamId=%s %s".formatted(streamId, cause), failure);
        });
    }

    private CompletableFuture<StreamHead> callLeader(Duration timeout) {
        return locator.findLeader(streamId)
                .thenCompose(address -> rpc.call(address, FeedProtocol.READ_LATEST_HEAD, streamId, timeout)
                        .whenComplete((head, failure) -> {
                            if (failure != null) {
                                locator.forgetLeader(streamId, address);
                            }
                        }));
    }
}
