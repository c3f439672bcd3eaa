package io.sentinelsync.simulator.replica;

import com.google.common.collect.Lists;
import io.sentinelsync.cluster.raft.ReplicatedLog;
import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.simulator.SimulatorError;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Group commit: mutations that arrive while the pipeline is full share the next entry. Single statements
 * go before bulks, as a real database does not queue one transaction behind a backlog of others. Thread-safe.
 */
final class MutationBatcher {
    static final int TARGET_ENTRY_BYTES = 128 << 10;
    private static final long MAX_QUEUED_BYTES = 256 << 20;

    private static final int MAX_ENTRIES_IN_FLIGHT = 3;

    private record Pending(Mutation mutation, int byteCount, long sequence, CompletableFuture<Bytes> reply) {}

    private final ReplicatedLog log;
    private final AtomicLong lastSequence = new AtomicLong();
    private final Queue<Pending> queue = new PriorityQueue<>(Comparator.comparing(
                    (Pending pending) -> pending.mutation().arguments().size() > 1)
            .thenComparingLong(Pending::sequence));
    private long queuedBytes;
    private int inFlightCount;

    MutationBatcher(ReplicatedLog log) {
        this.log = log;
    }

    /** Completes with the BSON reply once {@code mutation} is durable on a majority and applied here. */
    CompletableFuture<Bytes> submitMutation(Mutation mutation) {
        var pending = new Pending(
                mutation, mutation.estimateBytes(), lastSequence.incrementAndGet(), new CompletableFuture<>());
        synchronized (this) {
            if (queuedBytes > MAX_QUEUED_BYTES) {
                return CompletableFuture.failedFuture(new ServiceException(
                        SimulatorError.SIMULATOR_UNAVAILABLE,
                        "The primary has queuedBytes=%d and rejected the write. Retry later.".formatted(queuedBytes)));
            }
            queue.add(pending);
            queuedBytes += pending.byteCount();
            if (inFlightCount == MAX_ENTRIES_IN_FLIGHT) {
                return pending.reply();
            }
            inFlightCount++;
        }
        appendEntry();
        return pending.reply();
    }

    private void appendEntry() {
        List<Pending> batch = new ArrayList<>();
        int byteCount = 0;
        synchronized (this) {
            while (!queue.isEmpty()
                    && (batch.isEmpty() || byteCount + queue.element().byteCount() <= TARGET_ENTRY_BYTES)) {
                byteCount += queue.element().byteCount();
                batch.add(queue.remove());
            }
            queuedBytes -= byteCount;
            if (batch.isEmpty()) {
                inFlightCount--;
                return;
            }
        }
        Bytes entry =
                SourceStateMachine.encodeEntry(Lists.transform(batch, Pending::mutation), byteCount, Instant.now());
        log.append(entry).whenComplete((result, failure) -> {
            appendEntry();
            if (failure != null) {
                batch.forEach(pending -> pending.reply().completeExceptionally(failure));
                return;
            }
            Iterator<Bytes> replies =
                    new BinaryReader(result).readList(BinaryReader::readBytes).iterator();
            batch.forEach(pending -> pending.reply().complete(replies.next()));
        });
    }
}
