package io.sentinelsync.stream.feed;

import java.util.Collection;

/** A gateway's subscription. Except for {@link #isLive} and {@link #close}, call it on its executor. */
public interface BucketFeed extends AutoCloseable {
    /** Subscribes to buckets that are not subscribed. Each is acknowledged once, unless it is removed first. */
    void addBuckets(Collection<String> buckets);

    /** Unsubscribes with the feed's next update. Operations can still arrive, before the acknowledgement of a later addition. */
    void removeBuckets(Collection<String> buckets);

    /** Exempts entries with a request of {@code userKey} from pacing. Calls are counted. */
    void prioritizeUser(long userKey);

    /** Reverts one {@link #prioritizeUser}. */
    void releaseUser(long userKey);

    /** Returns whether the stream's leader has sent a message in the last few seconds. */
    boolean isLive();

    @Override
    void close();
}
