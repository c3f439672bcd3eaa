package io.sentinelsync.gateway.sync;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.primitives.Longs;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;

/**
 * One kind of work that an event loop does in short slices. The loop polls for I/O and runs its other tasks between them, so
 * any amount of this work delays a confirmation by only a slice.
 */
public abstract class SlicedWork {
    private static final long MIN_SLICE_NANOS = MICROSECONDS.toNanos(500);
    private static final long MAX_SLICE_NANOS = MILLISECONDS.toNanos(20);
    /** A slice lasts this fraction of the time that it has waited, so that a flood of I/O cannot starve the work. */
    private static final int WAIT_PER_SLICE = 16;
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
            long scheduledAtNanos = nanoClock.getAsLong();
            sliceExecutor.execute(() -> runSlice(scheduledAtNanos));
        }
    }

    private void runSlice(long scheduledAtNanos) {
        long startedAtNanos = nanoClock.getAsLong();
        long sliceNanos = Longs.constrainToRange(
                (startedAtNanos - scheduledAtNanos) / WAIT_PER_SLICE, MIN_SLICE_NANOS, MAX_SLICE_NANOS);
        try {
            for (int count = 0; count < MAX_STEPS_PER_SLICE && hasWork(); count++) {
                runStep();
                if (nanoClock.getAsLong() - startedAtNanos >= sliceNanos) {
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
