package io.sentinelsync.gateway.sync;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SessionSchedulerTest {
    private final Queue<Runnable> loopTasks = new ArrayDeque<>();
    private long nowNanos;
    private int completedCount;
    private final SessionScheduler scheduler = new SessionScheduler(loopTasks::add, loopTasks::add, () -> nowNanos);

    @BeforeEach
    void queueBackgroundTasks() {
        for (int index = 0; index < 1_000; index++) {
            scheduler.executeInBackground(() -> {
                nowNanos += MICROSECONDS.toNanos(100);
                completedCount++;
            });
        }
    }

    @Test
    void runsIdleTaskAfterAllSlicesOfBackgroundTasks() {
        int[] completedBefore = new int[1];
        scheduler.execute(() -> scheduler.executeWhenIdle(() -> completedBefore[0] = completedCount));
        while (!loopTasks.isEmpty()) {
            loopTasks.remove().run();
        }

        assertThat(completedBefore[0]).isEqualTo(1_000);
    }

    @Test
    void runsForegroundTaskAfterOneSliceOfBackgroundTasks() {
        int[] completedBefore = new int[1];
        scheduler.execute(() -> completedBefore[0] = completedCount);
        while (!loopTasks.isEmpty()) {
            loopTasks.remove().run();
        }

        assertThat(completedBefore[0]).isEqualTo(10);
        assertThat(completedCount).isEqualTo(1_000);
    }
}
