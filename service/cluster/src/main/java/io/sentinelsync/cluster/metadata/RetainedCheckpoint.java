package io.sentinelsync.cluster.metadata;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.sentinelsync.core.StreamId;

/**
 * A recent common checkpoint of a stream that has several shards. Clients can still need it however far a single shard has
 * advanced, so no shard compacts beyond it or deletes its record (S4). It can be outdated, and therefore never answers a read.
 *
 * @param skippedOpId while a shard scans that has published nothing after {@code checkpointId}, the highest checkpoint of another shard, and otherwise 0.
 *     The checkpoints that other shards create until then never become common. Needs feature level 7 unless it is 0
 */
public record RetainedCheckpoint(
        StreamId streamId,
        long checkpointId,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long skippedOpId) {
    public static final MetadataTable<RetainedCheckpoint> TABLE =
            new MetadataTable<>("retained-checkpoints", RetainedCheckpoint.class);

    public RetainedCheckpoint(StreamId streamId, long checkpointId) {
        this(streamId, checkpointId, 0);
    }

    /** Returns checkpoint 0 if none is stored. */
    public static RetainedCheckpoint readFrom(MetadataView metadata, StreamId streamId) {
        return metadata.get(TABLE.getKey(streamId)).orElseGet(() -> new RetainedCheckpoint(streamId, 0));
    }

    /** Stores {@code commonCheckpointId} if it exceeds this record's. */
    public void raiseTo(long commonCheckpointId, MetadataChanges changes) {
        raiseTo(commonCheckpointId, 0, changes);
    }

    /** Stores both values if {@code commonCheckpointId} exceeds this record's, or equals it and {@code newSkippedOpId} is higher. */
    public void raiseTo(long commonCheckpointId, long newSkippedOpId, MetadataChanges changes) {
        if (commonCheckpointId > checkpointId || (commonCheckpointId == checkpointId && newSkippedOpId > skippedOpId)) {
            changes.put(TABLE.getKey(streamId), new RetainedCheckpoint(streamId, commonCheckpointId, newSkippedOpId));
        }
    }
}
