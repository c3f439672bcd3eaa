package io.sentinelsync.ingest;

import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.cluster.metadata.SpoolPlacement;
import io.sentinelsync.core.CoreError;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.PeriodicTasks;
import io.sentinelsync.core.RateLimitedLogger;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.ingest.protocol.IngestEnvironment;
import io.sentinelsync.ingest.spool.SpoolError;
import io.sentinelsync.raft.Member;
import io.sentinelsync.rpc.RpcMethod;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The {@link IngestEnvironment} of a running node. */
final class ClusterEnvironment implements IngestEnvironment {

    private record Spools(SpoolPlacement placement, List<NodeId> nodes) {}

    private final ClusterClient cluster;
    private final Consumer<Throwable> onFatalError;
    private final Executor executor;
    private final RateLimitedLogger logger = new RateLimitedLogger(ClusterEnvironment.class);
    private final AtomicLong nextId = new AtomicLong(new SecureRandom().nextLong(1, Long.MAX_VALUE / 2));
    private volatile @Nullable Spools spools;

    ClusterEnvironment(ClusterClient cluster, Consumer<Throwable> onFatalError, Executor executor) {
        this.cluster = cluster;
        this.onFatalError = onFatalError;
        this.executor = executor;
    }

    @Override
    public long getNanos() {
        return System.nanoTime();
    }

    @Override
    public void scheduleTask(long delayNanos, Runnable task) {
        try {
            PeriodicTasks.scheduleOnce(cluster.rpc().getEventLoops(), task, delayNanos, NANOSECONDS);
        } catch (RejectedExecutionException e) {
            // The node is stopping.
        }
    }

    @Override
    public Executor getExecutor() {
        return executor;
    }

    @Override
    public List<NodeId> listSpools() {
        SpoolPlacement placement = SpoolPlacement.readFrom(cluster.metadata().getSnapshot());
        Spools cached = spools;
        if (cached == null || !cached.placement().equals(placement)) {
            Stream<NodeId> staying = placement.listTargetVoters().stream().map(Member::id);
            cached = new Spools(
                    placement,
                    Stream.concat(staying, placement.leavingMembers().stream()).toList());
            spools = cached;
        }
        return cached.nodes();
    }

    @Override
    public <Q, R> CompletableFuture<R> callNode(NodeId node, RpcMethod<Q, R> method, Q request, Duration timeout) {
        return cluster.metadata()
                .getSnapshot()
                .get(NodeRecord.TABLE.getKey(node))
                .map(record -> cluster.rpc().call(record.address(), method, request, timeout))
                .orElseGet(() -> failedFuture(createNoSpoolError(node)));
    }

    @Override
    public boolean hasFeatureLevel3() {
        return cluster.metadata().getSnapshot().isEnabled(FeatureLevel.LEVEL_3);
    }

    @Override
    public long createReadId() {
        return nextId.getAndIncrement();
    }

    @Override
    public void reportDefect(Throwable failure) {
        if (failure instanceof Error) {
            onFatalError.accept(failure);
        } else {
            logger.atError()
                    .setCause(failure)
                    .log("{}: A task of a spool or its cursor failed and is repeated.", CoreError.INTERNAL_ERROR);
        }
    }

    static ServiceException createNoSpoolError(NodeId node) {
        return new ServiceException(
                SpoolError.SPOOL_UNAVAILABLE, "The node %s has no spool, or is still loading it.".formatted(node));
    }
}
