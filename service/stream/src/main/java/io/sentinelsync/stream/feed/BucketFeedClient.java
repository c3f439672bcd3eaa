package io.sentinelsync.stream.feed;

import static io.sentinelsync.core.FailureTimeouts.scaleMillis;

import io.micrometer.core.instrument.Timer;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.Backoff;
import io.sentinelsync.core.FailureTimeouts;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.PeriodicTasks;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.trace.TraceLog;
import io.sentinelsync.core.trace.TracePoint;
import io.sentinelsync.rpc.Rpc;
import io.sentinelsync.rpc.RpcMethod;
import io.sentinelsync.stream.ObservedRequest;
import io.sentinelsync.stream.StreamHead;
import io.sentinelsync.stream.feed.FeedProtocol.MemberRole;
import io.sentinelsync.stream.feed.FeedProtocol.Open;
import io.sentinelsync.stream.feed.FeedProtocol.Push;
import io.sentinelsync.stream.feed.MemberLocator.LocatedMember;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A gateway's side of one bucket feed. It moves to another member after any failure. Confined to its executor. */
final class BucketFeedClient implements BucketFeed {
    /** Ends just before the followers campaign, so that the feed has moved to one of them when the election ends. */
    private static final Backoff SILENCE_BACKOFF =
            Backoff.createLinear(scaleMillis(300), scaleMillis(300), scaleMillis(2700));

