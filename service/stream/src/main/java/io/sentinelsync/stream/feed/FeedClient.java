package io.sentinelsync.stream.feed;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.ConfirmationStage;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.cluster.metadata.StreamPlacement;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.PeriodicTasks;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.core.trace.TraceLog;
import io.sentinelsync.raft.Member;
import io.sentinelsync.raft.RaftHost;
import io.sentinelsync.rpc.Rpc;
import io.sentinelsync.stream.LogPosition;
import io.sentinelsync.stream.StreamHead;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** Implements {@link Feeds} over RPC. */
public final class FeedClient implements Feeds, AutoCloseable {
    private static final Duration REPORT_INTERVAL = Duration.ofMillis(500);

    /** An unchanged report is repeated for members that have restarted since. */
    private static final int INTERVALS_PER_REPEATED_REPORT = 4;

    private final NodeId nodeId;
    private final Rpc rpc;

    private final MemberLocator locator;
    private final Timer stageTimer;
    private final TraceLog trace;
    private final Map<Long, Consumer<FeedProtocol.Push>> receivers = new ConcurrentHashMap<>();
    private final Map<StreamId, HeadReader> headReaders = new ConcurrentHashMap<>();
    private final Map<StreamId, StorageProgress> latestProgress = new ConcurrentHashMap<>();
    private final Map<StreamId, StorageProgress> sentProgress = new ConcurrentHashMap<>();
    private final AtomicLong reportIntervalCount = new AtomicLong();
    private final Map<StreamId, AtomicLong> seenIndexes = new ConcurrentHashMap<>();
    private final ScheduledFuture<?> timer;

    FeedClient(
            NodeId nodeId,
            Rpc rpc,
            Function<StreamId, List<Address>> memberLookup,
            Predicate<Address> hasFailed,
            MeterRegistry meters,
            TraceLog trace) {
        this.trace = trace;
        this.stageTimer = ConfirmationStage.FEED.registerTimer(meters);
        this.nodeId = nodeId;
        this.rpc = rpc;

        this.locator = new MemberLocator(rpc, memberLookup, hasFailed);
        rpc.register(FeedProtocol.PUSH, push -> {
            receivers.getOrDefault(push.subscriptionId(), unused -> {}).accept(push);
            return CompletableFuture.completedFuture(true);
        });
        timer = PeriodicTasks.scheduleAligned(rpc.getControlLoop(), this::sendReports, REPORT_INTERVAL);
    }

    public static FeedClient start(ClusterClient cluster, RaftHost raftHost, MeterRegistry meters, TraceLog trace) {
        var client = new FeedClient(
                cluster.nodeId(),
                cluster.rpc(),
                streamId -> cluster.metadata()
                        .getView()
                        .get(StreamPlacement.TABLE.getKey(streamId))
                        .map(placement -> placement.members().stream()
                                .map(Member::address)
                                .toList())
                        .orElse(List.of()),
                address -> cluster.metadata().getView().list(NodeRecord.TABLE).stream()
                        .anyMatch(node -> node.failed() && node.address().equals(address)),
                meters,
                trace);
        raftHost.addSeenIndexSource(
                groupId -> client.getSeenIndex(new StreamId(groupId)).get());
        return client;
    }

    @Override
    public CompletableFuture<StreamHead> readLatestHead(StreamId streamId) {
        return getHeadReader(streamId).readLatestHead();
    }

    @Override
    public PartitionFeed subscribePartitions(
            StreamId streamId, BitSet partitions, LogPosition after, PartitionListener listener) {
        getSeenIndex(streamId).accumulateAndGet(after.index(), Math::max);
        return new PartitionFeedClient(
                new FeedProtocol.PartitionRead(streamId, partitions, after),
                rpc,
                locator,
                getSeenIndex(streamId),
                listener);
    }

    @Override
    public void reportProgress(StreamId streamId, StorageProgress progress) {
        latestProgress.put(streamId, progress);
    }

    @Override
    public BucketFeed subscribeBuckets(StreamId streamId, Executor executor, BucketListener listener) {
        return new BucketFeedClient(
                streamId, rpc, locator, receivers, getSeenIndex(streamId), executor, listener, stageTimer, trace);
    }

    @Override
    public void close() {
        timer.cancel(false);
    }

    private HeadReader getHeadReader(StreamId streamId) {
        return headReaders.computeIfAbsent(streamId, id -> new HeadReader(id, locator.getLeaderCache(id)));
    }

    /** Returns the highest index that this node has received, which is evidence for the restart rule (I9). */
    private AtomicLong getSeenIndex(StreamId streamId) {
        return seenIndexes.computeIfAbsent(streamId, id -> new AtomicLong());
    }

    private void sendReports() {
        if (reportIntervalCount.incrementAndGet() % INTERVALS_PER_REPEATED_REPORT == 0) {
            sentProgress.clear();
        }
        latestProgress.forEach((streamId, progress) -> {
            if (!progress.equals(sentProgress.put(streamId, progress))) {
                var report = FeedProtocol.FlushReport.fromProgress(streamId, nodeId, progress);
                locator.getMembers(streamId).forEach(member -> rpc.send(member, FeedProtocol.REPORT_FLUSH, report));
            }
        });
    }
}
