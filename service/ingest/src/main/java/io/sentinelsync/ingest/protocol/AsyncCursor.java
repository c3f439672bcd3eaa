package io.sentinelsync.ingest.protocol;

import io.sentinelsync.source.ChangeCursor;
import io.sentinelsync.source.ChangeEvent;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A {@link ChangeCursor} whose fetches return futures. One fetch is in progress at a time. */
public interface AsyncCursor extends AutoCloseable {
    /** For {@code hasAdvanced}, see {@link ChangeCursor#hasAdvanced}. */
    record Batch(List<ChangeEvent> events, boolean hasAdvanced) {
        static final Batch EMPTY = new Batch(List.of(), false);
    }

    /** Completes with the next events, or with none after a short wait. After a failure, the caller closes the cursor. */
    CompletableFuture<Batch> fetchBatch(long targetBytes);

    /** Never blocks or fails. Any thread may call it. */
    @Override
    void close();
}
