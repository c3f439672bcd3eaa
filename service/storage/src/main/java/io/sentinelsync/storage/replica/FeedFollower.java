package io.sentinelsync.storage.replica;

import io.sentinelsync.core.Futures;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.storage.engine.BucketStore;
import io.sentinelsync.stream.FeedEntry;
import io.sentinelsync.stream.LogPosition;
import io.sentinelsync.stream.feed.FeedError;
import io.sentinelsync.stream.feed.PartitionFeed;
import io.sentinelsync.stream.feed.PartitionListener;
import java.time.Duration;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Applies a stream's feed to a store. Confined to the replica's thread, except for the queries. */
final class FeedFollower {
    private static final Duration RESUBSCRIBE_DELAY = Duration.ofSeconds(1);

    private final ReplicaEnvironment environment;
    private final ShardId shardId;
    private final BucketStore store;
    private final Executor replicaExecutor;
    private final Consumer<FeedEntry> onApplied;
    private final Consumer<Throwable> onFailure;
    private final IndexWaiters waiters = new IndexWaiters();
    private volatile @Nullable Subscription subscription;
    private long purgedAtNanos;
    private volatile boolean behindLog;

    FeedFollower(
            ReplicaEnvironment environment,
            ShardId shardId,
            BucketStore store,
            Executor replicaExecutor,
            Consumer<FeedEntry> onApplied,
            Consumer<Throwable> onFailure) {
        this.environment = environment;
        this.shardId = shardId;
        this.store = store;
        this.replicaExecutor = replicaExecutor;
        this.onApplied = onApplied;
        this.onFailure = onFailure;
    }

    CompletableFuture<Boolean> awaitIndex(long index, Duration timeout) {
        CompletableFuture<Boolean> reached = waiters.awaitIndex(index, timeout);
        Subscription current = subscription;
        PartitionFeed feed = current == null ? null : current.feed;
        if (!reached.isDone() && feed != null) {
            feed.requestIndex(index);
        }
        return reached;
    }

    /** Returns whether the last subscription found its next entry purged on every reachable member. */
    boolean isBehindLog() {
        return behindLog;
    }

    /** Subscribes to the store's partitions from its position, unless that subscription exists or the disk has no room. */
    void updateSubscription() {
        if (!environment.diskBudget.admitsWrites()) {
            closeSubscription();
            waiters.setAppliedIndex(store.getHead().position().index());
            return;
        }
        BitSet partitions = store.getPartitions().getSubscribed();
        boolean isBackingOff = behindLog && System.nanoTime() - purgedAtNanos < RESUBSCRIBE_DELAY.toNanos();
        if (isBackingOff || (subscription != null && subscription.partitions.equals(partitions))) {
            return;
        }
        closeSubscription();
        LogPosition position = store.getHead().position();
        waiters.setAppliedIndex(position.index());
        if (!partitions.isEmpty()) {
            var created = new Subscription(partitions);
            subscription = created;
            created.feed = environment.feeds.subscribePartitions(shardId, partitions, position, created);
        }
    }

    void closeSubscription() {
        if (subscription != null && subscription.feed != null) {
            subscription.feed.close();
        }
        subscription = null;
    }

    private final class Subscription implements PartitionListener {
        final BitSet partitions;

        volatile @Nullable PartitionFeed feed;

        Subscription(BitSet partitions) {
            this.partitions = partitions;
        }

        @Override
        public CompletableFuture<?> onBatch(FeedEntry merged) {
            return runIfCurrent(() -> {
                store.applyEntry(merged);
                behindLog = false;
                waiters.setAppliedIndex(merged.head().position().index());
                onApplied.accept(merged);
                // A store that catches up can write more than the reserve before the next tick.
                if (!environment.diskBudget.admitsWrites()) {
                    closeSubscription();
                }
            });
        }

        @Override
        public void onFailure(ServiceException failure) {
            Futures.logFailure(runIfCurrent(() -> {
                // A member that is unreachable now can still have the entries, so stored data is kept.
                if (ServiceException.hasCode(failure, FeedError.FEED_PURGED)
                        && store.getHead().position().index() > 0) {
                    behindLog = true;
                    purgedAtNanos = System.nanoTime();
                    closeSubscription();
                } else {
                    onFailure.accept(failure);
                }
            }));
        }

        private CompletableFuture<?> runIfCurrent(Runnable task) {
            return CompletableFuture.runAsync(
                    () -> {
                        if (equals(subscription)) {
                            task.run();
                        }
                    },
                    replicaExecutor);
        }
    }
}