    private static final long LIVE_TIMEOUT_NANOS =
            FailureTimeouts.scaleMillis(3000).toNanos();
    private static final long RENEWAL_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);

    /** One subscription on one member. */
    private static final class Session {
        final long subscriptionId = ThreadLocalRandom.current().nextLong();
        final Address member;
        volatile MemberRole role;
        long sequence;
        long consumedBytes;
        long reportedBytes;
        long windowBytes;
        volatile long roundTripNanos;
        volatile long updatedAtNanos = System.nanoTime();

        /** Set on the I/O thread, so that a busy executor is not mistaken for a silent member. */
        volatile long receivedAtNanos = updatedAtNanos;

        Session(LocatedMember located) {
            member = located.address();
            role = located.role();
        }
    }

    private final ShardId shardId;
    private final Rpc rpc;
    private final MemberLocator locator;
    private final AtomicLong seenIndex;
    private final Map<Long, Consumer<Push>> receivers;
    private final LongSupplier shareBytes;
    private final Executor executor;
    private final BucketListener listener;
    private final Timer stageTimer;
    private final TraceLog trace;
    private final ScheduledFuture<?> timer;
    private final Runnable removeDisconnectListener;
    private final BucketFilter filter;

    private volatile @Nullable Session session;
    private @Nullable StreamHead head;
    private boolean isLocating;
    private boolean isUpdateScheduled;

    /** Grows with each timeout since the last progress, so that a busy member can prepare a large entry. */
    private Duration silenceTimeout = SILENCE_BACKOFF.initial();

    private volatile long liveUntilNanos = System.nanoTime();
    private volatile boolean isClosed;

    BucketFeedClient(
            ShardId shardId,
            Rpc rpc,
            MemberLocator locator,
            Map<Long, Consumer<Push>> receivers,
            AtomicLong seenIndex,
            LongSupplier shareBytes,
            Executor executor,
            BucketListener listener,
            Timer stageTimer,
            TraceLog trace) {
        this.trace = trace;
        this.shardId = shardId;
        this.rpc = rpc;
        this.locator = locator;
        this.seenIndex = seenIndex;
        this.receivers = receivers;
        this.shareBytes = shareBytes;
        this.executor = executor;
        this.listener = listener;
        this.stageTimer = stageTimer;
        filter = new BucketFilter(shardId, this::scheduleUpdate);
        timer = PeriodicTasks.scheduleAligned(rpc.getControlLoop(), this::requestTick, FeedProtocol.HEARTBEAT_INTERVAL);
        removeDisconnectListener = rpc.addDisconnectListener(peer -> executor.execute(this::leaveDisconnectedMember));
        executor.execute(this::handleTick);
    }

    @Override
    public void addBuckets(Collection<String> added) {
        filter.addBuckets(added);
    }

    @Override
    public void removeBuckets(Collection<String> removed) {
        filter.removeBuckets(removed);
    }

    @Override
    public void prioritizeUser(long userKey) {
        filter.prioritizeUser(userKey);
    }

    @Override
    public void releaseUser(long userKey) {
        filter.releaseUser(userKey);
    }

    @Override
    public boolean isLive() {
        return liveUntilNanos - System.nanoTime() > 0;
    }

    @Override
    public void close() {
        isClosed = true;
        timer.cancel(false);
        removeDisconnectListener.run();
        executor.execute(this::closeSession);
    }

    private void scheduleUpdate() {
        if (!isUpdateScheduled) {
            isUpdateScheduled = true;
            executor.execute(this::sendUpdate);
        }
    }

    /** Runs on an event loop. A session that hears its leader has work only once a second, so most ticks wake no thread. */
    private void requestTick() {
        Session current = session;
        long nowNanos = System.nanoTime();
        if (current == null
                || !current.role.isLeader()
                || rpc.isDisconnected(current.member)
                || nowNanos - current.receivedAtNanos
                        > SILENCE_BACKOFF.initial().toNanos()
                || nowNanos - current.updatedAtNanos > RENEWAL_INTERVAL_NANOS) {
            executor.execute(this::handleTick);
        }
    }

    private void handleTick() {
        long nowNanos = System.nanoTime();
        if (session != null
                && nowNanos - session.receivedAtNanos > silenceTimeout.toNanos()
                && !rpc.isReceivingRequest(session.member, FeedProtocol.PUSH.trafficClass(), silenceTimeout)) {
            silenceTimeout = SILENCE_BACKOFF.computeNext(silenceTimeout);
            closeSession();
        }
        leaveDisconnectedMember();
        if (session != null && nowNanos - session.updatedAtNanos > RENEWAL_INTERVAL_NANOS) {
            sendUpdate();
        }
        if (!isLocating && (session == null || !session.role.isLeader())) {
            startSearch(locator.findMember(shardId));
        }
    }

    /** Subscribes at a surviving member while the election runs, so that the new leader's first entry is not delayed. */
    private void leaveDisconnectedMember() {
        if (session != null && session.sequence > 0 && rpc.isDisconnected(session.member)) {
            boolean wasLeader = session.role.isLeader();
            closeSession();
            if (wasLeader && !isLocating) {
                startSearch(locator.findSurvivingMember(shardId));
            }
        }
    }

    private void startSearch(CompletableFuture<LocatedMember> search) {
        isLocating = true;
        Futures.onCompletion(
                search,
                (member, failure) -> {
                    isLocating = false;
                    if (failure == null && !isClosed && shouldMoveTo(member)) {
                        openSession(member);
                    }
                },
                executor);
    }

    private boolean shouldMoveTo(LocatedMember member) {
        return session == null
                || (!member.address().equals(session.member) && member.role().isBetterThan(session.role));
    }

    private void openSession(LocatedMember member) {
        closeSession();
        var opened = new Session(member);
        session = opened;
        receivers.put(opened.subscriptionId, push -> {
            long receivedAtNanos = System.nanoTime();
            opened.receivedAtNanos = receivedAtNanos;
            executor.execute(() -> handlePush(opened, push, receivedAtNanos));
        });
        callMember(
                opened,
                FeedProtocol.OPEN,
                new Open(filter.takeAll(opened.subscriptionId, renewWindow(opened)), rpc.getAddress(), head));
    }

    private void closeSession() {
        if (session != null) {
            receivers.remove(session.subscriptionId);
            session = null;
        }
    }

    private void sendUpdate() {
        isUpdateScheduled = false;
        Session current = session;
        if (current == null) {
            return;
        }
        current.updatedAtNanos = System.nanoTime();

        callMember(current, FeedProtocol.UPDATE, filter.takeChanges(current.subscriptionId, renewWindow(current)));
    }

    /** Returns the consumed bytes for the next message to the member. The window follows the number of stream shards. */
    private long renewWindow(Session target) {
        target.reportedBytes = target.consumedBytes;
        target.windowBytes = FeedProtocol.computeWindowBytes(shareBytes.getAsLong());
        return FeedProtocol.computeReportedBytes(target.consumedBytes, target.windowBytes);
    }

    private <Q> void callMember(Session target, RpcMethod<Q, Boolean> method, Q request) {
        long sentAtNanos = System.nanoTime();
        Futures.logFailure(rpc.call(target.member, method, request, CALL_TIMEOUT)
                .whenComplete((response, failure) -> target.roundTripNanos = System.nanoTime() - sentAtNanos)
                .exceptionallyAsync(
                        failure -> {
                            if (target.equals(session)) {
                                closeSession();
                            }
                            return false;
                        },
                        executor));
    }

    private void handlePush(Session sender, Push push, long receivedAtNanos) {
        if (isClosed || !sender.equals(session)) {
            return;
        }
        if (push.sequence() != ++sender.sequence) {
            closeSession();
            return;
        }
        sender.role = push.role();
        sender.consumedBytes += push.entry().estimateSize();
        if (push.role().isLeader()) {
            liveUntilNanos = sender.receivedAtNanos + LIVE_TIMEOUT_NANOS;
        }
        StreamHead newHead = push.entry().head();
        if (!newHead.equals(head)) {
            silenceTimeout = SILENCE_BACKOFF.initial();
        }
        if (head != null && newHead.position().index() < head.position().index()) {
            // The log has lost the entries that this node saw. A restarting member would otherwise wait for them.
            seenIndex.set(0);
        }
        head = newHead;
        seenIndex.accumulateAndGet(newHead.position().index(), Math::max);
        for (ObservedRequest request : push.entry().requests()) {
            if (filter.isPrioritized(request.userKey())) {
                trace.recordEvent(TracePoint.NOTIFIED, request.nonce(), request.checkpointId());
            }
        }
        filter.deliverPush(push, listener);
        if (!push.entry().requests().isEmpty()) {
            // Clocks of different nodes are not comparable, so half of the last round trip estimates the transit time.
            stageTimer.record(sender.roundTripNanos / 2 + System.nanoTime() - receivedAtNanos, TimeUnit.NANOSECONDS);
        }
        if (sender.consumedBytes - sender.reportedBytes > sender.windowBytes / 4) {
            sendUpdate();
        }
    }
}
