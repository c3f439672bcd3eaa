package io.sentinelsync.simulator.replica;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.raft.ReplicatedLog;
import io.sentinelsync.simulator.SimulatorError;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Group commit: while an entry is in flight, mutations that arrive within a short interval share the next one. The queue
 * is FIFO, so the service's bumps wait as long as the backend's writes. Thread-safe.
 */
final class MutationBatcher {
    static final int TARGET_ENTRY_BYTES = 128 << 10;
    private static final long MAX_QUEUED_BYTES = 256 << 20;
    static final int MAX_ENTRIES_IN_FLIGHT = 16;

    /** Keeps large commands below the log's own limit, at which it would refuse them. */
    private static final int MAX_BYTES_IN_FLIGHT = ReplicatedLog.MAX_PENDING_BYTES / 4;

    /** Without it, a burst of small entries fills the pipeline, and later mutations wait for a whole round trip. */
    private static final long MIN_ENTRY_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(600);

    private record Pending(Mutation mutation, int byteCount, CompletableFuture<Bytes> reply) {}

    private final Function<List<Mutation>, CompletableFuture<Bytes>> appender;
    private final Executor executor;

    @GuardedBy("this")
    private final Queue<Pending> queue = new ArrayDeque<>();

    @GuardedBy("this")
    private long queuedBytes;

    @GuardedBy("this")
    private int inFlightCount;

    @GuardedBy("this")
    private long inFlightBytes;

    @GuardedBy("this")
    private long lastEntryNanos;

    /** Replies and later appends run on {@code executor}, so that they do not delay the thread that applies the log. */
    MutationBatcher(Function<List<Mutation>, CompletableFuture<Bytes>> appender, Executor executor) {
        this.appender = appender;
        this.executor = executor;
    }

    /** Completes with the BSON reply once {@code mutation} is durable on a majority and applied here. */
    CompletableFuture<Bytes> submitMutation(Mutation mutation) {
        var pending = new Pending(mutation, mutation.estimateBytes(), new CompletableFuture<>());
        synchronized (this) {
            if (queuedBytes > MAX_QUEUED_BYTES) {
                return CompletableFuture.failedFuture(new ServiceException(
                        SimulatorError.SIMULATOR_UNAVAILABLE,
                        "The primary has queuedBytes=%d and rejected the write. Retry later.".formatted(queuedBytes)));
            }
            queue.add(pending);
            queuedBytes += pending.byteCount();
        }
        appendEntries();
        return pending.reply();
    }

    /** Needs no timer: mutations stay queued only while an entry is in flight, whose completion calls this again. */
    private void appendEntries() {
        for (List<Pending> batch = takeBatch(); !batch.isEmpty(); batch = takeBatch()) {
            appendEntry(batch);
        }
    }

    private synchronized List<Pending> takeBatch() {
        long nowNanos = System.nanoTime();
        boolean isDue = inFlightCount == 0
                || queuedBytes >= TARGET_ENTRY_BYTES
                || nowNanos - lastEntryNanos >= MIN_ENTRY_INTERVAL_NANOS;
        if (queue.isEmpty()
                || !isDue
                || inFlightCount == MAX_ENTRIES_IN_FLIGHT
                || inFlightBytes >= MAX_BYTES_IN_FLIGHT) {
            return List.of();
        }
        List<Pending> batch = new ArrayList<>();
        int byteCount = 0;
        while (!queue.isEmpty()
                && (batch.isEmpty() || byteCount + queue.element().byteCount() <= TARGET_ENTRY_BYTES)) {
            byteCount += queue.element().byteCount();
            batch.add(queue.remove());
        }
        queuedBytes -= byteCount;
        inFlightCount++;
        inFlightBytes += byteCount;
        lastEntryNanos = nowNanos;
        return batch;
    }

    private void appendEntry(List<Pending> batch) {
        Futures.onCompletion(
                appender.apply(Lists.transform(batch, Pending::mutation)),
                (result, failure) -> finishEntry(batch, result, failure),
                executor);
    }

    private static int countBytes(List<Pending> batch) {
        return batch.stream().mapToInt(Pending::byteCount).sum();
    }

    private void finishEntry(List<Pending> batch, Bytes result, @Nullable Throwable failure) {
        synchronized (this) {
            inFlightCount--;
            inFlightBytes -= countBytes(batch);
        }
        if (failure == null) {
            Iterator<Bytes> replies =
                    new BinaryReader(result).readList(BinaryReader::readBytes).iterator();
            batch.forEach(pending -> pending.reply().complete(replies.next()));
        } else {
            batch.forEach(pending -> pending.reply().completeExceptionally(failure));
        }
        appendEntries();
    }
}
