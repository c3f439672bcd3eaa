package io.sentinelsync.cluster;

import io.sentinelsync.core.ErrorCode;
import io.sentinelsync.core.StreamId;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Records events for operators. Read the history with {@code metadata.list(ClusterEvent.TABLE)}. */
public interface EventLog {
    /** Logs the event and adds it to the bounded, durable history in the background. Never blocks or throws. */
    void recordEvent(ErrorCode code, @Nullable StreamId streamId, String message);

    /** Completes when the history has stored the events that were recorded before the call. */
    default CompletableFuture<?> flushEvents() {
        return CompletableFuture.allOf();
    }
}
