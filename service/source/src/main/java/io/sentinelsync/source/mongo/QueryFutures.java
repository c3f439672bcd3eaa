package io.sentinelsync.source.mongo;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;

/** Waits for commands that run on other threads, and rethrows their failures. */
final class QueryFutures {
    private QueryFutures() {}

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
