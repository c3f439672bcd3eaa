package io.sentinelsync.ingest.protocol;

import io.sentinelsync.source.ChangeCursor;
import io.sentinelsync.source.ChangeEvent;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** A {@link ChangeCursor} whose fetches return futures. One fetch is in progress at a time. */
public interface AsyncCursor extends AutoCloseable {
    /** Completes with the next events, or with none after a short wait. After a failure, the caller closes the cursor. */
    CompletableFuture<List<ChangeEvent>> fetchBatch(long targetBytes);

    /** See {@link ChangeCursor#hasAdvanced}. */
    boolean hasAdvanced();

    /** Never blocks or fails. Any thread may call it. */
    @Override
    void close();

    /** Returns a cursor that runs the fetches of {@code cursor} on {@code executor}, and shows each batch to {@code observer}. */
    static AsyncCursor wrapCursor(ChangeCursor cursor, Executor executor, Consumer<List<ChangeEvent>> observer) {
        return new AsyncCursor() {
            @Override
            public CompletableFuture<List<ChangeEvent>> fetchBatch(long targetBytes) {
                return CompletableFuture.supplyAsync(
                        () -> {
                            List<ChangeEvent> events = cursor.fetchBatch(targetBytes);
                            observer.accept(events);
                            return events;
                        },
                        executor);
            }

            @Override
            public boolean hasAdvanced() {
                return cursor.hasAdvanced();
            }

            @Override
            public void close() {
                cursor.close();
            }
        };
    }
}
