package io.sentinelsync.storage.replica;

import com.google.common.util.concurrent.Uninterruptibles;
import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.FailureTimeouts;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.rpc.RpcMethod;
import io.sentinelsync.storage.NodeStatistics;
import io.sentinelsync.storage.StorageError;
import io.sentinelsync.storage.engine.BucketStore;
import io.sentinelsync.storage.engine.PartitionImport;
import io.sentinelsync.storage.engine.PartitionSets;
import io.sentinelsync.storage.placement.CopyInventory;
import io.sentinelsync.storage.protocol.NodeCalls;
import io.sentinelsync.storage.protocol.StorageMethods;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies missing partitions from all peers at once, with a thread for each session.
 *
 * <p>The feed pauses while a session opens, so the peer's view is at or after the store's position. The feed then
 * resumes with the new partitions and supplies everything after the view, however long the transfer takes.
 */
final class PartitionCopier {
    private static final Logger LOG = LoggerFactory.getLogger(PartitionCopier.class);
    private static final Duration OPEN_TIMEOUT = FailureTimeouts.scaleMillis(2000);
    private static final Duration CHUNK_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration RETRY_DELAY = Duration.ofMillis(500);

    private final ReplicaEnvironment environment;
    private final ClusterClient cluster;
    private final ShardId shardId;
    private final BucketStore store;
    private final FeedFollower follower;
    private final Consumer<Runnable> replicaInvoker;
    private final Consumer<Throwable> onFailure;

    /** The peer of each running session. */
    private final List<NodeId> activeSources = new CopyOnWriteArrayList<>();

    /** The one session that needs none of the node's {@link ReplicaEnvironment#extraCopySessions}. */
    private final Semaphore ownSession = new Semaphore(1);

    private long previousIndex;

    /** {@code replicaInvoker} runs a task on the replica's thread and waits for it. {@code onFailure} gets failures of the local store. */
    PartitionCopier(
            ReplicaEnvironment environment,
            ShardId shardId,
            BucketStore store,
            FeedFollower follower,
            Consumer<Runnable> replicaInvoker,
            Consumer<Throwable> onFailure) {
        this.onFailure = onFailure;
        this.environment = environment;
        this.shardId = shardId;
        this.store = store;
        this.follower = follower;
        this.replicaInvoker = replicaInvoker;
        cluster = environment.cluster;
    }

    /** Returns whether the disk has room, a session is free and one of {@code missing} is not being copied. */
    boolean canOpenSession(BitSet missing) {
        return !environment.diskBudget.isLow()
                && !subtractSubscribed(missing).isEmpty()
                && ownSession.availablePermits() + environment.extraCopySessions.availablePermits() > 0;
    }

    /** Starts sessions for some of {@code missing}, or waits for the retry delay. Blocks; throws only if the local store fails. */
    void openSessions(BitSet missing) {
        // A peer below the position that this replica had at the previous call would pause the feed in vain.
        long minIndex = previousIndex;
        previousIndex = store.getHead().position().index();
        boolean hasStarted = false;
        for (CopyPlanner.Request request : CopyPlanner.planRequests(
                subtractSubscribed(missing), findPeerCopies(minIndex), List.copyOf(activeSources))) {
            Semaphore permit = ownSession.availablePermits() > 0 ? ownSession : environment.extraCopySessions;
            if (!permit.tryAcquire()) {
                break;
            }
            if (!startSession(request, permit)) {
                hasStarted = false;
                break;
            }
            hasStarted = true;
        }
        if (!hasStarted) {
            Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
        }
    }

    /** Returns whether each of {@code partitions} has a copy on a reachable peer that follows the log. Blocks. */
    boolean canCopyAll(BitSet partitions) {
        var remaining = (BitSet) partitions.clone();
        findPeerCopies(store.getHead().position().index() + 1).values().forEach(remaining::andNot);
        return remaining.isEmpty();
    }

    private BitSet subtractSubscribed(BitSet partitions) {
        return PartitionSets.subtract(partitions, store.getPartitions().getSubscribed());
    }

    /** Returns the peers in random order, so that the replicas of a node do not all prefer the same one. */
    private Map<NodeId, BitSet> findPeerCopies(long minIndex) {
        Map<NodeId, BitSet> copies = new LinkedHashMap<>();
        CopyInventory inventory = NodeCalls.collectInventory(
                        cluster, cluster.metadata().getView())
                .join();
        List<NodeStatistics> nodes = new ArrayList<>(inventory.statistics().values());
        Collections.shuffle(nodes);
        for (NodeStatistics node : nodes) {
            node.findReplica(shardId)
                    .filter(replica -> !replica.behindLog() && replica.appliedIndex() >= minIndex)
                    .ifPresent(replica -> copies.put(node.nodeId(), PartitionSets.toBitSet(replica.partitions())));
        }
        return copies;
    }

