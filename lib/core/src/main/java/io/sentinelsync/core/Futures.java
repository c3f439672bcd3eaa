package io.sentinelsync.core;

import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Ends and combines chains of futures. A future keeps an exception to itself, so every chain needs an explicit end. */
public final class Futures {
    private static final RateLimitedLogger LOG = new RateLimitedLogger(Futures.class);

    private Futures() {}

    /** Passes the outcome of {@code future} to {@code callback}, and logs an exception that the callback throws. */
    public static <T> void onCompletion(CompletableFuture<T> future, BiConsumer<? super T, Throwable> callback) {
        onCompletion(future, callback, Runnable::run);
    }

    /** Runs {@code callback} on {@code executor}, unless that has shut down. */
    public static <T> void onCompletion(
            CompletableFuture<T> future, BiConsumer<? super T, Throwable> callback, Executor executor) {
        // Unlike whenComplete, handle does not hide the callback's exception behind the failure of future.
        logFailure(future.handleAsync(
                (value, failure) -> {
                    callback.accept(value, failure);
                    return true;
                },
                executor));
    }

    /** Like {@link #onCompletion}, if a failure of {@code future} needs no reaction from this caller. */
    public static <T> void onSuccess(CompletableFuture<T> future, Consumer<? super T> callback) {
        onSuccess(future, callback, Runnable::run);
    }

    public static <T> void onSuccess(CompletableFuture<T> future, Consumer<? super T> callback, Executor executor) {
        onCompletion(
                future,
                (value, failure) -> {
                    if (failure == null) {
                        callback.accept(value);
                    }
                },
                executor);
    }

    /** Logs the failure of work that is not expected to fail. Cancellation and a stopped executor are not failures. */
    public static void logFailure(CompletableFuture<?> future) {
        ignoreResult(future.exceptionally(failure -> {
            Throwable cause = ServiceException.unwrapFailure(failure);
            if (!(cause instanceof CancellationException || cause instanceof RejectedExecutionException)) {
                LOG.atError().setCause(cause).log("{}: An asynchronous task failed.", CoreError.INTERNAL_ERROR);
            }
            return null;
        }));
    }

    /** States that the outcome of {@code unused} has no consequence, or reaches its owner by another path. */
    public static void ignoreResult(Future<?> unused) {}

    /** Starts {@code task} on {@code executor}, and completes with the outcome of the future that it returns. */
    @SuppressWarnings("FutureReturnValueIgnored") // thenCompose consumes the nested future.
    public static <T> CompletableFuture<T> composeAsync(Supplier<CompletableFuture<T>> task, Executor executor) {
        return CompletableFuture.supplyAsync(task, executor).thenCompose(result -> result);
    }

    /** Returns the results of {@code calls} in their order, once all have ended. Fails if one of them fails. */
    public static <T> CompletableFuture<List<T>> collectAll(Stream<CompletableFuture<T>> calls) {
        List<CompletableFuture<T>> started = calls.toList();
        return CompletableFuture.allOf(started.toArray(CompletableFuture<?>[]::new))
                .thenApply(
                        unused -> started.stream().map(CompletableFuture::join).toList());
    }

    /** Returns the results of the {@code calls} that succeed, once all have ended. Never fails. */
    public static <T> CompletableFuture<List<T>> collectResults(Stream<CompletableFuture<T>> calls) {
        return collectResults(calls, result -> false);
    }

    /** Like {@link #collectResults(Stream)}, but returns the results so far as soon as one {@code isConclusive}. */
    public static <T> CompletableFuture<List<T>> collectResults(
            Stream<CompletableFuture<T>> calls, Predicate<T> isConclusive) {
        var collected = new CompletableFuture<List<T>>();
        List<T> results = new CopyOnWriteArrayList<>();
        CompletableFuture<?>[] recordings = calls.map(call -> call.thenAccept(result -> {
                    results.add(result);
                    if (isConclusive.test(result)) {
                        collected.complete(List.copyOf(results));
                    }
                }))
                .toArray(CompletableFuture<?>[]::new);
        onCompletion(
                CompletableFuture.allOf(recordings), (unused, failure) -> collected.complete(List.copyOf(results)));
        return collected;
    }
}
