package io.sentinelsync.storage.client;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.core.Buckets;
import io.sentinelsync.core.FailureTimeouts;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.PeriodicTasks;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.rpc.RpcMethod;
import io.sentinelsync.storage.ReadPoint;
import io.sentinelsync.storage.ShardReadPoint;
import io.sentinelsync.storage.StorageError;
import io.sentinelsync.storage.placement.PartitionMap;
import io.sentinelsync.storage.protocol.NodeCalls;
import io.sentinelsync.storage.protocol.ReadRequest;
import io.sentinelsync.storage.protocol.StorageMethods;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Sends reads to replicas, with one request per node and shard, hedging and retries. Thread-safe. */
public final class ReplicaRouter {
    private static final Duration CALL_TIMEOUT = FailureTimeouts.scaleMillis(3000);
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration RETRY_DELAY = Duration.ofMillis(50);
    private static final Duration DEMOTION_PERIOD = Duration.ofSeconds(1);

    private final ClusterClient cluster;

    /** When each node last failed a read or was slow. */
    private final Map<NodeId, Long> demotedAtNanos = new ConcurrentHashMap<>();

    public ReplicaRouter(ClusterClient cluster) {
        this.cluster = cluster;
    }

    /**
     * Returns the result of each of {@code queries}, in order.
     *
     * @param hedgeDelay how long a replica has before the next one is asked as well
     */
    public <T, R> CompletableFuture<List<R>> readItems(
            RpcMethod<ReadRequest<T>, List<Optional<R>>> method,
            ReadPoint point,
            List<T> queries,
            int maxBytes,
            Function<T, String> bucketOfItem,
            HedgeDelay hedgeDelay) {
        if (queries.isEmpty()) {
            return CompletableFuture.completedFuture(List.of());
        }
        var read = new Read<>(method, point, queries, bucketOfItem, hedgeDelay);
        read.dispatchItems(read.items, maxBytes);
        return read.result;
    }

    /** Sends the lease to every replica, because each compacts on its own. The next renewal replaces a failed request. */
    public void leaseBuckets(ReadPoint point, List<String> buckets) {
        MetadataView metadata = cluster.metadata().getView();
        if (!metadata.isEnabled(FeatureLevel.LEVEL_7)) {
            return;
        }
        PartitionMap map = PartitionMap.readFrom(metadata);
        Map<Replica, List<String>> groups = new HashMap<>();
        for (String bucket : buckets) {
            int partition = Buckets.getPartition(bucket);
            for (NodeId nodeId : map.assignments().get(partition).listNodes()) {
                groups.computeIfAbsent(new Replica(nodeId, point.getShardPoint(partition)), key -> new ArrayList<>())
                        .add(bucket);
            }
        }
        groups.forEach((replica, group) -> Futures.ignoreResult(NodeCalls.callNode(
                cluster.rpc(),
                metadata,
                replica.nodeId(),
                StorageMethods.LEASE_BUCKETS,
                new ReadRequest<>(replica.point(), group, 0),
                CALL_TIMEOUT)));
    }

    /** Lower is better. The local node saves a network hop, and a node that is already chosen saves a request. */
    private int rankNode(NodeId nodeId, Set<NodeId> chosenNodes, long nowNanos) {
        if (!cluster.liveness().isAlive(nodeId)) {
            return 4;
        }
        Long demotedAt = demotedAtNanos.get(nodeId);
        if (demotedAt != null && nowNanos - demotedAt < DEMOTION_PERIOD.toNanos()) {
            return 3;
        }
        if (nodeId.equals(cluster.nodeId())) {
            return 0;
        }
        return chosenNodes.contains(nodeId) ? 1 : 2;
    }

    private record Replica(NodeId nodeId, ShardReadPoint point) {}

    private static final class Item<T, R> {
        final T query;
        final int partition;
        final List<NodeId> askedNodes = new ArrayList<>(1);

        @Nullable
        R answer;

