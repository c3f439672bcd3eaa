package io.sentinelsync.gateway.model;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.MoreCollectors;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.cluster.metadata.MetadataChanges;
import io.sentinelsync.cluster.metadata.MetadataRoute;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.RuleSetOptions;
import io.sentinelsync.cluster.metadata.RuleSetRecord;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.cluster.metadata.TokenPolicy;
import io.sentinelsync.core.Buckets;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.rpc.RpcError;
import io.sentinelsync.sentinel.CheckpointIds;
import io.sentinelsync.sentinel.SentinelClient;
import io.sentinelsync.sentinel.SentinelEpoch;
import io.sentinelsync.storage.BucketPage;
import io.sentinelsync.storage.BucketRange;
import io.sentinelsync.storage.BucketReader;
import io.sentinelsync.storage.BucketSummary;
import io.sentinelsync.storage.ReadPoint;
import io.sentinelsync.stream.CommonHead;
import io.sentinelsync.stream.FeedEntry;
import io.sentinelsync.stream.LogPosition;
import io.sentinelsync.stream.StreamHead;
import io.sentinelsync.stream.feed.BucketFeed;
import io.sentinelsync.stream.feed.BucketListener;
import io.sentinelsync.stream.feed.CommonCheckpoint;
import io.sentinelsync.stream.feed.Feeds;
import io.sentinelsync.stream.feed.InMemoryBucketFeed;
import io.sentinelsync.stream.feed.PartitionFeed;
import io.sentinelsync.stream.feed.PartitionListener;
import io.sentinelsync.stream.feed.StorageProgress;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Everything behind a gateway, for the rule set {@code default}: metadata, sentinel writer, streams and storage. Thread-safe. */
public final class ModelCluster implements Feeds, BucketReader, SentinelClient, Metadata {
    private volatile @Nullable ServiceException clientRefusal;
    public static final String AUDIENCE = "field-ops";

    /** How far the epoch's ceiling is ahead of the counter. */
    private static final int RESERVED_COUNTERS = 1000;

    private final ModelSource source = new ModelSource();
    private final Executor network;
    private final Random random;
    private final Map<StreamId, ModelStream> streams = new LinkedHashMap<>();
    private final Set<StreamId> streamsWithoutQuorum = new HashSet<>();
    private final List<InMemoryBucketFeed> feeds = new ArrayList<>();
    private final List<Consumer<MetadataView>> listeners = new CopyOnWriteArrayList<>();
    private final Map<Long, Long> requestedUserKeysByNonce = new LinkedHashMap<>();
    private final Multiset<String> pageReadsByBucket = HashMultiset.create();
    private final List<Runnable> headReadActions = new ArrayList<>();
    private volatile MetadataView metadata = MetadataView.EMPTY;
    public volatile boolean areMetadataReadsHung;

    /** The reads that began while {@link #areMetadataReadsHung} was set. */
    public final List<CompletableFuture<MetadataView>> hungMetadataReads = new CopyOnWriteArrayList<>();

    public volatile Predicate<String> hasUnavailablePages = bucket -> false;

    /** The later ranges of a call get empty pages, as if the earlier ones had used up its bytes. */
    public volatile int maxAdvancedRangeCount = Integer.MAX_VALUE;

    private volatile boolean isReachable = true;
    private volatile boolean areFeedsLive = true;
    private volatile MetadataRoute route = MetadataRoute.DIRECT;
    private volatile Optional<ServiceException> refusal = Optional.empty();
    private CompletableFuture<Void> storageGate = CompletableFuture.completedFuture(null);
    private double faultProbability;
    private int maxPageOperations = 3;
    private int storageReadCount;
    private int headReadCount;
    private int pageCallCount;

    /** {@code network} delivers each message, possibly late and out of order. */
    private int stampCount;

    public ModelCluster(Executor network, Random random) {
        this.network = network;
        this.random = random;
    }

    public void setFeedsLive(boolean areFeedsLive) {
        this.areFeedsLive = areFeedsLive;
    }

    public ModelSource getSource() {
        return source;
    }

    public ModelStream createStream() {
        return createStream(1);
    }

