package io.sentinelsync.stream.feed;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.stream.feed.FeedProtocol.Push;
import io.sentinelsync.stream.feed.FeedProtocol.Update;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The buckets and users to which a gateway subscribes, and the changes that its member has yet to receive or acknowledge.
 * No I/O or clock. Not thread-safe.
 */
final class BucketFilter {
    private final ShardId shardId;
    private final Runnable onChange;
    private final Set<String> buckets = new HashSet<>();
    private final Set<String> changedBuckets = new LinkedHashSet<>();
    private final Multiset<Long> userKeys = HashMultiset.create();
    private final Set<Long> changedUserKeys = new LinkedHashSet<>();

    /** The version that adds each unacknowledged bucket, in ascending order. */
    private final Map<String, Long> unacknowledged = new LinkedHashMap<>();

    private long version;

    /** {@code onChange} is called after each change that the member must receive at once. */
    BucketFilter(ShardId shardId, Runnable onChange) {
        this.shardId = shardId;
        this.onChange = onChange;
    }

    void addBuckets(Collection<String> added) {
        for (String bucket : added) {
            if (buckets.add(bucket)) {
                unacknowledged.put(bucket, version + 1);
                changedBuckets.add(bucket);
                onChange.run();
            }
        }
    }

    void removeBuckets(Collection<String> removed) {
        for (String bucket : removed) {
            if (buckets.remove(bucket)) {
                unacknowledged.remove(bucket);
                // Sent with the next update, at the latest with the next renewal of the lease.
                changedBuckets.add(bucket);
            }
        }
    }

    void prioritizeUser(long userKey) {
        if (userKeys.add(userKey, 1) == 0) {
            changedUserKeys.add(userKey);
            onChange.run();
        }
    }

    void releaseUser(long userKey) {
        if (userKeys.remove(userKey, 1) == 1) {
            // Sent with the next renewal of the lease.
            changedUserKeys.add(userKey);
        }
    }

    boolean isPrioritized(long userKey) {
        return userKeys.contains(userKey);
    }

    /** Returns the whole filter, with which a new subscription starts. */
    Update takeAll(long subscriptionId, long consumedBytes) {
        changedBuckets.clear();
        changedUserKeys.clear();
        return new Update(
                shardId,
                subscriptionId,
                ++version,
                consumedBytes,
                List.copyOf(buckets),
                List.of(),
                List.copyOf(userKeys.elementSet()),
                List.of());
    }

    /** Returns the changes since the previous update. */
    Update takeChanges(long subscriptionId, long consumedBytes) {
        List<String> added = new ArrayList<>();
        List<String> removed = new ArrayList<>();
        if (!changedBuckets.isEmpty()) {
            version++;
            changedBuckets.forEach(bucket -> (buckets.contains(bucket) ? added : removed).add(bucket));
            changedBuckets.clear();
        }
        List<Long> addedUserKeys = new ArrayList<>();
        List<Long> removedUserKeys = new ArrayList<>();
        changedUserKeys.forEach(userKey -> (userKeys.contains(userKey) ? addedUserKeys : removedUserKeys).add(userKey));
        changedUserKeys.clear();
        return new Update(
                shardId, subscriptionId, version, consumedBytes, added, removed, addedUserKeys, removedUserKeys);
    }

    /** Passes the entry of {@code push} to {@code listener}, and then the buckets that {@code push} acknowledges. */
    void deliverPush(Push push, BucketListener listener) {
        if (push.isGap()) {
            listener.onGap(push.entry().head());
        } else {
            listener.onEntry(push.entry());
        }
        if (unacknowledged.isEmpty()) {
            return;
        }
        List<String> acknowledged = unacknowledged.entrySet().stream()
                .takeWhile(bucket -> bucket.getValue() <= push.filterVersion())
                .map(Map.Entry::getKey)
                .toList();
        if (!acknowledged.isEmpty()) {
            acknowledged.forEach(unacknowledged::remove);
            listener.onSubscribed(acknowledged, push.entry().head());
        }
    }
}
