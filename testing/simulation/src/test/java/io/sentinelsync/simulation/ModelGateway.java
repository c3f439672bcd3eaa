package io.sentinelsync.simulation;

import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.RuleSetRecord;
import io.sentinelsync.core.Buckets;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.gateway.GatewayLimits;
import io.sentinelsync.gateway.sync.AdmissionSlots;
import io.sentinelsync.gateway.sync.BucketBudget;
import io.sentinelsync.gateway.sync.PageCache;
import io.sentinelsync.gateway.sync.RuleSetActor;
import io.sentinelsync.gateway.sync.SendBudget;
import io.sentinelsync.gateway.sync.SendShares;
import io.sentinelsync.gateway.sync.SyncEnvironment;
import io.sentinelsync.rpc.RpcError;
import io.sentinelsync.storage.BucketPage;
import io.sentinelsync.storage.BucketRange;
import io.sentinelsync.storage.BucketReader;
import io.sentinelsync.storage.BucketSummary;
import io.sentinelsync.storage.ReadPoint;
import io.sentinelsync.stream.CheckpointPage;
import io.sentinelsync.stream.CommonHead;
import io.sentinelsync.stream.FeedEntry;
import io.sentinelsync.stream.LogPosition;
import io.sentinelsync.stream.StreamHead;
import io.sentinelsync.stream.StreamState;
import io.sentinelsync.stream.compression.RowDecompressor;
import io.sentinelsync.stream.feed.BucketFeed;
import io.sentinelsync.stream.feed.BucketListener;
import io.sentinelsync.stream.feed.CommonCheckpoint;
import io.sentinelsync.stream.feed.Feeds;
import io.sentinelsync.stream.feed.InMemoryBucketFeed;
import io.sentinelsync.stream.feed.PartitionFeed;
import io.sentinelsync.stream.feed.PartitionListener;
import io.sentinelsync.stream.feed.StorageProgress;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** One gateway process: the production {@link RuleSetActor}, with the model's metadata, feeds and storage behind a faulty network. */
final class ModelGateway implements Feeds, BucketReader {
    final RuleSetActor actor;
    final ModelProcess process;
    final ModelMetadata.Copy metadata;

    private final ModelCluster cluster;
    private final Simulation simulation;
    private final EventLoop loop;
    private final Metadata.Subscription subscription;
    private final BucketBudget bucketBudget = new BucketBudget(GatewayLimits.createDefault());
    private final Map<ShardId, Long> feedResumeNanos = new HashMap<>();
    private final AdmissionSlots admissionSlots = new AdmissionSlots(1);

    /** The metadata of {@code node} must have the rule set. */
    ModelGateway(ModelCluster cluster, ModelSentinelWriter node) {
        this.cluster = cluster;
        simulation = cluster.simulation;
        loop = simulation.loop;
        metadata = node.metadata;
        process = new ModelProcess(simulation, new NodeId("gateway"));
        Executor executor = task -> process.scheduleTask(0, task);
        var environment = new SyncEnvironment(
                this,
                this,
                new ModelSentinelClient(simulation, node),
                this::readMetadata,
                (stream, rules) -> CompletableFuture.completedFuture(ModelClient::resolveBuckets),
                streamId -> new RowDecompressor(streamId, metadata),
                executor,
                loop::getNanos,
                loop.getRandom()::nextLong,
                GatewayLimits.createDefault(),
                new SendShares(new SendBudget(1 << 20)),
                bucketBudget,
                admissionSlots,
                new PageCache(1 << 20),
                failure -> {});
        actor = RuleSetActor.start(
                metadata.getView()
                        .get(RuleSetRecord.TABLE.getKey(Simulation.RULE_SET))
                        .orElseThrow(),
                metadata.getView(),
                environment,
                executor,
                task -> process.scheduleTask(loop.drawDuration(1).toNanos(), task));
        subscription = metadata.subscribe(actor::updateRouting);
        handleTimer();
    }

    void crashGateway() {
        process.crashProcess();
        subscription.close();
    }

    void pauseFeed(ShardId shardId, Duration duration) {
        feedResumeNanos.put(shardId, loop.getNanos() + duration.toNanos());
    }

    @Override
    public CompletableFuture<StreamHead> readLatestHead(ShardId shardId) {
        return callNode(() -> readHead(shardId));
    }

