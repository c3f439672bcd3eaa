package io.sentinelsync.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpResponse;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BucketLimitTest {
    /** Has a hundredth of both the bucket limit and the default request limit. The names differ only at their ends. */
    @ParameterizedTest
    @CsvSource({"x,1000", "x,200", "\\,150", "\u4e16,150"})
    void acceptsReconnectOfClientWithLongBucketNames(String character, int length) throws Exception {
        int maxRequestBytes = GatewayLimits.createDefault().maxRequestBytes() / 100;
        try (var gateway = new GatewayFixture(Map.of("maxRequestBytes", maxRequestBytes), null)) {
            for (int index = 0; index < 100; index++) {
                String crew = character.repeat(length) + index;
                gateway.cluster.getSource().writeDocument("memberships", "m" + index, "ana", crew);
                gateway.cluster.getSource().writeDocument("shifts", "s" + index, crew, "early");
            }
            gateway.cluster.publishCheckpoint();
            HttpSyncStream first = gateway.openStream("ana", "{}");
            assertThat(first.readCheckpoint()).hasSize(100);

            HttpSyncStream second = gateway.openStream("ana", first.client.createRequest());

            assertThat(first.client.receiveLine(second.readRawLine())).isFalse();
            assertThat(first.client.receiveLine(second.readRawLine()))
                    .as("completion without a repeated download")
                    .isTrue();
            assertThat(first.client.getRows()).hasSize(100);
        }
    }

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
