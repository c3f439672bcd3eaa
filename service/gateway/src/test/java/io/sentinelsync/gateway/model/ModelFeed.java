package io.sentinelsync.gateway.model;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import io.sentinelsync.stream.FeedEntry;
import io.sentinelsync.stream.StreamHead;
import io.sentinelsync.stream.StreamState;
import io.sentinelsync.stream.feed.BucketFeed;
import io.sentinelsync.stream.feed.BucketListener;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;

/** A bucket feed that delivers one message at each step. */
final class ModelFeed implements BucketFeed {
    private final ModelCluster cluster;
    private final ModelStream stream;
    private final Executor executor;
    private final BucketListener listener;
    private final Set<String> buckets = new HashSet<>();
    private final Set<String> unacknowledgedBuckets = new LinkedHashSet<>();
    private final Multiset<Long> userKeys = HashMultiset.create();
    private int deliveredIndex = -1;
    private boolean isStepScheduled;
    private volatile boolean isClosed;

    ModelFeed(ModelCluster cluster, ModelStream stream, Executor executor, BucketListener listener) {
        this.cluster = cluster;
        this.stream = stream;
        this.executor = executor;
        this.listener = listener;
    }

    @Override
    public void addBuckets(Collection<String> added) {
        buckets.addAll(added);
        unacknowledgedBuckets.addAll(added);
        scheduleStep();
    }

    @Override
    public void removeBuckets(Collection<String> removed) {
        buckets.removeAll(new HashSet<>(removed));
        unacknowledgedBuckets.retainAll(buckets);
    }

    @Override
    public void prioritizeUser(long userKey) {
        userKeys.add(userKey);
    }

    @Override
    public void releaseUser(long userKey) {
        assertThat(userKeys.remove(userKey))
                .as("userKey=%d is prioritized", userKey)
                .isTrue();
    }

    @Override
    public boolean isLive() {
        return cluster.isReachable();
    }

    @Override
    public void close() {
        isClosed = true;
    }

    void scheduleStep() {
        synchronized (cluster) {
            if (!isStepScheduled
                    && !isClosed
                    && (deliveredIndex < stream.log.size() - 1 || !unacknowledgedBuckets.isEmpty())) {
                isStepScheduled = true;
                cluster.getNetwork().execute(() -> executor.execute(this::deliverMessage));
            }
        }
    }

    private void deliverMessage() {
        synchronized (cluster) {
            isStepScheduled = false;
            boolean hasEntries = deliveredIndex < stream.log.size() - 1;
            if (isClosed) {
                return;
            } else if (deliveredIndex < 0 || cluster.drawFault()) {
                deliveredIndex = stream.log.size() - 1;
                listener.onGap(stream.getHead());
            } else if (hasEntries
                    && (unacknowledgedBuckets.isEmpty() || cluster.getRandom().nextBoolean())) {
                deliverEntry(stream.log.get(deliveredIndex).head(), takeMergedEntry());
            } else if (!unacknowledgedBuckets.isEmpty()) {
                List<String> acknowledged = List.copyOf(unacknowledgedBuckets);
                unacknowledgedBuckets.clear();
                listener.onSubscribed(
                        acknowledged, stream.log.get(deliveredIndex).head());
            }
            scheduleStep();
        }
    }

    private FeedEntry takeMergedEntry() {
        FeedEntry merged = stream.log.get(++deliveredIndex);
        StreamState state = stream.log.get(deliveredIndex - 1).head().state();
        while (state == StreamState.STREAMING
                && merged.head().state() == state
                && deliveredIndex < stream.log.size() - 1
                && stream.log.get(deliveredIndex + 1).head().state() == state
                && cluster.getRandom().nextBoolean()) {
            FeedEntry next = stream.log.get(++deliveredIndex);
            merged = new FeedEntry(
                    next.head(),
                    ImmutableList.copyOf(Iterables.concat(merged.operations(), next.operations())),
                    ImmutableList.copyOf(Iterables.concat(merged.requests(), next.requests())));
        }
        return merged;
    }

    private void deliverEntry(StreamHead previousHead, FeedEntry entry) {
        StreamHead head = entry.head();
        if (previousHead.hasIncompleteSnapshot() && !head.hasIncompleteSnapshot()) {
            listener.onGap(head);
        } else {
            listener.onEntry(new FeedEntry(
                    head,
                    entry.operations().stream()
                            .filter(operation -> !head.hasIncompleteSnapshot() && buckets.contains(operation.bucket()))
                            .toList(),
                    entry.requests()));
        }
    }
}
