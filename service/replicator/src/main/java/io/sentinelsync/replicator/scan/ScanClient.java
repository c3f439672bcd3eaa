package io.sentinelsync.replicator.scan;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Comparators;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sentinelsync.core.Backoff;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.replicator.ReplicatorError;
import io.sentinelsync.replicator.log.ScanPlan;
import io.sentinelsync.replicator.protocol.ChunkComparison;
import io.sentinelsync.replicator.protocol.ChunkDigest;
import io.sentinelsync.replicator.protocol.ChunkRequest;
import io.sentinelsync.replicator.scan.ScanMethods.ReadRequest;
import io.sentinelsync.replicator.scan.ScanMethods.RowsRequest;
import io.sentinelsync.rpc.RpcError;
import io.sentinelsync.rpc.RpcMethod;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * One leader's calls to the workers. Every leader maps a channel to the same worker, so that their streams share reads.
 * Any worker returns a correct chunk, so if leaders disagree about the live workers, the only cost is a second read.
 * Thread-safe.
 */
public final class ScanClient {
    private static final Backoff TIMEOUT_BACKOFF =
            Backoff.createExponential(Duration.ofSeconds(10), 2, Duration.ofMinutes(10));

    /** A worker can be alive but cut off from the source, connected to a lagging server, or unaware of a new stream. */
    private static final long AVOIDANCE_NANOS = SECONDS.toNanos(3);

    private final ShardId readerId;
    private final ScanEnvironment environment;

    @GuardedBy("this")
    private final Map<NodeId, Long> failedAtNanos = new HashMap<>();

    @GuardedBy("this")
    private final Map<Integer, NodeId> workersByChannel = createChannelMap();

    /** For the channels of moves, until their first request. */
    private final Map<Integer, List<ShardId>> peerIdsByChannel = createChannelMap();

    /** Doubles when a call times out, so that a slow source or network still allows progress. */
    @GuardedBy("this")
    private Duration timeout = TIMEOUT_BACKOFF.initial();

    /** {@code rulesId} names the stream and the revision of its rules, so a worker never evaluates another revision. */
    public ScanClient(StreamId rulesId, ShardId shardId, ScanEnvironment environment) {
        readerId = ShardId.of(rulesId, shardId.getIndex(), shardId.getCount());
        this.environment = environment;
    }

    public CompletableFuture<Optional<ChunkDigest>> readChunk(ChunkRequest request) {
        long startNanos = environment.getNanos();
        NodeId worker = request.prefersTail() ? environment.getNodeId() : selectWorker(request.getChannel());
        List<ShardId> peerIds = requireNonNullElse(peerIdsByChannel.remove(request.getChannel()), List.of());
        if (!peerIds.isEmpty()) {
            NodeId workerOfPeers = selectWorker(request.getChannel(), Set.of());
            if (!workerOfPeers.equals(worker)) {
                sendWithdrawal(workerOfPeers, request.getChannel());
                peerIds = List.of();
            }
        }
        if (readerId.getCount() > 1 && !request.prefersTail()) {
            withdrawFromPreviousWorker(request.getChannel(), worker);
        }
        var method = request.prefersTail()
                ? ScanMethods.READ_TAIL
                : request.partCount() == ChunkRequest.NO_MOVES
                        ? ScanMethods.READ_CHUNK
                        : ScanMethods.READ_CHUNK_WITH_MOVES;
        return callWorker(worker, method, new ReadRequest(readerId, request, peerIds))
                .thenApply(digest -> {
                    if (digest.isPresent()) {
                        recordRead(Duration.ofNanos(environment.getNanos() - startNanos));
                        digest.get()
                                .moves()
                                .forEach(move ->
                                        peerIdsByChannel.put(move.range().channel(), move.peerIds()));
                    }
                    return digest;
                });
    }

