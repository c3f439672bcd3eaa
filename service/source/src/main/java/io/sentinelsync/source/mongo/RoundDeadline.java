package io.sentinelsync.source.mongo;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sentinelsync.core.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/**
 * Ends the wait for a read of one round once a later command has overtaken it, as when its collection is locked. While the whole source
 * stalls, the bump would wait too, and giving up would only add further reads and bumps after the stall; see
 * journal/source/rounds.md.
 *
 * <p>Invariant: a deadline decides only the latency, because a round omits the expectations of a read that it has not awaited. Thread-safe.
 */
final class RoundDeadline {
    private final Executor delayedExecutor;
    private final Supplier<CompletableFuture<?>> startProbe;

    @GuardedBy("this")
    private CompletableFuture<?> probe = CompletableFuture.allOf();

    /** {@code delayedExecutor} runs a task after half of the deadline. {@code startProbe} reads a collection that no application locks. */
    RoundDeadline(Executor delayedExecutor, Supplier<CompletableFuture<?>> startProbe) {
        this.delayedExecutor = delayedExecutor;
        this.startProbe = startProbe;
    }

    /** Makes {@code wait} fail unless it completes within half of the deadline, the time of a probe, and the other half. */
    <T> CompletableFuture<T> applyTo(CompletableFuture<T> wait) {
        delayedExecutor.execute(() -> {
            if (!wait.isDone()) {
                Futures.onCompletion(
                        shareProbe(),
                        (reply, failure) ->
                                delayedExecutor.execute(() -> wait.completeExceptionally(new TimeoutException())));
            }
        });
        return wait;
    }

    private synchronized CompletableFuture<?> shareProbe() {
        if (probe.isDone()) {
            probe = startProbe.get();
        }
        return probe;
    }
}
