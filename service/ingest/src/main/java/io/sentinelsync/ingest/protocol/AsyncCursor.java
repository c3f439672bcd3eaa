package io.sentinelsync.ingest.protocol;

import io.sentinelsync.source.ChangeCursor;
import io.sentinelsync.source.ChangeEvent;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A {@link ChangeCursor} whose fetches return futures. One fetch is in progress at a time. */
public interface AsyncCursor extends AutoCloseable {
    /**
     * For {@code hasAdvanced}, see {@link ChangeCursor#hasAdvanced}.
     *
     * @param withheldBytes if it is not 0, the size of the next event, which is oversized. The cursor does not read it before the next
     *     fetch, so the caller can reserve memory first. Only a cursor on the spools knows that size
     */
    record Batch(List<ChangeEvent> events, boolean hasAdvanced, int withheldBytes) {
        static final Batch EMPTY = new Batch(List.of(), false);

        public Batch(List<ChangeEvent> events, boolean hasAdvanced) {
            this(events, hasAdvanced, 0);
        }
    }

    /** Returns whether an event of {@code eventBytes} exceeds the memory of a stream shard that fetches {@code targetBytes}. */
    static boolean isOversized(long eventBytes, long targetBytes) {
        return eventBytes > Math.max(targetBytes, SpoolMethods.LARGE_EVENT_BYTES);
    }

    /** Completes with the next events, or with none after a short wait. After a failure, the caller closes the cursor. */
    CompletableFuture<Batch> fetchBatch(long targetBytes);

    /** See {@link ChangeCursor#setReadAhead}. */
    default void setReadAhead(boolean isAllowed) {}

    /** See {@link ChangeCursor#hasRequestedEvents}. */
    default boolean hasRequestedEvents() {
        return false;
    }

    /** Never blocks or fails. Any thread may call it. */
    @Override
    void close();
}
