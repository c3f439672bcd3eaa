package io.sentinelsync.core;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Shares linearizable reads between callers. A caller never joins the read in progress, which may have started before
 * a write that the caller has observed; it joins the next one. Thread-safe.
 */
public final class CoalescedRead<T> {
    private final Supplier<CompletableFuture<T>> reader;

    @GuardedBy("this")
    private boolean isReading;

    @GuardedBy("this")
    private @Nullable CompletableFuture<T> nextResult;

    /** {@code reader} must not throw, and its result must eventually complete. */
    public CoalescedRead(Supplier<CompletableFuture<T>> reader) {
        this.reader = reader;
    }

    public CompletableFuture<T> readValue() {
        CompletableFuture<T> result;
        synchronized (this) {
            if (nextResult == null) {
                nextResult = new CompletableFuture<>();
            }
            result = nextResult.copy();
            if (isReading) {
                return result;
            }
            isReading = true;
        }
        startNextRead();
        return result;
    }

    private void startNextRead() {
        CompletableFuture<T> result;
        synchronized (this) {
            result = nextResult;
            nextResult = null;
            isReading = result != null;
        }
        if (result != null) {
            Futures.onCompletion(reader.get(), (value, failure) -> {
                startNextRead();
                if (failure == null) {
                    result.complete(value);
                } else {
                    result.completeExceptionally(failure);
                }
            });
        }
    }
}
