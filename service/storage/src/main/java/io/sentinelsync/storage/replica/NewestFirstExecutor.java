package io.sentinelsync.storage.replica;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * Runs the most recent read first. Under overload a FIFO queue grows until each read has waited as long as its caller's
 * timeout, so all work is wasted and the callers' retries sustain the overload. The most recent read is answered before its
 * caller asks another replica. Thread-safe.
 */
final class NewestFirstExecutor implements Executor {
    private record QueuedTask(Runnable task, long queuedAtNanos) {}

    private final Executor threads;
    private final long maxAgeNanos;
    private final LongSupplier nanoClock;

    @GuardedBy("this")
    private final Deque<QueuedTask> tasks = new ArrayDeque<>();

    /** A task older than {@code maxAge} runs before all others, and must then fail at once to release its resources. */
    NewestFirstExecutor(Executor threads, Duration maxAge, LongSupplier nanoClock) {
        this.threads = threads;
        this.nanoClock = nanoClock;
        maxAgeNanos = maxAge.toNanos();
    }

    /** If {@code threads} refuses the task, it is not queued. */
    @Override
    public synchronized void execute(Runnable task) {
        threads.execute(() -> takeTask().run());
        tasks.addLast(new QueuedTask(task, nanoClock.getAsLong()));
    }

    private synchronized Runnable takeTask() {
        boolean hasExpiredTask = nanoClock.getAsLong() - tasks.getFirst().queuedAtNanos() > maxAgeNanos;
        return (hasExpiredTask ? tasks.removeFirst() : tasks.removeLast()).task();
    }
}
