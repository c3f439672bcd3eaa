package io.sentinelsync.storage.replica;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

/** Runs at most one task of a kind at a time. Its methods are confined to the replica's thread. */
final class BackgroundTask {
    private final Executor executor;
    private final Consumer<Throwable> onFailure;
    private CompletableFuture<?> execution = CompletableFuture.completedFuture(true);
    private long startedAtNanos = System.nanoTime();

    BackgroundTask(Executor executor, Consumer<Throwable> onFailure) {
        this.executor = executor;
        this.onFailure = onFailure;
    }

    boolean isIdle() {
        return execution.isDone();
    }

    /** Returns whether it is idle and {@code interval} has passed since its last start or its creation. */
    boolean isDue(Duration interval) {
        return isIdle() && System.nanoTime() - startedAtNanos >= interval.toNanos();
    }

    /** Makes the task first due after a random part of {@code interval}, so that replicas do not run it together. */
    void randomizePhase(Duration interval) {
        startedAtNanos -= ThreadLocalRandom.current().nextLong(interval.toNanos());
    }

    /** Makes the task next due as if it had started now. */
    void restartInterval() {
        startedAtNanos = System.nanoTime();
    }

    void start(Runnable task) {
        restartInterval();
        execution = CompletableFuture.runAsync(task, executor).whenComplete((ignored, failure) -> {
            if (failure != null) {
                onFailure.accept(failure);
            }
        });
    }
}
