package io.sentinelsync.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** Virtual time and the only source of randomness, so that a seed determines a whole run. */
final class EventLoop {
    private record Task(long dueNanos, long sequence, Runnable action) {}

    private static final Instant ORIGIN = Instant.parse("2027-01-01T00:00:00Z");

    final Coroutines coroutines = new Coroutines();

    private final PriorityQueue<Task> tasks =
            new PriorityQueue<>(Comparator.comparingLong(Task::dueNanos).thenComparingLong(Task::sequence));
    private final SplittableRandom random;
    private long nowNanos;
    private long taskCount;

    /** A test lowers this to arrange one interleaving exactly. */
    long maxMessageMillis = Long.MAX_VALUE;

    EventLoop(long seed) {
        random = new SplittableRandom(seed);
        // Like System.nanoTime, the clock has an arbitrary origin.
        nowNanos = random.nextLong(-(1L << 50), 1L << 50);
    }

    long getNanos() {
        return nowNanos;
    }

    Instant getInstant() {
        return ORIGIN.plusNanos(nowNanos);
    }

    RandomGenerator getRandom() {
        return random;
    }

    boolean drawChance(double probability) {
        return random.nextDouble() < probability;
    }

    <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    Duration drawDuration(long maxMillis) {
        return Duration.ofNanos(random.nextLong(MILLISECONDS.toNanos(maxMillis)));
    }

    void scheduleTask(Duration delay, Runnable action) {
        tasks.add(new Task(nowNanos + delay.toNanos(), taskCount++, action));
    }

    /** Runs {@code action} after a delay with a long tail, so messages overtake each other. */
    void sendMessage(Runnable action) {
        scheduleTask(
                drawDuration(Math.min(maxMessageMillis, drawChance(0.9) ? 4 : drawChance(0.9) ? 40 : 400)), action);
    }

    /** Blocks the calling coroutine. */
    void sleep(Duration duration) {
        CompletableFuture<Void> wakeUp = coroutines.createFuture();
        scheduleTask(duration, () -> wakeUp.complete(null));
        wakeUp.join();
    }

    void runFor(Duration duration) {
        var hasElapsed = new AtomicBoolean();
        scheduleTask(duration, () -> hasElapsed.set(true));
        runUntil(hasElapsed::get, duration.plusNanos(1));
    }

    /** Returns whether {@code condition} became true within {@code timeout}. */
    boolean runUntil(BooleanSupplier condition, Duration timeout) {
        long deadlineNanos = nowNanos + timeout.toNanos();
        var isMet = new AtomicBoolean();
        coroutines.runTasks(() -> {
            isMet.set(condition.getAsBoolean());
            if (isMet.get() || tasks.isEmpty() || tasks.element().dueNanos() > deadlineNanos) {
                return false;
            }
            Task task = tasks.remove();
            nowNanos = task.dueNanos();
            task.action().run();
            return true;
        });
        return isMet.get();
    }
}
