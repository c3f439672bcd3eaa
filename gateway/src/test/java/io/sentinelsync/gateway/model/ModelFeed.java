package io.sentinelsync.gateway.model;

import io.sentinelsync.cluster.feed.BucketFeed;
import io.sentinelsync.cluster.feed.BucketListener;
import io.sentinelsync.core.FeedEntry;
import io.sentinelsync.core.StreamHead;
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
                deliverEntry(stream.log.get(deliveredIndex).head(), stream.log.get(++deliveredIndex));
            } else if (!unacknowledgedBuckets.isEmpty()) {
                List<String> acknowledged = List.copyOf(unacknowledgedBuckets);
                unacknowledgedBuckets.clear();
                listener.onSubscribed(
                        acknowledged, stream.log.get(deliveredIndex).head());
            }
            scheduleStep();
        }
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
