package io.sentinelsync.simulator.changestream;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.sentinelsync.simulator.primary.LogHeadCache;
import io.sentinelsync.simulator.replica.EventBatch;
import io.sentinelsync.simulator.replica.PrimaryProtocol;
import io.sentinelsync.simulator.replica.PrimaryProtocol.LogResponse;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Supplies one cursor with batches: from the node's cache, or from pages of the primary that it prepares in parallel. */
final class BatchReader {
    private static final int READ_AHEAD_PAGE_COUNT = 4;

    private final LogHeadCache view;
    private final EventTail tail;
    private final Deque<DecodedBatch> unreadBatches = new ArrayDeque<>();
    private final EventPipeline pipeline;
    private final Deque<CompletableFuture<List<DecodedBatch>>> nextPages = new ArrayDeque<>();
    private CompletableFuture<List<EventBatch>> lastRead = completedFuture(List.of());

    BatchReader(LogHeadCache view, EventTail tail, EventPipeline pipeline) {
        this.pipeline = pipeline;
        this.view = view;
        this.tail = tail;
    }

    /** Returns the batch of the commit after {@code passedIndex}, which never decreases, or null if there is none yet. */
    @Nullable
    DecodedBatch readBatch(long passedIndex) {
        while (!unreadBatches.isEmpty() && unreadBatches.getFirst().batch().lastIndex() <= passedIndex) {
            unreadBatches.removeFirst();
        }
        while (unreadBatches.isEmpty() && !nextPages.isEmpty()) {
            acceptPage(passedIndex);
        }
        if (unreadBatches.isEmpty() && tail.hasReceived(passedIndex + 1)) {
            DecodedBatch cached = tail.findBatch(passedIndex + 1);
            if (cached != null) {
                unreadBatches.add(cached);
                return cached;
            }
            addPage(readPage(passedIndex));
            acceptPage(passedIndex);
        }
        return unreadBatches.peekFirst();
    }

    private void acceptPage(long passedIndex) {
        List<DecodedBatch> page = nextPages.getFirst().join();
        nextPages.removeFirst();
        if (page.isEmpty()) {
            nextPages.clear();
            return;
        }
        page.stream()
                .filter(decoded -> decoded.batch().lastIndex() > passedIndex)
                .forEach(unreadBatches::add);
        while (nextPages.size() < READ_AHEAD_PAGE_COUNT) {
            addPage(lastRead.thenCompose(this::readNextPage));
        }
    }

    private void addPage(CompletableFuture<List<EventBatch>> read) {
        lastRead = read;
        nextPages.add(read.thenApplyAsync(batches -> batches.stream()
                .map(tail::decodeBatch)
                .map(this::transformEvents)
                .toList()));
    }

    /** Returns an empty page once the cache has the next batch, or will have it. */
    private CompletableFuture<List<EventBatch>> readNextPage(List<EventBatch> previous) {
        if (previous.isEmpty()) {
            return completedFuture(previous);
        }
        long lastIndex = previous.get(previous.size() - 1).lastIndex();
        return tail.hasReceived(lastIndex + 1) && !tail.isCached(lastIndex + 1)
                ? readPage(lastIndex)
                : completedFuture(List.of());
    }

    private CompletableFuture<List<EventBatch>> readPage(long afterIndex) {
        return view.readLog(PrimaryProtocol.READ_EVENTS, afterIndex).thenApply(LogResponse::batches);
    }

    /** Fills each event's cache of stage output. */
    private DecodedBatch transformEvents(DecodedBatch decoded) {
        try {
            decoded.events().forEach(pipeline::transformEvent);
        } catch (RuntimeException e) {
            // The cursor gets the same exception when it reaches the event.
        }
        return decoded;
    }
}