        Item(T query, int partition) {
            this.query = query;
            this.partition = partition;
        }
    }

    /** One call of {@link #readItems}. Its monitor guards the items; no future completes under it. */
    private final class Read<T, R> {
        final CompletableFuture<List<R>> result = new CompletableFuture<>();
        final List<Item<T, R>> items;
        private final RpcMethod<ReadRequest<T>, List<Optional<R>>> method;
        private final ReadPoint point;
        private final HedgeDelay hedgeDelay;

        /** One element per request in flight. A node is not asked again for an item before it has answered. */
        @GuardedBy("this")
        private final List<NodeId> pendingNodes = new ArrayList<>();

        @GuardedBy("this")
        private int unansweredCount;

        /** Set at the timeout. No further request starts, but a response that is arriving may still complete the read. */
        @GuardedBy("this")
        private boolean isOverdue;

        private volatile String lastFailure = "no replica has the partition or has answered";

        Read(
                RpcMethod<ReadRequest<T>, List<Optional<R>>> method,
                ReadPoint point,
                List<T> queries,
                Function<T, String> bucketOfItem,
                HedgeDelay hedgeDelay) {
            this.method = method;
            this.hedgeDelay = hedgeDelay;
            this.point = point;
            items = queries.stream()
                    .map(query -> new Item<T, R>(query, Buckets.getPartition(bucketOfItem.apply(query))))
                    .toList();
            unansweredCount = items.size();
            Future<?> timer = scheduleTask(READ_TIMEOUT, this::markOverdue);
            Futures.onCompletion(result, (answers, failure) -> timer.cancel(false));
        }

        void dispatchItems(List<Item<T, R>> candidates, int maxBytes) {
            if (result.isDone()) {
                return;
            }
            MetadataView metadata = cluster.metadata().getView();
            PartitionMap map = PartitionMap.readFrom(metadata);
            Map<Replica, List<Item<T, R>>> groups = new HashMap<>();
            Set<NodeId> chosenNodes = new HashSet<>();
            List<Item<T, R>> exhausted = new ArrayList<>();
            synchronized (this) {
                for (Item<T, R> item : candidates) {
                    if (item.answer != null || isOverdue) {
                        continue;
                    }
                    NodeId nodeId = chooseNode(
                            item, map.assignments().get(item.partition).listNodes(), chosenNodes);
                    if (nodeId == null) {
                        item.askedNodes.retainAll(pendingNodes);
                        exhausted.add(item);
                    } else {
                        item.askedNodes.add(nodeId);
                        chosenNodes.add(nodeId);
                        groups.computeIfAbsent(
                                        new Replica(nodeId, point.getShardPoint(item.partition)),
                                        key -> new ArrayList<>())
                                .add(item);
                    }
                }
                for (Replica replica : groups.keySet()) {
                    pendingNodes.add(replica.nodeId());
                }
            }
            int groupBytes = maxBytes / Math.max(1, groups.size() + (exhausted.isEmpty() ? 0 : 1));
            groups.forEach((replica, group) -> callReplica(metadata, replica, group, groupBytes));
            if (!exhausted.isEmpty()) {
                Futures.ignoreResult(scheduleTask(RETRY_DELAY, () -> dispatchItems(exhausted, groupBytes)));
            }
        }

        private @Nullable NodeId chooseNode(Item<T, R> item, List<NodeId> nodes, Set<NodeId> chosenNodes) {
            long nowNanos = System.nanoTime();
            // Gateways start at different replicas, which spreads the reads of a bucket that every client has.
            int offset = Math.floorMod(cluster.nodeId().hashCode() + item.partition, Math.max(1, nodes.size()));
            NodeId bestNode = null;
            int bestRank = Integer.MAX_VALUE;
            for (int index = 0; index < nodes.size(); index++) {
                NodeId nodeId = nodes.get((offset + index) % nodes.size());
                int rank =
                        item.askedNodes.contains(nodeId) ? Integer.MAX_VALUE : rankNode(nodeId, chosenNodes, nowNanos);
                if (rank < bestRank) {
                    bestNode = nodeId;
                    bestRank = rank;
                }
            }
            return bestNode;
        }

