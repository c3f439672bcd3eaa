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
 * @param retryDelay the shortest delay after a failed attempt; it grows with the time since the first
 * @param retryWindow the time after the first attempt's start in which further attempts can start
 */
public record RetryPolicy(Duration initialTimeout, Duration retryDelay, Duration retryWindow) {
    /** The delay then adds at most an eighth to the time of an outage. */
    private static final int ELAPSED_TIME_DIVISOR = 8;

    private static final long MAX_GROWN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Passes each attempt's timeout to {@code attempt}. Fails with the last failure after the window, or once {@code isCancelled}. */
    public <R> CompletableFuture<R> retryCall(
            Function<Duration, CompletableFuture<R>> attempt, BooleanSupplier isCancelled) {
        long startNanos = System.nanoTime();
        return attemptCall(attempt, initialTimeout, startNanos, isCancelled);
    }

    private <R> CompletableFuture<R> attemptCall(
            Function<Duration, CompletableFuture<R>> attempt,
            Duration timeout,
            long startNanos,
            BooleanSupplier isCancelled) {
        return attempt.apply(timeout)
                .exceptionallyComposeAsync(
                        failure -> {
                            if (isCancelled.getAsBoolean() || System.nanoTime() - startNanos > retryWindow.toNanos()) {
                                return CompletableFuture.failedFuture(failure);
                            }
                            boolean hasTimedOut = ServiceException.hasCode(failure, RpcError.RPC_TIMEOUT);
                            var backoff =
                                    Backoff.createExponential(initialTimeout, 2, retryWindow.plus(initialTimeout));
                            return attemptCall(
                                    attempt,
                                    hasTimedOut ? backoff.computeNext(timeout) : timeout,
                                    startNanos,
                                    isCancelled);
                        },
                        task -> CompletableFuture.delayedExecutor(
                                        computeDelayNanos(System.nanoTime() - startNanos),
                                        TimeUnit.NANOSECONDS,
                                        Runnable::run)
                                .execute(task));
    }

    /** An election ends within a few short delays. A longer outage can be an overload, to which every gateway's retries would add. */
    private long computeDelayNanos(long elapsedNanos) {
        return Math.max(retryDelay.toNanos(), Math.min(elapsedNanos / ELAPSED_TIME_DIVISOR, MAX_GROWN_DELAY_NANOS));
    }
}
