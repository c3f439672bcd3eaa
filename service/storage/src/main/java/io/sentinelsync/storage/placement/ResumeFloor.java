package io.sentinelsync.storage.placement;

import io.sentinelsync.cluster.metadata.MetadataTable;
import io.sentinelsync.core.StreamId;

/** An operator's decision that clients below {@code checkpointId} download their changed buckets again. */
public record ResumeFloor(StreamId streamId, long checkpointId) {
    public static final MetadataTable<ResumeFloor> TABLE = new MetadataTable<>("resume-floors", ResumeFloor.class);
}
