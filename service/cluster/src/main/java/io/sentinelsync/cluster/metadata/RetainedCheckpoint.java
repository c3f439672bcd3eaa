package io.sentinelsync.cluster.metadata;

import io.sentinelsync.core.StreamId;

/**
 * A recent common checkpoint of a stream that has several shards. Clients can still need it however far a single shard has
 * advanced, so no shard compacts beyond it or deletes its record (S4). It can be outdated, and therefore never answers a read.
 */
public record RetainedCheckpoint(StreamId streamId, long checkpointId) {
    public static final MetadataTable<RetainedCheckpoint> TABLE =
            new MetadataTable<>("retained-checkpoints", RetainedCheckpoint.class);

    /** Returns checkpoint 0 if none is stored. */
    public static RetainedCheckpoint readFrom(MetadataView metadata, StreamId streamId) {
        return metadata.get(TABLE.getKey(streamId)).orElseGet(() -> new RetainedCheckpoint(streamId, 0));
    }

    /** Stores {@code commonCheckpointId} if it exceeds this record's. */
    public void raiseTo(long commonCheckpointId, MetadataChanges changes) {
        if (commonCheckpointId > checkpointId) {
            changes.put(TABLE.getKey(streamId), new RetainedCheckpoint(streamId, commonCheckpointId));
        }
    }
}
