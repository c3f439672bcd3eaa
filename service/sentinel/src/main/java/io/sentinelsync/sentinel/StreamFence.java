package io.sentinelsync.sentinel;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.sentinelsync.core.ShardId;

/**
 * Bounds the checkpoints of a stream without reading its log, whatever has happened to the source. The sentinel writer
 * moves the checkpoint counter above the bound, so the other streams continue above it without a re-snapshot.
 *
 * @param ceiling the epoch's ceiling when the fence was set. Until it is lifted, the stream publishes no higher counter
 * @param generation counts the fences of this stream, from 1. Each was lifted before the next one was set
 * @param lifted whether the stream's leader has asked to publish again. It then does so only after a new barrier
 */
public record StreamFence(@JsonProperty("streamId") ShardId shardId, long ceiling, long generation, boolean lifted) {
    public long getMaxCheckpointId() {
        return CheckpointIds.fromCounter(ceiling);
    }
}
