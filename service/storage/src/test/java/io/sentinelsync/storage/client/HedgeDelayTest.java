package io.sentinelsync.storage.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Simulates six replicas that serve their queues in order, each of which lags behind the log by up to 120 ms. */
class HedgeDelayTest {
    private static final Duration MIN_DELAY = Duration.ofMillis(250);
    private static final int REPLICA_COUNT = 6;
    private static final int SERVICE_MILLIS = 3;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void drainsOverloadSoonerThanFixedDelayAndThenReturnsToMinimum(long seed) {
        var fixed = new Simulation(seed, false);
        var adaptive = new Simulation(seed, true);

        // The replicas can serve 2,000 reads a second.
        fixed.runReads(5_000, 2_000);
        adaptive.runReads(5_000, 2_000);

        assertThat(fixed.hedgeCount).isGreaterThan(2_500);
        assertThat(adaptive.hedgeCount).isLessThan(250);
        assertThat(adaptive.maxLatencyMillis).isLessThan(fixed.maxLatencyMillis / 2);
        adaptive.runReads(200, 2_000);
        assertThat(adaptive.hedgeDelay.getDelay()).isLessThan(MIN_DELAY.multipliedBy(2));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void answersReadsOfPausedReplicaFromAnotherOneDuringOverload(long seed) {
        var simulation = new Simulation(seed, true);
        simulation.runReads(5_000, 2_000);
        simulation.maxLatencyMillis = 0;

        simulation.idleAtMillis[0] = simulation.nowMillis + 60_000;
        simulation.runReads(1_000, 2_000);

        assertThat(simulation.maxLatencyMillis).isBetween(MIN_DELAY.toMillis(), 1_200L);
    }

    private static final class Simulation {
        private record Task(long dueMillis, Runnable action) {}

        final HedgeDelay hedgeDelay = new HedgeDelay(MIN_DELAY);
        final long[] idleAtMillis = new long[REPLICA_COUNT];
        long nowMillis;
        long maxLatencyMillis;
        int hedgeCount;

        private final Queue<Task> tasks = new PriorityQueue<>(Comparator.comparingLong(Task::dueMillis));
        private final Supplier<Duration> delaySource;
        private final Random random;

        Simulation(long seed, boolean isAdaptive) {
            random = new Random(seed);
            delaySource = isAdaptive ? hedgeDelay::getDelay : () -> MIN_DELAY;
        }

        void runReads(int readCount, int periodMillis) {
            for (int index = 0; index < readCount; index++) {
                tasks.add(new Task(nowMillis + random.nextInt(periodMillis), this::startRead));
            }
            while (!tasks.isEmpty()) {
                Task task = tasks.remove();
                nowMillis = task.dueMillis();
                task.action().run();
            }
        }

        private void startRead() {
            long startMillis = nowMillis;
            int replica = random.nextInt(REPLICA_COUNT);
            var isAnswered = new AtomicBoolean();
            Runnable onAnswer = () -> {
                if (!isAnswered.getAndSet(true)) {
                    maxLatencyMillis = Math.max(maxLatencyMillis, nowMillis - startMillis);
                }
            };
            callReplica(replica, onAnswer);
            tasks.add(new Task(nowMillis + delaySource.get().toMillis(), () -> {
                if (!isAnswered.get()) {
                    hedgeCount++;
                    callReplica((replica + 1) % REPLICA_COUNT, onAnswer);
                }
            }));
        }

        private void callReplica(int replica, Runnable onAnswer) {
            long sentMillis = nowMillis;
            idleAtMillis[replica] = Math.max(idleAtMillis[replica], nowMillis) + SERVICE_MILLIS;
            tasks.add(new Task(idleAtMillis[replica] + random.nextInt(120), () -> {
                hedgeDelay.recordLatency(MILLISECONDS.toNanos(nowMillis - sentMillis));
                onAnswer.run();
            }));
        }
    }
}
