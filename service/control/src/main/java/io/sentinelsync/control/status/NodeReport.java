package io.sentinelsync.control.status;

import static java.util.Objects.requireNonNullElse;

import io.sentinelsync.cluster.Slowness;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.gateway.GatewayStatistics;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a node reports about itself. A node of feature level 1 omits the fields from {@code sourceRefusal} on.
 *
 * @param recoveringLogCount the node's Raft logs that have not caught up, and so cannot replace a failed member
 * @param gateway null without that role
 * @param sourceRefusal why the node does not use the source, or null
 * @param unreachablePeers the nodes that do not answer this node's heartbeats
 * @param diskBlockedSeconds for how long a test write to the data disk has blocked
 * @param slowness why the node declines leadership, or null
 * @param sourceLoginFailure why the node cannot open a new connection to the source, or null
 */
public record NodeReport(
        boolean ready,
        boolean coordinator,
        long uptimeSeconds,
        long heapBytes,
        long freeDiskBytes,
        int recoveringLogCount,
        @Nullable GatewayStatistics gateway,
        @Nullable String sourceRefusal,
        long totalDiskBytes,
        int minFreeDiskPercent,
        @Nullable String adminUrl,
        List<NodeId> unreachablePeers,
        List<CertificateExpiry> certificates,
        long diskBlockedSeconds,
        @Nullable Slowness slowness,
        @Nullable String sourceLoginFailure) {
    public NodeReport {
        unreachablePeers = requireNonNullElse(unreachablePeers, List.of());
        certificates = requireNonNullElse(certificates, List.of());
    }
}
