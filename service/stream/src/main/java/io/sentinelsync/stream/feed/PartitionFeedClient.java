package io.sentinelsync.stream.feed;

import static io.sentinelsync.core.FailureTimeouts.scaleMillis;

import io.netty.channel.EventLoop;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.Backoff;
import io.sentinelsync.core.ByteBudget;
import io.sentinelsync.core.ByteBudget.Reservation;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.PeriodicTasks;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.rpc.Rpc;
import io.sentinelsync.rpc.RpcError;
import io.sentinelsync.rpc.RpcMethod;
import io.sentinelsync.stream.FeedEntry;
import io.sentinelsync.stream.LogPosition;
import io.sentinelsync.stream.feed.FeedProtocol.PartitionBatch;
import io.sentinelsync.stream.feed.FeedProtocol.PartitionRead;
import io.sentinelsync.stream.feed.MemberLocator.LocatedMember;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Polls a member for a storage node. One read is in progress at a time, and overlaps the listener's previous batch. A batch that the member
 * withholds as oversized has a reservation from the node's budget, from its second read until the listener has applied it.
 */
final class PartitionFeedClient implements PartitionFeed {
    private static final long RETRY_DELAY_MILLIS = 100;
    private static final Duration MEMBER_RESTART_TIMEOUT = Duration.ofSeconds(20);
    private static final Duration HEAD_READ_TIMEOUT = scaleMillis(5000);
    private static final Duration SOLE_RESPONSE_TIMEOUT = scaleMillis(5000);
    private static final Backoff READ_BACKOFF = Backoff.createExponential(scaleMillis(700), 2, scaleMillis(11_200));

    private static final Duration SELECTION_INTERVAL = Duration.ofMillis(500);
    private static final Backoff PROBE_BACKOFF =
            Backoff.createLinear(scaleMillis(150), scaleMillis(150), scaleMillis(750));

    /** The last read that was scheduled after a batch, and its member. */
    private record PacedRead(Address member, Future<?> timer) {}

    private final ShardId shardId;
    private final BitSet partitions;
    private final Rpc rpc;

    private final MemberLocator locator;
    private final AtomicLong seenIndex;
    private final BooleanSupplier hasFeatureLevel7;
    private final ByteBudget batchBudget;
    private final PartitionListener listener;
    private final EventLoop eventLoop;
    private final Future<?> selectionTimer;
    private final PartitionMemberSelector selector;
    private final PartitionFeedPacer pacer = new PartitionFeedPacer(System.nanoTime());
    private final Set<Address> purgedMembers = new HashSet<>();
    private final Set<Address> divergedMembers = new HashSet<>();
    private CompletableFuture<?> previousBatch = CompletableFuture.completedFuture(true);
    private CompletableFuture<?> headCheck = CompletableFuture.allOf();
    private LogPosition position;
    private long firstPurgeNanos;
    private long soleResponseSinceNanos = System.nanoTime();
    private CompletableFuture<Optional<Address>> selection = new CompletableFuture<>();
    private @Nullable PacedRead pacedRead;

    /** Grows with each recent timeout, so that a busy member can read a large batch. */
    private Duration readTimeout = READ_BACKOFF.initial();

    private Duration probeTimeout = PROBE_BACKOFF.initial();

    private volatile boolean isClosed;

    PartitionFeedClient(
            PartitionRead start,
            Rpc rpc,
            MemberLocator locator,
            AtomicLong seenIndex,
            BooleanSupplier hasFeatureLevel7,
            ByteBudget batchBudget,
            PartitionListener listener) {

        this.shardId = start.shardId();
        this.partitions = (BitSet) start.partitions().clone();
        this.position = start.after();
        this.rpc = rpc;

        this.locator = locator;
        this.seenIndex = seenIndex;
        this.hasFeatureLevel7 = hasFeatureLevel7;
        this.batchBudget = batchBudget;
        this.listener = listener;
        this.selector = new PartitionMemberSelector(rpc.getAddress());
        this.eventLoop = rpc.getControlLoop();
        selectionTimer = PeriodicTasks.scheduleAligned(eventLoop, this::repeatSelection, SELECTION_INTERVAL);
        eventLoop.execute(this::selectMember);
    }

    @Override
    public void requestIndex(long logIndex) {
        eventLoop.execute(() -> {
            pacer.requestIndex(logIndex);
            if (pacedRead != null && pacedRead.timer().cancel(false)) {
                scheduleRead(pacedRead.member());
            }
        });
    }

