package io.sentinelsync.gateway;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpResponse;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DrainTest {
    private final GatewayFixture gateway = new GatewayFixture();
    private HttpSyncStream stream;

    @BeforeEach
    void openStream() throws Exception {
        stream = gateway.openStream("ana", "{}");
        stream.readCheckpoint();
    }

    @AfterEach
    void stopGateway() {
        gateway.close();
    }

    @Test
    void servesClientDuringSlowTokenFetchAndDisconnectsOneThatIgnoresTheNotice() throws Exception {
        CompletableFuture<Void> drained = gateway.service.drain();
        assertDrainingError("/probes/readiness", null);
        readNotice(stream);

        SECONDS.sleep(3);
        gateway.publishDocument("jobs", "1", "ana", "during the fetch");

        assertThat(stream.readCheckpoint()).containsKey("jobs/1");
        drained.get();
        assertThat(gateway.service.getStatistics().connectionCount()).isZero();
        assertDrainingError("/sync/stream", "{}");
    }

    @Test
    void servesStreamThatArrivesDuringTheDrainAndThenAsksItToReconnect() throws Exception {
        gateway.service.drain();
        readNotice(stream);

        HttpSyncStream lateStream = gateway.openStream("ana", "{}");

        lateStream.readCheckpoint();
        readNotice(lateStream);
    }

    @Test
    void completesOnlyAfterAnsweringRequestInProgress() throws Exception {
        var response = gateway.sendRequest(gateway.createRequest("/write-checkpoint2.json", "ana", null));
        await().until(() -> gateway.service.getStatistics().pendingRequestCount() == 1);
        URI url = gateway.createRequest("/", "ana", null).build().uri();
        CompletableFuture<Void> drained;
        try (var idleSocket = new Socket(url.getHost(), url.getPort())) {
            drained = gateway.service.drain();
            stream.close();

            // The last step of the drain closes idle sockets and refuses streams. Only the request can delay it then.
            assertThat(idleSocket.getInputStream().read()).isEqualTo(-1);
        }
        assertDrainingError("/sync/stream", "{}");

        assertThat(drained).isNotDone();
        assertThat(gateway.publishUntilAnswered(response).statusCode()).isEqualTo(200);
        drained.get();
    }

    private static void readNotice(HttpSyncStream source) throws IOException {
        assertThat(source.readLine().required("token_expires_in").intValue()).isEqualTo(1);
    }

    private void assertDrainingError(String path, String body) throws Exception {
        HttpResponse<String> response =
                gateway.sendRequest(gateway.createRequest(path, "ana", body)).get();
        assertThat(response.statusCode()).isEqualTo(503);
        assertThat(response.body()).contains("draining");
    }
}
