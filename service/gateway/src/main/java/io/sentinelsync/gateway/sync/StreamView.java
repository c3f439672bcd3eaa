package io.sentinelsync.gateway.sync;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.sentinelsync.cluster.metadata.RuleSetOptions;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.cluster.metadata.TokenPolicy;
import io.sentinelsync.core.Buckets;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.storage.ReadPoint;
import io.sentinelsync.stream.CommonHead;
import io.sentinelsync.stream.ObservedRequest;
import io.sentinelsync.stream.Operation;
import io.sentinelsync.stream.OperationLists;
import io.sentinelsync.stream.StreamHead;
import io.sentinelsync.stream.compression.RowDecompressor;
import io.sentinelsync.stream.feed.StreamFeed;
import io.sentinelsync.stream.feed.StreamFeedListener;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Follows one stream's feeds for the buckets of this gateway's clients, and schedules the sessions that a checkpoint affects.
 * Each bucket follows its own shard, which can be ahead of the stream's checkpoint.
 */
final class StreamView implements StreamFeedListener {
    /** Receives the stream's events after the view has applied them. */
    interface Listener {
        void onRequests(StreamView view, List<ObservedRequest> requests);

        /** Reports that requests up to the view's head may have been skipped. */
        void onGap(StreamView view);

        void onStateChange();
    }

    /** The IDs between which a bucket has operations that no checkpoint has covered yet. */
    private record UnpublishedRange(long firstOpId, long lastOpId) {}

    private final StreamId streamId;
    private final SessionScheduler scheduler;
    private final Listener listener;
    private final BucketLoader loader;
    private final BucketBudget bucketBudget;
    private final StreamResolvers resolvers;
    private final RowDecompressor decompressor;
    private final Map<String, BucketState> buckets = new HashMap<>();
    private final List<String> unsentSubscriptions = new ArrayList<>();
    private final Set<Session> unprioritizedSessions = new LinkedHashSet<>();
    private final Set<BucketState> unusedBuckets = new LinkedHashSet<>();
    private final Set<Session> sessions = new LinkedHashSet<>();
    private final Set<Session> checkpointWaiters = new LinkedHashSet<>();
    private final FanOutPacer fanOutPacer;
    private final OperationRetention retention = new OperationRetention();
    private Map<BucketState, UnpublishedRange> unpublishedBuckets = new LinkedHashMap<>();

    private final StreamFeed feed;

    /** The last head that each shard's feed has delivered. */
    private final StreamHead[] shardHeads;

    private CommonHead head;
    private ReadPoint checkpointPoint;

    /** Set from a shard's gap until the feed confirms a checkpoint. The reloaded buckets can be from a log that lacks that of {@link #head}. */
    private boolean isSuspended;

    private @Nullable StreamRecord streamRecord;
    private long lastRequestCheckpointId;
    private long gapCount;
    private boolean allowsPartialCheckpoints;
    private boolean hasHead;
    private boolean isClosed;
    private boolean isSendScheduled;

    StreamView(
            StreamId streamId,
            int shardCount,
            SyncEnvironment environment,
            SessionScheduler scheduler,
            Listener listener) {
        this.streamId = streamId;
        this.scheduler = scheduler;
        this.listener = listener;
        this.fanOutPacer = new FanOutPacer(scheduler);
        this.decompressor = environment.decompressorFactory().apply(streamId);
        this.bucketBudget = environment.bucketBudget();
        this.loader =
                new BucketLoader(environment.storage(), bucketBudget, scheduler, environment.readFailureListener());
        this.resolvers = new StreamResolvers(environment.rulesCompiler(), scheduler, this::scheduleCheckpointWaiters);
        this.shardHeads = new StreamHead[shardCount];
        Arrays.fill(shardHeads, StreamHead.INITIAL);
        this.head = CommonHead.fromShards(streamId, 0, 0, List.of(shardHeads));
        this.checkpointPoint = ReadPoint.atCheckpoint(head);
        this.feed = new StreamFeed(environment.feeds(), streamId, shardCount, scheduler, this);
    }

