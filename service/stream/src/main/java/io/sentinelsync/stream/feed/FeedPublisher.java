package io.sentinelsync.stream.feed;

import io.sentinelsync.cluster.FailureCounter;
import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.core.Buckets;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.rpc.Rpc;
import io.sentinelsync.stream.FeedEntry;
import io.sentinelsync.stream.LogPosition;
import io.sentinelsync.stream.Operation;
import io.sentinelsync.stream.StreamHead;
import io.sentinelsync.stream.feed.FeedProtocol.FlushReport;
import io.sentinelsync.stream.feed.FeedProtocol.MemberRole;
import io.sentinelsync.stream.feed.FeedProtocol.MemberState;
import io.sentinelsync.stream.feed.FeedProtocol.Open;
import io.sentinelsync.stream.feed.FeedProtocol.PartitionBatch;
import io.sentinelsync.stream.feed.FeedProtocol.PartitionRead;
import io.sentinelsync.stream.feed.FeedProtocol.Update;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Serves the feeds of one stream from one member's applied entries. Thread-safe. */
public final class FeedPublisher implements AutoCloseable {
    private static final int MAX_READ_BYTES = 4 << 20;
    private static final int LEASE_TICKS = 30;
    private static final long LONG_POLL_MILLIS = 300;

    /** A gateway that is further behind reads current state from storage instead of replaying history. */
    private static final int MAX_BACKLOG_ENTRIES = 10_000;

    private final NodeId nodeId;
    private final Rpc rpc;
    private final Supplier<FeatureLevel> featureLevel;

    private final FeedSource source;
    private final Executor readExecutor;
    private final FailureCounter readFailures;
    private final Consumer<FeedPublisher> onClose;
    private final LongSupplier cacheBytes;
    private final RecentEntries recentEntries;
    private final Map<Long, BucketSubscription> subscriptions = new HashMap<>();
    private final Set<BucketSubscription> readingSubscriptions = new HashSet<>();
    private final Map<NodeId, StorageProgress> storageProgress = new ConcurrentHashMap<>();
    private CompletableFuture<?> headCheck = CompletableFuture.allOf();
    private CompletableFuture<Boolean> nextEntry = new CompletableFuture<>();
    private volatile StreamHead head;
    private volatile MemberRole role = MemberRole.ISOLATED;

    FeedPublisher(
            NodeId nodeId,
            Rpc rpc,
            Supplier<FeatureLevel> featureLevel,
            FeedSource source,
            Executor readExecutor,
            FailureCounter readFailures,
            LongSupplier cacheBytes,
            Consumer<FeedPublisher> onClose) {
        this.nodeId = nodeId;
        this.rpc = rpc;
        this.featureLevel = featureLevel;
        this.source = source;
        this.readExecutor = readExecutor;
        this.readFailures = readFailures;
        this.onClose = onClose;
        this.cacheBytes = cacheBytes;
        this.recentEntries = new RecentEntries(cacheBytes);
        this.head = source.getHead();
    }

    /** Publishes each accepted entry, in log order, once {@link FeedSource#readEntries} can return it. */
    public synchronized void publishEntry(FeedEntry entry) {
        recentEntries.addEntry(head.position(), entry, System.nanoTime());
        advanceHead(entry.head());
    }

    /** Moves the head without entries, after a snapshot installation or a reset of the state machine. */
    public synchronized void resetHead(StreamHead newHead) {
        recentEntries.clear();
        advanceHead(newHead);
    }

    /** Returns the last report of the storage node {@code storageNodeId}. */
    public StorageProgress getStorageProgress(NodeId storageNodeId) {
        return storageProgress.getOrDefault(storageNodeId, StorageProgress.NONE);
    }

    @Override
    public synchronized void close() {
        onClose.accept(this);
        subscriptions.clear();
    }

    MemberState refreshState() {
        Optional<NodeId> leader = source.getLeader();
        var current = new MemberRole(leader.isPresent(), leader.equals(Optional.of(nodeId)));
        role = current;
        return new MemberState(current, head.position().index());
    }

    CompletableFuture<StreamHead> readLatestHead() {
        return source.readLatestHead();
    }

    void recordFlush(FlushReport report) {
        storageProgress.put(report.nodeId(), report.toProgress());
    }

    synchronized void openSubscription(Open request) {
        var subscription = new BucketSubscription(
                request,
                this::getRoleAt,
                push -> rpc.send(
                        request.subscriber(),
                        FeedProtocol.selectEntryMethods(featureLevel.get()).push(),
                        push));
        subscriptions.put(request.filter().subscriptionId(), subscription);
        if (request.after() == null) {
            subscription.sendGap(head);
        } else {
            subscription.flushEntries();
            sendBacklog(subscription);
        }
    }

    synchronized void updateSubscription(Update update) {
        BucketSubscription subscription = subscriptions.get(update.subscriptionId());
        if (subscription == null) {
            throw new ServiceException(
                    FeedError.FEED_UNAVAILABLE,
                    "The lease of subscriptionId=%d has expired.".formatted(update.subscriptionId()));
        }
        subscription.applyUpdate(update);
        sendBacklog(subscription);
    }

    synchronized void releasePacedEntries() {
        subscriptions.values().forEach(BucketSubscription::releasePacedEntries);
    }

