package io.sentinelsync.simulator.replica;

import io.sentinelsync.core.Futures;
import io.sentinelsync.core.PeriodicTasks;
import io.sentinelsync.simulator.RandomValue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Delays of asynchronous steps. With an epoll event loop as the timer, their resolution is below a millisecond. */
public final class Delays {
    private Delays() {}

    /** Runs {@code action} after {@code delayNanos}, or on this thread if that is not positive. */
    public static <T> CompletableFuture<T> runAfter(
            ScheduledExecutorService timer, long delayNanos, Supplier<CompletableFuture<T>> action) {
        if (delayNanos <= 0) {
            return action.get();
        }
        return Futures.composeAsync(
                action, task -> PeriodicTasks.scheduleOnce(timer, task, delayNanos, TimeUnit.NANOSECONDS));
    }

    public static long sampleNanos(RandomValue millis) {
        return (long) (millis.sample(ThreadLocalRandom.current()) * 1e6);
    }
}
