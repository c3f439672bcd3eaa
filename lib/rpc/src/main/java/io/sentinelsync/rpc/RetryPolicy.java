package io.sentinelsync.rpc;

import io.sentinelsync.core.Backoff;
import io.sentinelsync.core.ServiceException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * Repeats a call to a leader across elections.
 *
 * @param initialTimeout the timeout of the first attempt; it doubles after each RPC_TIMEOUT
 * @param retryDelay the delay after a failed attempt
 * @param retryWindow the time after the first attempt's start in which further attempts can start
 */
public record RetryPolicy(Duration initialTimeout, Duration retryDelay, Duration retryWindow) {
    /** Passes each attempt's timeout to {@code attempt}. Fails with the last failure after the window, or once {@code isCancelled}. */
    public <R> CompletableFuture<R> retryCall(
            Function<Duration, CompletableFuture<R>> attempt, BooleanSupplier isCancelled) {
        long startNanos = System.nanoTime();
        return attemptCall(
                attempt,
                initialTimeout,
                () -> isCancelled.getAsBoolean() || System.nanoTime() - startNanos > retryWindow.toNanos());
    }

    private <R> CompletableFuture<R> attemptCall(
            Function<Duration, CompletableFuture<R>> attempt, Duration timeout, BooleanSupplier isExhausted) {
        return attempt.apply(timeout)
                .exceptionallyComposeAsync(
                        failure -> {
                            if (isExhausted.getAsBoolean()) {
                                return CompletableFuture.failedFuture(failure);
                            }
                            boolean hasTimedOut = ServiceException.hasCode(failure, RpcError.RPC_TIMEOUT);
                            var backoff =
                                    Backoff.createExponential(initialTimeout, 2, retryWindow.plus(initialTimeout));
                            return attemptCall(
                                    attempt, hasTimedOut ? backoff.computeNext(timeout) : timeout, isExhausted);
                        },
                        CompletableFuture.delayedExecutor(retryDelay.toNanos(), TimeUnit.NANOSECONDS, Runnable::run));
    }
}
