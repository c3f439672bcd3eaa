package io.sentinelsync.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.awaitility.Awaitility.await;

import io.sentinelsync.gateway.model.ModelCluster;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LargeRowTest {
    /** Exceeds what the kernel buffers for one socket. */
    private static final int ROW_BYTES = 12 << 20;

    private final List<Socket> sockets = new ArrayList<>();

    @AfterEach
    void closeSockets() throws Exception {
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    @Test
    void limitsSessionsThatAwaitedOneReadAndStillServesOtherUsers() throws Exception {
        int maxBufferedBytes = 4 * ROW_BYTES;
        try (var gateway = new GatewayFixture(Map.of("maxBufferedBytes", maxBufferedBytes), null)) {
            for (int index = 0; index < 8; index++) {
                openSocket(gateway, "ana");
            }
            await().until(() -> listStates(gateway).stream().allMatch("current"::equals));
            CompletableFuture<Void> replies = gateway.cluster.holdStorageReplies();
            gateway.cluster.setMaxPageOperations(1);
            gateway.cluster.getSource().writeDocument("jobs", "0", "ana", "x".repeat(ROW_BYTES));
            gateway.publishDocument("jobs", "1", "ana", "y".repeat(ROW_BYTES));
            await().atMost(GatewayFixture.TIMEOUT)
                    .until(() -> listStates(gateway).stream().allMatch("reading_storage"::equals));

            replies.complete(null);

            await().atMost(GatewayFixture.TIMEOUT)
                    .until(() -> !listStates(gateway).contains("reading_storage"));
            assertThat(gateway.service.getStatistics().bufferedBytes())
                    .isBetween((long) ROW_BYTES, (long) maxBufferedBytes);
            assertThat(gateway.openStream("ben", "{}").readCheckpoint()).isEmpty();
            HttpSyncStream waitingStream = gateway.openStream("ana", "{}");
            closeSockets();
            assertThat(waitingStream.readCheckpoint().keySet()).containsOnly("jobs/0", "jobs/1");
        }
    }

    @Test
    void leavesTheShareOfLargeRowsToOtherUsersWhileOneUserReadsNothing() throws Exception {
        try (var gateway = new GatewayFixture(Map.of("maxBufferedBytes", 6 * ROW_BYTES), null)) {
            gateway.publishDocument("jobs", "1", "ana", "x".repeat(ROW_BYTES));
            gateway.publishDocument("jobs", "2", "ben", "x".repeat(ROW_BYTES));
            for (int index = 0; index < 4; index++) {
                openSocket(gateway, "ana");
            }
            await().atMost(GatewayFixture.TIMEOUT)
                    .until(() -> listStates(gateway).contains("waiting_for_memory"));

            assertThat(gateway.service.getStatistics().bufferedBytes()).isLessThan(2L * ROW_BYTES);
            assertThat(gateway.openStream("ben", "{}").readCheckpoint().keySet())
                    .containsOnly("jobs/2");
        }
    }

    @Test
    void servesDeviceWhoseUsersShareIsHeldByStalledConnection() throws Exception {
        try (var gateway = new GatewayFixture(Map.of("maxBufferedBytes", 3 << 20), null)) {
            gateway.cluster.setMaxPageOperations(1);
            for (int index = 0; index < 15; index++) {
                gateway.publishDocument("jobs", "id" + index, "ana", "x".repeat(900_000));
            }
            openSocket(gateway, "ana");

            assertThat(gateway.openStream("ana", "{}").readCheckpoint()).hasSize(15);
        }
    }

    @Test
    void closesExpiredStreamWhoseClientReadsNothing() throws Exception {
        try (var gateway = new GatewayFixture()) {
            gateway.publishDocument("jobs", "1", "ana", "x".repeat(ROW_BYTES));
            openSocket(gateway, "ana", Duration.ofSeconds(3));

            await().atMost(Duration.ofSeconds(90))
                    .until(() -> gateway.service.getStatistics().connectionCount() == 0);
        }
    }

    @Test
    void keepsClientThatReadsOneRowSlowlyWhileTheBudgetIsExhausted() throws Exception {
        try (var gateway = new GatewayFixture(Map.of("maxBufferedBytes", 100_000), null)) {
            gateway.publishDocument("jobs", "1", "ana", "x".repeat(ROW_BYTES));
            Socket socket = openSocket(gateway, "ana");

            int stepBytes = ROW_BYTES / 96;
            for (int readBytes = 0; readBytes < ROW_BYTES; readBytes += stepBytes) {
                assertThat(socket.getInputStream().readNBytes(stepBytes).length).isEqualTo(stepBytes);
                MILLISECONDS.sleep(60);
            }
        }
    }

    @Test
    void keepsClientBehindProxyWhileTheBudgetIsExhausted() throws Exception {
        try (var gateway = new GatewayFixture(Map.of("maxBufferedBytes", 100_000), null)) {
            gateway.publishDocument("jobs", "1", "ana", "x".repeat(ROW_BYTES));
            Socket proxySocket = openSocket(gateway, "ana");
            int burstBytes = 2 << 20;
            proxySocket.getInputStream().skipNBytes(burstBytes);

            // The proxy's client needs 32 s to read burstBytes at 64 KiB/s. A disconnection releases the buffered row.
            for (int second = 0; second < 32 && gateway.service.getStatistics().bufferedBytes() > 0; second++) {
                MILLISECONDS.sleep(1000);
            }

            assertThatCode(() -> proxySocket.getInputStream().skipNBytes(ROW_BYTES - burstBytes))
                    .doesNotThrowAnyException();
        }
    }

    @Test
    void freesTheLargeShareOnlyFromClientsThatHoldItAndHaveNoBufferedData() throws Exception {
        try (var gateway = new GatewayFixture(Map.of("maxBufferedBytes", 3 * ROW_BYTES), null)) {
            gateway.cluster.setMaxPageOperations(1);
            for (int index = 0; index < 120; index++) {
                gateway.publishDocument("jobs", "small" + index, "ben", "x".repeat(ROW_BYTES / 120));
            }
            gateway.publishDocument("jobs", "large", "ana", "x".repeat(ROW_BYTES));
            gateway.publishDocument("jobs", "unread", "cho", "x".repeat(ROW_BYTES));
            Socket smallRowSocket = openSocket(gateway, "ben");
            // A proxy accepts megabytes at once, and then nothing until its client has read them.
            Socket proxySocket = openSocket(gateway, "ana");
            int burstBytes = 2 << 20;
            proxySocket.getInputStream().skipNBytes(burstBytes);
            openSocket(gateway, "cho");
            await().atMost(GatewayFixture.TIMEOUT)
                    .until(() -> gateway.service.getStatistics().bufferedBytes() > 2L * ROW_BYTES);

            await().atMost(Duration.ofSeconds(60))
                    .until(() -> gateway.service.getStatistics().bufferedBytes() < 2L * ROW_BYTES);

            assertThat(proxySocket.getInputStream().readNBytes(ROW_BYTES - burstBytes).length)
                    .isEqualTo(ROW_BYTES - burstBytes);
            assertThat(smallRowSocket.getInputStream().readNBytes(ROW_BYTES).length)
                    .isEqualTo(ROW_BYTES);
        }
    }

    @Test
    void completesRowThatTakesLongerThanTheTokenLasts() throws Exception {
        try (var gateway = new GatewayFixture()) {
            gateway.publishDocument("jobs", "1", "ana", "x".repeat(ROW_BYTES));
            Socket socket = openSocket(gateway, "ana", Duration.ofSeconds(3));

            // The row takes 38 s at this rate. After a close, only the kernel's buffers remain to be read.
            int receivedBytes = 0;
            while (receivedBytes < ROW_BYTES && gateway.service.getStatistics().connectionCount() > 0) {
                receivedBytes += socket.getInputStream().readNBytes(32 << 10).length;
                MILLISECONDS.sleep(100);
            }
            receivedBytes += socket.getInputStream().readNBytes(Math.max(0, ROW_BYTES - receivedBytes)).length;

            assertThat(receivedBytes).isGreaterThanOrEqualTo(ROW_BYTES);
        }
    }

    private Socket openSocket(GatewayFixture gateway, String userId) throws Exception {
        return openSocket(gateway, userId, Duration.ofHours(1));
    }

    private Socket openSocket(GatewayFixture gateway, String userId, Duration tokenLifetime) throws Exception {
        var socket = new Socket();
        sockets.add(socket);
        socket.setReceiveBufferSize(64 << 10);
        socket.connect(new InetSocketAddress(
                InetAddress.getLoopbackAddress(), gateway.service.getAddress().port()));
        socket.getOutputStream()
                .write("POST /sync/stream HTTP/1.0\r\nAuthorization: %s\r\n\r\n"
                        .formatted(GatewayFixture.createAuthorization(userId, ModelCluster.AUDIENCE, tokenLifetime))
                        .getBytes(UTF_8));
        assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8)).isEqualTo("HTTP/1.1 200");
        return socket;
    }

    private static List<String> listStates(GatewayFixture gateway) {
        return gateway.service.inspectUser("ana").join().connections().stream()
                .map(UserInspection.Connection::state)
                .toList();
    }
}
