package io.sentinelsync.integration.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpServer;
import io.sentinelsync.admin.CertificateAuthority;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.localcluster.TokenIssuer;
import io.sentinelsync.simulator.Fault;
import io.sentinelsync.simulator.RandomValue;
import io.sentinelsync.simulator.SourceBehavior;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Creates each condition, and finds it in the status of every node, in the command, on the page and in Prometheus. */
class HealthIT extends DashboardFixture {
    /** The comment of the cursors with which the spools read the source. */
    private static final String READER_CURSORS = "2";

    private record Expected(String severity, String code, String messagePart, String alert) {}

    private PrometheusServer prometheus;
    private ScheduledExecutorService requestSender;

    @BeforeAll
    void startPrometheus() throws IOException {
        prometheus = new PrometheusServer(directory, cluster.getDescriptor(), READ_ONLY_TOKEN);
    }

    @BeforeEach
    void waitForEndOfAlerts() {
        requestSender = Executors.newSingleThreadScheduledExecutor();
        // These two alerts average over minutes.
        await().atMost(TIMEOUT)
                .ignoreExceptionsInstanceOf(IOException.class)
                .untilAsserted(() -> assertThat(listAlertNames()).isSubsetOf("SlowConfirmations", "TabletsRefused"));
    }

    @AfterEach
    void stopRequests() {
        requestSender.shutdownNow();
    }

    @AfterAll
    void stopPrometheus() {
        Optional.ofNullable(prometheus).ifPresent(PrometheusServer::close);
    }

    @Test
    void reportsThatEveryGatewayIsDrained() throws IOException {
        setLifecycles("drain");
        try {
            checkConditions(
                    "critical", new Expected("critical", "NO_READY_GATEWAY", "No gateway accepts", "NoReadyGateway"));
            checkInspection(USER_ID, "No gateway accepts clients", "GATEWAY_UNAVAILABLE", "draining");
            assertThat(runOnCluster("client inspect --user nobody"))
                    .contains("No gateway accepts clients")
                    .doesNotContain("Check the");
            waitForEvents("NO_READY_GATEWAY");
        } finally {
            setLifecycles("activate");
        }
    }

    @Test
    void reportsSlowConfirmations() {
        simulator.setBehavior(
                SourceBehavior.createDefault().withLatencies(RandomValue.ZERO, RandomValue.createConstant(1500)));
        repeatRequest(200, () -> requestCheckpoint(RULE_SET, "ben"));

        checkConditions("critical", new Expected("critical", "SLOW_CONFIRMATIONS", "p99", "ClientsAffected"));
        waitForAlert("SlowConfirmations");
    }

    @Test
    void reportsRefusedRequestsAndTheirCauseForTheUser() throws IOException {
        String token = new TokenIssuer(cluster.getDescriptor().signingKey())
                .issueToken("cleo", "another-app", Map.of(), TokenIssuer.DEFAULT_LIFETIME);
        HttpRequest request = createRequest(RULE_SET, "cleo", "write-checkpoint2.json")
                .setHeader("Authorization", "Token " + token)
                .version(HttpClient.Version.HTTP_1_1)
                .build();
        HttpClient client = HttpClient.newHttpClient();
        repeatRequest(1000 / 35, () -> client.sendAsync(request, HttpResponse.BodyHandlers.discarding()));

        checkConditions(
                "critical", new Expected("critical", "REQUESTS_FAILING", "TOKEN_AUDIENCE_MISMATCH", "ClientsAffected"));
        checkInspection("cleo", "TOKEN_AUDIENCE_MISMATCH", "aud=[another-app]");
    }

    @Test
    void reportsExpiredCertificateUnreachableJwksAndFullDisk() throws IOException {
        HttpServer jwksServer = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        jwksServer.createContext("/", exchange -> {
            exchange.sendResponseHeaders(503, -1);
            exchange.close();
        });
        jwksServer.start();
        NodeId nodeId = listNodes().get(0);
        Path configFile = cluster.getConfigFile(nodeId);
        String originalConfig = Files.readString(configFile);
        var config = (ObjectNode) Json.MAPPER.readTree(originalConfig);
        Map<String, Path> files = new CertificateAuthority(directory.resolve("tls"))
                .issueCertificate("expired", List.of("127.0.0.1"), Duration.ofHours(-1));
        config.withObject("/gateway/tls")
                .put("certificate", files.get("certificate").toString())
                .put("key", files.get("key").toString());
        config.withArray("/gateway/jwks_urls")
                .add("http://127.0.0.1:%d/keys"
                        .formatted(jwksServer.getAddress().getPort()));
        config.withObject("/admin").put("min_free_disk_percent", 100);
        try {
            restartNode(nodeId, config.toString());

            checkConditions(
                    "critical",
                    new Expected("critical", "CERTIFICATE_EXPIRED", "gateway.tls.certificate", "CertificateExpired"),
                    new Expected("critical", "JWKS_UNAVAILABLE", "host=127.0.0.1", "JwksUnavailable"),
                    new Expected("warning", "DISK_NEARLY_FULL", "% full", "DiskNearlyFull"));
            waitForAlert("CertificateExpiring");
        } finally {
            restartNode(nodeId, originalConfig);
            jwksServer.stop(0);
        }
    }

