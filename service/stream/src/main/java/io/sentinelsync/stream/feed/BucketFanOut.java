package io.sentinelsync.stream.feed;

import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.MoreExecutors;
import io.sentinelsync.cluster.FailureCounter;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.FailureTimeouts;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.stream.FeedEntry;
import io.sentinelsync.stream.LogPosition;
import io.sentinelsync.stream.Operation;
import io.sentinelsync.stream.feed.FeedProtocol.Open;
import io.sentinelsync.stream.feed.FeedProtocol.Push;
import io.sentinelsync.stream.feed.FeedProtocol.Update;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Sends one stream's entries to the gateways that subscribe at this member. The subscriptions are confined to a serial
 * executor, so neither an event loop nor the thread that publishes entries waits for their filtering and encoding. The
 * methods that are not private are thread-safe and only signal that executor.
 */
final class BucketFanOut implements AutoCloseable {
    private static final int LEASE_TICKS = FailureTimeouts.scaleCount(35);

    /** A gateway that is further behind reads current state from storage instead of replaying history. */
    private static final int MAX_BACKLOG_ENTRIES = 10_000;

    private final FeedPublisher publisher;
    private final BiConsumer<Address, Push> sender;
    private final Executor readExecutor;
    private final FailureCounter readFailures;

    private final Executor executor;

    /** Each gateway's latest request that the executor has not taken. One that is replaced here costs nothing more. */
    private final Map<Address, Open> pendingOpens = new ConcurrentHashMap<>();

    private final AtomicBoolean isDeliveryDue = new AtomicBoolean();
    private final AtomicBoolean isReleaseDue = new AtomicBoolean();
    private final AtomicBoolean isTickDue = new AtomicBoolean();

    /** Written before a new subscription reads the head, so either it sees an entry or that entry's signal is kept. */
    private volatile boolean hasSubscriptions;

    /** Whether pacing holds an entry back. Otherwise the frequent release timer wakes no thread. */
    private volatile boolean hasPacedEntries;

    private volatile boolean isClosed;

    private final Map<Long, BucketSubscription> subscriptions = new LinkedHashMap<>();
    private final Set<BucketSubscription> readingSubscriptions = new HashSet<>();
    private SubscriptionIndex index = new SubscriptionIndex();
    private CompletableFuture<?> headCheck = CompletableFuture.allOf();

    BucketFanOut(
            FeedPublisher publisher,
            BiConsumer<Address, Push> sender,
            Executor fanOutPool,
            Executor readExecutor,
            FailureCounter readFailures) {
        this.publisher = publisher;
        this.sender = sender;
        Executor serial = MoreExecutors.newSequentialExecutor(fanOutPool);
        executor = task -> serial.execute(() -> runReportingFailure(task));
        this.readExecutor = readExecutor;
        this.readFailures = readFailures;
    }

    /** Replaces the subscriber's earlier subscription, because a gateway has one feed of each stream. */
    CompletableFuture<Boolean> openSubscription(Open request) {
        Address subscriber = request.subscriber();
        pendingOpens.put(subscriber, request);
        return submitTask(() -> {
            Open latest = pendingOpens.remove(subscriber);
            if (latest != null) {
                replaceSubscription(latest);
            }
        });
    }

    CompletableFuture<Boolean> updateSubscription(Update update) {
        return submitTask(() -> {
            BucketSubscription subscription = subscriptions.get(update.subscriptionId());
            if (subscription == null) {
                throw new ServiceException(
                        FeedError.FEED_UNAVAILABLE,
                        "subscriptionId=%d has expired or was replaced.".formatted(update.subscriptionId()));
            }
            subscription.applyUpdate(update);
            index.addBuckets(subscription, update.added());
            if (needsEntries(subscription)) {
                isDeliveryDue.set(true);
            }
        });
    }

    void signalNewHead() {
        signalWork(isDeliveryDue);
    }

    void signalRelease() {
        if (hasPacedEntries) {
            signalWork(isReleaseDue);
        }
    }

    void signalTick() {
        signalWork(isTickDue);
    }

    @Override
    public void close() {
        isClosed = true;
    }

