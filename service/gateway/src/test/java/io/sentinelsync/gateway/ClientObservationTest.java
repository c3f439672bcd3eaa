package io.sentinelsync.gateway;

import static com.google.common.base.Preconditions.checkState;
import static io.sentinelsync.gateway.GatewayFixture.TIMEOUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Iterables;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.StreamId;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ClientObservationTest {
    /** Fits into the gateway's socket buffer, but not into that of {@link #openSocket}. */
    private static final int ROW_BYTES = 200_000;

    private final GatewayFixture gateway = new GatewayFixture();
    private Map<StreamId, Long> laggingStreams = Map.of();

    @AfterEach
    void stopGateway() {
        gateway.close();
    }

    @Test
    void advancesIdleClientWithoutCheckpoints() throws Exception {
        gateway.openStream("ana", "{}").readCheckpoint();
        long syncedMillis = System.currentTimeMillis();

        ClientObservation idle = waitForObservation(client -> client.syncedAtMillis() > syncedMillis + 100);

        assertThat(idle.state()).isEqualTo("current");
    }

    @Test
    void countsNoCheckpointBeforeTheLagOfStreamsIsKnown() throws Exception {
        HttpSyncStream stream = gateway.openStream("ana", "{}");
        stream.readCheckpoint();
        stream.close();
        waitForClose();

        assertThat(Iterables.getOnlyElement(observeClients()).syncedAtMillis()).isZero();
    }

    @Test
    void reportsClientThatSyncedBetweenObservationsOnce() throws Exception {
        observeClients();
        HttpSyncStream stream = gateway.openStream("ana", """
                {"client_id": "c", "app_metadata": {"model": "<b>", "build": 7}}""");
        stream.readCheckpoint();
        // The acknowledgement of the checkpoint can be delayed until the close.
        stream.close();
        waitForClose();

        ClientObservation closed = Iterables.getOnlyElement(observeClients());

        assertThat(closed.state()).isEqualTo("offline");
        assertThat(closed.syncedAtMillis()).isGreaterThanOrEqualTo(closed.connectedAtMillis());
        assertThat(closed.appMetadata()).isEqualTo("{\"model\":\"<b>\",\"build\":\"7\"}");
        assertThat(closed.closeCause()).contains("closed the connection");
        assertThat(observeClients()).isEmpty();
        assertThat(gateway.registry
                        .get("sentinelsync.gateway.first.sync")
                        .tag("resumed", "false")
                        .timer()
                        .count())
                .isEqualTo(1);
    }

    @Test
    void doesNotCallClientCurrentWhileItsDataIsInSocketBuffers() throws Exception {
        gateway.publishDocument("jobs", "1", "ana", "x".repeat(ROW_BYTES));
        try (Socket socket = openSocket()) {
            ClientObservation waiting =
                    waitForObservation(client -> client.state().equals("in_transit"));
            assertThat(waiting.syncedAtMillis()).isZero();
            assertThat(inspectState()).isEqualTo("in_transit");

            socket.getInputStream().skipNBytes(ROW_BYTES);

            waitForObservation(client -> client.syncedAtMillis() > 0);
            assertThat(inspectState()).isEqualTo("possibly_in_transit");
        }
    }

    @Test
    void doesNotCountCheckpointOfAbortedDownload() throws Exception {
        observeClients();
        gateway.publishDocument("jobs", "1", "ana", "x".repeat(ROW_BYTES));
        Socket socket = openSocket();
        await().atMost(TIMEOUT)
                .until(() -> gateway.service.getStatistics().checkpointCount() == 1
                        && gateway.service.getStatistics().bufferedBytes() == 0);

        socket.close();
        waitForClose();

        assertThat(Iterables.getOnlyElement(observeClients()).syncedAtMillis()).isZero();
    }

    @Test
    void limitsClientToTimeOfLaggingStream() throws Exception {
        HttpSyncStream first = gateway.openStream("ana", "{}");
        first.readCheckpoint();
        StreamId stream = waitForObservation(client -> client.stream() != null).stream();
        first.close();
        waitForClose();
        laggingStreams = Map.of(stream, 1234L);
        observeClients();

        gateway.openStream("ana", "{}").readCheckpoint();

        assertThat(waitForObservation(client -> client.syncedAtMillis() > 0).syncedAtMillis())
                .isEqualTo(1234);
        laggingStreams = Map.of();
        waitForObservation(client -> client.syncedAtMillis() >= client.connectedAtMillis());
    }

    @Test
    void limitsAppMetadataAndAcceptsEveryType() throws Exception {
        Map<String, String> large = new LinkedHashMap<>();
        for (int index = 0; index < 500; index++) {
            large.put("key" + index, "\u0001".repeat(10) + "x".repeat(1000));
        }
        for (Object metadata : List.of(large, "text", List.of(1), Map.of("nested", Map.of("a", 1)))) {
            gateway.openStream(
                            "ana", Json.encode(Map.of("app_metadata", metadata)).toUtf8())
                    .readCheckpoint();
        }

        assertThat(observeClients())
                .extracting(ClientObservation::appMetadata)
                .hasSize(4)
                .contains("", "{\"nested\":\"...\"}")
                .anyMatch(json -> json.contains("key5"))
                .allMatch(json -> json.length() <= 1024);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsClosedConnectionAfterManyReconnectsOfAnotherUser(boolean changesClientId) throws Exception {
        try (var limited = new GatewayFixture(Map.of("maxBufferedBytes", 100_000), null)) {
            List<String> userIds = new ArrayList<>(Collections.nCopies(40, "ben"));
            userIds.add("cleo");
            for (String userId : userIds) {
                String clientId = changesClientId ? UUID.randomUUID().toString() : "tablet";
                HttpSyncStream stream = limited.openStream(userId, "{\"client_id\": \"%s\"}".formatted(clientId));
                stream.readCheckpoint();
                stream.close();
                await().atMost(TIMEOUT)
                        .pollInterval(Duration.ofMillis(5))
                        .until(() -> limited.service.getStatistics().connectionCount() == 0);
            }

            List<ClientObservation> observations = new ArrayList<>();
            limited.service.observeClients(Map.of(), observations::add);

            assertThat(observations).extracting(ClientObservation::userId).contains("cleo");
        }
    }

    @Test
    void reportsClientThatIsRefusedForItsAudience() throws Exception {
        int status = gateway.sendRequest(gateway.createRequest("/sync/stream", "ana", "{\"client_id\": \"tablet\"}")
                        .setHeader(
                                "Authorization",
                                GatewayFixture.createAuthorization("ana", "other", Duration.ofHours(1))))
                .get()
                .statusCode();
        checkState(status == 401, "status=%s", status);

        assertThat(observeClients()).anyMatch(client -> client.closeCause().contains("TOKEN_AUDIENCE_MISMATCH"));
    }

    @Test
    void truncatesAppMetadataBetweenCodePoints() throws Exception {
        String value = Character.toString(0x1F600).repeat(100);
        gateway.openStream(
                        "ana",
                        Json.encode(Map.of("app_metadata", Map.of("model", value)))
                                .toUtf8())
                .readCheckpoint();

        assertThat(Iterables.getOnlyElement(observeClients()).appMetadata().codePoints())
                .noneMatch(codePoint -> Character.getType(codePoint) == Character.SURROGATE);
    }

    private List<ClientObservation> observeClients() {
        List<ClientObservation> observations = new ArrayList<>();
        gateway.service.observeClients(laggingStreams, observations::add);
        return observations;
    }

    private ClientObservation waitForObservation(Predicate<ClientObservation> condition) {
        return await().atMost(TIMEOUT).until(() -> Iterables.getOnlyElement(observeClients()), condition);
    }

    private void waitForClose() {
        await().atMost(TIMEOUT).until(() -> gateway.service.getStatistics().connectionCount() == 0);
    }

    private String inspectState() {
        return Iterables.getOnlyElement(
                        gateway.service.inspectUser("ana").join().connections())
                .state();
    }

    private Socket openSocket() throws Exception {
        var socket = new Socket();
        socket.setReceiveBufferSize(8 << 10);
        socket.connect(new InetSocketAddress(
                InetAddress.getLoopbackAddress(), gateway.service.getAddress().port()));
        socket.getOutputStream()
                .write("POST /sync/stream HTTP/1.0\r\nAuthorization: %s\r\n\r\n"
                        .formatted(GatewayFixture.createAuthorization("ana"))
                        .getBytes(UTF_8));
        assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8)).isEqualTo("HTTP/1.1 200");
        return socket;
    }
}
