package io.sentinelsync.storage.replica;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import io.sentinelsync.cluster.ClusterContext;
import io.sentinelsync.cluster.rpc.RpcMethod;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.storage.NodeStatistics;
import io.sentinelsync.storage.StorageError;
import io.sentinelsync.storage.engine.BucketStore;
import io.sentinelsync.storage.engine.PartitionSets;
import io.sentinelsync.storage.placement.CopyInventory;
import io.sentinelsync.storage.protocol.NodeCalls;
import io.sentinelsync.storage.protocol.StorageMethods;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies missing partitions from peers, one session at a time.
 *
 * <p>The feed pauses while a session opens, so the peer's snapshot is at or after the store's position. The feed then
 * resumes with the new partitions and supplies everything after the snapshot, however long the transfer takes.
 */
final class PartitionCopier {
    private static final Logger LOG = LoggerFactory.getLogger(PartitionCopier.class);
    private static final Duration OPEN_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration CHUNK_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration RETRY_DELAY = Duration.ofMillis(500);

    private final ReplicaEnvironment environment;
    private final ClusterContext cluster;
    private final StreamId streamId;
    private final BucketStore store;
    private final FeedFollower follower;
    private final Consumer<Runnable> replicaInvoker;
    private long previousIndex;

    /** {@code replicaInvoker} runs a task on the replica's thread and waits for it. */
    PartitionCopier(
            ReplicaEnvironment environment,
            StreamId streamId,
            BucketStore store,
            FeedFollower follower,
            Consumer<Runnable> replicaInvoker) {
        this.environment = environment;
        this.streamId = streamId;
        this.store = store;
        this.follower = follower;
        this.replicaInvoker = replicaInvoker;
        cluster = environment.cluster;
    }

    /** Copies some of {@code missing}, or waits for the retry delay. Blocks; throws only if the local store fails. */
    void copyPartitions(BitSet missing) {
        Optional<NodeId> source = chooseSource(missing);
        if (source.isEmpty() || !copyFromNode(source.get(), missing)) {
            Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
        }
    }

    /** Returns whether each of {@code partitions} has a copy on a reachable peer that follows the log. Blocks. */
    boolean canCopyAll(BitSet partitions) {
        var remaining = (BitSet) partitions.clone();
        findPeerCopies(store.getHead().position().index() + 1).values().forEach(remaining::andNot);
        return remaining.isEmpty();
    }

    /** Skips peers below the position that this replica had at the previous call, for which its feed would pause in vain. */
    private Optional<NodeId> chooseSource(BitSet missing) {
        long minIndex = previousIndex;
        previousIndex = store.getHead().position().index();
        List<NodeId> candidates = List.copyOf(
                Maps.filterValues(findPeerCopies(minIndex), missing::intersects).keySet());
        return candidates.isEmpty()
                ? Optional.empty()
                : Optional.of(candidates.get(ThreadLocalRandom.current().nextInt(candidates.size())));
    }

    private Map<NodeId, BitSet> findPeerCopies(long minIndex) {
        Map<NodeId, BitSet> copies = new HashMap<>();
        CopyInventory inventory = NodeCalls.collectInventory(
                        cluster, cluster.getMetadata().getSnapshot())
                .join();
        for (NodeStatistics node : inventory.statistics().values()) {
            node.findReplica(streamId)
                    .filter(replica -> !replica.behindLog() && replica.appliedIndex() >= minIndex)
                    .ifPresent(replica -> copies.put(node.nodeId(), PartitionSets.toBitSet(replica.partitions())));
        }
        return copies;
    }

    private boolean copyFromNode(NodeId source, BitSet missing) {
        try {
            var opened = new CompletableFuture<StorageMethods.CopySession>();
            replicaInvoker.accept(() -> opened.complete(openSession(source, missing)));
            StorageMethods.CopySession session = opened.join();
            transferChunks(source, session);
            while (!follower.awaitIndex(session.head().position().index(), RETRY_DELAY)
                    .join()) {
                // Throws once the replica is closed.
                replicaInvoker.accept(follower::updateSubscription);
            }
            // The first flush keeps the window short in which the copy is reported but not durable.
            store.flush();
            replicaInvoker.accept(store::finishImport);
            store.flush();
            LOG.info(
                    "Copied partitionCount={} of streamId={} from node={}",
                    session.partitions().size(),
                    streamId,
                    source);
            return true;
        } catch (RuntimeException e) {
            if (!ServiceException.hasCode(e, StorageError.REPLICA_UNAVAILABLE)) {
                throw e;
            }
            LOG.warn(
                    "A copy of streamId={} from node={} failed and will be retried: {}",
                    streamId,
                    source,
                    ServiceException.from(e).getMessage());
            replicaInvoker.accept(() -> {
                store.abortImport();
                follower.updateSubscription();
            });
            return false;
        }
    }

    /** Runs on the replica's thread, which pauses the feed. */
    private StorageMethods.CopySession openSession(NodeId source, BitSet missing) {
        var request = new StorageMethods.OpenCopyRequest(
                streamId,
                PartitionSets.toSet(missing),
                store.getHead().position().index());
        StorageMethods.CopySession session = callSource(source, StorageMethods.OPEN_COPY, request, OPEN_TIMEOUT);
        store.beginImport(PartitionSets.toBitSet(session.partitions()), session.head());
        follower.updateSubscription();
        return session;
    }

    private void transferChunks(NodeId source, StorageMethods.CopySession session) {
        for (long chunkIndex = 0; ; chunkIndex++) {
            var request = new StorageMethods.ChunkRequest(streamId, session.sessionId(), chunkIndex);
            Bytes chunk = callSource(source, StorageMethods.READ_CHUNK, request, CHUNK_TIMEOUT);
            if (chunk.length() == 0) {
                return;
            }
            store.importChunk(chunk);
            environment.copiedBytes.increment(chunk.length());
            environment.importLimiter.acquire(chunk.length());
        }
    }

    /** Reports any failure as REPLICA_UNAVAILABLE, so that the peer's corruption is not mistaken for a local one. */
    private <Q, R> R callSource(NodeId source, RpcMethod<Q, R> method, Q request, Duration timeout) {
        try {
            return NodeCalls.callNode(
                            cluster.getRpc(), cluster.getMetadata().getSnapshot(), source, method, request, timeout)
                    .join();
        } catch (RuntimeException e) {
            throw new ServiceException(
                    StorageError.REPLICA_UNAVAILABLE, ServiceException.from(e).getMessage(), e);
        }
    }
}
