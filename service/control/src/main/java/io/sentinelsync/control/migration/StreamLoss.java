package io.sentinelsync.control.migration;

import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.RowDictionary;
import io.sentinelsync.cluster.metadata.StreamPlacement;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.storage.LostStream;

/** The part of a stream that has no copy left. The loss of one shard's log is a loss of the stream's (S7). */
public enum StreamLoss {
    NONE,
    /** Some buckets cannot be read, because a partition or a row dictionary is lost. */
    PARTITION,
    LOG;

    public static StreamLoss readFrom(MetadataView metadata, StreamId streamId) {
        if (metadata.list(StreamPlacement.TABLE).stream()
                .anyMatch(placement ->
                        placement.logLost() && placement.shardId().getStreamId().equals(streamId))) {
            return LOG;
        }
        return metadata.get(LostStream.TABLE.getKey(streamId)).isPresent()
                        || metadata.get(RowDictionary.Loss.TABLE.getKey(streamId))
                                .isPresent()
                ? PARTITION
                : NONE;
    }
}
