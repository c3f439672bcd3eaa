package io.sentinelsync.control.verify;

import com.google.common.base.Throwables;
import com.google.common.primitives.Ints;
import io.sentinelsync.core.DaemonThreads;
import io.sentinelsync.core.ServiceException;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** The threads of one verification. They leave half of the node's cores to its clients. */
final class VerificationWorkers implements AutoCloseable {
    static final int THREAD_COUNT = Ints.constrainToRange(Runtime.getRuntime().availableProcessors() / 2, 2, 8);

    interface Task<T> {
        void processItem(T item) throws InterruptedException;
    }

    private final ExecutorService executor =
            Executors.newFixedThreadPool(THREAD_COUNT, DaemonThreads.createFactory("verify-worker-%d"));

    /** Starts {@code task} for each of {@code items}, in their order. */
    <T> List<Future<Boolean>> submitTasks(List<T> items, Task<T> task) {
        return items.stream()
                .map(item -> executor.submit(() -> {
                    task.processItem(item);
                    return true;
                }))
                .toList();
    }

    /** Throws the failure of the first task that has one. */
    static void awaitTasks(List<Future<Boolean>> tasks) throws InterruptedException {
        for (Future<Boolean> task : tasks) {
            try {
                task.get();
            } catch (ExecutionException e) {
                Throwables.throwIfInstanceOf(ServiceException.unwrapFailure(e), Error.class);
                throw ServiceException.from(e);
            }
        }
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }
}
