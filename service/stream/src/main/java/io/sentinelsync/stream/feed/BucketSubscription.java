package io.sentinelsync.stream.feed;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.stream.CheckpointRecord;
import io.sentinelsync.stream.FeedEntry;
import io.sentinelsync.stream.LogPosition;
import io.sentinelsync.stream.ObservedRequest;
import io.sentinelsync.stream.Operation;
import io.sentinelsync.stream.StreamHead;
import io.sentinelsync.stream.feed.FeedProtocol.MemberRole;
import io.sentinelsync.stream.feed.FeedProtocol.Open;
import io.sentinelsync.stream.feed.FeedProtocol.Push;
import io.sentinelsync.stream.feed.FeedProtocol.Update;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A member's side of one bucket feed: decides which messages each entry yields. Not thread-safe.
 *
 * <p>On a busy feed, the subscription merges entries instead of sending each. It sends them when the newest entry that
 * the gateway has received is {@link #PACING_NANOS} old, or when an entry answers a request of a prioritized user. The
 * leader already spaces its checkpoints. Measuring the age of the gateway's entry, instead of using a periodic timer,
 * keeps the two delays from adding up.
 */
final class BucketSubscription {
    /** A little below the leader's default interval between checkpoints, so that those pass at once. */
    private static final long PACING_NANOS = Duration.ofMillis(45).toNanos();

    /**
     * Applies while the gateway has no bucket of the stream, as before a cutover. Its messages then have only the requests of
     * other gateways' users, and replace heartbeats. The clients of another shard can wait for a checkpoint record.
     */
    private static final long IDLE_PACING_NANOS = FeedProtocol.HEARTBEAT_INTERVAL.toNanos();

    private static final int MAX_PENDING_BYTES = 64 << 10;

    private final long subscriptionId;
    private final Address subscriber;
    private final boolean isResumed;
    private final Set<String> buckets;
    private final Function<LogPosition, MemberRole> roleAtPosition;
    private final Consumer<Push> sender;
    private final Set<Long> userKeys;

    /** A shard other than shard 0 does not know the users of a bump, and every confirmation waits for its answer. */
    private final boolean prioritizesAllRequests;

    private List<Operation> pendingOperations = new ArrayList<>();
    private List<ObservedRequest> pendingRequests = new ArrayList<>();
    private List<CheckpointRecord> pendingCheckpoints = new ArrayList<>(0);
    private int pendingBytes;
    private boolean hasPendingEntry;
    private long lastEntryNanos;
    private long sentEntryNanos;
    private StreamHead cursor;
    private long filterVersion;
    private long sequence;
    private long sentBytes;
    private long consumedBytes;

    /** The highest operation ID that the subscriber may hold without a checkpoint that covers it. */
    private long unpublishedOpId;

    private long sequenceAtLastTick;
    private int ticksSinceUpdate;

    BucketSubscription(
            Open request, Function<LogPosition, MemberRole> roleAtPosition, Consumer<Push> sender, long nowNanos) {
        this.subscriptionId = request.filter().subscriptionId();
        this.subscriber = request.subscriber();
        this.isResumed = request.after() != null;
        this.buckets = new HashSet<>(request.filter().added());
        this.filterVersion = request.filter().filterVersion();
        this.consumedBytes = request.filter().consumedBytes();
        this.cursor = requireNonNullElse(request.after(), StreamHead.INITIAL);
        this.unpublishedOpId = cursor.lastOpId();
        this.userKeys = new HashSet<>(request.filter().addedUserKeys());
        this.prioritizesAllRequests = request.filter().shardId().getIndex() > 0;
        this.roleAtPosition = roleAtPosition;
        this.sender = sender;
        this.sentEntryNanos = nowNanos - IDLE_PACING_NANOS;
    }

    long getSubscriptionId() {
        return subscriptionId;
    }

    Address getSubscriber() {
        return subscriber;
    }

    Set<String> getBuckets() {
        return buckets;
    }

    LogPosition getPosition() {
        return cursor.position();
    }

    boolean hasPendingEntry() {
        return hasPendingEntry;
    }

    boolean hasWindow() {
        return sentBytes - consumedBytes < FeedProtocol.WINDOW_BYTES;
    }

    void applyUpdate(Update update) {
        ticksSinceUpdate = 0;
        consumedBytes = update.consumedBytes();
        update.removedUserKeys().forEach(userKeys::remove);
        userKeys.addAll(update.addedUserKeys());
        if (update.filterVersion() != filterVersion) {
            if (update.filterVersion() != filterVersion + 1) {
                throw new ServiceException(
                        FeedError.FEED_UNAVAILABLE,
                        "filterVersion=%d does not follow %d.".formatted(update.filterVersion(), filterVersion));
            }
            filterVersion++;
            update.removed().forEach(buckets::remove);
            buckets.addAll(update.added());
        }
        // The gateway awaits the acknowledgement only of added buckets.
        if (!update.added().isEmpty()) {
            unpublishedOpId = cursor.lastOpId();
            flushEntries();
        } else if (hasPrioritizedRequest(pendingRequests)) {
            flushEntries();
        }
    }

    /**
     * Advances past {@code entry}, which must directly follow {@link #getPosition}.
     *
     * @param candidates a subsequence of the entry's operations that includes all those of this subscription's buckets
     */
    void sendEntry(FeedEntry entry, List<Operation> candidates, long nowNanos) {
        StreamHead previous = cursor;
        boolean changesState = entry.head().state() != previous.state();
        if (changesState && hasPendingEntry) {
            flushEntries();
        }
        cursor = entry.head();
        if (previous.hasIncompleteSnapshot() && !cursor.hasIncompleteSnapshot()) {
            sendGap(cursor);
        } else if (cursor.checkpointId() > 0 || !cursor.hasIncompleteSnapshot()) {
            long maxOpId = cursor.hasIncompleteSnapshot() ? cursor.checkpointId() : Long.MAX_VALUE;
            for (Operation operation : candidates) {
                if (operation.opId() <= maxOpId && buckets.contains(operation.bucket())) {
                    pendingOperations.add(operation);
                    pendingBytes += operation.estimateSize();
                    unpublishedOpId = operation.opId();
                }
            }
        }
        boolean publishesOperations =
                cursor.checkpointId() > previous.checkpointId() && unpublishedOpId > previous.checkpointId();
        pendingRequests.addAll(entry.requests());
        // The operations of another shard wait for this shard's record, even if it publishes none itself.
        pendingCheckpoints.addAll(entry.checkpoints());
        hasPendingEntry |= publishesOperations
                || changesState
                || !pendingOperations.isEmpty()
                || !pendingRequests.isEmpty()
                || !pendingCheckpoints.isEmpty();
        lastEntryNanos = nowNanos;
        boolean canWait = isPaced(nowNanos)
                && !changesState
                && !cursor.hasIncompleteSnapshot()
                && pendingBytes < MAX_PENDING_BYTES
                && !hasPrioritizedRequest(entry.requests());
        if (hasPendingEntry && !canWait) {
            flushEntries();
        }
    }

    /** A subscriber without a position starts at {@code head}. */
    void sendFirstMessage(StreamHead head) {
        if (isResumed) {
            flushEntries();
        } else {
            sendGap(head);
        }
    }

    void sendGap(StreamHead head) {
        if (hasPendingEntry) {
            flushEntries();
        }
        cursor = head;
        unpublishedOpId = head.lastOpId();
        sendMessage(true);
    }

    /** Sends the pending entries as one, or a heartbeat if there are none. */
    void flushEntries() {
        sendMessage(false);
    }

    /** Sends the entries that pacing has held for long enough, in case no further entry comes to do so. */
    void releasePacedEntries(long nowNanos) {
        if (hasPendingEntry && !isPaced(nowNanos)) {
            flushEntries();
        }
    }

    /** Sends a heartbeat if the feed was silent, and returns the number of ticks since the last update. */
    int handleTick() {
        if (sequence == sequenceAtLastTick) {
            flushEntries();
        }
        sequenceAtLastTick = sequence;
        return ++ticksSinceUpdate;
    }

    boolean hasPrioritizedRequest(List<ObservedRequest> requests) {
        return Iterables.any(requests, request -> prioritizesAllRequests || userKeys.contains(request.userKey()));
    }

    private boolean isPaced(long nowNanos) {
        boolean isIdle = buckets.isEmpty() && pendingCheckpoints.isEmpty();
        return nowNanos - sentEntryNanos < (isIdle ? IDLE_PACING_NANOS : PACING_NANOS);
    }

    private void sendMessage(boolean isGap) {
        if (hasPendingEntry) {
            sentEntryNanos = lastEntryNanos;
        }
        var entry = new FeedEntry(cursor, pendingOperations, pendingRequests, pendingCheckpoints);
        pendingCheckpoints = new ArrayList<>(0);
        pendingOperations = new ArrayList<>();
        pendingRequests = new ArrayList<>();
        pendingBytes = 0;
        hasPendingEntry = false;
        sentBytes += entry.estimateSize();
        sender.accept(new Push(
                subscriptionId, ++sequence, filterVersion, isGap, roleAtPosition.apply(cursor.position()), entry));
    }
}
