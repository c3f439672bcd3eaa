package io.sentinelsync.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sentinelsync.core.Json;
import java.net.InetAddress;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class GatewayLimitsTest {
    @ParameterizedTest
    @ValueSource(strings = {"maxConnections", "maxConnectionsPerUser"})
    void refusesStreamsAboveLimit(String limit) throws Exception {
        try (var gateway = new GatewayFixture(Map.of(limit, 1), null)) {
            HttpSyncStream stream = gateway.openStream("ana", "{}");

            HttpResponse<String> response = gateway.sendRequest(gateway.createRequest("/sync/stream", "ana", "{}"))
                    .get();

            assertThat(response.statusCode()).isEqualTo(429);
            assertThat(response.body()).contains(limit);
            assertThat(stream.readCheckpoint()).isEmpty();
        }
    }

    @Test
    void holdsRefusalAtLimitOfNode() throws Exception {
        try (var gateway = new GatewayFixture(Map.of("maxConnections", 1), null)) {
            gateway.openStream("ben", "{}").readCheckpoint();
            long startNanos = System.nanoTime();

            assertThat(requestStream(gateway, "{}").statusCode()).isEqualTo(429);

            assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofSeconds(10));
        }
    }

    @Test
    void limitsRequestRateOfEachUserSeparately() throws Exception {
        try (var gateway = new GatewayFixture(Map.of("maxRequestsPerUserPerSecond", 1), null)) {
            List<Integer> statuses = new ArrayList<>();
            for (int index = 0; index <= 25; index++) {
                statuses.add(gateway.publishUntilAnswered(gateway.sendRequest(gateway.createRequest(
                                "/sync/checkpoint-request",
                                index < 25 ? "ana" : "ben",
                                "{\"checkpoint_request_id\":1}")))
                        .statusCode());
            }

            assertThat(statuses).startsWith(200).contains(429).endsWith(200);
        }
    }

    @Test
    void appliesRateLimitBeforeParsingLargeBody() throws Exception {
        try (var gateway = new GatewayFixture(Map.of("maxRequestsPerUserPerSecond", 1), null)) {
            assertThat(requestStream(gateway, "x".repeat(100_000)).statusCode()).isEqualTo(400);
            assertThat(requestStream(gateway, "x".repeat(1_000_000)).statusCode())
                    .isEqualTo(429);
        }
    }

    @Test
    void countsLargeRequestAsSeveralConnections() throws Exception {
        try (var gateway = new GatewayFixture(Map.of("maxConnectionsPerUser", 10), null)) {
            String body = Json.encode(Map.of("parameters", Map.of("a", "x".repeat(1_000_000))))
                    .toUtf8();
            assertThat(gateway.openStream("ana", body).readCheckpoint()).isEmpty();

            assertThat(requestStream(gateway, "{}").statusCode()).isEqualTo(429);
        }
    }

    @Test
    void refusesLargeParametersWithManySubscriptions() throws Exception {
        try (var gateway = new GatewayFixture()) {
            String body = Json.encode(Map.of(
                            "parameters",
                            Map.of("a", "x".repeat(10_000)),
                            "streams",
                            Map.of("subscriptions", Collections.nCopies(1000, Map.of("stream", "s")))))
                    .toUtf8();

            assertThat(requestStream(gateway, body).body()).contains("INVALID_REQUEST", "1000 subscriptions");
        }
    }

    @Test
    void refusesCheckpointRequestsAboveLimit() throws Exception {
        try (var gateway = new GatewayFixture(Map.of("maxPendingRequests", 1), null)) {
            var accepted = gateway.sendRequest(gateway.createRequest("/write-checkpoint2.json", "ana", null));
            await().until(() -> gateway.service.getStatistics().pendingRequestCount() == 1);

            assertThat(gateway.sendRequest(gateway.createRequest("/write-checkpoint2.json", "ben", null))
                            .get()
                            .statusCode())
                    .isEqualTo(429);
            gateway.cluster.publishCheckpoint();
            assertThat(accepted.get().statusCode()).isEqualTo(200);
        }
    }

    @Test
    void disconnectsStalledReaderThatExhaustsTheSendBudget() throws Exception {
        try (var gateway = new GatewayFixture(Map.of("maxBufferedBytes", 100_000), null);
                var socket = new Socket(
                        InetAddress.getLoopbackAddress(),
                        gateway.service.getAddress().port())) {
            for (int index = 0; index < 200; index++) {
                gateway.publishDocument("jobs", "id" + index, "ana", "x".repeat(100_000));
            }
            socket.getOutputStream()
                    .write("POST /sync/stream HTTP/1.0\r\nAuthorization: %s\r\n\r\n"
                            .formatted(GatewayFixture.createAuthorization("ana"))
                            .getBytes(UTF_8));
            assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8))
                    .isEqualTo("HTTP/1.1 200");

            await().atMost(GatewayFixture.TIMEOUT)
                    .until(
                            gateway.service::getStatistics,
                            statistics -> statistics.connectionCount() == 0 && statistics.bufferedBytes() == 0);

            assertThat(gateway.openStream("ben", "{}").readCheckpoint()).isEmpty();
        }
    }

    private static HttpResponse<String> requestStream(GatewayFixture gateway, String body) throws Exception {
        return gateway.sendRequest(gateway.createRequest("/sync/stream", "ana", body))
                .get();
    }
}
