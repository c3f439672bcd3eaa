package io.sentinelsync.stream.feed;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.ConfirmationStage;
import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.cluster.metadata.StreamPlacement;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.ByteBudget;
import io.sentinelsync.core.MemoryBudget;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.PeriodicTasks;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.core.trace.TraceLog;
import io.sentinelsync.raft.Member;
import io.sentinelsync.raft.RaftHost;
import io.sentinelsync.rpc.Rpc;
import io.sentinelsync.stream.CommonHead;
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
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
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
    private final BooleanSupplier hasFeatureLevel7;
    private final ByteBudget batchBudget;
    private final LongSupplier shareBytes;
    private final TraceLog trace;
    private final Map<Long, Consumer<FeedProtocol.Push>> receivers = new ConcurrentHashMap<>();
    private final HeadReader headReader;
    private final Map<ShardId, StorageProgress> latestProgress = new ConcurrentHashMap<>();
    private final Map<ShardId, StorageProgress> sentProgress = new ConcurrentHashMap<>();
    private final AtomicLong reportIntervalCount = new AtomicLong();
    private final Map<ShardId, AtomicLong> seenIndexes = new ConcurrentHashMap<>();
    private final ScheduledFuture<?> timer;

    FeedClient(
            NodeId nodeId,
            Rpc rpc,
            Function<ShardId, List<Address>> memberLookup,
            Predicate<Address> hasFailed,
            Predicate<ShardId> awaitsSecondVoter,
            BooleanSupplier hasFeatureLevel7,
            ByteBudget batchBudget,
            LongSupplier shareBytes,
            MeterRegistry meters,
            TraceLog trace) {
        this.trace = trace;
        this.hasFeatureLevel7 = hasFeatureLevel7;
        this.batchBudget = batchBudget;
        this.shareBytes = shareBytes;
        this.stageTimer = ConfirmationStage.FEED.registerTimer(meters);
        this.nodeId = nodeId;
        this.rpc = rpc;

        this.locator = new MemberLocator(rpc, memberLookup, hasFailed, awaitsSecondVoter);
        this.headReader = new HeadReader(locator::getLeaderCache);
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
                shardId -> cluster.metadata()
                        .getView()
                        .get(StreamPlacement.TABLE.getKey(shardId))
                        .map(placement -> placement.members().stream()
                                .map(Member::address)
                                .toList())
                        .orElse(List.of()),
                address -> cluster.metadata().getView().list(NodeRecord.TABLE).stream()
                        .anyMatch(node -> node.failed() && node.address().equals(address)),
                shardId -> cluster.metadata()
                        .getView()
                        .get(StreamPlacement.TABLE.getKey(shardId))
                        .filter(StreamPlacement::awaitsSecondVoter)
                        .isPresent(),
                () -> cluster.metadata().getView().isEnabled(FeatureLevel.LEVEL_7),
                MemoryBudget.createOversizedItemBudget(),
                () -> FeedServer.computeShareBytes(cluster),
                meters,
                trace);
        raftHost.addSeenIndexSource(
                groupId -> client.getSeenIndex(new ShardId(groupId)).get());
        return client;
    }

    @Override
    public CompletableFuture<StreamHead> readLatestHead(ShardId shardId) {
        return headReader.readLatestHead(shardId);
    }

    @Override
    public CompletableFuture<CommonHead> readLatestHead(StreamId streamId, int shardCount) {
        return shardCount == 1
                ? Feeds.super.readLatestHead(streamId, 1)
                : headReader.readCommonHead(streamId, shardCount);
    }

    @Override
    public PartitionFeed subscribePartitions(
            ShardId shardId, BitSet partitions, LogPosition after, PartitionListener listener) {
        getSeenIndex(shardId).accumulateAndGet(after.index(), Math::max);
        return new PartitionFeedClient(
                new FeedProtocol.PartitionRead(shardId, partitions, after),
                rpc,
                locator,
                getSeenIndex(shardId),
                hasFeatureLevel7,
                batchBudget,
                listener);
    }

    @Override
    public void reportProgress(ShardId shardId, StorageProgress progress) {
        latestProgress.put(shardId, progress);
    }

    @Override
    public BucketFeed subscribeBuckets(ShardId shardId, Executor executor, BucketListener listener) {
        return new BucketFeedClient(
                shardId,
                rpc,
                locator,
                receivers,
                getSeenIndex(shardId),
                shareBytes,
                executor,
                listener,
                stageTimer,
                trace);
    }

    @Override
    public void close() {
        timer.cancel(false);
    }

    /** Returns the highest index that this node has received, which is evidence for the restart rule (I9). */
    private AtomicLong getSeenIndex(ShardId shardId) {
        return seenIndexes.computeIfAbsent(shardId, id -> new AtomicLong());
    }

    private void sendReports() {
        if (reportIntervalCount.incrementAndGet() % INTERVALS_PER_REPEATED_REPORT == 0) {
            sentProgress.clear();
        }
        latestProgress.forEach((shardId, progress) -> {
            if (!progress.equals(sentProgress.put(shardId, progress))) {
                var report = FeedProtocol.FlushReport.fromProgress(shardId, nodeId, progress);
                locator.getMembers(shardId).forEach(member -> rpc.send(member, FeedProtocol.REPORT_FLUSH, report));
            }
        });
    }
}
