package io.sentinelsync.raft;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sentinelsync.core.Futures;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Proves leadership by the commit of an entry that is appended after the call. A no-op entry costs every member a sync, so
 * frequent callers on a busy log wait for its next entry with data, whose commit proves the same. Thread-safe.
 * journal/cluster/shared-leadership-proofs.md has the measurements.
 */
final class LeadershipProofs {
    /** A call waits for an entry with data until this long after the previous proof began, so a rare call never waits. */
    static final long NO_OP_INTERVAL_NANOS = Duration.ofMillis(40).toNanos();

    /** A log without data for this long, twice the default checkpoint interval, is unlikely to get some during a wait. */
    static final long IDLE_TIMEOUT_NANOS = Duration.ofMillis(100).toNanos();

    private final Supplier<CompletableFuture<?>> noOpCommitter;
    private final ObjLongConsumer<Runnable> scheduler;
    private final LongSupplier nanoClock;

    /** The result of the calls that wait for an entry. */
    @GuardedBy("this")
    private @Nullable CompletableFuture<Void> waitingProof;

    @GuardedBy("this")
    private long lastProofNanos;

    @GuardedBy("this")
    private long lastDataNanos;

    /** {@code scheduler} runs a task after a delay in nanoseconds. */
    LeadershipProofs(
            Supplier<CompletableFuture<?>> noOpCommitter, ObjLongConsumer<Runnable> scheduler, LongSupplier nanoClock) {
        this.noOpCommitter = noOpCommitter;
        this.scheduler = scheduler;
        this.nanoClock = nanoClock;
        lastProofNanos = nanoClock.getAsLong() - NO_OP_INTERVAL_NANOS;
        lastDataNanos = nanoClock.getAsLong() - IDLE_TIMEOUT_NANOS;
    }

    /** Completes once an entry that is appended after this call has been applied, and fails if that entry fails. */
    CompletableFuture<Void> proveLeadership() {
        var proof = new CompletableFuture<Void>();
        long delayNanos;
        synchronized (this) {
            if (waitingProof != null) {
                return waitingProof.copy();
            }
            waitingProof = proof;
            long nowNanos = nanoClock.getAsLong();
            delayNanos = nowNanos - lastDataNanos < IDLE_TIMEOUT_NANOS
                    ? lastProofNanos + NO_OP_INTERVAL_NANOS - nowNanos
                    : 0;
        }
        if (delayNanos <= 0 || !scheduleNoOp(proof, delayNanos)) {
            commitNoOpIfWaiting(proof);
        }
        return proof.copy();
    }

    /** Runs {@code appender}, which appends an entry with data. The calls that began before it then share its outcome. */
    <T> CompletableFuture<T> appendData(Supplier<CompletableFuture<T>> appender) {
        CompletableFuture<Void> proof;
        synchronized (this) {
            lastDataNanos = nanoClock.getAsLong();
            proof = waitingProof;
            if (proof != null) {
                endWait();
            }
        }
        CompletableFuture<T> result = appender.get();
        if (proof != null) {
            forwardOutcome(result, proof);
        }
        return result;
    }

    /** Returns false if the node is stopping. */
    private boolean scheduleNoOp(CompletableFuture<Void> proof, long delayNanos) {
        try {
            scheduler.accept(() -> commitNoOpIfWaiting(proof), delayNanos);
            return true;
        } catch (RejectedExecutionException e) {
            return false;
        }
    }

    @SuppressWarnings("ReferenceEquality")
    private void commitNoOpIfWaiting(CompletableFuture<Void> proof) {
        synchronized (this) {
            if (proof != waitingProof) {
                return;
            }
            endWait();
        }
        forwardOutcome(noOpCommitter.get(), proof);
    }

    @GuardedBy("this")
    private void endWait() {
        waitingProof = null;
        lastProofNanos = nanoClock.getAsLong();
    }

    private static void forwardOutcome(CompletableFuture<?> commit, CompletableFuture<Void> proof) {
        Futures.onCompletion(commit, (unused, failure) -> {
            if (failure == null) {
                proof.complete(null);
            } else {
                proof.completeExceptionally(failure);
            }
        });
    }
}
