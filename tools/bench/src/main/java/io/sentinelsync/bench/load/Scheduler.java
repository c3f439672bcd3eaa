package io.sentinelsync.bench.load;

import io.sentinelsync.bench.EpochClock;
import io.sentinelsync.bench.measure.Measurements;
import io.sentinelsync.bench.measure.Series;
import io.sentinelsync.bench.measure.SeriesNames;
import java.util.Comparator;
import java.util.Queue;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks at the workload's times on one thread, and measures how late they start. Tasks can be scheduled, from any
 * thread, before the time of second 0 is known.
 */
public final class Scheduler {
    private record Task(double second, long sequence, Runnable action) {}

    private final Measurements measurements;
    private final AtomicLong nextSequence = new AtomicLong();
    private final Queue<Task> tasks = new PriorityBlockingQueue<>(
            16, Comparator.comparingDouble(Task::second).thenComparingLong(Task::sequence));
    private volatile @Nullable Thread thread;

    public Scheduler(Measurements measurements) {
        this.measurements = measurements;
    }

    void scheduleTask(double second, Runnable action) {
        tasks.add(new Task(second, nextSequence.getAndIncrement(), action));
        if (!Thread.currentThread().equals(thread)) {
            LockSupport.unpark(thread);
        }
    }

    void scheduleNow(Runnable action) {
        scheduleTask(EpochClock.toSeconds(EpochClock.getMicros() - measurements.getOriginMicros()), action);
    }

    long toMicros(double second) {
        return measurements.getOriginMicros() + EpochClock.toMicros(second);
    }

    /** Runs tasks on the calling thread, and returns after {@code endSecond} once no earlier task remains. */
    public void runUntil(double endSecond) throws InterruptedException {
        thread = Thread.currentThread();
        Series delays = measurements.getSeries(SeriesNames.SCHEDULING_DELAY_MS);
        while (!Thread.interrupted()) {
            Task next = tasks.peek();
            double nextSecond = next == null ? Double.POSITIVE_INFINITY : next.second();
            long delayMicros = EpochClock.getMicros() - toMicros(Math.min(nextSecond, endSecond));
            if (delayMicros < 0) {
                LockSupport.parkNanos(-delayMicros * 1000);
            } else if (nextSecond > endSecond) {
                return;
            } else {
                tasks.remove().action().run();
                delays.recordValue((int) Math.floor(nextSecond), delayMicros / 1e3, 1);
            }
        }
        throw new InterruptedException();
    }
}