    /** Returns shard 0 of a new stream. */
    public synchronized ModelStream createStream(int shardCount) {
        var id = new StreamId((1L << 44) + streams.size());
        List<ModelStream> shards = new ArrayList<>();
        for (int index = 0; index < shardCount; index++) {
            shards.add(new ModelStream(ShardId.of(id, index, shardCount), shards, source, this));
        }
        streams.put(id, shards.get(0));
        return shards.get(0);
    }

    /** Routes all users to a new stream that has published a checkpoint, and returns its shard 0. */
    public ModelStream replaceStream(int shardCount) {
        ModelStream stream = createStream(shardCount);
        routeToStream(stream, source.getLastCheckpointId());
        publishCheckpoint();
        return stream;
    }

    public RuleSetRecord getRouting() {
        return metadata.get(RuleSetRecord.TABLE.getKey("default")).orElseThrow();
    }

    public void routeToStream(ModelStream active, long checkpointLowerBound) {
        putRuleSet(new RuleSetRecord(
                "default", TokenPolicy.ofAudience(AUDIENCE), active.getId(), null, 0, 0, checkpointLowerBound));
    }

    public void routeToCandidate(ModelStream candidate, int permille) {
        RuleSetRecord routing = getRouting();
        putRuleSet(new RuleSetRecord(
                "default",
                TokenPolicy.ofAudience(AUDIENCE),
                routing.activeStream(),
                candidate.getId(),
                permille,
                Math.max(permille, routing.highestPermille()),
                routing.checkpointLowerBound()));
    }

    public void putRuleSet(RuleSetRecord ruleSet) {
        update((current, changes) -> {
            changes.put(RuleSetRecord.TABLE.getKey(ruleSet.name()), ruleSet);
            for (StreamId id : ruleSet.getPossibleStreams(0)) {
                changes.put(
                        StreamRecord.TABLE.getKey(id),
                        new StreamRecord(id, ruleSet.name(), 1, ModelSource.RULES, false)
                                .withShardCount(
                                        streams.containsKey(id)
                                                ? streams.get(id).getShards().size()
                                                : 1));
            }
        });
    }

    public void setPartialCheckpoints(boolean isEnabled) {
        update((current, changes) -> new RuleSetOptions(isEnabled).writeTo("default", changes));
    }

    /** Writes a bump with the requests received since the last one, and returns its checkpoint ID. */
    public synchronized long bumpSentinel() {
        source.skipCounters(SentinelEpoch.readFrom(metadata).computeCounterAboveFences());
        long checkpointId = source.bumpSentinel(requestedUserKeysByNonce);
        requestedUserKeysByNonce.clear();
        if (metadata.get(SentinelEpoch.KEY)
                .filter(epoch -> epoch.ceiling() < CheckpointIds.toCounter(checkpointId))
                .isPresent()) {
            reserveCounters();
        }
        return checkpointId;
    }

    /** Records an epoch whose ceiling is ahead of the counter. Without this call, the first fence does so. */
    public synchronized void reserveCounters() {
        Futures.ignoreResult(update((current, changes) -> changes.put(SentinelEpoch.KEY, createEpoch(current))));
    }

    private SentinelEpoch createEpoch(MetadataView current) {
        long ceiling = CheckpointIds.toCounter(source.getLastCheckpointId()) + RESERVED_COUNTERS;
        return new SentinelEpoch(
                1, 1, ceiling, true, SentinelEpoch.readFrom(current).fences());
    }

    /** Bumps, lets every stream with a quorum commit all events, and returns the checkpoint ID. */
    public synchronized long publishCheckpoint() {
        long checkpointId = bumpSentinel();
        streams.values().stream()
                .filter(stream -> !streamsWithoutQuorum.contains(stream.getId()))
                .flatMap(stream -> stream.getShards().stream())
                .forEach(shard -> shard.consumeEvents(Integer.MAX_VALUE));
        notifyFeeds();
        return checkpointId;
    }

    public synchronized void notifyFeeds() {
        feeds.forEach(InMemoryBucketFeed::signalEntries);
    }

    public synchronized void removeQuorum(ModelStream stream) {
        streamsWithoutQuorum.add(stream.getId());
    }

    public synchronized void runBeforeNextHeadRead(Runnable action) {
        headReadActions.add(action);
    }

    public synchronized void restoreQuorum(ModelStream stream) {
        streamsWithoutQuorum.remove(stream.getId());
    }

    /** Sets the probability of a feed gap, failed read, lost request or forced CLEAR at each opportunity. */
    public synchronized void setFaultProbability(double probability) {
        faultProbability = probability;
    }