    @Override
    public CompletableFuture<CommonHead> readLatestHead(StreamId streamId, int shardCount) {
        return shardCount == 1
                ? Feeds.super.readLatestHead(streamId, shardCount)
                : CommonCheckpoint.readHead(
                        streamId,
                        shardCount,
                        (shardId, maxId) -> callNode(() -> new CheckpointPage(
                                readHead(shardId),
                                cluster.getGroup(streamId)
                                        .readPage(shardId, maxId)
                                        .records())));
    }

    @Override
    public BucketFeed subscribeBuckets(ShardId shardId, Executor executor, BucketListener listener) {
        var environment = new InMemoryBucketFeed.Environment() {
            @Override
            public List<FeedEntry> getLog() {
                return cluster.getStorage(shardId).entries;
            }

            @Override
            public void scheduleStep(Runnable step) {
                long pauseNanos = Math.max(0, feedResumeNanos.getOrDefault(shardId, loop.getNanos()) - loop.getNanos());
                loop.scheduleTask(loop.drawDuration(2).plusNanos(pauseNanos), () -> executor.execute(step));
            }

            @Override
            public boolean drawFault() {
                return simulation.drawMessageFault();
            }

            @Override
            public boolean isReachable() {
                return true;
            }
        };
        var feed = new InMemoryBucketFeed(
                shardId, environment, new Random(loop.getRandom().nextLong()), listener);
        cluster.getStorage(shardId).feeds.add(feed);
        feed.signalEntries();
        return feed;
    }

    @Override
    public CompletableFuture<List<BucketSummary>> readSummaries(ReadPoint point, List<String> buckets) {
        return callNode(() -> buckets.stream()
                .map(bucket -> getStorage(point, bucket).readSummary(point, bucket))
                .toList());
    }

    @Override
    public CompletableFuture<List<BucketPage>> readPages(ReadPoint point, List<BucketRange> ranges, int maxBytes) {
        return callNode(() -> ranges.stream()
                .map(range -> getStorage(point, range.bucket()).readPage(point, range))
                .toList());
    }

    @Override
    public void leaseBuckets(ReadPoint point, List<String> buckets) {
        // Storage may ignore a lease.
    }

    @Override
    public PartitionFeed subscribePartitions(
            ShardId shardId, BitSet partitions, LogPosition after, PartitionListener listener) {
        throw new UnsupportedOperationException("Only storage nodes subscribe to partitions.");
    }

    @Override
    public void reportProgress(ShardId shardId, StorageProgress progress) {
        throw new UnsupportedOperationException("Only storage nodes report progress.");
    }

    private StreamHead readHead(ShardId shardId) {
        ModelStream stream = cluster.getGroup(shardId.getStreamId()).shards.get(shardId.getIndex());
        ModelStorage storage = cluster.getStorage(shardId);
        StreamHead head = simulation.defect == Defect.HEAD_IS_READ_FROM_FOLLOWER
                ? loop.drawElement(storage.entries).head()
                : storage.getHead();
        checkAvailable(!stream.isStopped()
                && !stream.getLeader().isCrashed()
                && (!stream.isRecoveryUnverified || head.state() == StreamState.RETIRED));
        return head;
    }

    private ModelStorage getStorage(ReadPoint point, String bucket) {
        return cluster.getStorage(
                point.getShardPoint(Buckets.getPartition(bucket)).shardId());
    }

    private CompletableFuture<MetadataView> readMetadata() {
        return callNode(simulation.metadata::getLatestView);
    }

    private void handleTimer() {
        bucketBudget.onTimer();
        admissionSlots.onTimer(0);
        actor.onTimer();
        process.scheduleTask(RuleSetActor.TICK_INTERVAL.toNanos(), this::handleTimer);
    }

    private <T> CompletableFuture<T> callNode(Supplier<T> handler) {
        var result = new CompletableFuture<T>();
        loop.sendMessage(() -> {
            try {
                checkAvailable(!process.isCrashed() && !simulation.drawMessageFault());
                T value = handler.get();
                process.receiveMessage(() -> result.complete(value));
            } catch (ServiceException e) {
                process.receiveMessage(() -> result.completeExceptionally(e));
            }
        });
        return result;
    }

    private static void checkAvailable(boolean isAvailable) {
        if (!isAvailable) {
            throw new ServiceException(RpcError.RPC_UNAVAILABLE, "The model failed the call.");
        }
    }
}
