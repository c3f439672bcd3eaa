package io.sentinelsync.gateway.sync;

import io.sentinelsync.stream.Operation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Decides how long one stream's operations stay in memory. A short retention makes sessions read evicted operations
 * from storage, which costs far more and waits until storage has applied them. A long retention lengthens garbage
 * collection pauses, because each pause copies the retained operations.
 */
final class OperationRetention {
    /** Lets a session that ends a download, or that waits for its turn, continue from memory. */
    private static final int SHORT_RETENTION_TICKS = 10;
    /** Applies to widely shared buckets, whose fan-out can take seconds. */
    private static final int LONG_RETENTION_TICKS = 100;

    private static final int MAX_RETAINED_BYTES = 16 << 20;

    // Each has the bucket of an operation in order of arrival. Whichever queue an element is in, it evicts its bucket's
    // oldest.
    private final Queue<BucketState> ordinaryQueue = new ArrayDeque<>();
    private final Queue<BucketState> widelySharedQueue = new ArrayDeque<>();
    /** The stream's checkpoint at each recent tick, oldest first. */
    private final List<Long> checkpointIdsByTick = new ArrayList<>();

    private long retainedBytes;

    void addOperation(BucketState bucket, Operation operation) {
        bucket.appendOperation(operation);
        (bucket.isWidelyShared() ? widelySharedQueue : ordinaryQueue).add(bucket);
        retainedBytes += operation.estimatePlainSize();
    }

    boolean exceedsLimit() {
        return retainedBytes > MAX_RETAINED_BYTES;
    }

    /** Evicts the oldest operations until the rest are within the limit. */
    void evictExcess() {
        while (exceedsLimit()) {
            evictOldestOperation((getOldestOpId(ordinaryQueue) < getOldestOpId(widelySharedQueue)
                            ? ordinaryQueue
                            : widelySharedQueue)
                    .remove());
        }
    }

    void evictBuckets(Set<BucketState> buckets) {
        if (!buckets.isEmpty()) {
            for (Queue<BucketState> queue : List.of(ordinaryQueue, widelySharedQueue)) {
                queue.stream().filter(buckets::contains).forEach(this::evictOldestOperation);
                queue.removeIf(buckets::contains);
            }
        }
    }

    /** Forgets the operations of the buckets that are {@code isDiscarded}. The caller resets those buckets. */
    void discardBuckets(Predicate<BucketState> isDiscarded) {
        for (Queue<BucketState> queue : List.of(ordinaryQueue, widelySharedQueue)) {
            queue.stream()
                    .filter(isDiscarded)
                    .forEach(bucket ->
                            retainedBytes -= bucket.removeOldestOperation().estimatePlainSize());
            queue.removeIf(isDiscarded);
        }
    }

    void onTick(long checkpointId) {
        checkpointIdsByTick.add(checkpointId);
        evictPublished(ordinaryQueue, SHORT_RETENTION_TICKS);
        evictPublished(widelySharedQueue, LONG_RETENTION_TICKS);
        if (checkpointIdsByTick.size() > LONG_RETENTION_TICKS) {
            checkpointIdsByTick.remove(0);
        }
    }

    private static long getOldestOpId(Queue<BucketState> queue) {
        return queue.isEmpty()
                ? Long.MAX_VALUE
                : queue.element().getOldestOperation().opId();
    }

    private void evictPublished(Queue<BucketState> queue, int ageTicks) {
        if (checkpointIdsByTick.size() > ageTicks) {
            long throughOpId = checkpointIdsByTick.get(checkpointIdsByTick.size() - 1 - ageTicks);
            while (getOldestOpId(queue) <= throughOpId) {
                evictOldestOperation(queue.remove());
            }
        }
    }

    private void evictOldestOperation(BucketState bucket) {
        retainedBytes -= bucket.getOldestOperation().estimatePlainSize();
        bucket.evictOldestOperation();
    }
}
