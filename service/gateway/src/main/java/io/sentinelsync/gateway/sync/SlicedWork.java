package io.sentinelsync.gateway.sync;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;

/**
 * One kind of work that an event loop does in short slices. The loop polls for I/O and runs its other tasks between the
 * slices, so any amount of this work delays a confirmation by at most one slice.
 */
public abstract class SlicedWork {
    private static final long SLICE_NANOS = MILLISECONDS.toNanos(1);
    /** Ends a slice even if the clock is coarse. */
    private static final int MAX_STEPS_PER_SLICE = 1024;

    private final Executor executor;
    private final Executor yieldingExecutor;
    private final LongSupplier nanoClock;
    private final AtomicBoolean isScheduled = new AtomicBoolean();

    /**
     * @param executor runs the first slice after an idle period
     * @param yieldingExecutor runs the others, on the same thread and after its pending I/O
     */
    protected SlicedWork(Executor executor, Executor yieldingExecutor, LongSupplier nanoClock) {
        this.executor = executor;
        this.yieldingExecutor = yieldingExecutor;
        this.nanoClock = nanoClock;
    }

    protected abstract boolean hasWork();

    /** Does one short item of work. Called only if {@link #hasWork}. */
    protected abstract void runStep();

    /** Must be called after work is added. Any number of calls cost one hand-off to the loop. Thread-safe. */
    protected final void scheduleSlice() {
        scheduleSlice(executor);
    }

    private void scheduleSlice(Executor sliceExecutor) {
        if (!isScheduled.get() && isScheduled.compareAndSet(false, true)) {
            sliceExecutor.execute(this::runSlice);
        }
    }

    private void runSlice() {
        long startedAtNanos = nanoClock.getAsLong();
        try {
            for (int count = 0; count < MAX_STEPS_PER_SLICE && hasWork(); count++) {
                runStep();
                if (nanoClock.getAsLong() - startedAtNanos >= SLICE_NANOS) {
                    break;
                }
            }
        } finally {
            isScheduled.set(false);
            if (hasWork()) {
                scheduleSlice(yieldingExecutor);
            }
        }
    }
}
