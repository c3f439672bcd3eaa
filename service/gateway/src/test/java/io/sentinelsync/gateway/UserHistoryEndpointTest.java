package io.sentinelsync.gateway;

import static io.sentinelsync.gateway.GatewayFixture.TIMEOUT;
import static io.sentinelsync.gateway.GatewayFixture.createAuthorization;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.awaitility.Awaitility.await;

import io.sentinelsync.gateway.UserInspection.ClosedConnection;
import io.sentinelsync.gateway.UserInspection.Refusal;
import io.sentinelsync.gateway.model.ModelCluster;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class UserHistoryEndpointTest {
    private final GatewayFixture gateway = new GatewayFixture();

    @AfterEach
    void stopGateway() {
        gateway.close();
    }

    @Test
    void attributesRefusalsToUserAndMarksUnverifiedTokens() throws Exception {
        String wrongAudience = createAuthorization("ana", "other", Duration.ofHours(1));
        String valid = createAuthorization("ana");
        for (String authorization : List.of(
                wrongAudience,
                wrongAudience,
                createAuthorization("ana", ModelCluster.AUDIENCE, Duration.ofHours(-1)),
                valid.substring(0, valid.lastIndexOf('.')) + wrongAudience.substring(wrongAudience.lastIndexOf('.')))) {
            gateway.sendRequest(gateway.createRequest("/sync/stream", "ana", "{}")
                            .setHeader("Authorization", authorization))
                    .get();
        }
        gateway.service.drain().get();
        gateway.sendRequest(gateway.createRequest("/sync/stream", "ana", "{}")).get();

        assertThat(gateway.service.inspectUser("ana").get().refusals())
                .extracting(Refusal::code, Refusal::count, Refusal::verified)
                .containsExactly(
                        tuple("TOKEN_AUDIENCE_MISMATCH", 2L, true),
                        tuple("TOKEN_EXPIRED", 1L, true),
                        tuple("TOKEN_SIGNATURE_INVALID", 1L, false),
                        tuple("GATEWAY_UNAVAILABLE", 1L, true));
        assertThat(gateway.service.inspectUser("ben").get().refusals()).isEmpty();
    }

    @Test
    void keepsCheckpointParametersAndUnknownSubscriptionsOfClosedConnection() throws Exception {
        HttpSyncStream stream = gateway.openStream("ana", """
                {"parameters": {"region": "north"}, "streams": {"subscriptions": [{"stream": "misspelled"}]}}""");
        stream.readCheckpoint();
        gateway.service.drain();
        stream.readLine();
        stream.close();

        ClosedConnection closed = await().atMost(TIMEOUT)
                .until(() -> gateway.service.inspectUser("ana").get().closedConnections(), list -> !list.isEmpty())
                .get(0);

        assertThat(closed.cause()).contains("draining");
        assertThat(closed.connection().checkpointId()).isEqualTo(stream.client.getCheckpointId());
        assertThat(closed.connection().request().parameters()).contains("north");
        assertThat(closed.connection().request().unknownSubscriptions()).isEqualTo("misspelled");
    }

    @Test
    void doesNotCountFailedReadinessProbeAsFailedRequest() throws Exception {
        gateway.service.drain().get();

        assertThat(gateway.sendRequest(gateway.createRequest("/probes/readiness", "ana", null))
                        .get()
                        .statusCode())
                .isEqualTo(503);
        assertThat(gateway.registry.find("sentinelsync.gateway.errors").counters())
                .isEmpty();
    }

    @Test
    void countsFailedStorageRead() throws Exception {
        gateway.publishDocument("memberships", "m1", "ana", "crew1");
        gateway.cluster.setFaultProbability(0.5);

        await().atMost(TIMEOUT).pollInterval(Duration.ofMillis(10)).until(() -> {
            gateway.sendRequest(gateway.createRequest("/sync/stream", "user" + System.nanoTime(), "{}"));
            return gateway.registry.find("sentinelsync.gateway.read.failures").counter() != null;
        });
    }
}
