package io.sentinelsync.gateway.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.EventLoop;
import io.sentinelsync.core.PeriodicTasks;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * The keepalive deadlines of one event loop's sync streams, in an array that the loop scans at each tick. A scheduled task for
 * each stream would slow every other timer of the loop, and each young collection would copy those tasks. Confined to the loop.
 */
final class KeepaliveTimer {
    static final long TICK_NANOS = MILLISECONDS.toNanos(100);

    /** One stream's deadline. */
    final class Entry {
        private final Runnable task;

        /** The index in {@code entries} and {@code deadlineNanos}, or -1 while there is no deadline. */
        private int index = -1;

        Entry(Runnable task) {
            this.task = task;
        }

        /** Runs the task at the last tick before {@code delayNanos} have passed. The task must call this again, or cancel. */
        void schedule(long delayNanos) {
            if (index < 0) {
                index = entries.size();
                entries.add(this);
                if (index == deadlineNanos.length) {
                    deadlineNanos = Arrays.copyOf(deadlineNanos, 2 * index);
                }
                scheduleTick();
            }
            deadlineNanos[index] = nanoClock.getAsLong() + delayNanos;
        }

        void cancel() {
            if (index >= 0) {
                Entry last = entries.get(entries.size() - 1);
                entries.set(index, last);
                deadlineNanos[index] = deadlineNanos[last.index];
                entries.remove(last.index);
                last.index = index;
                index = -1;
            }
        }
    }

    private final EventLoop loop;
    private final LongSupplier nanoClock;
    private final List<Entry> entries = new ArrayList<>();
    private long[] deadlineNanos = new long[16];
    private boolean isTickScheduled;

    KeepaliveTimer(EventLoop loop, LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        this.loop = loop;
    }

    private void scheduleTick() {
        if (!isTickScheduled && !entries.isEmpty()) {
            isTickScheduled = true;
            PeriodicTasks.scheduleOnce(
                    loop,
                    this::runTick,
                    PeriodicTasks.alignDelay(nanoClock.getAsLong(), TICK_NANOS, TICK_NANOS),
                    NANOSECONDS);
        }
    }

    private void runTick() {
        isTickScheduled = false;
        scheduleTick();
        long nextTickNanos = nanoClock.getAsLong() + TICK_NANOS;
        // Scanning backwards visits each entry once, although a task that cancels its entry moves the last one.
        for (int index = entries.size() - 1; index >= 0; index--) {
            if (deadlineNanos[index] - nextTickNanos < 0) {
                entries.get(index).task.run();
            }
        }
    }
}