    @Override
    public void close() {
        isClosed = true;
        selectionTimer.cancel(false);
    }

    private void selectMember() {
        if (isClosed) {
            return;
        }
        startSelection();
        Futures.logFailure(selection.thenAcceptAsync(
                member -> member.ifPresentOrElse(this::readBatch, () -> {
                    recordTimeout();
                    retryLater();
                }),
                eventLoop));
    }

    private void startSelection() {
        LogPosition probedPosition = position;
        selection = locator.probeMembers(shardId, probeTimeout)
                .thenApplyAsync(
                        responses -> {
                            findLeaderBehind(responses, probedPosition)
                                    .filter(leader -> headCheck.isDone())
                                    .ifPresent(
                                            leader -> headCheck = failIfBeyondHead(leader.address(), probedPosition));
                            return selector.selectMember(responses);
                        },
                        eventLoop);
    }

    /**
     * Returns the only leader if it is behind {@code received} and no follower is ahead of it. A founder with a disk from before its
     * group grew is its own quorum, so a leader without a follower counts only if no other member answers.
     */
    private Optional<LocatedMember> findLeaderBehind(List<LocatedMember> responses, LogPosition received) {
        List<Address> members = locator.getMembers(shardId);
        long nowNanos = System.nanoTime();
        boolean awaitsLocalMember = members.contains(rpc.getAddress())
                && responses.stream().noneMatch(member -> member.address().equals(rpc.getAddress()));
        if (responses.size() != 1 || awaitsLocalMember) {
            soleResponseSinceNanos = nowNanos;
        }
        List<LocatedMember> active =
                responses.stream().filter(member -> member.role().knowsLeader()).toList();
        List<LocatedMember> leaders =
                active.stream().filter(member -> member.role().isLeader()).toList();
        boolean isTrusted = active.size() >= Math.min(2, members.size())
                || nowNanos - soleResponseSinceNanos > SOLE_RESPONSE_TIMEOUT.toNanos();
        return leaders.stream()
                .filter(leader -> isTrusted
                        && leaders.size() == 1
                        && leader.headIndex() < received.index()
                        && active.stream().allMatch(member -> member.headIndex() <= leader.headIndex()))
                .findAny();
    }

    /** A member that lags looks like a log that has lost a suffix. Only a read with a quorum distinguishes them. */
    private CompletableFuture<?> failIfBeyondHead(Address leader, LogPosition received) {
        return rpc.call(leader, FeedProtocol.READ_LATEST_HEAD, shardId, HEAD_READ_TIMEOUT)
                .thenAcceptAsync(
                        head -> {
                            if (head.position().index() < received.index()) {
                                seenIndex.set(0);
                                Futures.onCompletion(
                                        previousBatch,
                                        (unused, batchFailure) -> failFeed(new ServiceException(
                                                FeedError.FEED_DIVERGED,
                                                "The subscriber is at %s, but the log ends at %s."
                                                        .formatted(received, head.position()))));
                            }
                        },
                        eventLoop);
    }

    /** Reads from the latest selection, or from {@code member} while the next selection is in progress. */
    private void continueReading(Address member) {
        readBatch(selection.getNow(Optional.empty()).orElse(member));
    }

    private void repeatSelection() {
        if (selection.isDone()) {
            startSelection();
        }
    }

    private void recordTimeout() {
        readTimeout = READ_BACKOFF.computeNext(readTimeout);
        probeTimeout = PROBE_BACKOFF.computeNext(probeTimeout);
    }