    public synchronized void setMaxPageOperations(int count) {
        maxPageOperations = count;
    }

    public void setReachable(boolean reachable) {
        isReachable = reachable;
    }

    /** Stops notifying the current subscribers of the metadata, as when their copies lag. */
    public void dropMetadataListeners() {
        listeners.clear();
    }

    /** Delays the replies of later storage reads until the caller completes the result. */
    public synchronized CompletableFuture<Void> holdStorageReplies() {
        storageGate = new CompletableFuture<>();
        return storageGate;
    }

    public synchronized int getStampCount() {
        return stampCount;
    }

    public synchronized int getHeadReadCount() {
        return headReadCount;
    }

    public synchronized int getStorageReadCount() {
        return storageReadCount;
    }

    public synchronized int getPageCallCount() {
        return pageCallCount;
    }

    /** Returns the only lookup bucket whose pages were read. */
    public synchronized String findPagedLookup() {
        return pageReadsByBucket.elementSet().stream().filter(Buckets::isLookup).collect(MoreCollectors.onlyElement());
    }

    public synchronized int countPageReads(String bucketSubstring) {
        return Multisets.filter(pageReadsByBucket, bucket -> bucket.contains(bucketSubstring))
                .size();
    }

    @Override
    public CompletableFuture<StreamHead> readLatestHead(ShardId shardId) {
        return readShard(shardId, ModelStream::getHead);
    }

    @Override
    public CompletableFuture<CommonHead> readLatestHead(StreamId streamId, int shardCount) {
        return shardCount == 1
                ? Feeds.super.readLatestHead(streamId, 1)
                : CommonCheckpoint.readHead(
                        streamId,
                        shardCount,
                        (shardId, maxId) -> readShard(shardId, shard -> shard.readCheckpoints(maxId)));
    }

    private ModelStream getShard(ShardId shardId) {
        return streams.get(shardId.getStreamId()).getShards().get(shardId.getIndex());
    }

    private ModelStream getShard(ReadPoint point, String bucket) {
        return getShard(point.getShardPoint(Buckets.getPartition(bucket)).shardId());
    }

    private <T> CompletableFuture<T> readShard(ShardId shardId, Function<ModelStream, T> query) {
        StreamId streamId = shardId.getStreamId();
        return callRemotely(() -> {
            headReadCount++;
            headReadActions.forEach(Runnable::run);
            headReadActions.clear();
            checkAvailable(!streamsWithoutQuorum.contains(streamId));
            return query.apply(getShard(shardId));
        });
    }

    @Override
    public synchronized BucketFeed subscribeBuckets(ShardId shardId, Executor executor, BucketListener listener) {
        var environment = new InMemoryBucketFeed.Environment() {
            @Override
            public List<FeedEntry> getLog() {
                return getShard(shardId).log;
            }

            @Override
            public void scheduleStep(Runnable step) {
                network.execute(() -> executor.execute(() -> {
                    synchronized (ModelCluster.this) {
                        step.run();
                    }
                }));
            }

            @Override
            public boolean drawFault() {
                return ModelCluster.this.drawFault();
            }

            @Override
            public boolean isReachable() {
                return isReachable && areFeedsLive;
            }
        };
        var feed = new InMemoryBucketFeed(shardId, environment, random, listener);
        feeds.add(feed);
        feed.signalEntries();
        return feed;
    }

    @Override
    public synchronized CompletableFuture<List<BucketSummary>> readSummaries(ReadPoint point, List<String> buckets) {
        return readStorage(() -> buckets.stream()
                .map(bucket -> getShard(point, bucket).readSummary(point, bucket))
                .toList());
    }

    @Override
    public synchronized CompletableFuture<List<BucketPage>> readPages(
            ReadPoint point, List<BucketRange> ranges, int maxBytes) {
        ranges.forEach(range -> pageReadsByBucket.add(range.bucket()));
        pageCallCount++;
        return readStorage(() -> {
            checkAvailable(ranges.stream().map(BucketRange::bucket).noneMatch(hasUnavailablePages));
            return IntStream.range(0, ranges.size())
                    .mapToObj(index -> {
                        BucketRange range = ranges.get(index);
                        return index < maxAdvancedRangeCount
                                ? getShard(point, range.bucket()).readPage(point, range, maxPageOperations, drawFault())
                                : new BucketPage(
                                        range.bucket(), List.of(), range.afterOpId(), range.continuation(), true);
                    })
                    .toList();
        });
    }

