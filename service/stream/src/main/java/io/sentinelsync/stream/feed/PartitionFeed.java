package io.sentinelsync.stream.feed;

/** A storage node's subscription. */
public interface PartitionFeed extends AutoCloseable {
    /** Ends the subscription. A listener call that has begun can still be running afterwards. */
    @Override
    void close();
}