    private void retryLater() {
        PeriodicTasks.scheduleOnce(eventLoop, this::selectMember, RETRY_DELAY_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void readBatch(Address member) {
        sendRead(
                member,
                hasFeatureLevel7.getAsBoolean() ? FeedProtocol.READ_BOUNDED_PARTITIONS : FeedProtocol.READ_PARTITIONS,
                () -> {});
    }

    private void readWithheldBatch(Address member, int byteCount) {
        Reservation reservation = batchBudget.reserveBytes(byteCount);
        Futures.onSuccess(
                reservation.getGrant(),
                unused -> {
                    if (isClosed) {
                        reservation.close();
                    } else {
                        sendRead(member, FeedProtocol.READ_PARTITIONS, reservation::close);
                    }
                },
                eventLoop);
    }

    /** Runs {@code onFinished} once the read has failed, or the listener has finished with its batch. */
    private void sendRead(Address member, RpcMethod<PartitionRead, PartitionBatch> method, Runnable onFinished) {
        Futures.onCompletion(
                rpc.call(member, method, new PartitionRead(shardId, partitions, position), readTimeout),
                (batch, failure) -> {
                    if (failure != null) {
                        onFinished.run();
                        handleReadFailure(member, failure);
                    } else {
                        previousBatch
                                .thenRunAsync(
                                        () -> {
                                            handleBatch(member, batch);
                                            Futures.onCompletion(
                                                    previousBatch, (unused, batchFailure) -> onFinished.run());
                                        },
                                        eventLoop)
                                .exceptionally(this::failFeed);
                    }
                },
                eventLoop);
    }

    private void handleBatch(Address member, PartitionBatch batch) {
        if (isClosed) {
            return;
        }
        if (batch.withheldBytes() > 0) {
            readWithheldBatch(member, batch.withheldBytes());
            return;
        }
        FeedEntry merged = batch.merged();
        if (merged == null) {
            continueReading(member);
            return;
        }
        purgedMembers.clear();
        divergedMembers.clear();
        position = merged.head().position();
        seenIndex.accumulateAndGet(position.index(), Math::max);
        pacer.recordBatch(position.index(), merged.estimateSharedSize(), System.nanoTime());
        previousBatch = listener.onBatch(merged);
        if (batch.hasMore()) {
            continueReading(member);
        } else {
            readTimeout = READ_BACKOFF.initial();
            probeTimeout = PROBE_BACKOFF.initial();
            scheduleRead(member);
        }
    }

    private void scheduleRead(Address member) {
        long delayNanos = pacer.computeDelayNanos(System.nanoTime());
        pacedRead = new PacedRead(
                member, eventLoop.schedule(() -> continueReading(member), delayNanos, TimeUnit.NANOSECONDS));
    }

    private void handleReadFailure(Address member, Throwable failure) {
        if (ServiceException.hasCode(failure, RpcError.RPC_TIMEOUT)) {
            recordTimeout();
        }
        if (ServiceException.hasCode(failure, FeedError.FEED_DIVERGED)) {
            divergedMembers.add(member);
        }
        // One member's log can be a fork, as that of a founder with a disk from before its group grew.
        if (divergedMembers.size() > 1 && ServiceException.hasCode(failure, FeedError.FEED_DIVERGED)) {
            Futures.onCompletion(previousBatch, (unused, batchFailure) -> failFeed(failure));
        } else if (ServiceException.hasCode(failure, FeedError.FEED_PURGED)
                || !divergedMembers.isEmpty()
                || !purgedMembers.isEmpty()) {
            tryOtherMember(member, failure);
        } else {
            retryLater();
        }
    }

    /**
     * A member that was rebuilt from a snapshot lacks entries that the others retain. Reporting them as purged costs a
     * copy of the partitions, or the whole stream if every replica does so, so a restarting member is waited for.
     */
    private void tryOtherMember(Address member, Throwable failure) {
        if (purgedMembers.isEmpty()) {
            firstPurgeNanos = System.nanoTime();
        }
        boolean isUnreachable = ServiceException.hasCode(failure, RpcError.RPC_UNAVAILABLE)
                || ServiceException.hasCode(failure, RpcError.RPC_TIMEOUT);
        if (ServiceException.hasCode(failure, FeedError.FEED_PURGED)
                || divergedMembers.contains(member)
                || position.equals(LogPosition.START)
                || (isUnreachable && System.nanoTime() - firstPurgeNanos > MEMBER_RESTART_TIMEOUT.toNanos())) {
            purgedMembers.add(member);
        }
        List<Address> candidates = locator.getMembers(shardId).stream()
                .filter(other -> !purgedMembers.contains(other))
                .toList();
        if (candidates.isEmpty()) {
            Futures.onCompletion(
                    previousBatch,
                    (unused, batchFailure) -> failFeed(new ServiceException(
                            divergedMembers.isEmpty() ? FeedError.FEED_PURGED : FeedError.FEED_DIVERGED,
                            "No reachable member of streamId=%s has the entries after index=%d."
                                    .formatted(shardId, position.index()))));
        } else if (!isClosed) {
            Address next = candidates.get((candidates.indexOf(member) + 1) % candidates.size());
            PeriodicTasks.scheduleOnce(eventLoop, () -> readBatch(next), RETRY_DELAY_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private @Nullable Void failFeed(Throwable failure) {
        if (!isClosed) {
            close();
            listener.onFailure(ServiceException.from(failure));
        }
        return null;
    }
}
