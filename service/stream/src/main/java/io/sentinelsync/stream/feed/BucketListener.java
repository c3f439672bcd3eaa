package io.sentinelsync.stream.feed;

import io.sentinelsync.stream.FeedEntry;
import io.sentinelsync.stream.StreamHead;
import java.util.List;

/** Receives a {@link BucketFeed} in log order. The index of the head decreases only at a gap. */
public interface BucketListener {
    /**
     * Reports that operations and requests up to {@code head} were skipped; acknowledged buckets are complete after it.
     * This is the first call. It also replaces the entry that ends a snapshot, a long backlog, and entries
     * that the log has lost because its members restarted from old disks.
     */
    void onGap(StreamHead head);

    /** Acknowledges {@code buckets}: all their operations after {@code head}, which is the last delivered head, follow. */
    void onSubscribed(List<String> buckets, StreamHead head);

    /**
     * Receives the operations of subscribed buckets and all requests. Consecutive entries can be merged.
     * While the head has an incomplete snapshot, operations above its checkpoint are withheld.
     */
    void onEntry(FeedEntry entry);
}
