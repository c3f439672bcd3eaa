package io.sentinelsync.simulator.changestream;

import io.sentinelsync.simulator.primary.SourceView;
import io.sentinelsync.simulator.replica.PrimaryProtocol;
import io.sentinelsync.simulator.replica.PrimaryProtocol.LogResponse;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Supplies one cursor with batches: from the node's cache or, with one page of read-ahead, from the primary. */
final class BatchReader {
    private final SourceView view;
    private final EventTail tail;
    private final Deque<DecodedBatch> unreadBatches = new ArrayDeque<>();
    private @Nullable CompletableFuture<LogResponse> nextPage;

    BatchReader(SourceView view, EventTail tail) {
        this.view = view;
        this.tail = tail;
    }

    /** Returns the batch of the commit after {@code passedIndex}, which never decreases, or null if there is none yet. */
    @Nullable
    DecodedBatch readBatch(long passedIndex) {
        while (!unreadBatches.isEmpty() && unreadBatches.getFirst().batch().lastIndex() <= passedIndex) {
            unreadBatches.removeFirst();
        }
        if (unreadBatches.isEmpty() && nextPage != null) {
            acceptPage(nextPage, passedIndex);
        }
        if (unreadBatches.isEmpty() && tail.hasReceived(passedIndex + 1)) {
            DecodedBatch cached = tail.findBatch(passedIndex + 1);
            if (cached != null) {
                return cached;
            }
            acceptPage(view.readLog(PrimaryProtocol.READ_EVENTS, passedIndex), passedIndex);
        }
        return unreadBatches.peekFirst();
    }

    private void acceptPage(CompletableFuture<LogResponse> page, long passedIndex) {
        nextPage = null;
        page.join().batches().stream()
                .filter(batch -> batch.lastIndex() > passedIndex)
                .map(DecodedBatch::decodeBatch)
                .forEach(unreadBatches::add);
        if (!unreadBatches.isEmpty()) {
            long lastIndex = unreadBatches.getLast().batch().lastIndex();
            if (tail.hasReceived(lastIndex + 1) && tail.findBatch(lastIndex + 1) == null) {
                nextPage = view.readLog(PrimaryProtocol.READ_EVENTS, lastIndex);
            }
        }
    }
}
