package io.sentinelsync.storage;

import io.sentinelsync.core.Buckets;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.stream.FeedEntry;
import io.sentinelsync.stream.LogPosition;
import io.sentinelsync.stream.Operation;
import io.sentinelsync.stream.StreamHead;
import io.sentinelsync.stream.feed.BucketFeed;
import io.sentinelsync.stream.feed.BucketListener;
import io.sentinelsync.stream.feed.FeedError;
import io.sentinelsync.stream.feed.Feeds;
import io.sentinelsync.stream.feed.PartitionFeed;
import io.sentinelsync.stream.feed.PartitionListener;
import io.sentinelsync.stream.feed.StorageProgress;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;

/** Serves partition feeds from a {@link ModelStream} whose prefix can be purged. */
public final class FakeFeeds implements Feeds {
    private static final Executor POLLER = CompletableFuture.delayedExecutor(5, TimeUnit.MILLISECONDS, Runnable::run);

    private final ModelStream model;
    private final AtomicLong purgedIndex;
    private volatile long flushedIndex;
    private volatile String omittedBucket = "";

    public FakeFeeds(ModelStream model, AtomicLong purgedIndex) {
        this.model = model;
        this.purgedIndex = purgedIndex;
    }

    /** Makes the subscriber's copy diverge. */
    void omitBucket(String bucket) {
        omittedBucket = bucket;
    }

    long getFlushedIndex() {
        return flushedIndex;
    }

    @Override
    public CompletableFuture<StreamHead> readLatestHead(ShardId shardId) {
        return CompletableFuture.completedFuture(model.getHead());
    }

    @Override
    public PartitionFeed subscribePartitions(
            ShardId shardId, BitSet partitions, LogPosition after, PartitionListener listener) {
        var closed = new AtomicBoolean();
        POLLER.execute(() -> deliverBatch(partitions, after.index(), listener, closed));
        return () -> closed.set(true);
    }

    @Override
    public void reportProgress(ShardId shardId, StorageProgress progress) {
        flushedIndex = progress.flushedIndex();
    }

    @Override
    public BucketFeed subscribeBuckets(ShardId shardId, Executor executor, BucketListener listener) {
        throw new UnsupportedOperationException("Storage does not subscribe to buckets");
    }

    private void deliverBatch(BitSet partitions, long afterIndex, PartitionListener listener, AtomicBoolean closed) {
        if (closed.get()) {
            return;
        }
        if (afterIndex < purgedIndex.get()) {
            listener.onFailure(
                    new ServiceException(FeedError.FEED_PURGED, "index=%d is purged.".formatted(afterIndex)));
            return;
        }
        StreamHead head = model.getHead();
        long lastIndex = head.position().index();
        List<Operation> operations = LongStream.range(afterIndex, lastIndex)
                .mapToObj(index -> model.findEntryAfter(index).orElseThrow())
                .flatMap(entry -> entry.operations().stream())
                .filter(operation -> !operation.bucket().equals(omittedBucket))
                .filter(operation -> partitions.get(Buckets.getPartition(operation.bucket())))
                .toList();
        CompletableFuture<?> applied = lastIndex == afterIndex
                ? CompletableFuture.completedFuture(true)
                : listener.onBatch(new FeedEntry(head, operations, List.of()));
        applied.whenCompleteAsync(
                (ignored, failure) -> {
                    if (failure == null) {
                        deliverBatch(partitions, lastIndex, listener, closed);
                    } else {
                        listener.onFailure(ServiceException.from(failure));
                    }
                },
                POLLER);
    }
}
