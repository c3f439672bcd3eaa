package io.sentinelsync.cluster;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.core.BackgroundBudget;
import io.sentinelsync.core.DiskBudget;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.trace.TraceLog;
import io.sentinelsync.raft.RaftHost;
import io.sentinelsync.rpc.Rpc;
import io.sentinelsync.rpc.RpcSettings;
import java.util.function.Consumer;

/** A node with a real RPC port and no Raft host. It records events and fatal errors in the consumers that it is given. */
public final class FakeClusterContext implements ClusterContext {
    private final NodeId nodeId;
    private final Metadata metadata;
    private final Liveness liveness;
    private final boolean isCoordinator;
    private final Consumer<String> onEventCode;
    private final Consumer<Throwable> onFatalError;
    private final Rpc rpc = Rpc.start(RpcSettings.forLoopback(0));
    private final MeterRegistry meters = new SimpleMeterRegistry();
    private final TraceLog traceLog = new TraceLog();
    private final DiskBudget diskBudget = new DiskBudget();
    private final BackgroundBudget backgroundBudget =
            new BackgroundBudget(Runtime.getRuntime().availableProcessors(), System.nanoTime());

    public FakeClusterContext(
            NodeId nodeId,
            Metadata metadata,
            Liveness liveness,
            boolean isCoordinator,
            Consumer<String> onEventCode,
            Consumer<Throwable> onFatalError) {
        this.nodeId = nodeId;
        this.metadata = metadata;
        this.liveness = liveness;
        this.isCoordinator = isCoordinator;
        this.onEventCode = onEventCode;
        this.onFatalError = onFatalError;
    }

    @Override
    public NodeId getNodeId() {
        return nodeId;
    }

    @Override
    public long getClusterId() {
        return 1;
    }

    @Override
    public Rpc getRpc() {
        return rpc;
    }

    @Override
    public Metadata getMetadata() {
        return metadata;
    }

    @Override
    public RaftHost getRaftHost() {
        throw new UnsupportedOperationException("nodeId=" + nodeId + " has no Raft host");
    }

    @Override
    public Liveness getLiveness() {
        return liveness;
    }

    @Override
    public EventLog getEventLog() {
        return (code, streamId, message) -> onEventCode.accept(code.name());
    }

    @Override
    public BackgroundBudget getBackgroundBudget() {
        return backgroundBudget;
    }

    @Override
    public DiskBudget getDiskBudget() {
        return diskBudget;
    }

    @Override
    public TraceLog getTraceLog() {
        return traceLog;
    }

    @Override
    public MeterRegistry getMeterRegistry() {
        return meters;
    }

    @Override
    public boolean isCoordinator() {
        return isCoordinator;
    }

    @Override
    public void reportFatalError(Throwable failure) {
        onFatalError.accept(failure);
    }
}
