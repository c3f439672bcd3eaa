package io.sentinelsync.ingest.protocol;

import io.sentinelsync.core.ShardId;
import io.sentinelsync.sentinel.ParsedSentinel;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.ResumeToken;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The source as readers and streams use it. No call blocks. */
public interface AsyncSource {
    /** Fails if the source, or one of the collections of {@code filter}, cannot be replicated. */
    CompletableFuture<?> checkCollections(CollectionFilter filter);

    /** A cursor of {@link SourceReader#READER_ID} continues after a discontinuity, whatever the state of the collections. */
    CompletableFuture<AsyncCursor> openCursor(ShardId owner, CollectionFilter filter, @Nullable ResumeToken token);

    /** Requests a bump with a barrier that belongs to no stream. Requests merge, so they do not accumulate. */
    void requestBump();

    CompletableFuture<ParsedSentinel> readSentinel();
}
