package io.sentinelsync.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sentinelsync.core.ServiceException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RetryPolicyTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(1);
    private static final RetryPolicy POLICY = new RetryPolicy(TIMEOUT, Duration.ofMillis(1), Duration.ofHours(1));

    private final Queue<RpcError> failures = new ArrayDeque<>(List.of(RpcError.RPC_UNAVAILABLE, RpcError.RPC_TIMEOUT));
    private final List<Duration> timeouts = new ArrayList<>();

    @Test
    void doublesTimeoutOnlyAfterTimeout() {
        assertThat(POLICY.retryCall(this::attemptCall, () -> false).join()).isEqualTo("response");
        assertThat(timeouts).containsExactly(TIMEOUT, TIMEOUT, TIMEOUT.multipliedBy(2));
    }

    @Test
    void returnsLastFailureWhenCancelled() {
        assertFailsAfterOneAttempt(POLICY.retryCall(this::attemptCall, () -> true));
    }

    @Test
    void returnsLastFailureAfterRetryWindow() {
        assertFailsAfterOneAttempt(new RetryPolicy(TIMEOUT, Duration.ofMillis(1), Duration.ZERO)
                .retryCall(this::attemptCall, () -> false));
    }

    private void assertFailsAfterOneAttempt(CompletableFuture<String> result) {
        assertThatThrownBy(result::join)
                .matches(failure -> ServiceException.hasCode(failure, RpcError.RPC_UNAVAILABLE));
        assertThat(timeouts).hasSize(1);
    }

    private CompletableFuture<String> attemptCall(Duration timeout) {
        timeouts.add(timeout);
        return failures.isEmpty()
                ? CompletableFuture.completedFuture("response")
                : CompletableFuture.failedFuture(new ServiceException(failures.remove(), "Injected failure."));
    }
}
