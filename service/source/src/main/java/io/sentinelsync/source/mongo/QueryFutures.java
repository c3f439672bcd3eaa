package io.sentinelsync.source.mongo;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/** Waits for commands that run on other threads, and rethrows their failures. */
final class QueryFutures {
    private QueryFutures() {}

    /** Runs {@code query} on {@code executor}. The result fails if the source has been closed. */
    static <T> CompletableFuture<T> startQuery(Executor executor, Supplier<T> query) {
        try {
            return CompletableFuture.supplyAsync(query, executor);
        } catch (RejectedExecutionException e) {
            return CompletableFuture.failedFuture(DriverErrors.createClosedError(e));
        }
    }

    static <T> T awaitResult(Future<T> future) {
        try {
            return requireNonNull(Uninterruptibles.getUninterruptibly(future));
        } catch (ExecutionException e) {
            throw rethrowCause(e);
        }
    }

    /** Returns nothing if {@code future} is still incomplete after {@code timeout}. */
    static <T> Optional<T> awaitResult(Future<T> future, Duration timeout) {
        try {
            return Optional.ofNullable(Uninterruptibles.getUninterruptibly(future, timeout));
        } catch (TimeoutException e) {
            return Optional.empty();
        } catch (ExecutionException e) {
            throw rethrowCause(e);
        }
    }

    private static IllegalStateException rethrowCause(ExecutionException failure) {
        Throwables.throwIfUnchecked(requireNonNull(failure.getCause()));
        return new IllegalStateException(failure);
    }
}
