package io.sentinelsync.integration.sdk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.sentinelsync.bench.balancer.LoadBalancer;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.localcluster.LocalCluster;
import io.sentinelsync.localcluster.LocalClusterSettings;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.slf4j.LoggerFactory;

/** Runs the Node SDK behind HAProxy with deploy/haproxy.cfg, and fails the node that it is connected to. */
@Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class LoadBalancerIT {
    /** The logged delays are those of journal/gateway/failover.md. The SDK's default is 5000. */
    private static final int RETRY_DELAY_MILLIS = Integer.getInteger("retryDelayMs", 200);

    /** Longer than the test, so that a single error or close by the server fails it. */
    private static final int ENDLESS_RETRY_DELAY_MILLIS = 3_600_000;

    private static final int CONNECTING_CLIENT_COUNT = 240;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private static Path directory;

    private static LocalCluster cluster;
    private static FieldOpsExample example;
    private static LoadBalancer loadBalancer;

    private final String userId = UUID.randomUUID().toString();

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = LocalCluster.start(
                new LocalClusterSettings(directory).setNodeCount(3).setSourceNodes(1, 1));
        example = new FieldOpsExample(cluster, directory);
        cluster.deployAndWait(FieldOpsExample.readRules());
        loadBalancer = new LoadBalancer(cluster.getDescriptor().nodes());
    }

    @AfterAll
    static void stopCluster() {
        try (var unusedCluster = cluster;
                var unusedExample = example;
                var unusedLoadBalancer = loadBalancer) {
            // Closes whichever have started.
        }
    }

    /** The request is pending at the paused node, and this SDK has no timeout for it. */
    @ParameterizedTest
    @CsvSource({"http,legacy", "web-socket,requests"})
    void confirmsEditWhileItsNodeIsPaused(String connectionMethod, String checkpointMode) throws IOException {
        try (SdkClient syncClient =
                startClient(new SdkClient.Options(connectionMethod, checkpointMode, RETRY_DELAY_MILLIS, 0))) {
            NodeId node = findConnectedNode();
            cluster.pauseNode(node);
            try {
                logDelay("pause", connectionMethod, confirmEdit(syncClient));

                assertThat(syncClient.getWarnings())
                        .isNotEmpty()
                        .noneMatch(warning -> warning.contains("No data received"));
            } finally {
                cluster.resumeNode(node);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"http,requests", "web-socket,legacy"})
    void confirmsEditAfterItsNodeHasCrashed(String connectionMethod, String checkpointMode) throws IOException {
        try (SdkClient syncClient =
                startClient(new SdkClient.Options(connectionMethod, checkpointMode, RETRY_DELAY_MILLIS, 0))) {
            NodeId node = findConnectedNode();
            cluster.killNode(node);

            logDelay("crash", connectionMethod, confirmEdit(syncClient));

            restartNode(node);
        }
    }

    @ParameterizedTest
    @CsvSource({"http,legacy,2500", "web-socket,requests,0"})
    void leavesStoppingNodeWithoutRetryDelay(String connectionMethod, String checkpointMode, int tokenFetchMillis)
            throws IOException {
        try (SdkClient syncClient =
                startClient(new SdkClient.Options(connectionMethod, checkpointMode, ENDLESS_RETRY_DELAY_MILLIS, 0))) {
            syncClient.setTokenFetchDelay(tokenFetchMillis);
            NodeId node = findConnectedNode();

            CompletableFuture<Void> stop = CompletableFuture.runAsync(() -> cluster.stopNode(node));
            long maxMillis = 0;
            while (!stop.isDone()) {
                maxMillis = Math.max(maxMillis, confirmEdit(syncClient));
            }
            stop.join();

            logDelay("stop", connectionMethod, Math.max(maxMillis, confirmEdit(syncClient)));
            assertThat(syncClient.getWarnings()).isEmpty();
            assertThat(syncClient.getUploadErrors()).isSubsetOf(SdkClient.UPLOAD_RACE_ERROR);
            restartNode(node);
        }
    }

    /** When an SDK release no longer fails here, remove the driver's exception and the paragraph in service/gateway/README.md#draining. */
    @Test
    void confirmsEditWhoseUploadEndsDuringReconnect() throws IOException {
        try (SdkClient syncClient =
                startClient(new SdkClient.Options("web-socket", "requests", ENDLESS_RETRY_DELAY_MILLIS, 0))) {
            NodeId node = findConnectedNode();
            syncClient.executeSqlWithUploadRace("UPDATE work_orders SET notes = 'edited'");

            cluster.stopNode(node);
            syncClient.waitForCheckpoint();

            assertThat(syncClient.getUploadErrors()).containsExactly(SdkClient.UPLOAD_RACE_ERROR);
            assertThat(syncClient.getWarnings()).isEmpty();
            assertThat(syncClient.queryValues("SELECT notes FROM work_orders")).containsExactly("edited");
            restartNode(node);
        }
    }

    /** Runs last, because its streams stay open. */
    @Test
    @Order(Integer.MAX_VALUE)
    void servesClientsThatConnectWhileNodeCrashes() {
        cluster.waitUntilServing(Duration.ofMinutes(2));
        HttpClient client = HttpClient.newHttpClient();
        HttpRequest request = HttpRequest.newBuilder(loadBalancer.getUrl().resolve("/sync/stream"))
                .version(HttpClient.Version.HTTP_1_1)
                .POST(HttpRequest.BodyPublishers.ofString("{}"))
                .build();
        cluster.killNode(cluster.getDescriptor().nodes().get(2).id());

        var responses = IntStream.range(0, CONNECTING_CLIENT_COUNT)
                .mapToObj(index -> client.sendAsync(
                        HttpRequest.newBuilder(request, (name, value) -> true)
                                .header("Authorization", "Token " + example.issueToken(userId))
                                .build(),
                        HttpResponse.BodyHandlers.ofInputStream()))
                .toList();

        assertThat(responses)
                .allSatisfy(response ->
                        assertThat(response).succeedsWithin(NodeScript.TIMEOUT).returns(200, HttpResponse::statusCode));
    }

    private SdkClient startClient(SdkClient.Options options) throws IOException {
        cluster.waitUntilServing(Duration.ofMinutes(2));
        SdkClient syncClient = SdkClient.start(
                Files.createTempDirectory(directory, "client"),
                loadBalancer.getUrl().toString(),
                example.issueToken(userId),
                example.getBackendUrl(),
                options);
        syncClient.executeSql("INSERT INTO work_orders (id) VALUES (?)", userId);
        syncClient.waitForCheckpoint();
        return syncClient;
    }

    /** Returns the milliseconds from the edit to its confirmation. */
    private static long confirmEdit(SdkClient syncClient) {
        long startNanos = System.nanoTime();
        String notes = Long.toString(startNanos);
        syncClient.executeSql("UPDATE work_orders SET notes = ?", notes);
        syncClient.waitForCheckpoint();
        assertThat(syncClient.queryValues("SELECT notes FROM work_orders")).containsExactly(notes);
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    }

    private NodeId findConnectedNode() {
        List<JsonNode> nodes = await().until(
                        () -> cluster
                                .getAdmin()
                                .sendRequest("GET", "/admin/clients?user=" + userId, null)
                                .findParents("connections")
                                .stream()
                                .filter(node -> !node.path("connections").isEmpty())
                                .toList(),
                        matches -> matches.size() == 1);
        return new NodeId(nodes.get(0).required("node").asText());
    }

    private static void restartNode(NodeId node) {
        cluster.startNode(node);
        cluster.waitUntilJoined(List.of(node));
    }

    private static void logDelay(String fault, String connectionMethod, long delayMillis) {
        LoggerFactory.getLogger(LoadBalancerIT.class)
                .warn("fault={} connectionMethod={} confirmationMillis={}", fault, connectionMethod, delayMillis);
    }
}
