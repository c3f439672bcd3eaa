package io.sentinelsync.cluster.feed;

import io.sentinelsync.cluster.rpc.RetryPolicy;
import io.sentinelsync.cluster.rpc.Rpc;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.CoalescedRead;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.StreamHead;
import io.sentinelsync.core.StreamId;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads one stream's head from its leader, for all connections of a node at once. */
final class HeadReader {
    private static final RetryPolicy RETRY_POLICY =
            new RetryPolicy(Duration.ofMillis(400), Duration.ofMillis(25), Duration.ofSeconds(5));

    private final StreamId streamId;
    private final Rpc rpc;
    private final MemberLocator locator;
    private final CoalescedRead<StreamHead> reads = new CoalescedRead<>(this::readWithRetries);
    private volatile @Nullable Address leader;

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
            throw new ServiceException(
                    FeedError.FEED_UNAVAILABLE,
                    "streamId=%s has no reachable leader with a quorum.".formatted(streamId),
                    failure);
        });
    }

    private CompletableFuture<StreamHead> callLeader(Duration timeout) {
        Address known = leader;
        CompletableFuture<Address> located = known != null
                ? CompletableFuture.completedFuture(known)
                : locator.findMember(streamId).thenApply(MemberLocator.LocatedMember::address);
        return located.thenCompose(address -> {
                    leader = address;
                    return rpc.call(address, FeedProtocol.READ_LATEST_HEAD, streamId, timeout);
                })
                .whenComplete((head, failure) -> {
                    if (failure != null) {
                        leader = null;
                    }
                });
    }
}
