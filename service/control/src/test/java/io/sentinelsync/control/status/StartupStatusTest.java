package io.sentinelsync.control.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.metadata.FakeMetadata;
import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.cluster.metadata.Role;
import io.sentinelsync.control.status.ClusterStatus.NodeView;
import io.sentinelsync.control.status.ClusterStatus.StreamView;
import io.sentinelsync.control.status.Condition.Code;
import io.sentinelsync.control.status.Condition.Severity;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.replicator.StreamStatus;
import io.sentinelsync.rpc.Rpc;
import io.sentinelsync.rpc.RpcSettings;
import io.sentinelsync.storage.StorageStatus;
import io.sentinelsync.stream.StreamState;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The status of nodes that answer heartbeats but send no report, because they have not joined the cluster yet. */
class StartupStatusTest {
    private static final List<NodeId> NODE_IDS = List.of(new NodeId("n0"), new NodeId("n1"), new NodeId("n2"));

    @Test
    void reportsOnlyStoppedNodeAsUnreachableWithoutQuorum() {
        List<NodeView> nodes = describeNodes(2, false);

        assertThat(nodes).map(NodeView::state).containsExactly("isolated", "isolated", "unreachable");
        assertThat(getCriticalMessage(nodes, Code.NO_QUORUM)).contains("2 of 3 nodes", "start or reconnect");
        assertThat(getCriticalMessage(nodes, Code.STREAM_WITHOUT_LEADER)).contains("start its members [n2].");
    }

    @Test
    void doesNotAdviseStartOfRunningNodes() {
        List<NodeView> nodes = describeNodes(3, false);

        assertThat(getCriticalMessage(nodes, Code.NO_QUORUM))
                .contains("3 of 3 nodes")
                .doesNotContain("start");
        assertThat(getCriticalMessage(nodes, Code.STREAM_WITHOUT_LEADER))
                .contains("metadata quorum")
                .doesNotContain("start");
    }

    @Test
    void namesMissingKeysInsteadOfAdvisingActivation() {
        var failure = Map.of("host", "auth_app", "cause", "status=503", "hasValidKeys", false);
        NodeReport report =
                Json.MAPPER.convertValue(Map.of("gateway", Map.of("jwksFailures", List.of(failure))), NodeReport.class);
        var node = new NodeView(
                NODE_IDS.get(0), new Address("localhost", 1), "", List.of(), "starting", FeatureLevel.LATEST, report);

        assertThat(getCriticalMessage(List.of(node), Code.NO_READY_GATEWAY))
                .contains("gateway.jwks_urls")
                .doesNotContain("node activate");
    }

    @Test
    void reportsNoNodeAsIsolatedWithQuorum() {
        assertThat(describeNodes(2, true)).map(NodeView::state).containsOnly("unreachable");
    }

    /** The first {@code runningCount} nodes answer heartbeats. */
    private static List<NodeView> describeNodes(int runningCount, boolean hasQuorum) {
        try (Rpc rpc = Rpc.start(RpcSettings.forLoopback(0))) {
            var cluster = new ClusterClient(
                    NODE_IDS.get(0), rpc, new FakeMetadata(), NODE_IDS.subList(0, runningCount)::contains);
            var collector = new StatusCollector(cluster, null, null, Optional.empty());
            return NODE_IDS.stream()
                    .map(id -> NodeRecord.createActive(id, rpc.getAddress(), "default", Set.of(Role.REPLICATOR)))
                    .map(node -> collector.describeNode(node, null, hasQuorum))
                    .toList();
        }
    }

    private static String getCriticalMessage(List<NodeView> nodes, Code code) {
        var status = new StreamStatus(
                new StreamId(1),
                null,
                StreamState.STALLED,
                "STREAM_UNAVAILABLE",
                "",
                0,
                0,
                "",
                0,
                0,
                0,
                false,
                0,
                null,
                0,
                List.of(),
                new StreamStatus.Counters(0, 0, 0, 0, 0),
                null);
        var stream = new StreamView(
                status,
                NODE_IDS,
                "north",
                1,
                "north",
                List.of("north"),
                null,
                "active",
                100,
                0,
                null,
                null,
                null,
                null,
                null,
                List.of(),
                0,
                null);
        var diagnosis = new Diagnosis(
                Instant.EPOCH,
                false,
                List.of(stream),
                nodes,
                List.of(),
                List.of(),
                new StorageStatus(List.of(), 0, 0),
                List.of(),
                List.of());
        return diagnosis.listConditions().stream()
                .filter(condition -> condition.code() == code && condition.severity() == Severity.CRITICAL)
                .findFirst()
                .orElseThrow()
                .message();
    }
}
