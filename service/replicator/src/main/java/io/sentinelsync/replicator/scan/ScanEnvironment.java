package io.sentinelsync.replicator.scan;

import io.sentinelsync.core.BackgroundBudget;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.rpc.RpcMethod;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** The clock, threads and network of one node. Thread-safe. */
public interface ScanEnvironment {
    NodeId getNodeId();

    /** Returns the monotonic time, which drives only pacing and retries (I2). */
    long getNanos();

    BackgroundBudget getBackgroundBudget();

    /** Runs {@code task}, which must not block, after {@code delayNanos}. */
    void scheduleTask(long delayNanos, Runnable task);

    /** Returns the executor for evaluating and comparing chunks. Its users limit their own tasks. */
    Executor getExecutor();

    /** Returns the nodes that run a worker, in the same order on every node. */
    List<NodeId> listWorkers();

    boolean isAlive(NodeId node);

    /** The result completes on a thread that must not block. */
    <Q, R> CompletableFuture<R> callNode(NodeId node, RpcMethod<Q, R> method, Q request, Duration timeout);
}