    /** Compares the hashes, and fetches the rows that differ. */
    public CompletableFuture<ChunkComparison.Page> compareChunk(ChunkComparison comparison) {
        return CompletableFuture.supplyAsync(comparison::compareHashes, environment.getExecutor())
                .thenCompose(selection -> {
                    if (selection.isEmpty()) {
                        if (comparison.isLastPage()) {
                            releaseChunk(comparison.getDigest());
                        }
                        return completedFuture(comparison.attachRows(Bytes.EMPTY));
                    }
                    return readRows(comparison.getDigest(), selection, comparison.isLastPage())
                            .thenApplyAsync(comparison::attachRows, environment.getExecutor());
                });
    }

    public void releaseChunk(ChunkDigest digest) {
        Futures.ignoreResult(readRows(digest, new BitSet(), true));
    }

    public synchronized void avoidWorker(NodeId worker) {
        failedAtNanos.put(worker, environment.getNanos());
    }

    /** Returns the worker for {@code channel}, or the next one that is alive and has not just failed. */
    synchronized NodeId selectWorker(int channel) {
        failedAtNanos.values().removeIf(nanos -> environment.getNanos() - nanos >= AVOIDANCE_NANOS);
        return selectWorker(channel, failedAtNanos.keySet());
    }

    private NodeId selectWorker(int channel, Set<NodeId> avoidedWorkers) {
        List<NodeId> workers = environment.listWorkers();
        for (int step = 0; step < workers.size(); step++) {
            NodeId worker = workers.get((channel + step) % workers.size());
            if (environment.isAlive(worker) && !avoidedWorkers.contains(worker)) {
                return worker;
            }
        }
        return environment.getNodeId();
    }

    <Q, R> CompletableFuture<R> callWorker(NodeId worker, RpcMethod<Q, R> method, Q request) {
        Duration callTimeout = getTimeout();
        return environment.callNode(worker, method, request, callTimeout).whenComplete((response, failure) -> {
            if (failure != null) {
                recordFailure(worker, failure, callTimeout);
            }
        });
    }

    /** The stream's other shards would otherwise wait for this one at the previous worker, for seconds after each change. */
    private synchronized void withdrawFromPreviousWorker(int channel, NodeId worker) {
        NodeId previous = workersByChannel.put(channel, worker);
        if (previous != null && !previous.equals(worker)) {
            sendWithdrawal(previous, channel);
        }
    }

    private void sendWithdrawal(NodeId worker, int channel) {
        Futures.ignoreResult(environment.callNode(
                worker, ScanMethods.READ_ROWS, RowsRequest.createWithdrawal(readerId, channel), getTimeout()));
    }

    private CompletableFuture<Bytes> readRows(ChunkDigest digest, BitSet selection, boolean isLast) {
        return callWorker(
                digest.worker(),
                ScanMethods.READ_ROWS,
                new RowsRequest(readerId, digest.range().channel(), digest.readId(), selection, isLast));
    }

    /** Moves create channels without limit. An evicted entry costs only a delay or a second read. */
    private static <V> Map<Integer, V> createChannelMap() {
        return CacheBuilder.newBuilder()
                .concurrencyLevel(1)
                .maximumSize(8L * ScanPlan.CHANNEL_COUNT)
                .<Integer, V>build()
                .asMap();
    }

    private synchronized Duration getTimeout() {
        return timeout;
    }

    private synchronized void recordRead(Duration duration) {
        if (duration.multipliedBy(8).compareTo(timeout) < 0) {
            timeout = Comparators.max(
                    TIMEOUT_BACKOFF.initial(), timeout.multipliedBy(15).dividedBy(16));
        }
    }

    private synchronized void recordFailure(NodeId worker, Throwable failure, Duration callTimeout) {
        if (!ServiceException.hasCode(failure, ReplicatorError.SCAN_ROWS_EXPIRED)) {
            avoidWorker(worker);
        }
        if (ServiceException.hasCode(failure, RpcError.RPC_TIMEOUT)) {
            timeout = Comparators.max(timeout, TIMEOUT_BACKOFF.computeNext(callTimeout));
        }
    }
}