    void handleTick() {
        refreshState();
        synchronized (this) {
            recentEntries.evictEntries(System.nanoTime());
            subscriptions.values().removeIf(subscription -> subscription.handleTick() > LEASE_TICKS);
        }
        if (role.isLeader() && headCheck.isDone()) {
            headCheck = resetSubscriptionsBeyondHead();
        }
    }

    synchronized CompletableFuture<PartitionBatch> readPartitions(PartitionRead request) {
        CompletableFuture<Boolean> available =
                request.after().index() < head.position().index()
                        ? CompletableFuture.completedFuture(true)
                        : nextEntry.applyToEither(
                                new CompletableFuture<Boolean>()
                                        .completeOnTimeout(false, LONG_POLL_MILLIS, TimeUnit.MILLISECONDS),
                                Function.identity());
        return available.thenApplyAsync(
                unused -> mergeEntries(readEntries(request.after()), request.partitions()), readExecutor);
    }

    /** This member delivers nothing to a subscriber beyond its head, so that feed must not count as live. */
    private MemberRole getRoleAt(LogPosition position) {
        return isBeyondHead(position) ? MemberRole.ISOLATED : role;
    }

    private boolean isBeyondHead(LogPosition position) {
        return position.index() > head.position().index();
    }

    /**
     * A subscriber is beyond the head if this member has not applied the latest entries yet, or if the log has lost them.
     * A read with a quorum rules out the former for the subscriptions that existed before it.
     */
    private CompletableFuture<?> resetSubscriptionsBeyondHead() {
        List<BucketSubscription> candidates;
        synchronized (this) {
            candidates = subscriptions.values().stream()
                    .filter(subscription -> isBeyondHead(subscription.getPosition()))
                    .toList();
        }
        return candidates.isEmpty()
                ? CompletableFuture.allOf()
                : source.readLatestHead()
                        .whenCompleteAsync(
                                (latest, failure) -> {
                                    if (failure == null
                                            || ServiceException.hasCode(failure, FeedError.STREAM_RECOVERING)) {
                                        synchronized (this) {
                                            candidates.stream()
                                                    .filter(subscription -> isBeyondHead(subscription.getPosition()))
                                                    .forEach(subscription -> subscription.sendGap(head));
                                        }
                                    }
                                },
                                readExecutor);
    }

    /** A storage node holds two batches of every stream, and the member an encoded copy. */
    private int getReadBytes() {
        return (int) Math.max(1, Math.min(MAX_READ_BYTES, cacheBytes.getAsLong() / 4));
    }

    private void advanceHead(StreamHead newHead) {
        head = newHead;
        subscriptions.values().forEach(this::sendBacklog);
        CompletableFuture<Boolean> awaited = nextEntry;
        nextEntry = new CompletableFuture<>();
        awaited.complete(true);
    }

    private boolean hasEntriesAfter(LogPosition position) {
        LogPosition last = head.position();
        return position.index() <= last.index() && !position.equals(last);
    }

    private void sendBacklog(BucketSubscription subscription) {
        while (hasEntriesAfter(subscription.getPosition())
                && subscription.hasWindow()
                && !readingSubscriptions.contains(subscription)) {
            LogPosition position = subscription.getPosition();
            List<FeedEntry> cached = recentEntries.getEntries(position, getReadBytes());
            if (!cached.isEmpty()) {
                cached.forEach(subscription::sendEntry);
            } else if (head.position().index() - position.index() > MAX_BACKLOG_ENTRIES) {
                subscription.sendGap(head);
            } else {
                readingSubscriptions.add(subscription);
                readExecutor.execute(() -> sendFromLog(subscription, position));
            }
        }
    }

    private void sendFromLog(BucketSubscription subscription, LogPosition position) {
        List<FeedEntry> entries;
        try {
            entries = readEntries(position);
        } catch (RuntimeException e) {
            // Purged, diverged or unreadable: the gap below makes the gateway read storage.
            readFailures.recordFailure(e);
            entries = List.of();
        }
        synchronized (this) {
            readingSubscriptions.remove(subscription);
            if (!subscriptions.containsValue(subscription)) {
                return;
            }
            if (entries.isEmpty() && hasEntriesAfter(position)) {
                subscription.sendGap(head);
            }
            entries.forEach(subscription::sendEntry);
            sendBacklog(subscription);
        }
    }

    private List<FeedEntry> readEntries(LogPosition after) {
        synchronized (this) {
            List<FeedEntry> cached = recentEntries.getEntries(after, getReadBytes());
            if (!cached.isEmpty() || !hasEntriesAfter(after)) {
                return cached;
            }
            if (after.index() == head.position().index()) {
                throw new ServiceException(
                        FeedError.FEED_DIVERGED,
                        "The subscriber is at %s, but the log has %s.".formatted(after, head.position()));
            }
        }
        return source.readEntries(after, getReadBytes());
    }

    private PartitionBatch mergeEntries(List<FeedEntry> entries, BitSet partitions) {
        if (entries.isEmpty()) {
            return new PartitionBatch(false, null);
        }
        List<Operation> operations = new ArrayList<>();
        for (FeedEntry entry : entries) {
            for (Operation operation : entry.operations()) {
                if (partitions.get(Buckets.getPartition(operation.bucket()))) {
                    operations.add(operation);
                }
            }
        }
        StreamHead last = entries.get(entries.size() - 1).head();
        return new PartitionBatch(hasEntriesAfter(last.position()), new FeedEntry(last, operations, List.of()));
    }
}
