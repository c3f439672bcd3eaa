package io.sentinelsync.gateway.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.sentinelsync.core.trace.TraceLog;
import io.sentinelsync.gateway.GatewayError;
import io.sentinelsync.gateway.OverloadException;
import java.util.List;
import org.junit.jupiter.api.Test;

class TransportMetricsTest {
    @Test
    void countsOnlyRetriesAtPerUserLimitAsRepeated() {
        var registry = new SimpleMeterRegistry();
        var metrics = new TransportMetrics(registry, new TraceLog());

        for (String userId : List.of("ana", "ana", "ben", "ana")) {
            metrics.recordUserFailure(
                    userId, GatewayError.LIMIT_EXCEEDED.createException("The user has too many streams."));
            metrics.recordUserFailure(userId, new OverloadException("The node is full."));
            metrics.recordUserFailure(
                    userId, GatewayError.GATEWAY_UNAVAILABLE.createException("The node is draining."));
        }

        assertThat(registry.counter("sentinelsync.gateway.repeated.refusals").count())
                .isEqualTo(2);
    }
}
