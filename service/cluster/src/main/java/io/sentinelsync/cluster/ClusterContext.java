package io.sentinelsync.cluster;

import io.micrometer.core.instrument.MeterRegistry;
import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.core.BackgroundBudget;
import io.sentinelsync.core.DiskBudget;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.trace.TraceLog;
import io.sentinelsync.raft.RaftHost;
import io.sentinelsync.rpc.Rpc;

/** The cluster facilities that a node hands to each of its services. Thread-safe. */
public interface ClusterContext {
    NodeId getNodeId();

    /** Returns the random ID that the cluster drew when it was founded. */
    long getClusterId();

    Rpc getRpc();

    Metadata getMetadata();

    RaftHost getRaftHost();

    Liveness getLiveness();

    EventLog getEventLog();

    MeterRegistry getMeterRegistry();

    TraceLog getTraceLog();

    /** Returns the budget of this node's background work. Its time is {@link System#nanoTime}. */
    BackgroundBudget getBackgroundBudget();

    DiskBudget getDiskBudget();

    /**
     * Returns whether this node leads the metadata group. Controllers act only there. Two nodes can briefly both return
     * true, so controllers write through {@link Metadata#update}.
     */
    boolean isCoordinator();

    /** Stops the process because it cannot continue safely. */
    void reportFatalError(Throwable failure);
}