        private void callReplica(MetadataView metadata, Replica replica, List<Item<T, R>> group, int maxBytes) {
            NodeId nodeId = replica.nodeId();
            // The hedge timer and a failure share one follow-up, so the number of requests in flight cannot multiply.
            var followedUp = new AtomicBoolean();
            Runnable followUp = () -> {
                if (followedUp.compareAndSet(false, true)) {
                    demotedAtNanos.put(nodeId, System.nanoTime());
                    dispatchItems(group, maxBytes);
                }
            };
            Future<?> hedgeTimer = scheduleTask(hedgeDelay.getDelay(), followUp);
            long sentAtNanos = System.nanoTime();
            var request = new ReadRequest<>(
                    replica.point(), group.stream().map(item -> item.query).toList(), maxBytes);
            Futures.onCompletion(
                    NodeCalls.callNode(cluster.rpc(), metadata, nodeId, method, request, CALL_TIMEOUT),
                    (answers, failure) -> {
                        hedgeTimer.cancel(false);
                        Optional<List<R>> results;
                        synchronized (this) {
                            pendingNodes.remove(nodeId);
                            results = failure == null ? recordAnswers(group, answers) : Optional.empty();
                        }
                        if (failure == null) {
                            hedgeDelay.recordLatency(System.nanoTime() - sentAtNanos);
                            results.ifPresent(result::complete);
                            if (answers.contains(Optional.<R>empty())) {
                                followUp.run();
                            }
                        } else if (ServiceException.hasCode(failure, StorageError.READ_POINT_COMPACTED)) {
                            result.completeExceptionally(ServiceException.from(failure));
                        } else {
                            lastFailure = "node=%s: %s"
                                    .formatted(
                                            nodeId,
                                            ServiceException.from(failure).getMessage());
                            followUp.run();
                        }
                        failIfExhausted();
                    });
        }

        /** Returns all results once every item has one. */
        private synchronized Optional<List<R>> recordAnswers(List<Item<T, R>> group, List<Optional<R>> answers) {
            for (int index = 0; index < group.size(); index++) {
                if (group.get(index).answer == null && answers.get(index).isPresent()) {
                    group.get(index).answer = answers.get(index).get();
                    unansweredCount--;
                }
            }
            return unansweredCount > 0
                    ? Optional.empty()
                    : Optional.of(items.stream()
                            .map(item -> requireNonNull(item.answer))
                            .toList());
        }

        private void markOverdue() {
            synchronized (this) {
                isOverdue = true;
            }
            failIfExhausted();
        }

        private void failIfExhausted() {
            synchronized (this) {
                if (!isOverdue || !pendingNodes.isEmpty() || unansweredCount == 0) {
                    return;
                }
            }
            result.completeExceptionally(new ServiceException(
                    StorageError.STORAGE_UNAVAILABLE,
                    ("No storage replica answered for streamId=%s at logIndexes=%s within %d s (%s). Clients cannot catch up until one does. "
                                    + "Remedy: restart or replace the failed storage nodes.")
                            .formatted(point.streamId(), point.logIndexes(), READ_TIMEOUT.toSeconds(), lastFailure)));
        }

        private Future<?> scheduleTask(Duration delay, Runnable task) {
            try {
                return PeriodicTasks.scheduleOnce(
                        cluster.rpc().getEventLoops(), task, delay.toNanos(), TimeUnit.NANOSECONDS);
            } catch (RejectedExecutionException e) {
                result.completeExceptionally(
                        new ServiceException(StorageError.STORAGE_UNAVAILABLE, "This node is stopping.", e));
                return CompletableFuture.completedFuture(true);
            }
        }
    }
}
