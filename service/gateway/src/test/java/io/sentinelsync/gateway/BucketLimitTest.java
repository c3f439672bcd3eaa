package io.sentinelsync.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BucketLimitTest {
    @Test
    void reportsTooManyBucketsFromLookupToClientAndOperator() throws Exception {
        try (var gateway = new GatewayFixture()) {
            gateway.cluster.setMaxPageOperations(20_000);
            for (int index = 0; index < 10_001; index++) {
                gateway.cluster.getSource().writeDocument("memberships", "m" + index, "ana", "crew" + index);
            }
            gateway.cluster.publishCheckpoint();

            HttpResponse<String> response = gateway.sendRequest(gateway.createRequest("/sync/stream", "ana", "{}"))
                    .get();

            assertThat(response.statusCode()).isEqualTo(500);
            assertThat(response.body()).contains("PSYNC_S2305", "Rule 'shifts'");
            assertThat(gateway.service.getStatistics().refusals().exampleUserId())
                    .isEqualTo("ana");
            assertThat(gateway.service
                            .inspectUser("ana")
                            .get()
                            .refusals()
                            .get(0)
                            .message())
                    .contains("Rule 'shifts'");
            assertThat(gateway.service.inspectUser("ben").get().refusals()).isEmpty();
        }
    }
}