    StreamId getStreamId() {
        return streamId;
    }

    RowDecompressor getDecompressor() {
        return decompressor;
    }

    BucketBudget getBucketBudget() {
        return bucketBudget;
    }

    /** Returns false until the feed has delivered its first head. */
    boolean hasHead() {
        return hasHead;
    }

    CommonHead getHead() {
        return head;
    }

    ReadPoint getCheckpointPoint() {
        return checkpointPoint;
    }

    /** Returns the checkpoint ID of the last request that the feed has delivered, or 0. */
    long getLastRequestCheckpointId() {
        return lastRequestCheckpointId;
    }

    /** Returns how often a shard's buckets were reloaded. */
    long getGapCount() {
        return gapCount;
    }

    int getBucketCount() {
        return buckets.size();
    }

    boolean isLive() {
        return feed.isLive();
    }

    boolean isServable() {
        return !isClosed
                && !isSuspended
                && resolvers.findResolver(head.rules().published()) != null
                && head.checkpointId() > 0;
    }

    /** Returns the rules of the head's checkpoint. Requires {@link #isServable}. */
    BucketResolver getResolver() {
        return requireNonNull(resolvers.findResolver(head.rules().published()));
    }

    /** Returns the ID of the rules of the head's checkpoint, which no other stream or revision has. Requires {@link #isServable}. */
    StreamId getRulesId() {
        return resolvers.getRulesId(head.rules().published());
    }

    boolean allowsPartialCheckpoints() {
        return allowsPartialCheckpoints;
    }

    void updateOptions(RuleSetOptions options) {
        allowsPartialCheckpoints = options.partialCheckpoints();
    }

    /** See {@link StreamRecord#findTokenPolicy}. */
    Optional<TokenPolicy> findTokenPolicy(int revision) {
        return Optional.ofNullable(streamRecord).flatMap(stream -> stream.findTokenPolicy(revision));
    }

    /** Returns whether the metadata has dropped the head's revision and its token policy, because a later one is published. */
    boolean hasSupersededRules() {
        return streamRecord != null
                && head.rules().published() < streamRecord.listRules().get(0).revision();
    }

    void updateRules(StreamRecord stream) {
        streamRecord = stream;
        resolvers.updateRules(stream, head.rules().published());
    }

    /** Schedules {@code session} at the next checkpoint, whether or not that affects it. */
    void awaitCheckpoint(Session session) {
        checkpointWaiters.add(session);
    }

    /** Schedules {@code session} at one of the next ticks, for a checkpoint that many sessions can need at once. */
    void schedulePaced(Session session) {
        fanOutPacer.schedulePaced(session);
    }

    Set<Session> getSessions() {
        return sessions;
    }

    void addSession(Session session) {
        sessions.add(session);
        unprioritizedSessions.add(session);
        scheduleSubscriptions();
    }

    void removeSession(Session session) {
        sessions.remove(session);
        checkpointWaiters.remove(session);
        fanOutPacer.removeSession(session);
        if (!unprioritizedSessions.remove(session)) {
            feed.releaseUser(session.getUserKey());
        }
    }

    /** Receives the requests of {@code userKey} without pacing until {@code answer} completes. */
    void prioritizeUser(long userKey, CompletableFuture<?> answer) {
        feed.prioritizeUser(userKey);
        Futures.onCompletion(answer, (ignored, failure) -> feed.releaseUser(userKey), scheduler);
    }

    @Nullable
    BucketState findBucket(String name) {
        return buckets.get(name);
    }

    /** Subscribes {@code session}, which is then scheduled when the bucket is loaded and when a checkpoint changes it. */
    BucketState acquireBucket(String name, Session session) {
        BucketState bucket = buckets.get(name);
        if (bucket == null) {
            bucket = new BucketState(this, name);
            buckets.put(name, bucket);
            unsentSubscriptions.add(name);
            scheduleSubscriptions();
        }
        bucket.getSubscribers().add(session);
        return bucket;
    }

