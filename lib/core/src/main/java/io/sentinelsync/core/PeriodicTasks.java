package io.sentinelsync.core;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.time.Duration;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Schedules tasks. An executor by itself stops repeating a task that throws, and reports nothing. */
public final class PeriodicTasks {
    private static final RateLimitedLogger ONE_TIME_TASK_LOG = new RateLimitedLogger(PeriodicTasks.class);

    private PeriodicTasks() {}

    /** Repeats {@code task} with {@code delay} between runs, and reports its failures with {@link #guardTask}. */
    @CanIgnoreReturnValue
    public static ScheduledFuture<?> scheduleTask(
            ScheduledExecutorService executor, Runnable task, long initialDelay, long delay, TimeUnit unit) {
        return executor.scheduleWithFixedDelay(guardTask(task), initialDelay, delay, unit);
    }

    /** Like {@link #scheduleTask}, with {@code period} between the starts of runs. */
    @CanIgnoreReturnValue
    public static ScheduledFuture<?> scheduleAtFixedRate(
            ScheduledExecutorService executor, Runnable task, long initialDelay, long period, TimeUnit unit) {
        return executor.scheduleAtFixedRate(guardTask(task), initialDelay, period, unit);
    }

    /**
     * Like {@link #scheduleAtFixedRate}, at multiples of {@code period} on the monotonic clock. All such tasks of a thread
     * then share one wake-up, which costs more than a short task does. Runs that a pause has missed are skipped.
     */
    @CanIgnoreReturnValue
    public static ScheduledFuture<?> scheduleAligned(
            ScheduledExecutorService executor, Runnable task, Duration period) {
        long periodNanos = period.toNanos();
        var lastSlot = new AtomicLong(Long.MIN_VALUE);
        return scheduleAtFixedRate(
                executor,
                () -> {
                    long slot = Math.floorDiv(System.nanoTime(), periodNanos);
                    if (lastSlot.getAndSet(slot) != slot) {
                        task.run();
                    }
                },
                alignDelay(System.nanoTime(), periodNanos, periodNanos),
                periodNanos,
                TimeUnit.NANOSECONDS);
    }

    /** Runs {@code task} once after {@code delay}, and reports its failure with {@link #guardTask}. */
    @CanIgnoreReturnValue
    public static ScheduledFuture<?> scheduleOnce(
            ScheduledExecutorService executor, Runnable task, long delay, TimeUnit unit) {
        return executor.schedule(guardTask(task, ONE_TIME_TASK_LOG), delay, unit);
    }

    /** Shortens {@code delayNanos} by less than {@code slotNanos}, so that it ends at a multiple of {@code slotNanos}. */
    public static long alignDelay(long nowNanos, long delayNanos, long slotNanos) {
        return delayNanos - Math.floorMod(nowNanos + delayNanos, slotNanos);
    }

    /** Logs an exception. An error goes to the thread's uncaught exception handler, which stops a node. */
    private static Runnable guardTask(Runnable task) {
        return guardTask(task, new RateLimitedLogger(PeriodicTasks.class));
    }

    private static Runnable guardTask(Runnable task, RateLimitedLogger logger) {
        return () -> {
            try {
                task.run();
            } catch (RuntimeException e) {
                logger.atError().setCause(e).log("{}: A scheduled task failed.", CoreError.INTERNAL_ERROR);
            } catch (Error e) {
                Thread thread = Thread.currentThread();
                thread.getUncaughtExceptionHandler().uncaughtException(thread, e);
            }
        };
    }
}