    @Override
    public synchronized void leaseBuckets(ReadPoint point, List<String> buckets) {
        buckets.forEach(bucket -> getShard(point, bucket).leaseBucket(point, bucket));
    }

    /** Null ends the refusal. */
    public void setClientRefusal(@Nullable ServiceException refusal) {
        clientRefusal = refusal;
    }

    @Override
    public Optional<ServiceException> findClientRefusal(String ruleSet) {
        return Optional.ofNullable(clientRefusal);
    }

    @Override
    public synchronized void requestCheckpoint(String ruleSet, long userKey, long nonce) {
        stampCount++;
        if (!drawFault()) {
            requestedUserKeysByNonce.put(nonce, userKey);
        }
    }

    @Override
    public CompletableFuture<?> fenceStream(StreamId streamId) {
        return callRemotely(() -> update((current, changes) -> {
            SentinelEpoch epoch = createEpoch(current);
            if (epoch.findMaxCommonCheckpointId(streamId).isEmpty()) {
                for (ShardId shardId : StreamRecord.listShards(current, streamId)) {
                    epoch = epoch.addFence(shardId);
                }
                changes.put(SentinelEpoch.KEY, epoch);
            }
        }));
    }

    @Override
    public long getClusterId() {
        return 1;
    }

    @Override
    public boolean isCoordinator() {
        return false;
    }

    @Override
    public MetadataView getView() {
        return metadata;
    }

    /** With {@link MetadataRoute#UNKNOWN}, reads of the metadata fail while all other calls succeed. */
    public void setRoute(MetadataRoute route) {
        this.route = route;
    }

    @Override
    public MetadataRoute getRoute() {
        return route;
    }

    @Override
    public CompletableFuture<MetadataView> readLatest() {
        if (areMetadataReadsHung) {
            var read = new CompletableFuture<MetadataView>();
            hungMetadataReads.add(read);
            return read;
        }
        return callRemotely(() -> {
            checkAvailable(route != MetadataRoute.UNKNOWN);
            return getView();
        });
    }

    @Override
    public CompletableFuture<MetadataView> update(BiConsumer<MetadataView, MetadataChanges> updater) {
        var changes = new MetadataChanges();
        updater.accept(metadata, changes);
        MetadataView updated = metadata.applyChanges(metadata.getVersion() + 1, changes);
        metadata = updated;
        listeners.forEach(listener -> network.execute(() -> listener.accept(updated)));
        return CompletableFuture.completedFuture(updated);
    }

    @Override
    public Metadata.Subscription subscribe(Consumer<MetadataView> listener) {
        listeners.add(listener);
        return () -> listeners.remove(listener);
    }

    @Override
    public PartitionFeed subscribePartitions(
            ShardId shardId, BitSet partitions, LogPosition after, PartitionListener listener) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void reportProgress(ShardId shardId, StorageProgress progress) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void requestBarrier(ShardId shardId, long nonce) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void reportDamage(long epoch, String reason) {
        throw new UnsupportedOperationException();
    }

    public void setRefusal(Optional<ServiceException> refusal) {
        this.refusal = refusal;
    }

    @Override
    public Optional<ServiceException> findRefusal() {
        return refusal;
    }

    @Override
    public boolean isReady() {
        return refusal.isEmpty();
    }

    synchronized boolean drawFault() {
        return random.nextDouble() < faultProbability;
    }

    private <T> CompletableFuture<T> readStorage(Supplier<T> read) {
        storageReadCount++;
        return callRemotely(read).thenCombine(storageGate, (result, ignored) -> result);
    }

    private <T> CompletableFuture<T> callRemotely(Supplier<T> handler) {
        return CompletableFuture.supplyAsync(
                        () -> {
                            synchronized (this) {
                                checkAvailable(isReachable && !drawFault());
                                return handler.get();
                            }
                        },
                        network)
                .thenApplyAsync(Function.identity(), network);
    }

    private static void checkAvailable(boolean isAvailable) {
        if (!isAvailable) {
            throw new ServiceException(RpcError.RPC_UNAVAILABLE, "The model failed the call.");
        }
    }
}
