package io.sentinelsync.stream.feed;

import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.stream.CheckpointRecord;
import io.sentinelsync.stream.FeedEntry;
import io.sentinelsync.stream.LogPosition;
import io.sentinelsync.stream.StreamHead;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** One member's copy of a stream log. Called from any thread; only {@link #readEntries} and {@link #readCheckpoints} may block. */
public interface FeedSource {
    /** Returns the head after the last applied entry. */
    StreamHead getHead();

    /** Returns this member's current leader, which can be itself. */
    Optional<NodeId> getLeader();

    /**
     * Reads consecutive accepted and applied entries, at least one if any follows {@code after}, up to about {@code maxBytes}.
     *
     * @throws ServiceException FEED_PURGED or FEED_DIVERGED
     */
    List<FeedEntry> readEntries(LogPosition after, int maxBytes);

    /** Returns a head that includes every entry committed before the call. Fails unless this member leads. */
    CompletableFuture<StreamHead> readLatestHead();

    /** Returns the last {@code maxCount} records with an ID up to {@code maxId}, newest first. It includes those of every head that was returned before. */
    List<CheckpointRecord> readCheckpoints(long maxId, int maxCount);
}
