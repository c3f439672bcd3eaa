package io.sentinelsync.stream.feed;

import io.sentinelsync.core.ServiceException;
import io.sentinelsync.stream.FeedEntry;
import java.util.concurrent.CompletableFuture;

/** Receives a {@link PartitionFeed} on I/O threads, one call at a time. */
public interface PartitionListener {
    /** Receives consecutive entries merged into one, without requests. The next call follows completion of the result. */
    CompletableFuture<?> onBatch(FeedEntry merged);

    /** Reports the end of the feed: FEED_PURGED by every member, FEED_DIVERGED, or a failure of {@link #onBatch}. */
    void onFailure(ServiceException failure);
}