    @Test
    void separatesReducedRedundancyFromLostQuorum() throws IOException {
        List<NodeId> failingNodes = listNodes().subList(0, 2);
        try {
            cluster.killNode(failingNodes.get(0));
            checkConditions(
                    "warning",
                    new Expected("warning", "NODE_UNREACHABLE", "node-1", "NodeUnreachable"),
                    new Expected("warning", "SPOOL_UNREACHABLE", "node-1", "SpoolUnavailable"),
                    new Expected("warning", "PARTITIONS_UNDER_REPLICATED", "too few", "PartitionsUnderReplicated"));
            waitForEvents("Node node-1 is unreachable");

            cluster.killNode(failingNodes.get(1));
            checkConditions(
                    "critical",
                    new Expected("critical", "NO_QUORUM", "1 of 3 nodes", "NoCoordinator"),
                    new Expected("critical", "STREAM_WITHOUT_LEADER", "lost its quorum", "StreamWithoutLeader"),
                    new Expected("warning", "TOO_FEW_READERS", "of the expected 2", "TooFewReaders"));
            page.waitForText("#conditions", "warningGATEWAY_NOT_READY", "node-3 accepts no clients");
            assertThat(cluster.getAdmin().getStatus().at("/nodes/2/state").asText())
                    .isEqualTo("isolated");
            JsonNode stream = cluster.getAdmin().getActiveStream(RULE_SET);
            assertThat(stream.required("lagMillis").isNull()).isTrue();
            assertThat(runOnCluster("status")).doesNotContain("normal", " 0 ms");
            assertThat(page.readText("#streams [data-label=Lag]")).isEqualTo("–");
            await().atMost(TIMEOUT)
                    .until(() -> Files.readString(cluster.getLogFile(listNodes().get(2)))
                            .contains("NO_QUORUM:"));
        } finally {
            failingNodes.forEach(cluster::killNode);
            startNodes(failingNodes);
        }
        waitForEvents(
                "NO_QUORUM has ended", "STREAM_WITHOUT_LEADER has ended", "NODE_UNREACHABLE has ended for node node-2");
    }

    @Test
    void reportsFailingSpoolsAndThenStallWithLittleTimeLeft() {
        simulator.injectFault(new Fault.BlockStream(List.of(READER_CURSORS), UNTIL_CLEARED));
        checkConditions(
                "warning",
                new Expected("warning", "SPOOL_FAILING", "failing spool", "SpoolUnavailable"),
                new Expected("warning", "TOO_FEW_READERS", "0 of the expected 2", "TooFewReaders"),
                new Expected("warning", "STREAM_BYPASSES_SPOOLS", "has not read the spools", "StreamBypassesSpools"));
        page.waitForText("#spools", "failing");

        simulator.injectFault(new Fault.BlockStream(ALL_STREAMS, UNTIL_CLEARED));
        checkConditions(
                "critical",
                new Expected("critical", "STREAM_STALLED", "is stalled", "StreamStalled"),
                new Expected("warning", "STREAM_POSITION_EXPIRING", "must re-snapshot", "StreamPositionExpiring"));
        waitForEvents("STREAM_STALLED");
    }

    private void checkConditions(String health, Expected... conditions) {
        List<Integer> runningIndexes = IntStream.range(0, listNodes().size())
                .filter(index -> cluster.findProcess(listNodes().get(index)).isPresent())
                .boxed()
                .toList();
        for (Expected expected : conditions) {
            for (int index : runningIndexes) {
                createAdminClient(index).waitForStatus(TIMEOUT, status -> hasCondition(status, health, expected));
            }
            page.waitForText("#conditions", expected.severity() + expected.code(), expected.messagePart());
            await().atMost(TIMEOUT)
                    .untilAsserted(() -> assertThat(prometheus.listActiveAlerts())
                            .anyMatch(
                                    labels -> labels.path("alertname").asText().equals(expected.alert())
                                            && labels.path("code")
                                                    .asText(expected.code())
                                                    .equals(expected.code())));
        }
        page.waitForText("#health", health);
        await().atMost(TIMEOUT).untilAsserted(() -> {
            String output = runOnCluster("status --events 0");
            assertThat(output).contains("Health: " + health);
            for (Expected expected : conditions) {
                assertThat(output)
                        .contains("! %s %s: ".formatted(expected.severity(), expected.code()), expected.messagePart());
            }
        });
    }

    private static boolean hasCondition(JsonNode status, String health, Expected expected) {
        return status.path("health").asText().equals(health)
                && status.path("problems").toString().contains(expected.messagePart())
                && status.path("conditions")
                        .valueStream()
                        .anyMatch(condition -> condition.path("code").asText().equals(expected.code())
                                && condition.path("severity").asText().equals(expected.severity())
                                && condition.path("message").asText().contains(expected.messagePart()));
    }

    private void waitForAlert(String name) {
        await().atMost(TIMEOUT).untilAsserted(() -> assertThat(listAlertNames()).contains(name));
    }

    private List<String> listAlertNames() throws IOException {
        return prometheus.listActiveAlerts().stream()
                .map(labels -> labels.path("alertname").asText())
                .toList();
    }

    private void waitForEvents(String... expectedParts) {
        page.callMethod("check", "#all-events");
        page.waitForText("#events", expectedParts);
    }

    private void repeatRequest(long intervalMillis, Runnable sender) {
        requestSender.scheduleAtFixedRate(sender, 0, intervalMillis, TimeUnit.MILLISECONDS);
    }

    private void setLifecycles(String action) {
        listNodes()
                .forEach(nodeId ->
                        cluster.getAdmin().sendRequest("POST", "/admin/nodes/%s/%s".formatted(nodeId, action), null));
    }

    private void restartNode(NodeId nodeId, String config) throws IOException {
        cluster.stopNode(nodeId);
        Files.writeString(cluster.getConfigFile(nodeId), config);
        startNodes(List.of(nodeId));
    }
}
