package io.sentinelsync.stream.feed;

import io.sentinelsync.stream.CommonHead;
import io.sentinelsync.stream.ObservedRequest;
import io.sentinelsync.stream.Operation;
import io.sentinelsync.stream.StreamHead;
import java.util.List;

/**
 * Receives the bucket feeds of all shards of one stream. Each shard's operations arrive in log order, and before the first
 * checkpoint that covers them. They can be any distance above the stream's checkpoint.
 */
public interface StreamFeedListener {
    /**
     * Reports that the shard's operations up to {@code head} were skipped; its acknowledged buckets are complete after it.
     * The shard's log can have lost the last checkpoint, so no checkpoint may be served until the next {@link #onGap}.
     */
    void onShardGap(int shardIndex, StreamHead head);

    /** Acknowledges {@code buckets}: all their operations after {@code head}, the shard's last delivered one, follow. */
    void onSubscribed(int shardIndex, List<String> buckets, StreamHead head);

    /** Receives the operations of one shard's entry, whose head is {@code head}. The list can be empty. */
    void onOperations(int shardIndex, List<Operation> operations, StreamHead head);

    /** Receives the stream's head, whose checkpoint is no lower than before, and the requests that it newly answers. */
    void onHead(CommonHead head, List<ObservedRequest> requests);

    /**
     * Reports that requests up to {@code head} may have been skipped, or that its rules differ from the previous head's. It
     * precedes the first {@link #onHead}. The checkpoint decreases only if a sealed shard has lost a suffix of its log, or
     * any shard of a stream that has one.
     */
    void onGap(CommonHead head);
}