    /** A failed task can have skipped operations, and the serial executor would only log it. */
    private static void runReportingFailure(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException e) {
            Thread thread = Thread.currentThread();
            thread.getUncaughtExceptionHandler().uncaughtException(thread, e);
        }
    }

    private void signalWork(AtomicBoolean isDue) {
        if (hasSubscriptions && !isClosed && !isDue.getAndSet(true)) {
            executor.execute(this::runDueWork);
        }
    }

    /**
     * Entries and heartbeats follow every task instead of waiting in the queue. When all gateways subscribe at once, the
     * first ones would otherwise hear nothing until the last is done, time out and subscribe again.
     */
    private CompletableFuture<Boolean> submitTask(Runnable task) {
        return CompletableFuture.supplyAsync(
                () -> {
                    task.run();
                    return true;
                },
                command -> executor.execute(() -> {
                    command.run();
                    runDueWork();
                }));
    }

    private void runDueWork() {
        if (isClosed) {
            return;
        }
        if (isDeliveryDue.getAndSet(false)) {
            deliverEntries();
        }
        if (isReleaseDue.getAndSet(false)) {
            long nowNanos = System.nanoTime();
            subscriptions.values().forEach(subscription -> subscription.releasePacedEntries(nowNanos));
        }
        if (isTickDue.getAndSet(false)) {
            handleTick();
        }
        hasPacedEntries = Iterables.any(subscriptions.values(), BucketSubscription::hasPendingEntry);
    }

    private void replaceSubscription(Open request) {
        if (isClosed) {
            throw new ServiceException(FeedError.FEED_UNAVAILABLE, "The member has closed its log.");
        }
        Address subscriber = request.subscriber();
        removeSubscriptions(subscription -> subscription.getSubscriber().equals(subscriber));
        var subscription = new BucketSubscription(
                request, publisher::getRoleAt, push -> sender.accept(subscriber, push), System.nanoTime());
        subscriptions.put(request.filter().subscriptionId(), subscription);
        index.addSubscription(subscription);
        hasSubscriptions = true;
        subscription.sendFirstMessage(publisher.getHead());
        isDeliveryDue.set(true);
    }

    private void removeSubscriptions(Predicate<BucketSubscription> isEnded) {
        subscriptions.values().removeIf(subscription -> {
            boolean isRemoved = isEnded.test(subscription);
            if (isRemoved) {
                index.removeSubscription(subscription);
            }
            return isRemoved;
        });
    }

    private void handleTick() {
        removeSubscriptions(subscription -> subscription.handleTick() > LEASE_TICKS);
        if (subscriptions.isEmpty()) {
            hasSubscriptions = false;
            index = new SubscriptionIndex();
        }
        index.rebuildNextSlot();
        if (publisher.isLeader() && headCheck.isDone()) {
            headCheck = resetSubscriptionsBeyondHead();
        }
    }

    private boolean isOpen(BucketSubscription subscription) {
        return subscription.equals(subscriptions.get(subscription.getSubscriptionId()));
    }

    private boolean needsEntries(BucketSubscription subscription) {
        return publisher.hasEntriesAfter(subscription.getPosition())
                && subscription.hasWindow()
                && !readingSubscriptions.contains(subscription);
    }

    /** Sends one batch to the subscriptions of each position. The current ones go first, and normally all are current. */
    private void deliverEntries() {
        Map<LogPosition, List<BucketSubscription>> groups = new LinkedHashMap<>();
        subscriptions.values().stream()
                .filter(this::needsEntries)
                .sorted(Comparator.comparingLong(
                        subscription -> -subscription.getPosition().index()))
                .forEach(subscription -> groups.computeIfAbsent(subscription.getPosition(), key -> new ArrayList<>())
                        .add(subscription));
        groups.forEach(this::deliverBatch);
        if (subscriptions.values().stream().anyMatch(this::needsEntries)) {
            signalNewHead();
        }
    }

    private void deliverBatch(LogPosition position, List<BucketSubscription> group) {
        List<FeedEntry> cached = publisher.getCachedEntries(position);
        if (!cached.isEmpty()) {
            sendEntries(cached, group);
        } else if (publisher.getHead().position().index() - position.index() > MAX_BACKLOG_ENTRIES) {
            sendGap(group);
        } else {
            readingSubscriptions.addAll(group);
            readExecutor.execute(() -> {
                List<FeedEntry> entries = readEntries(position);
                executor.execute(() -> finishRead(position, group, entries));
            });
        }
    }

    /** Returns no entries if the log is purged, diverged or unreadable. A gap then makes the gateways read storage. */
    private List<FeedEntry> readEntries(LogPosition position) {
        try {
            return publisher.readEntries(position);
        } catch (RuntimeException e) {
            readFailures.recordFailure(e);
            return List.of();
        }
    }

    private void finishRead(LogPosition position, List<BucketSubscription> group, List<FeedEntry> entries) {
        group.forEach(readingSubscriptions::remove);
        List<BucketSubscription> waiting = group.stream()
                .filter(subscription ->
                        isOpen(subscription) && subscription.getPosition().equals(position))
                .toList();
        if (entries.isEmpty() && publisher.hasEntriesAfter(position)) {
            sendGap(waiting);
        }
        sendEntries(entries, waiting);
        signalNewHead();
    }

    /** Each entry goes first to the gateways whose clients wait for it as a confirmation. */
    private void sendEntries(List<FeedEntry> entries, List<BucketSubscription> group) {
        long nowNanos = System.nanoTime();
        for (FeedEntry entry : entries) {
            Function<BucketSubscription, List<Operation>> candidates = index.findCandidates(entry.operations(), group);
            List<BucketSubscription> others = new ArrayList<>(group.size());
            for (BucketSubscription subscription : group) {
                if (subscription.hasPrioritizedRequest(entry.requests())) {
                    subscription.sendEntry(entry, candidates.apply(subscription), nowNanos);
                } else {
                    others.add(subscription);
                }
            }
            others.forEach(subscription -> subscription.sendEntry(entry, candidates.apply(subscription), nowNanos));
        }
    }

    private void sendGap(List<BucketSubscription> group) {
        group.forEach(subscription -> subscription.sendGap(publisher.getHead()));
    }

    /**
     * A subscriber is beyond the head if this member has not applied the latest entries yet, or if the log has lost them.
     * A read with a quorum rules out the former for the subscriptions that existed before it.
     */
    private CompletableFuture<?> resetSubscriptionsBeyondHead() {
        List<BucketSubscription> candidates = selectBeyondHead(subscriptions.values());
        return candidates.isEmpty()
                ? CompletableFuture.allOf()
                : publisher
                        .readLatestHead()
                        .whenCompleteAsync(
                                (latest, failure) -> {
                                    if (failure == null
                                            || ServiceException.hasCode(failure, FeedError.STREAM_RECOVERING)) {
                                        sendGap(selectBeyondHead(candidates));
                                    }
                                },
                                executor);
    }

    private List<BucketSubscription> selectBeyondHead(Collection<BucketSubscription> candidates) {
        return candidates.stream()
                .filter(subscription -> isOpen(subscription) && publisher.isBeyondHead(subscription.getPosition()))
                .toList();
    }
}
