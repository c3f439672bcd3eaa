package io.sentinelsync.simulation;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Throwables;
import io.sentinelsync.core.DaemonThreads;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;

/**
 * Runs blocking production code in an {@link EventLoop}. Each coroutine needs a thread, but exactly one thread runs at a time, and
 * the order of the loop's tasks determines which. So a seed still determines the run.
 *
 * <p>A thread whose coroutine blocks or ends runs the loop's tasks itself. Threads therefore switch only when two coroutines overlap.
 */
final class Coroutines {
    private static final Executor THREADS = Executors.newCachedThreadPool(DaemonThreads.createFactory("coroutine"));

    /** Unwinds a coroutine that is still blocked when the simulation ends. */
    private static final class Cancellation extends Error {
        private static final long serialVersionUID = 1;
    }

    private static final class Coroutine {
        final Semaphore resumption = new Semaphore(0);

        /** Null once the coroutine has a thread. */
        Runnable body;
    }

    /** Its {@code get} and {@code join}, and those of its dependent futures, suspend the calling coroutine. */
    private final class SuspendingFuture<T> extends CompletableFuture<T> {
        @Override
        public <U> CompletableFuture<U> newIncompleteFuture() {
            return new SuspendingFuture<>();
        }

        @Override
        public T get() throws InterruptedException, ExecutionException {
            awaitCompletion(this);
            return super.get();
        }

        @Override
        public T join() {
            awaitCompletion(this);
            return super.join();
        }
    }

    private final Coroutine test = new Coroutine();
    private final Deque<Coroutine> runnable = new ArrayDeque<>();
    private final Set<Coroutine> blocked = new HashSet<>();

    /** Null while a task runs. */
    private Coroutine current = test;

    private BooleanSupplier taskRunner;
    private Throwable failure;
    private boolean isClosed;

    /** Returns the only kind of future on which a coroutine may block. Any other would stop the whole simulation. */
    <T> CompletableFuture<T> createFuture() {
        return new SuspendingFuture<>();
    }

    /** Starts {@code body} before the next task. */
    void startCoroutine(Runnable body) {
        var coroutine = new Coroutine();
        coroutine.body = body;
        runnable.add(coroutine);
    }

    /** Calls {@code newTaskRunner} until it returns false, and throws the first exception of a task or a coroutine. */
    void runTasks(BooleanSupplier newTaskRunner) {
        checkState(test.equals(current), "Only the test may run the event loop.");
        taskRunner = newTaskRunner;
        suspendCurrent();
        Throwable thrown = failure;
        failure = null;
        if (thrown != null) {
            Throwables.throwIfUnchecked(thrown);
        }
    }

    /** Frees the threads of the blocked coroutines. */
    void cancelCoroutines() {
        isClosed = true;
        blocked.forEach(coroutine -> coroutine.resumption.release());
    }

    private void awaitCompletion(CompletableFuture<?> future) {
        if (!future.isDone()) {
            Coroutine waiter = current;
            checkState(waiter != null && !waiter.equals(test), "Only a coroutine may block.");
            future.whenComplete((result, cause) -> runnable.add(waiter));
            blocked.add(waiter);
            suspendCurrent();
            if (isClosed) {
                throw new Cancellation();
            }
            blocked.remove(waiter);
        }
    }

    private void suspendCurrent() {
        Coroutine suspended = current;
        Coroutine next = selectNext();
        if (!next.equals(suspended)) {
            if (next.body == null) {
                next.resumption.release();
            } else {
                THREADS.execute(() -> runBodies(next));
            }
            suspended.resumption.acquireUninterruptibly();
        }
    }

    private void runBodies(Coroutine first) {
        Coroutine next = first;
        while (next.body != null) {
            Runnable body = next.body;
            next.body = null;
            try {
                body.run();
            } catch (Cancellation e) {
                return;
            } catch (RuntimeException | Error e) {
                failure = e;
            }
            next = selectNext();
        }
        next.resumption.release();
    }

    /** Runs tasks until a coroutine or the test can continue, and makes that one current. */
    private Coroutine selectNext() {
        current = null;
        try {
            boolean hasTasks = true;
            while (hasTasks && failure == null && runnable.isEmpty()) {
                hasTasks = taskRunner.getAsBoolean();
            }
        } catch (RuntimeException | Error e) {
            failure = e;
        }
        current = failure != null || runnable.isEmpty() ? test : runnable.remove();
        return current;
    }
}
