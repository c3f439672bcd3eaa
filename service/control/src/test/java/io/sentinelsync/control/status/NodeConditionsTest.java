package io.sentinelsync.control.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.control.status.ClusterStatus.NodeView;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.NodeId;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeConditionsTest {
    private static final Instant NOW = Instant.parse("2030-01-01T00:00:00Z");
    private static final NodeId NODE = new NodeId("node-1");
    private static final Set<NodeId> REACHABLE_NODES = Set.of(NODE, new NodeId("node-2"));

    /** NODE_UNREACHABLE already reports node-3, which answers nobody. */
    @Test
    void reportsUnreachablePeerOnlyIfItIsRunning() {
        assertThat(listConditions("ready", Map.of("unreachablePeers", List.of("node-3"))))
                .isEmpty();
        assertThat(listConditions("ready", Map.of("unreachablePeers", List.of("node-2", "node-3"))))
                .singleElement()
                .asString()
                .startsWith("WARNING PEER_UNREACHABLE")
                .contains("cannot reach [node-2]");
    }

    @Test
    void reportsDiskWhoseWriteHasBlockedForTenSeconds() {
        assertThat(listConditions("ready", Map.of("diskBlockedSeconds", 9))).isEmpty();
        assertThat(listConditions("ready", Map.of("diskBlockedSeconds", 10)))
                .singleElement()
                .asString()
                .startsWith("WARNING NODE_RECOVERING")
                .contains("data disk", "10 s");
    }

    @ParameterizedTest
    @CsvSource({"true,WARNING", "false,INFO"})
    void reportsSlowNodeAsProblemOnlyUntilItHasRecovered(boolean isCurrent, String expectedSeverity) {
        assertThat(listConditions("ready", Map.of("slowness", Map.of("delayMillis", 30, "isCurrent", isCurrent))))
                .singleElement()
                .asString()
                .startsWith(expectedSeverity + " NODE_SLOW");
    }

    @Test
    void reportsGatewayThatIsNotReadyUnlessOperatorDrainedIt() {
        assertThat(listConditions(NodeView.STARTING, describeGateway(false)))
                .singleElement()
                .asString()
                .startsWith("WARNING GATEWAY_NOT_READY");
        assertThat(listConditions(NodeView.STARTING, describeGateway(true))).isEmpty();
        assertThat(listConditions("draining", describeGateway(false))).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"1,WARNING", "9,WARNING", "10,CRITICAL"})
    void reportsRefusedUsersAsCriticalOnlyIfThereAreMany(int userCount, String expectedSeverity) {
        var refusals = Map.of("userCount", userCount, "exampleUserId", "ana", "exampleCause", "Too many buckets.");

        assertThat(listConditions("ready", Map.of("gateway", Map.of("ready", true, "refusals", refusals))))
                .singleElement()
                .asString()
                .startsWith(expectedSeverity + " USERS_CANNOT_SYNC");
    }

    @ParameterizedTest
    @CsvSource(useHeadersInDisplayName = true, textBlock = """
            key,                     remainingHours, expectedCondition
            gateway.tls.certificate, 335,            WARNING CERTIFICATE_EXPIRING
            gateway.tls.certificate, 1,              WARNING CERTIFICATE_EXPIRING
            gateway.tls.certificate, -1,             CRITICAL CERTIFICATE_EXPIRED
            admin.tls.certificate,   -1,             WARNING CERTIFICATE_EXPIRED
            """)
    void reportsCertificateByRemainingTime(String key, int remainingHours, String expectedCondition) {
        assertThat(listConditions("ready", describeCertificate(key, Duration.ofHours(remainingHours))))
                .singleElement()
                .asString()
                .startsWith(expectedCondition)
                .contains(key);
    }

    @Test
    void ignoresCertificateThatIsValidForFourteenDays() {
        assertThat(listConditions("ready", describeCertificate("gateway.tls.certificate", Duration.ofDays(14))))
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"removing, 1", "draining, 0"})
    void reportsUnfinishedRemoval(String state, int expectedCount) {
        var node = new NodeView(NODE, new Address("localhost", 1), "", List.of(), state, FeatureLevel.LATEST, null);

        assertThat(NodeConditions.listRemovals(List.of(node)))
                .hasSize(expectedCount)
                .allMatch(condition -> condition.code() == Condition.Code.NODE_REMOVING);
    }

    @Test
    void reportsClientsAhead() {
        var clients = Map.of("ruleSet", "north", "connectionCount", 2, "exampleUserId", "ana", "exampleOpId", 7);
        NodeReport report =
                Json.MAPPER.convertValue(Map.of("gateway", Map.of("clientsAhead", List.of(clients))), NodeReport.class);
        var node = new NodeView(NODE, new Address("localhost", 1), "", List.of(), "ready", FeatureLevel.LATEST, report);

        assertThat(NodeConditions.listClientsAhead(List.of(node)))
                .hasSize(1)
                .allMatch(condition -> condition.code() == Condition.Code.CLIENTS_AHEAD
                        && condition.message().contains("\"ana\" with opId=7"));
    }

    @Test
    void reportsFailedLoginUnlessNodeIsAlreadyRefused() {
        assertThat(listConditions("ready", Map.of("sourceLoginFailure", "Wrong password.")))
                .singleElement()
                .asString()
                .startsWith("CRITICAL SOURCE_REFUSED")
                .contains("new connection", "Wrong password.");
        assertThat(listConditions(
                        "ready", Map.of("sourceLoginFailure", "Wrong password.", "sourceRefusal", "Refused.")))
                .singleElement()
                .asString()
                .contains("does not use the source");
    }

    private static Map<String, Object> describeGateway(boolean isReady) {
        return Map.of("gateway", Map.of("ready", isReady));
    }

    private static Map<String, Object> describeCertificate(String key, Duration remainingTime) {
        return Map.of("certificates", List.of(new CertificateExpiry(key, NOW.plus(remainingTime))));
    }

    private static List<String> listConditions(String state, Map<String, Object> reportFields) {
        NodeReport report = Json.MAPPER.convertValue(reportFields, NodeReport.class);
        var node = new NodeView(NODE, new Address("localhost", 1), "", List.of(), state, FeatureLevel.LATEST, report);
        return NodeConditions.listConditions(node, REACHABLE_NODES, NOW).stream()
                .map(condition -> "%s %s %s".formatted(condition.severity(), condition.code(), condition.message()))
                .toList();
    }
}
