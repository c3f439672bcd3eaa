package io.sentinelsync.ingest.protocol;

import io.sentinelsync.sentinel.ParsedSentinel;
import java.util.concurrent.CompletableFuture;

/** The source's sentinel, as the owner of a cursor uses it. */
public interface SentinelAccess {
    /** Requests a bump with a barrier that belongs to no stream. */
    void requestBarrier(long nonce);

    CompletableFuture<ParsedSentinel> readSentinel();
}