    void releaseBucket(BucketState bucket, Session session) {
        if (bucket.getSubscribers().remove(session) && bucket.getSubscribers().isEmpty()) {
            unusedBuckets.add(bucket);
        }
    }

    @Override
    public void onShardGap(int shardIndex, StreamHead shardHead) {
        if (isClosed) {
            return;
        }
        if (shardHead.position().index() < shardHeads[shardIndex].position().index()) {
            // The log has lost entries, which can include the one with that request.
            lastRequestCheckpointId = 0;
        }
        shardHeads[shardIndex] = shardHead;
        isSuspended = true;
        gapCount++;
        Predicate<BucketState> isInShard = bucket -> getShardId(shardIndex).ownsBucket(bucket.getName());
        retention.discardBuckets(isInShard);
        unpublishedBuckets.keySet().removeIf(isInShard);
        loadBuckets(
                shardIndex,
                buckets.values().stream()
                        .filter(BucketState::isAcknowledged)
                        .filter(isInShard)
                        .toList());
    }

    @Override
    public void onGap(CommonHead newHead) {
        if (isClosed) {
            return;
        }
        setHead(newHead);
        hasHead = true;
        isSuspended = false;
        publishCheckpoint();
        listener.onGap(this);
    }

    @Override
    public void onSubscribed(int shardIndex, List<String> names, StreamHead subscriptionHead) {
        checkState(
                isClosed || subscriptionHead.position().equals(shardHeads[shardIndex].position()),
                "The subscription's head=%s differs from the last delivered head=%s",
                subscriptionHead,
                shardHeads[shardIndex]);
        loadBuckets(
                shardIndex,
                names.stream()
                        .map(buckets::get)
                        .filter(bucket -> bucket != null && !bucket.isAcknowledged())
                        .toList());
    }

    @Override
    public void onOperations(int shardIndex, List<Operation> operations, StreamHead shardHead) {
        shardHeads[shardIndex] = shardHead;
        if (isClosed || operations.isEmpty()) {
            return;
        }
        for (Operation operation : decompressor.decompressRepeatedRows(OperationLists.copyRows(operations))) {
            BucketState bucket = buckets.get(operation.bucket());
            if (bucket != null && bucket.isAcknowledged()) {
                retention.addOperation(bucket, operation);
                addUnpublished(bucket, operation.opId(), operation.opId());
            }
        }
        if (retention.exceedsLimit()) {
            retention.evictBuckets(findBucketsOfRepeatedRows(operations));
            retention.evictExcess();
        }
    }

    @Override
    public void onHead(CommonHead newHead, List<ObservedRequest> requests) {
        if (isClosed) {
            return;
        }
        CommonHead previousHead = head;
        setHead(newHead);
        if (head.checkpointId() > previousHead.checkpointId()) {
            publishCheckpoint();
        }
        for (ObservedRequest request : requests) {
            lastRequestCheckpointId = request.checkpointId();
        }
        listener.onRequests(this, requests);
        if (head.state() != previousHead.state()) {
            listener.onStateChange();
        }
    }

    void onTick() {
        feed.onTick();
        retention.onTick(head.checkpointId());
        fanOutPacer.onTick(sessions.size());
        retryFailedLoads();
        sendSubscriptions();
        unsubscribeUnusedBuckets();
    }

    void close() {
        isClosed = true;
        feed.close();
        buckets.values().forEach(BucketState::cancelLoad);
        buckets.clear();
    }

    private void setHead(CommonHead newHead) {
        head = newHead;
        checkpointPoint = ReadPoint.atCheckpoint(newHead);
    }

    private ShardId getShardId(int shardIndex) {
        return ShardId.of(streamId, shardIndex, shardHeads.length);
    }

    private void addUnpublished(BucketState bucket, long firstOpId, long lastOpId) {
        unpublishedBuckets.merge(
                bucket,
                new UnpublishedRange(firstOpId, lastOpId),
                (earlier, later) ->
                        new UnpublishedRange(Math.min(earlier.firstOpId(), later.firstOpId()), later.lastOpId()));
    }

