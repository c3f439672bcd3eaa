package io.sentinelsync.stream.feed;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sentinelsync.cluster.FailureCounter;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.Buckets;
import io.sentinelsync.core.ByteBudget;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.raft.VoterHistory;
import io.sentinelsync.stream.CheckpointPage;
import io.sentinelsync.stream.FeedEntry;
import io.sentinelsync.stream.LogPosition;
import io.sentinelsync.stream.Operation;
import io.sentinelsync.stream.OperationLists;
import io.sentinelsync.stream.StreamHead;
import io.sentinelsync.stream.feed.FeedProtocol.CheckpointRead;
import io.sentinelsync.stream.feed.FeedProtocol.FlushReport;
import io.sentinelsync.stream.feed.FeedProtocol.MemberRole;
import io.sentinelsync.stream.feed.FeedProtocol.MemberState;
import io.sentinelsync.stream.feed.FeedProtocol.PartitionBatch;
import io.sentinelsync.stream.feed.FeedProtocol.PartitionRead;
import io.sentinelsync.stream.feed.FeedProtocol.Push;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Serves the feeds of one stream from one member's applied entries. Thread-safe. Event loops take its monitor, so no work
 * that grows with an entry's size or the number of subscribers runs under it.
 */
public final class FeedPublisher implements AutoCloseable {
    private static final int MAX_READ_BYTES = 4 << 20;
    /** A smaller batch is never withheld, because that would cost the ordinary entries of a snapshot a second read. */
    private static final int MIN_WITHHELD_BYTES = 1 << 20;

    private static final long LONG_POLL_MILLIS = 300;

    private final NodeId nodeId;
    private final FeedSource source;
    private final Executor readExecutor;
    private final Consumer<FeedPublisher> onClose;
    private final LongSupplier cacheBytes;
    private final BucketFanOut fanOut;
    private final Map<NodeId, StorageProgress> storageProgress = new ConcurrentHashMap<>();

    @GuardedBy("this")
    private final RecentEntries recentEntries;

    @GuardedBy("this")
    private CompletableFuture<Boolean> nextEntry = new CompletableFuture<>();

    private volatile StreamHead head;
    private volatile MemberRole role = MemberRole.ISOLATED;

    FeedPublisher(
            NodeId nodeId,
            BiConsumer<Address, Push> pushSender,
            FeedSource source,
            Executor fanOutPool,
            Executor readExecutor,
            FailureCounter readFailures,
            LongSupplier cacheBytes,
            ByteBudget cacheBudget,
            Consumer<FeedPublisher> onClose) {
        this.nodeId = nodeId;
        this.source = source;
        this.readExecutor = readExecutor;
        this.onClose = onClose;
        this.cacheBytes = cacheBytes;
        this.recentEntries = new RecentEntries(cacheBytes, cacheBudget);
        this.head = source.getHead();
        this.fanOut = new BucketFanOut(this, pushSender, fanOutPool, readExecutor, readFailures);
    }

    /** Publishes each accepted entry, in log order, once {@link FeedSource#readEntries} can return it. */
    public void publishEntry(FeedEntry entry) {
        var cached = RecentEntries.CachedEntry.create(entry, System.nanoTime());
        advanceHead(entry.head(), cache -> cache.addEntry(head.position(), cached));
    }

    /** Moves the head without entries, after a snapshot installation or a reset of the state machine. */
    public void resetHead(StreamHead newHead) {
        advanceHead(newHead, RecentEntries::clear);
    }

    /** Returns the last report of the storage node {@code storageNodeId}. */
    public StorageProgress getStorageProgress(NodeId storageNodeId) {
        return storageProgress.getOrDefault(storageNodeId, StorageProgress.NONE);
    }

    @Override
    public void close() {
        onClose.accept(this);
        fanOut.close();
    }

    MemberState refreshState(VoterHistory voterHistory) {
        return new MemberState(refreshRole(), head.position().index(), voterHistory);
    }

    private MemberRole refreshRole() {
        Optional<NodeId> leader = source.getLeader();
        var current = new MemberRole(leader.isPresent(), leader.equals(Optional.of(nodeId)));
        role = current;
        return current;
    }

    CompletableFuture<StreamHead> readLatestHead() {
        return source.readLatestHead();
    }

