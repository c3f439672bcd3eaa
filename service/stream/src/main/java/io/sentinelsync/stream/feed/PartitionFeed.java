package io.sentinelsync.stream.feed;

/** A storage node's subscription. */
public interface PartitionFeed extends AutoCloseable {
    /** Hints that a reader waits for {@code logIndex}, so that the feed delivers it sooner. Thread-safe and non-blocking. */
    default void requestIndex(long logIndex) {}

    /** Ends the subscription. A listener call that has begun can still be running afterwards. */
    @Override
    void close();
}