    private void publishCheckpoint() {
        Map<BucketState, UnpublishedRange> changedBuckets = unpublishedBuckets;
        unpublishedBuckets = new LinkedHashMap<>();
        changedBuckets.forEach((bucket, range) -> {
            if (range.firstOpId() <= head.checkpointId()) {
                fanOutPacer.scheduleSubscribers(bucket);
            }
            if (range.lastOpId() > head.checkpointId()) {
                unpublishedBuckets.put(bucket, range);
            }
        });
        scheduleCheckpointWaiters();
    }

    private void scheduleCheckpointWaiters() {
        scheduler.scheduleSessions(checkpointWaiters);
        checkpointWaiters.clear();
    }

    /** Reads everything that the feed will not deliver, unpublished operations included. */
    private void loadBuckets(int shardIndex, List<BucketState> bucketsToLoad) {
        StreamHead shardHead = shardHeads[shardIndex];
        // A snapshot's operations are not needed, because it ends with a gap.
        ReadPoint point = shardHead.hasIncompleteSnapshot() || shardHead.lastOpId() <= shardHead.checkpointId()
                ? ReadPoint.atCheckpoint(getShardId(shardIndex), shardHead)
                : ReadPoint.forShard(
                        getShardId(shardIndex), shardHead.position().index(), shardHead.lastOpId());
        // After a gap, the next checkpoint can be below that of the head.
        if (isSuspended || point.throughOpId() > head.checkpointId()) {
            bucketsToLoad.forEach(bucket -> addUnpublished(bucket, 0, point.throughOpId()));
        }
        loader.loadBuckets(point, bucketsToLoad);
    }

    /**
     * Repeats failed reads at the current head, because compaction may have passed their own. Each retry has one
     * partition, so that an unavailable partition does not block the buckets of others.
     */
    private void retryFailedLoads() {
        Set<BucketState> failedBuckets = loader.takeFailedBuckets();
        if (failedBuckets.isEmpty()) {
            return;
        }
        retention.evictBuckets(failedBuckets);
        failedBuckets.stream()
                .collect(Collectors.groupingBy(bucket -> Buckets.getPartition(bucket.getName())))
                .forEach((partition, group) -> loadBuckets(Buckets.getShardIndex(partition, shardHeads.length), group));
    }

    /** A row with many readers is evicted first. It would otherwise make every other client read its edit from storage. */
    private Set<BucketState> findBucketsOfRepeatedRows(List<Operation> operations) {
        return IntStream.range(0, operations.size())
                .filter(index -> OperationLists.repeatsPreviousRow(operations, index))
                .mapToObj(index -> buckets.get(operations.get(index).bucket()))
                .filter(Objects::nonNull)
                .collect(Collectors.toSet());
    }

    /**
     * Each change of the subscription costs a call to the stream's leader and reads at several storage nodes. The changes
     * of all waiting sessions are therefore sent together, at the next tick at the latest.
     */
    private void scheduleSubscriptions() {
        if (!isSendScheduled) {
            isSendScheduled = true;
            scheduler.executeWhenIdle(() -> {
                isSendScheduled = false;
                sendSubscriptions();
            });
        }
    }

    void sendSubscriptions() {
        unprioritizedSessions.forEach(session -> feed.prioritizeUser(session.getUserKey()));
        unprioritizedSessions.clear();
        if (!isClosed && !unsentSubscriptions.isEmpty()) {
            feed.addBuckets(List.copyOf(unsentSubscriptions));
        }
        unsentSubscriptions.clear();
    }

    private void unsubscribeUnusedBuckets() {
        List<String> names = new ArrayList<>();
        for (BucketState bucket : unusedBuckets) {
            if (bucket.getSubscribers().isEmpty()) {
                buckets.remove(bucket.getName());
                unpublishedBuckets.remove(bucket);
                bucket.cancelLoad();
                names.add(bucket.getName());
            }
        }
        unusedBuckets.clear();
        if (!names.isEmpty()) {
            feed.removeBuckets(names);
        }
    }
}
