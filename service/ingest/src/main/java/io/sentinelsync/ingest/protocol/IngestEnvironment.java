package io.sentinelsync.ingest.protocol;

import io.sentinelsync.core.NodeId;
import io.sentinelsync.rpc.RpcMethod;
import io.sentinelsync.sentinel.SentinelEpoch;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** The clock, threads and network of one node. Thread-safe. */
public interface IngestEnvironment {
    /** Returns the monotonic time, which drives only pacing and retries (I2). */
    long getNanos();

    /** Runs {@code task}, which must not block, after {@code delayNanos}. */
    void scheduleTask(long delayNanos, Runnable task);

    /** The result completes after {@code delayNanos}, on a thread that must not block. */
    default CompletableFuture<?> createDelay(long delayNanos) {
        var delay = new CompletableFuture<Boolean>();
        scheduleTask(delayNanos, () -> delay.complete(true));
        return delay;
    }

    /** Returns an executor for tasks that can block. Its users limit their own tasks. */
    Executor getExecutor();

    /** Returns the nodes that have a spool, in the order in which they become readers. Leaving ones are last. */
    List<NodeId> listSpools();

    /** Returns whether the coordinator has found {@code node} unreachable for the replacement timeout. */
    boolean hasFailed(NodeId node);

    /** Returns the sentinel's epoch in this node's copy of the metadata. */
    SentinelEpoch getEpoch();

    /** Returns whether feature level 6 is enabled in this node's copy of the metadata. */
    boolean hasFeatureLevel6();

    /** Like {@link #hasFeatureLevel6}, for level 7. */
    boolean hasFeatureLevel7();

    /** The result completes on a thread that must not block. */
    <Q, R> CompletableFuture<R> callNode(NodeId node, RpcMethod<Q, R> method, Q request, Duration timeout);

    /** Returns the one client through which this node's streams read the spools. */
    SpoolClient getSpoolClient();

    /** Returns a positive number that no other call on any node is likely to return. */
    long createReadId();

    /** Reports an unexpected failure, after which the caller tries again. */
    void reportDefect(Throwable failure);
}
