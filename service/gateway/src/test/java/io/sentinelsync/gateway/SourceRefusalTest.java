package io.sentinelsync.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sentinelsync.core.ServiceException;
import io.sentinelsync.sentinel.SentinelError;
import java.util.Optional;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class SourceRefusalTest {
    @AutoClose
    private final GatewayFixture gateway = new GatewayFixture();

    @Test
    void failsProbeAndServesNobodyWhileAnotherClusterOwnsTheSource() throws Exception {
        gateway.openStream("ana", "{}").readCheckpoint();

        refuseSource(SentinelError.SOURCE_OWNED);

        gateway.waitForProbeStatus(503);
        await().atMost(GatewayFixture.TIMEOUT)
                .until(() -> gateway.service.getStatistics().connectionCount() == 0);
        assertThat(gateway.sendRequest(gateway.createRequest("/sync/stream", "ana", "{}"))
                        .get()
                        .statusCode())
                .isEqualTo(503);

        gateway.cluster.setRefusal(Optional.empty());
        gateway.waitForProbeStatus(200);
        assertThat(gateway.openStream("ana", "{}").readCheckpoint()).isEmpty();
    }

    @Test
    void failsProbeButServesTheClustersCheckpointWithAMismatchedSource() throws Exception {
        gateway.publishDocument("jobs", "1", "ana", "inspect");

        refuseSource(SentinelError.SOURCE_MISMATCH);

        gateway.waitForProbeStatus(503);
        assertThat(gateway.openStream("ana", "{}").readCheckpoint()).containsKey("jobs/1");
    }

    private void refuseSource(SentinelError code) {
        gateway.cluster.setRefusal(Optional.of(new ServiceException(code, "The node must not use its source.")));
    }
}
