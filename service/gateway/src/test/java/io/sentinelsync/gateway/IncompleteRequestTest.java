package io.sentinelsync.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import io.micrometer.core.instrument.Counter;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.WebSocket;
import java.nio.ByteBuffer;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class IncompleteRequestTest {
    private static final String LARGE_BODY = "{}" + " ".repeat(3 << 20);

    @AutoClose
    private final GatewayFixture gateway =
            new GatewayFixture(Map.of("maxBufferedBytes", 20 << 20, "maxConnections", 4), null);

    @AutoClose
    private final Closer sockets = Closer.create();

    @Test
    void refusesUploadsWithoutTokenBeforeTheirEndAndServesLargeRequest() throws Exception {
        for (int index = 0; index < 25; index++) {
            assertThat(readStatusLine(startUpload("", 200_000))).isEqualTo("HTTP/1.1 401");
        }

        assertThat(gateway.openStream("ana", LARGE_BODY).readCheckpoint()).isEmpty();
    }

    @Test
    void limitsUploadsOfOneUserAndServesLargeRequestOfAnother() throws Exception {
        for (int index = 0; index < 10; index++) {
            startUpload(GatewayFixture.createAuthorization("ben"), 3 << 20);
        }
        await().atMost(GatewayFixture.TIMEOUT).until(() -> countErrors("LIMIT_EXCEEDED") >= 8);

        assertThat(gateway.openStream("ana", LARGE_BODY).readCheckpoint()).isEmpty();

        sockets.close();
        await().atMost(GatewayFixture.TIMEOUT)
                .until(() -> gateway.sendRequest(gateway.createRequest("/sync/stream", "ben", "[" + LARGE_BODY))
                                .get()
                                .statusCode()
                        == 400);
    }

    @Test
    void closesOldestSmallUploadAtTheirTotalLimit() throws Exception {
        Socket oldest = startUpload("", 40_000);
        for (int index = 0; index < 400; index++) {
            startUpload("", 40_000);
        }

        assertThat(oldest.getInputStream().read()).isEqualTo(-1);
        assertThat(gateway.openStream("ana", LARGE_BODY).readCheckpoint()).isEmpty();
    }

    @Test
    void servesNewAndOpenStreamsWhileIdleSocketsExceedLimit() throws Exception {
        HttpSyncStream stream = gateway.openStream("ana", "{}");
        stream.readCheckpoint();
        for (int index = 0; index < 1_100; index++) {
            connectSocket();
        }

        assertThat(gateway.openStream("ben", "{}").readCheckpoint()).isEmpty();
        gateway.publishDocument("jobs", "1", "ana", "inspect");
        assertThat(stream.readCheckpoint()).containsEntry("jobs/1", "inspect");
    }

    @Test
    void countsWebSocketFragmentsBetweenPingsBeforeSetup() throws Exception {
        WebSocket socket = gateway.httpClient
                .newWebSocketBuilder()
                .buildAsync(
                        URI.create("ws://%s/sync/stream".formatted(gateway.service.getAddress())),
                        new WebSocket.Listener() {})
                .get();

        for (int index = 0; index < 100; index++) {
            socket.sendBinary(ByteBuffer.allocate(10_000), false)
                    .thenCompose(sent -> socket.sendPing(ByteBuffer.allocate(0)))
                    .exceptionally(closed -> socket)
                    .get();
        }

        await().atMost(GatewayFixture.TIMEOUT).until(() -> countErrors("REQUEST_TOO_LARGE") == 1);
    }

    private double countErrors(String code) {
        return gateway.registry.find("sentinelsync.gateway.errors").tag("code", code).counters().stream()
                .mapToDouble(Counter::count)
                .sum();
    }

    private Socket connectSocket() throws IOException {
        return sockets.register(new Socket(
                InetAddress.getLoopbackAddress(), gateway.service.getAddress().port()));
    }

    private Socket startUpload(String authorization, int sentBytes) throws IOException {
        Socket socket = connectSocket();
        socket.getOutputStream()
                .write("POST /sync/stream HTTP/1.1\r\nAuthorization: %s\r\nContent-Length: 4000000\r\n\r\n%s"
                        .formatted(authorization, " ".repeat(sentBytes))
                        .getBytes(UTF_8));
        return socket;
    }

    private static String readStatusLine(Socket socket) throws IOException {
        return new String(socket.getInputStream().readNBytes(12), UTF_8);
    }
}