    /** Each page has its own read of the head, which a log refuses while it may have lost a suffix (S5). */
    CompletableFuture<CheckpointPage> readCheckpoints(CheckpointRead request) {
        return source.readLatestHead()
                .thenApplyAsync(
                        latest -> new CheckpointPage(
                                latest,
                                source.readCheckpoints(
                                        Math.min(request.maxId(), latest.checkpointId()), request.maxCount())),
                        readExecutor);
    }

    void recordFlush(FlushReport report) {
        storageProgress.put(report.nodeId(), report.toProgress());
    }

    BucketFanOut getFanOut() {
        return fanOut;
    }

    StreamHead getHead() {
        return head;
    }

    boolean isLeader() {
        return role.isLeader();
    }

    void handleTick() {
        refreshRole();
        synchronized (this) {
            recentEntries.evictEntries(System.nanoTime());
        }
        fanOut.signalTick();
    }

    synchronized CompletableFuture<PartitionBatch> readPartitions(
            PartitionRead request, boolean withholdsOversizedBatch) {
        CompletableFuture<Boolean> available =
                request.after().index() < head.position().index()
                        ? CompletableFuture.completedFuture(true)
                        : nextEntry.applyToEither(
                                new CompletableFuture<Boolean>()
                                        .completeOnTimeout(false, LONG_POLL_MILLIS, TimeUnit.MILLISECONDS),
                                Function.identity());
        return available.thenApplyAsync(
                unused -> mergeEntries(readEntries(request.after()), request.partitions(), withholdsOversizedBatch),
                readExecutor);
    }

    /** This member delivers nothing to a subscriber beyond its head, so that feed must not count as live. */
    MemberRole getRoleAt(LogPosition position) {
        return isBeyondHead(position) ? MemberRole.ISOLATED : role;
    }

    boolean isBeyondHead(LogPosition position) {
        return position.index() > head.position().index();
    }

    /** A storage node holds two batches of every stream, and the member an encoded copy. */
    private int getReadBytes() {
        return (int) Math.max(1, Math.min(MAX_READ_BYTES, cacheBytes.getAsLong() / 4));
    }

    private void advanceHead(StreamHead newHead, Consumer<RecentEntries> cacheUpdate) {
        CompletableFuture<Boolean> awaited;
        synchronized (this) {
            cacheUpdate.accept(recentEntries);
            head = newHead;
            awaited = nextEntry;
            nextEntry = new CompletableFuture<>();
        }
        fanOut.signalNewHead();
        awaited.complete(true);
    }

    boolean hasEntriesAfter(LogPosition position) {
        LogPosition last = head.position();
        return position.index() <= last.index() && !position.equals(last);
    }

    /** Returns no entries if the successor of {@code after} is not in memory. */
    synchronized List<FeedEntry> getCachedEntries(LogPosition after) {
        return recentEntries.getEntries(after, getReadBytes());
    }

    /** Can block on the disk. */
    List<FeedEntry> readEntries(LogPosition after) {
        synchronized (this) {
            List<FeedEntry> cached = getCachedEntries(after);
            if (!cached.isEmpty() || !hasEntriesAfter(after)) {
                return cached;
            }
            if (after.index() == head.position().index()) {
                throw new ServiceException(
                        FeedError.FEED_DIVERGED,
                        "The subscriber is at %s, but the log has %s.".formatted(after, head.position()));
            }
        }
        return source.readEntries(after, getReadBytes());
    }

    private PartitionBatch mergeEntries(List<FeedEntry> entries, BitSet partitions, boolean withholdsOversizedBatch) {
        if (entries.isEmpty()) {
            return new PartitionBatch(false, null, 0);
        }
        List<Operation> operations = new ArrayList<>();
        for (FeedEntry entry : entries) {
            for (Operation operation : entry.operations()) {
                if (partitions.get(Buckets.getPartition(operation.bucket()))) {
                    operations.add(operation);
                }
            }
        }
        int byteCount = withholdsOversizedBatch ? OperationLists.estimateSize(operations) : 0;
        if (byteCount > Math.max(MIN_WITHHELD_BYTES, cacheBytes.getAsLong())) {
            return new PartitionBatch(true, null, byteCount);
        }
        StreamHead last = entries.get(entries.size() - 1).head();
        return new PartitionBatch(hasEntriesAfter(last.position()), new FeedEntry(last, operations, List.of()), 0);
    }
}
