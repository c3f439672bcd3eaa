package io.sentinelsync.cluster.feed;

import static java.util.Objects.requireNonNullElse;

import io.sentinelsync.cluster.feed.FeedProtocol.MemberRole;
import io.sentinelsync.cluster.feed.FeedProtocol.Open;
import io.sentinelsync.cluster.feed.FeedProtocol.Push;
import io.sentinelsync.cluster.feed.FeedProtocol.Update;
import io.sentinelsync.core.FeedEntry;
import io.sentinelsync.core.LogPosition;
import io.sentinelsync.core.ObservedRequest;
import io.sentinelsync.core.Operation;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.StreamHead;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A member's side of one bucket feed: decides which messages each entry yields. Not thread-safe. */
final class BucketSubscription {
    private final long subscriptionId;
    private final Set<String> buckets;
    private final Supplier<MemberRole> role;
    private final Consumer<Push> sender;
    private StreamHead cursor;
    private long filterVersion;
    private long sequence;
    private long sentBytes;
    private long consumedBytes;

    /** The highest operation ID that the subscriber may hold without a checkpoint that covers it. */
    private long unpublishedOpId;

    private long sequenceAtLastTick;
    private int ticksSinceUpdate;

    BucketSubscription(Open request, Supplier<MemberRole> role, Consumer<Push> sender) {
        this.subscriptionId = request.filter().subscriptionId();
        this.buckets = new HashSet<>(request.filter().added());
        this.filterVersion = request.filter().filterVersion();
        this.cursor = requireNonNullElse(request.after(), StreamHead.INITIAL);
        this.unpublishedOpId = cursor.lastOpId();
        this.role = role;
        this.sender = sender;
    }

    LogPosition getPosition() {
        return cursor.position();
    }

    boolean hasWindow() {
        return sentBytes - consumedBytes < FeedProtocol.WINDOW_BYTES;
    }

    void applyUpdate(Update update) {
        ticksSinceUpdate = 0;
        consumedBytes = update.consumedBytes();
        if (update.filterVersion() != filterVersion) {
            if (update.filterVersion() != filterVersion + 1) {
                throw new ServiceException(
                        FeedError.FEED_UNAVAILABLE,
                        "filterVersion=%d does not follow %d.".formatted(update.filterVersion(), filterVersion));
            }
            filterVersion++;
            update.removed().forEach(buckets::remove);
            buckets.addAll(update.added());
            unpublishedOpId = cursor.lastOpId();
            sendHeartbeat();
        }
    }

    /** Advances past {@code entry}, which must directly follow {@link #getPosition}. */
    void sendEntry(FeedEntry entry) {
        StreamHead previous = cursor;
        cursor = entry.head();
        List<Operation> operations = new ArrayList<>();
        if (previous.hasIncompleteSnapshot() && !cursor.hasIncompleteSnapshot()) {
            sendGap(cursor);
        } else if (!buckets.isEmpty()) {
            long maxOpId = cursor.hasIncompleteSnapshot() ? cursor.checkpointId() : Long.MAX_VALUE;
            for (Operation operation : entry.operations()) {
                if (operation.opId() <= maxOpId && buckets.contains(operation.bucket())) {
                    operations.add(operation);
                    unpublishedOpId = operation.opId();
                }
            }
        }
        boolean publishesOperations =
                cursor.checkpointId() > previous.checkpointId() && unpublishedOpId > previous.checkpointId();
        if (publishesOperations
                || !operations.isEmpty()
                || !entry.requests().isEmpty()
                || cursor.state() != previous.state()) {
            sendMessage(false, operations, entry.requests());
        }
    }

    void sendGap(StreamHead head) {
        cursor = head;
        unpublishedOpId = head.lastOpId();
        sendMessage(true, List.of(), List.of());
    }

    void sendHeartbeat() {
        sendMessage(false, List.of(), List.of());
    }

    /** Sends a heartbeat if nothing was sent since the last tick, and returns the number of ticks since the last update. */
    int handleTick() {
        if (sequence == sequenceAtLastTick) {
            sendHeartbeat();
        }
        sequenceAtLastTick = sequence;
        return ++ticksSinceUpdate;
    }

    private void sendMessage(boolean isGap, List<Operation> operations, List<ObservedRequest> requests) {
        var entry = new FeedEntry(cursor, operations, requests);
        sentBytes += entry.estimateSize();
        sender.accept(new Push(subscriptionId, ++sequence, filterVersion, isGap, role.get(), entry));
    }
}
