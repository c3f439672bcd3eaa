package io.sentinelsync.ingest.protocol;

import io.sentinelsync.core.Futures;
import io.sentinelsync.ingest.protocol.SpoolMethods.HeadRequest;
import io.sentinelsync.sentinel.SentinelId;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Asks all spools at once whether one of them is a reader that can serve a stream. */
final class HeadFinder {
    private HeadFinder() {}

    /** Completes with the first head that a spool returns, or with none once all have answered or failed. */
    static CompletableFuture<Optional<SentinelId>> findHead(IngestEnvironment environment, HeadRequest request) {
        var result = new CompletableFuture<Optional<SentinelId>>();
        Futures.onCompletion(
                CompletableFuture.allOf(environment.listSpools().stream()
                        .map(node -> environment
                                .callNode(node, SpoolMethods.AWAIT_HEAD, request, SpoolMethods.SHORT_TIMEOUT)
                                .thenAccept(head -> head.ifPresent(unused -> result.complete(head))))
                        .toArray(CompletableFuture<?>[]::new)),
                (unused, failure) -> result.complete(Optional.empty()));
        return result;
    }
}
