package io.sentinelsync.source.mongo;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.source.mongo.ShardRoundRecord.CommitListing;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Detects a delete that mongos delivers after a later insert of the same {@code _id} on another source shard. Streams identify a
 * document by {@code _id} alone, so that delete would remove the live document. Reads no clock. Not thread-safe.
 *
 * <p>Two writes that share no cluster time can arrive in either order, but only for a limited time. A {@link CommitListing} reaches
 * every source shard after the bump that it follows, and the bump that carries it sorts after all that they had logged by then. So the
 * inserts of an interval between two sentinel events are kept until such a bump, and until the transactions in its listing have ended.
 *
 * <p><b>Invariant:</b> a delete is reported if it arrives after the insert of a document with the same {@code _id} that was inserted
 * later and still exists. A report can be a false positive, which costs a read. What is kept for an interval depends on no event
 * before that interval, so a cursor that resumes at {@link #findOldestStart} reports the same deletes. See
 * journal/source/sharded-mongodb.md.
 */
final class RecentInserts {
    /** Estimates of the memory for an insert and for an empty interval. */
    private static final int INSERT_BYTES = 32;

    private static final int INTERVAL_BYTES = 512;

    /** {@code token} is the position of the sentinel event before the interval with {@code index}, or null if the cursor has opened later. */
    record IntervalStart(@Nullable ShardedToken token, long index) {}

    private static final class IntervalInserts {
        final IntervalStart start;

        /** The hashes of the document keys, with their shard keys, of the inserted documents that still exist. */
        final LongSet keyHashes = new LongOpenHashSet(0);

        /** For the hash of each {@code _id}, the number of its {@link #keyHashes}. */
        final Long2IntOpenHashMap keyCounts = new Long2IntOpenHashMap(0);

        /** The collections with inserts beyond the limit, and whether one of those inserts had a shard key. */
        final Map<Bytes, Boolean> overflowedCollections = new HashMap<>();

        /** The nonce of the sentinel event that has ended the interval. */
        @Nullable
        Long nonce;

        /** The transactions that every listing since that event has had; null before the first listing. */
        @Nullable
        Set<Long> committingIds;

        IntervalInserts(IntervalStart start) {
            this.start = start;
        }

        boolean isEmpty() {
            return keyHashes.isEmpty() && overflowedCollections.isEmpty();
        }
    }

    private final long maxInsertCount;

    /** The last one has no sentinel event yet. */
    private final Deque<IntervalInserts> intervals = new ArrayDeque<>();

    /** @param maxIntervalBytes once an interval's inserts exceed it, every delete that could concern a further one is reported */
    RecentInserts(IntervalStart start, long maxIntervalBytes) {
        maxInsertCount = maxIntervalBytes / INSERT_BYTES;
        intervals.add(new IntervalInserts(start));
    }

    /** Takes each document write in the order of mongos, and returns whether it is a delete that may precede an earlier event's insert. */
    boolean observeWrite(ShardEvent event) {
        if (event.isInsert()) {
            addInsert(event);
            return false;
        }
        if (intervals.size() == 1 && intervals.getFirst().isEmpty()) {
            return false;
        }
        long idHash = event.computeIdHash();
        boolean isReordered = false;
        for (IntervalInserts interval : intervals) {
            if (interval.keyCounts.containsKey(idHash)) {
                applyWrite(interval, event, idHash);
            }
            isReordered |=
                    event.isDelete() && (interval.keyCounts.containsKey(idHash) || mayBeOmitted(interval, event));
        }
        return isReordered;
    }

    /** Takes a sentinel event with {@code nonce} and the {@code listing} that it carries. The interval {@code next} follows it. */
    void observeSentinel(long nonce, @Nullable CommitListing listing, IntervalStart next) {
        if (listing != null) {
            applyListing(listing);
        }
        intervals.getLast().nonce = nonce;
        intervals.add(new IntervalInserts(next));
        while (intervals.size() > 1 && intervals.getFirst().isEmpty()) {
            intervals.removeFirst();
        }
    }

    /** Returns, directly after a sentinel event, the oldest interval whose inserts a later delete can precede, or else the next interval. */
    IntervalStart findOldestStart() {
        return intervals.getFirst().start;
    }

    long estimateBytes() {
        return intervals.stream()
                .mapToLong(interval -> INTERVAL_BYTES + (long) INSERT_BYTES * interval.keyHashes.size())
                .sum();
    }

    private void addInsert(ShardEvent event) {
        IntervalInserts current = intervals.getLast();
        if (current.keyHashes.size() >= maxInsertCount) {
            current.overflowedCollections.merge(
                    Bytes.wrap(event.collection().toArray()), event.hasShardKey(), Boolean::logicalOr);
        } else {
            addKey(current, event.computeIdHash(), event.computeKeyHash(event.readDocumentKey()));
        }
    }

    private static void addKey(IntervalInserts interval, long idHash, long keyHash) {
        if (interval.keyHashes.add(keyHash)) {
            interval.keyCounts.addTo(idHash, 1);
        }
    }

    /** An update can change the shard key within its source shard, and its event has only the earlier key. */
    private static void applyWrite(IntervalInserts interval, ShardEvent event, long idHash) {
        if (!event.isDelete() && (!event.hasShardKey() || event.postImage() == null)) {
            return;
        }
        var key = event.readDocumentKey();
        if (!interval.keyHashes.remove(event.computeKeyHash(key))) {
            return;
        }
        if (interval.keyCounts.addTo(idHash, -1) == 1) {
            interval.keyCounts.remove(idHash);
        }
        if (!event.isDelete()) {
            addKey(interval, idHash, event.computeKeyHash(event.readPostImageKey(key.keySet())));
        }
    }

    /** Documents without a shard key are on one source shard, or on the one that their {@code _id} selects. */
    private static boolean mayBeOmitted(IntervalInserts interval, ShardEvent delete) {
        Boolean hadShardKey = interval.overflowedCollections.get(delete.collection());
        return hadShardKey != null && (hadShardKey || delete.hasShardKey());
    }

    private void applyListing(CommitListing listing) {
        Long followedNonce = listing.followedNonce();
        long followedIndex = intervals.stream()
                .filter(interval -> followedNonce.equals(interval.nonce))
                .mapToLong(interval -> interval.start.index())
                .findFirst()
                .orElse(-1);
        for (IntervalInserts interval : intervals) {
            if (interval.start.index() <= followedIndex) {
                interval.committingIds = listing.retainListed(interval.committingIds);
            }
        }
        // An earlier interval has seen all listings of a later one, so only a prefix is removed.
        intervals.removeIf(interval -> interval.committingIds != null && interval.committingIds.isEmpty());
    }
}
