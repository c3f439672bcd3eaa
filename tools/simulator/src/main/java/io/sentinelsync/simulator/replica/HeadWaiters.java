package io.sentinelsync.simulator.replica;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** The long polls that wait for a new {@link LogHead}; at most two per router. Thread-safe. */
final class HeadWaiters {
    private record Waiter(Predicate<LogHead> condition, CompletableFuture<Boolean> future) {}

    private final Set<Waiter> waiters = ConcurrentHashMap.newKeySet();

    /** Completes when a head satisfies {@code condition}, or at the next {@link #releaseAll}. */
    CompletableFuture<Boolean> awaitHead(Supplier<LogHead> currentHead, Predicate<LogHead> condition) {
        var waiter = new Waiter(condition, new CompletableFuture<>());
        waiters.add(waiter);
        if (condition.test(currentHead.get())) {
            releaseWaiter(waiter);
        }
        return waiter.future();
    }

    void publishHead(LogHead head) {
        for (Waiter waiter : waiters) {
            if (waiter.condition().test(head)) {
                releaseWaiter(waiter);
            }
        }
    }

    void releaseAll() {
        waiters.forEach(this::releaseWaiter);
    }

    private void releaseWaiter(Waiter waiter) {
        waiters.remove(waiter);
        waiter.future().complete(true);
    }
}
