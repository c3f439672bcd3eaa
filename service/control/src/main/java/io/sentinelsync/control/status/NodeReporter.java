package io.sentinelsync.control.status;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.metadata.GroupPlacement;
import io.sentinelsync.cluster.metadata.MetadataPlacement;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.cluster.metadata.StreamPlacement;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.core.Codec;
import io.sentinelsync.core.PeriodicTasks;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.gateway.UserInspection;
import io.sentinelsync.gateway.service.GatewayService;
import io.sentinelsync.raft.RaftHost;
import io.sentinelsync.raft.ReplicatedLog;
import io.sentinelsync.rpc.Rpc;
import io.sentinelsync.rpc.RpcMethod;
import io.sentinelsync.rpc.TrafficClass;
import io.sentinelsync.sentinel.service.SentinelStatus;
import java.io.File;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Serves this node's status RPCs and records its recent load. */
public final class NodeReporter implements AutoCloseable {
    record LoadHistory(List<LoadSample> samples) {}

    static final RpcMethod<Boolean, NodeReport> GET_REPORT = new RpcMethod<>(
            "status.getReport", TrafficClass.CONTROL, RpcMethod.ACKNOWLEDGEMENT, Codec.ofJson(NodeReport.class));

    /** The request is the number of most recent samples. */
    static final RpcMethod<Integer, LoadHistory> GET_LOAD = new RpcMethod<>(
            "status.getLoad", TrafficClass.CONTROL, Codec.ofJson(Integer.class), Codec.ofJson(LoadHistory.class));

    static final RpcMethod<String, UserInspection> INSPECT_USER = new RpcMethod<>(
            "status.inspectUser", TrafficClass.CONTROL, Codec.ofJson(String.class), Codec.ofJson(UserInspection.class));

    private final ClusterClient cluster;
    private final RaftHost raftHost;
    private final @Nullable GatewayService gateway;
    private final SentinelStatus sentinel;
    private final ScheduledFuture<?> timer;
    private final DiskProbe diskProbe;
    private volatile boolean hasCaughtUp;

    public NodeReporter(
            ClusterClient cluster,
            RaftHost raftHost,
            MeterRegistry meters,
            NodeProfile profile,
            @Nullable GatewayService gateway,
            SentinelStatus sentinel) {
        this.cluster = cluster;
        this.raftHost = raftHost;
        this.gateway = gateway;
        this.sentinel = sentinel;
        diskProbe = new DiskProbe(profile.dataDirectory());
        Rpc rpc = cluster.rpc();
        rpc.register(GET_REPORT, unused -> CompletableFuture.supplyAsync(() -> createReport(profile)));
        var load = new LoadRecorder(meters, sentinel::getBumpCount);
        rpc.register(
                GET_LOAD, count -> CompletableFuture.completedFuture(new LoadHistory(load.getLatestSamples(count))));
        rpc.register(
                INSPECT_USER,
                userId -> gateway != null
                        ? gateway.inspectUser(userId)
                        : CompletableFuture.completedFuture(
                                UserInspection.withoutHistory(cluster.nodeId(), List.of(), List.of())));
        meters.gauge(
                "sentinelsync.server.streams",
                cluster.metadata(),
                metadata -> metadata.getView().list(StreamRecord.TABLE).size());
        profile.certificates()
                .forEach(certificate -> Gauge.builder(
                                "sentinelsync.server.certificate.expiry.timestamp",
                                certificate.expiresAt()::getEpochSecond)
                        .description("When a certificate that this node has loaded expires, in Unix time")
                        .baseUnit("seconds")
                        .tag("key", certificate.key())
                        .register(meters));
        long intervalMillis = LoadSample.INTERVAL_SECONDS * 1000L;
        timer = PeriodicTasks.scheduleAtFixedRate(
                rpc.getEventLoops(),
                load::recordSample,
                intervalMillis - System.currentTimeMillis() % intervalMillis,
                intervalMillis,
                TimeUnit.MILLISECONDS);
    }

    /** Returns false until the node's logs have caught up once, so that a rolling restart never stops two members of a group. */
    public boolean isReady() {
        if (!hasCaughtUp && countRecoveringLogs() == 0) {
            hasCaughtUp = true;
        }
        return hasCaughtUp && sentinel.isReady() && (gateway == null || gateway.isReady());
    }

    /** Passes a load balancer's number of ready nodes on to the gateway. */
    public void recordReadyNodeCount(int count, boolean isAuthenticated) {
        if (gateway != null) {
            gateway.recordReadyNodeCount(count, isAuthenticated);
        }
    }

    @Override
    public void close() {
        timer.cancel(false);
        diskProbe.close();
    }

    private NodeReport createReport(NodeProfile profile) {
        File dataDirectory = profile.dataDirectory().toFile();
        return new NodeReport(
                isReady(),
                cluster.metadata().isCoordinator(),
                ManagementFactory.getRuntimeMXBean().getUptime() / 1000,
                ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed(),
                dataDirectory.getUsableSpace(),
                countRecoveringLogs(),
                gateway == null ? null : gateway.getStatistics(),
                sentinel.findSourceProblem().map(NodeReporter::describeFailure).orElse(null),
                dataDirectory.getTotalSpace(),
                profile.minFreeDiskPercent(),
                profile.adminUrl(),
                cluster.metadata().getView().list(NodeRecord.TABLE).stream()
                        .map(NodeRecord::id)
                        .filter(nodeId -> !cluster.liveness().isAlive(nodeId))
                        .toList(),
                profile.certificates(),
                diskProbe.getBlockedSeconds(),
                cluster.liveness().findSlowness().orElse(null),
                sentinel.findLoginFailure().map(NodeReporter::describeFailure).orElse(null));
    }

    private static String describeFailure(ServiceException failure) {
        return failure.getCode() + ": " + failure.getMessage();
    }

    private int countRecoveringLogs() {
        MetadataView metadata = cluster.metadata().getView();
        Map<Long, GroupPlacement> placements = new HashMap<>();
        metadata.get(MetadataPlacement.KEY)
                .ifPresent(placement -> placements.put(MetadataPlacement.GROUP_ID, placement));
        // A lost log never catches up, and can stay until the operator ends its migration.
        metadata.list(StreamPlacement.TABLE).stream()
                .filter(placement -> !placement.logLost())
                .forEach(placement -> placements.put(placement.shardId().value(), placement));
        return (int) placements.entrySet().stream()
                .filter(group -> group.getValue().hasMember(cluster.nodeId()))
                .filter(group -> raftHost.findLog(group.getKey())
                        .filter(ReplicatedLog::isCaughtUp)
                        .isEmpty())
                .count();
    }
}
