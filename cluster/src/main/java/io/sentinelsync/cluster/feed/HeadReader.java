package io.sentinelsync.cluster.feed;

import io.sentinelsync.cluster.rpc.Rpc;
import io.sentinelsync.cluster.rpc.RpcError;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.CoalescedRead;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.StreamHead;
import io.sentinelsync.core.StreamId;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Reads one stream's head from its leader, for all connections of a node at once. */
final class HeadReader {
    private static final Duration CALL_TIMEOUT = Duration.ofMillis(400);
    private static final long RETRY_DELAY_MILLIS = 25;
    private static final long DEADLINE_NANOS = Duration.ofSeconds(5).toNanos();

    private final StreamId streamId;
    private final Rpc rpc;
    private final MemberLocator locator;
    private final CoalescedRead<StreamHead> reads =
            new CoalescedRead<>(() -> callLeader(System.nanoTime(), CALL_TIMEOUT));
    private volatile @Nullable Address leader;

    HeadReader(StreamId streamId, Rpc rpc, MemberLocator locator) {
        this.streamId = streamId;
        this.rpc = rpc;
        this.locator = locator;
    }

    CompletableFuture<StreamHead> readLatestHead() {
        return reads.readValue();
    }

    private CompletableFuture<StreamHead> callLeader(long startNanos, Duration timeout) {
        Address known = leader;
        CompletableFuture<Address> located = known != null
                ? CompletableFuture.completedFuture(known)
                : locator.findMember(streamId).thenApply(MemberLocator.LocatedMember::address);
        return located.thenCompose(address -> {
                    leader = address;
                    return rpc.call(address, FeedProtocol.READ_LATEST_HEAD, streamId, timeout);
                })
                .exceptionallyCompose(failure -> {
                    leader = null;
                    if (System.nanoTime() - startNanos > DEADLINE_NANOS) {
                        throw new ServiceException(
                                FeedError.FEED_UNAVAILABLE,
                                "streamId=%s has no reachable leader with a quorum.".formatted(streamId),
                                failure);
                    }
                    Duration nextTimeout =
                            ServiceException.hasCode(failure, RpcError.RPC_TIMEOUT) ? timeout.multipliedBy(2) : timeout;
                    return CompletableFuture.completedFuture(nextTimeout)
                            .thenComposeAsync(
                                    next -> callLeader(startNanos, next),
                                    CompletableFuture.delayedExecutor(
                                            RETRY_DELAY_MILLIS, TimeUnit.MILLISECONDS, Runnable::run));
                });
    }
}
