package io.sentinelsync.stream.feed;

import io.sentinelsync.core.Buckets;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.stream.CommonHead;
import io.sentinelsync.stream.FeedEntry;
import io.sentinelsync.stream.StreamHead;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A gateway's subscription to all shards of a stream. A stream with one shard bypasses the {@link ShardFeedMerger}. */
public final class StreamFeed implements BucketFeed {
    private final Feeds feeds;
    private final StreamId streamId;
    private final Executor executor;
    private final @Nullable ShardFeedMerger merger;
    private final List<BucketFeed> shardFeeds = new ArrayList<>();
    private volatile boolean isClosed;

    /** See {@link Feeds#subscribeBuckets}. */
    public StreamFeed(Feeds feeds, StreamId streamId, int shardCount, Executor executor, StreamFeedListener listener) {
        this.feeds = feeds;
        this.streamId = streamId;
        this.executor = executor;
        merger = shardCount == 1 ? null : new ShardFeedMerger(streamId, shardCount, listener, this::scheduleRead);
        for (int index = 0; index < shardCount; index++) {
            shardFeeds.add(feeds.subscribeBuckets(
                    ShardId.of(streamId, index, shardCount),
                    executor,
                    merger == null ? new OnlyShardListener(streamId, listener) : merger.getShardListener(index)));
        }
    }

    /** Repeats a failed read of the head, and paces the reads that follow a lagging shard. Call it on the executor. */
    public void onTick() {
        readHeadIfNeeded();
    }

    @Override
    public void addBuckets(Collection<String> buckets) {
        forEachShard(buckets, BucketFeed::addBuckets);
    }

    @Override
    public void removeBuckets(Collection<String> buckets) {
        forEachShard(buckets, BucketFeed::removeBuckets);
    }

    /** Only shard 0 names users. The other shards send their answers without pacing. */
    @Override
    public void prioritizeUser(long userKey) {
        shardFeeds.get(0).prioritizeUser(userKey);
    }

    @Override
    public void releaseUser(long userKey) {
        shardFeeds.get(0).releaseUser(userKey);
    }

    @Override
    public boolean isLive() {
        return shardFeeds.stream().allMatch(BucketFeed::isLive);
    }

    @Override
    public void close() {
        isClosed = true;
        shardFeeds.forEach(BucketFeed::close);
    }

    private void forEachShard(Collection<String> buckets, BiConsumer<BucketFeed, Collection<String>> action) {
        if (merger == null) {
            action.accept(shardFeeds.get(0), buckets);
            return;
        }
        buckets.stream()
                .collect(Collectors.groupingBy(
                        bucket -> Buckets.getShardIndex(Buckets.getPartition(bucket), shardFeeds.size())))
                .forEach((index, names) -> action.accept(shardFeeds.get(index), names));
    }

    private void scheduleRead() {
        executor.execute(this::readHeadIfNeeded);
    }

    private void readHeadIfNeeded() {
        ShardFeedMerger reader = merger;
        if (reader != null && !isClosed && reader.startRead()) {
            Futures.onCompletion(
                    feeds.readLatestHead(streamId, shardFeeds.size()),
                    (head, failure) -> {
                        if (failure == null) {
                            reader.completeRead(head);
                        } else {
                            reader.failRead();
                        }
                    },
                    executor);
        }
    }

    private static final class OnlyShardListener implements BucketListener {
        private final StreamId streamId;
        private final StreamFeedListener listener;
        private StreamHead head = StreamHead.INITIAL;

        OnlyShardListener(StreamId streamId, StreamFeedListener listener) {
            this.streamId = streamId;
            this.listener = listener;
        }

        @Override
        public void onGap(StreamHead newHead) {
            head = newHead;
            listener.onShardGap(0, head);
            listener.onGap(CommonHead.fromOnlyShard(streamId, head));
        }

        @Override
        public void onSubscribed(List<String> buckets, StreamHead subscriptionHead) {
            listener.onSubscribed(0, buckets, subscriptionHead);
        }

        @Override
        public void onEntry(FeedEntry entry) {
            if (entry.head().impliesGapAfter(head)) {
                onGap(entry.head());
                return;
            }
            head = entry.head();
            listener.onOperations(0, entry.operations(), head);
            listener.onHead(CommonHead.fromOnlyShard(streamId, head), entry.requests());
        }
    }
}
