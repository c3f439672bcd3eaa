package io.sentinelsync.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class RetryDelayTest {
    /** A fixed delay would allow 200 attempts. A slow machine only lowers the count. */
    @Test
    void slowsRetriesDuringLongOutage() {
        var attemptCount = new AtomicInteger();
        var policy = new RetryPolicy(Duration.ofSeconds(1), Duration.ofMillis(10), Duration.ofSeconds(2));

        CompletableFuture<Void> result = policy.retryCall(
                timeout -> {
                    attemptCount.incrementAndGet();
                    return CompletableFuture.failedFuture(new IllegalStateException("There is no leader."));
                },
                () -> false);

        assertThat(result).failsWithin(Duration.ofMinutes(1));
        assertThat(result).isCompletedExceptionally();
        assertThat(attemptCount).hasValueLessThan(40);
    }
}