    /** Returns false if the peer is unavailable. Releases {@code permit} when the session has ended or failed to open. */
    private boolean startSession(CopyPlanner.Request request, Semaphore permit) {
        NodeId source = request.source();
        activeSources.add(source);
        Runnable release = () -> {
            activeSources.remove(source);
            permit.release();
        };
        try {
            var opened = new CompletableFuture<StorageMethods.CopySession>();
            replicaInvoker.accept(() -> opened.complete(openSession(source, request.partitions())));
            Futures.onCompletion(
                    CompletableFuture.runAsync(() -> runSession(source, opened.join()), environment.backgroundExecutor),
                    (ignored, failure) -> {
                        release.run();
                        if (failure != null) {
                            onFailure.accept(failure);
                        }
                    });
            return true;
        } catch (RuntimeException e) {
            release.run();
            logPeerFailure(source, e);
            return false;
        }
    }

    private void runSession(NodeId source, StorageMethods.CopySession session) {
        BitSet partitions = PartitionSets.toBitSet(session.partitions());
        try {
            transferChunks(source, session);
            while (!follower.awaitIndex(session.head().position().index(), RETRY_DELAY)
                    .join()) {
                // Throws once the replica is closed.
                replicaInvoker.accept(follower::updateSubscription);
            }
            store.applyStagedTails(partitions);
            // The first flush keeps the window short in which the copy is reported but not durable.
            store.flush();
            replicaInvoker.accept(() -> store.finishImport(partitions));
            store.flush();
            LOG.info("Copied partitionCount={} of streamId={} from node={}", partitions.cardinality(), shardId, source);
        } catch (RuntimeException e) {
            logPeerFailure(source, e);
            Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
            replicaInvoker.accept(() -> {
                store.abortImport(partitions);
                follower.updateSubscription();
            });
        }
    }

    /** Rethrows a {@code failure} of the local store. */
    private void logPeerFailure(NodeId source, RuntimeException failure) {
        if (!ServiceException.hasCode(failure, StorageError.REPLICA_UNAVAILABLE)) {
            throw failure;
        }
        LOG.warn(
                "A copy of streamId={} from node={} failed and will be retried: {}",
                shardId,
                source,
                ServiceException.from(failure).getMessage());
    }

    /** Runs on the replica's thread, which pauses the feed. */
    private StorageMethods.CopySession openSession(NodeId source, BitSet missing) {
        var request = new StorageMethods.OpenCopyRequest(
                shardId,
                PartitionSets.toSet(missing),
                store.getHead().position().index());
        StorageMethods.CopySession session =
                awaitResponse(callSource(source, StorageMethods.OPEN_COPY, request, OPEN_TIMEOUT));
        store.beginImport(PartitionSets.toBitSet(session.partitions()), session.head());
        follower.updateSubscription();
        return session;
    }

    /** The peer reads and sends each chunk while this node writes the previous one. */
    private void transferChunks(NodeId source, StorageMethods.CopySession session) {
        LongFunction<CompletableFuture<Bytes>> requestChunk = chunkIndex -> callSource(
                source,
                StorageMethods.READ_CHUNK,
                new StorageMethods.ChunkRequest(shardId, session.sessionId(), chunkIndex),
                CHUNK_TIMEOUT);
        try (var partitionImport = new PartitionImport(store)) {
            Bytes chunk = awaitResponse(requestChunk.apply(0));
            for (long chunkIndex = 1; chunk.length() > 0; chunkIndex++) {
                if (environment.diskBudget.isLow()) {
                    throw new ServiceException(
                            StorageError.REPLICA_UNAVAILABLE,
                            "The disk of node=%s is nearly full.".formatted(cluster.nodeId()));
                }
                while (!environment.importThrottle.tryAcquireBytes(chunk.length())) {
                    // The request for the next chunk reports an expired session.
                    Futures.ignoreResult(requestChunk.apply(CopySource.KEEPALIVE_INDEX));
                }
                CompletableFuture<Bytes> nextChunk = requestChunk.apply(chunkIndex);
                partitionImport.importChunk(chunk);
                environment.copiedBytes.increment(chunk.length());
                chunk = awaitResponse(nextChunk);
            }
            partitionImport.importChunk(chunk);
        }
    }

    private <Q, R> CompletableFuture<R> callSource(NodeId source, RpcMethod<Q, R> method, Q request, Duration timeout) {
        return NodeCalls.callNode(cluster.rpc(), cluster.metadata().getView(), source, method, request, timeout);
    }

    /** Reports any failure as REPLICA_UNAVAILABLE, so that the peer's corruption is not mistaken for a local one. */
    private static <R> R awaitResponse(CompletableFuture<R> response) {
        try {
            return response.join();
        } catch (RuntimeException e) {
            throw new ServiceException(
                    StorageError.REPLICA_UNAVAILABLE, ServiceException.from(e).getMessage(), e);
        }
    }
}
