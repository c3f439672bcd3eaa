package io.sentinelsync.storage.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

/** Simulates one thread that needs 1 ms for a read and receives two reads in each millisecond. */
class NewestFirstExecutorTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);
    private static final long READ_NANOS = Duration.ofMillis(1).toNanos();
    private static final int STEP_COUNT = 30_000;

    private final Queue<Runnable> threadQueue = new ArrayDeque<>();
    private long nowNanos;
    private int servedCount;
    private int timelyCount;
    private int expiredCount;

    @Test
    void overloadedThreadAnswersBeforeTheTimeoutAndReleasesExpiredReads() {
        simulateOverload(new NewestFirstExecutor(threadQueue::add, TIMEOUT, () -> nowNanos));

        assertThat(timelyCount).isEqualTo(STEP_COUNT);
        assertThat(threadQueue).hasSizeLessThanOrEqualTo((int) TIMEOUT.toMillis() + 1);
        assertThat(servedCount + expiredCount + threadQueue.size()).isEqualTo(2 * STEP_COUNT);
    }

    @Test
    void fifoQueueWastesMostOfItsWork() {
        simulateOverload(threadQueue::add);

        assertThat(servedCount).isEqualTo(STEP_COUNT);
        assertThat(timelyCount).isLessThan(STEP_COUNT / 4);
    }

    private void simulateOverload(Executor executor) {
        for (int step = 1; step <= STEP_COUNT; step++) {
            long arrivalNanos = nowNanos;
            executor.execute(() -> serveRead(arrivalNanos));
            executor.execute(() -> serveRead(arrivalNanos));
            while (servedCount < step) {
                threadQueue.remove().run();
            }
        }
    }

    private void serveRead(long arrivalNanos) {
        if (nowNanos - arrivalNanos > TIMEOUT.toNanos()) {
            expiredCount++;
            return;
        }
        nowNanos += READ_NANOS;
        servedCount++;
        timelyCount += nowNanos - arrivalNanos <= TIMEOUT.toNanos() ? 1 : 0;
    }
}
