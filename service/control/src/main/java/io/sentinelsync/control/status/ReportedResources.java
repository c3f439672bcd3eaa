package io.sentinelsync.control.status;

import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.cluster.metadata.Role;
import io.sentinelsync.control.migration.ClusterResources;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.StreamId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;

/** Derives {@link ClusterResources} from the reports of the live nodes. Thread-safe. */
public final class ReportedResources implements ClusterResources {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

    private final ClusterClient cluster;

    public ReportedResources(ClusterClient cluster) {
        this.cluster = cluster;
    }

    @Override
    public long countConnections(StreamId streamId) {
        return readReports(node -> node.hasRole(Role.GATEWAY)).values().stream()
                .map(NodeReport::gateway)
                .filter(Objects::nonNull)
                .mapToLong(gateway -> gateway.connectionsByStream().getOrDefault(streamId.toString(), 0))
                .sum();
    }

    @Override
    public List<Disk> listDisks() {
        return readReports(node -> node.hasRole(Role.STORAGE) || node.hasRole(Role.REPLICATOR)).entrySet().stream()
                .map(entry -> new Disk(
                        entry.getKey(),
                        entry.getValue().freeDiskBytes(),
                        entry.getValue().totalDiskBytes()))
                .toList();
    }

    private Map<NodeId, NodeReport> readReports(Predicate<NodeRecord> condition) {
        List<NodeRecord> nodes = cluster.metadata().getView().list(NodeRecord.TABLE).stream()
                .filter(condition)
                .toList();
        return cluster.callLiveNodes(nodes, NodeReporter.GET_REPORT, true, CALL_TIMEOUT)
                .join();
    }
}
