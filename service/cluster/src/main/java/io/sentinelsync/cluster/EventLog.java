package io.sentinelsync.cluster;

import io.sentinelsync.core.ErrorCode;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.StreamId;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Records events for operators. Read the history with {@code metadata.list(ClusterEvent.TABLE)}. */
public interface EventLog {
    /** Logs the event and adds it to the bounded, durable history in the background. Never blocks or throws. */
    void recordEvent(ErrorCode code, @Nullable StreamId streamId, String message);

    /** Records an event of the stream of {@code shardId}, with {@link #formatShardPrefix} before the message. */
    default void recordShardEvent(ErrorCode code, ShardId shardId, String message) {
        recordEvent(code, shardId.getStreamId(), formatShardPrefix(shardId) + message);
    }

    /** Returns the start of the messages of {@code shardId}, which is empty if its stream has no other shard. */
    static String formatShardPrefix(ShardId shardId) {
        return shardId.getCount() == 1 ? "" : "Shard %d of %d: ".formatted(shardId.getIndex(), shardId.getCount());
    }

    /** Completes when the history has stored the events that were recorded before the call. */
    default CompletableFuture<?> flushEvents() {
        return CompletableFuture.allOf();
    }
}
