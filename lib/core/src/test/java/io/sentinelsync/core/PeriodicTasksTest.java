package io.sentinelsync.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class PeriodicTasksTest {
    @Test
    void alignsDelayToPrecedingSlotAlsoOnNegativeClock() {
        assertThat(PeriodicTasks.alignDelay(1_030, 250, 100)).isEqualTo(170);
        assertThat(PeriodicTasks.alignDelay(1_000, 100, 100)).isEqualTo(100);
        assertThat(PeriodicTasks.alignDelay(-1_030, 100, 100)).isEqualTo(30);
    }

    @Test
    void skipsAlignedRunsThatPauseHasMissed() throws InterruptedException {
        Duration period = Duration.ofMillis(10);
        ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
        var resumedAtNanos = new AtomicLong();
        var runs = new Semaphore(0);
        try {
            executor.execute(() -> {
                PeriodicTasks.scheduleAligned(executor, runs::release, period);
                Uninterruptibles.sleepUninterruptibly(period.multipliedBy(20));
                resumedAtNanos.set(System.nanoTime());
            });
            runs.acquire(5);

            assertThat(System.nanoTime() - resumedAtNanos.get()).isGreaterThan(3 * period.toNanos());
        } finally {
            executor.shutdownNow();
        }
    }

    @Test
    void repeatsTaskAfterExceptionAndReportsError() throws Exception {
        var reported = new CompletableFuture<Throwable>();
        ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor(new ThreadFactoryBuilder()
                .setUncaughtExceptionHandler((thread, failure) -> reported.complete(failure))
                .build());
        var runCount = new AtomicInteger();
        try {
            PeriodicTasks.scheduleTask(
                    executor,
                    () -> {
                        if (runCount.incrementAndGet() == 1) {
                            throw new IllegalStateException("first run");
                        }
                        throw new StackOverflowError();
                    },
                    0,
                    1,
                    TimeUnit.MILLISECONDS);

            assertThat(reported.get(60, TimeUnit.SECONDS)).isInstanceOf(StackOverflowError.class);
        } finally {
            executor.shutdownNow();
        }
    }
}
