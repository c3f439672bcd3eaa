package io.sentinelsync.replicator.leader;

import io.sentinelsync.ingest.protocol.AsyncCursor;
import io.sentinelsync.sentinel.RoundReports;
import java.util.concurrent.CompletableFuture;

/** Holds each batch of {@code cursor} until the reports of its bumps have arrived or are overdue. */
public record RoundAwaitingCursor(AsyncCursor cursor, RoundReports reports) implements AsyncCursor {
    @Override
    public CompletableFuture<Batch> fetchBatch(long targetBytes) {
        return cursor.fetchBatch(targetBytes)
                .thenCompose(batch -> reports.awaitReports(batch.events()).thenApply(unused -> batch));
    }

    @Override
    public void close() {
        cursor.close();
    }
}
