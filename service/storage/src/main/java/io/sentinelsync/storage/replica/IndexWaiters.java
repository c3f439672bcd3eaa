package io.sentinelsync.storage.replica;

import io.sentinelsync.core.Futures;
import java.time.Duration;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;

/** Futures that wait for a replica to apply a log index. Thread-safe. */
final class IndexWaiters {
    private static final CompletableFuture<Boolean> REACHED = CompletableFuture.completedFuture(true);

    private final NavigableMap<Long, CompletableFuture<Boolean>> waiters = new ConcurrentSkipListMap<>();
    private volatile long appliedIndex;

    /** Completes with true once {@code index} is applied, or with false after at most {@code timeout}. */
    CompletableFuture<Boolean> awaitIndex(long index, Duration timeout) {
        if (index <= appliedIndex) {
            return REACHED;
        }
        var created = new CompletableFuture<Boolean>();
        CompletableFuture<Boolean> existing = waiters.putIfAbsent(index, created);
        if (existing != null) {
            return existing;
        }
        if (index <= appliedIndex) {
            created.complete(true);
        }
        Futures.logFailure(created.completeOnTimeout(false, timeout.toNanos(), TimeUnit.NANOSECONDS)
                .thenRun(() -> waiters.remove(index, created)));
        return created;
    }

    void setAppliedIndex(long index) {
        appliedIndex = index;
        waiters.headMap(index, true).values().forEach(waiter -> waiter.complete(true));
    }
}
