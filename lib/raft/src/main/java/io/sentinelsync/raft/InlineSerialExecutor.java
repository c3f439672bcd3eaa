package io.sentinelsync.raft;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Runs tasks one at a time in submission order. A task that cannot block runs on the submitting thread if no other task
 * is running, which saves a thread hand-off per message.
 */
final class InlineSerialExecutor {
    private record Task(Runnable action, boolean mayBlock) {}

    private final Queue<Task> tasks = new ConcurrentLinkedQueue<>();
    private final AtomicInteger taskCount = new AtomicInteger();
    private final Executor pool;
    private final Consumer<Throwable> onFailure;

    InlineSerialExecutor(Executor pool, Consumer<Throwable> onFailure) {
        this.pool = pool;
        this.onFailure = onFailure;
    }

    void execute(boolean mayBlock, Runnable action) {
        tasks.add(new Task(action, mayBlock));
        if (taskCount.getAndIncrement() == 0) {
            drainTasks(false);
        }
    }

    private void drainTasks(boolean onPoolThread) {
        do {
            if (!onPoolThread && tasks.element().mayBlock()) {
                pool.execute(() -> drainTasks(true));
                return;
            }
            try {
                tasks.remove().action().run();
            } catch (RuntimeException | Error e) {
                onFailure.accept(e);
            }
        } while (taskCount.decrementAndGet() > 0);
    }
}
