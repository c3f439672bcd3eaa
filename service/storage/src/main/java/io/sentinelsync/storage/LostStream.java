package io.sentinelsync.storage;

import io.sentinelsync.cluster.metadata.MetadataTable;
import io.sentinelsync.core.StreamId;
import java.util.List;

/**
 * States that no copy of {@code partitions} of a stream remains, so the stream must be rebuilt under a new ID. The
 * partition controller removes the record once the stream is deleted.
 */
public record LostStream(StreamId streamId, List<Integer> partitions) {
    public static final MetadataTable<LostStream> TABLE = new MetadataTable<>("lost-streams", LostStream.class);
}
