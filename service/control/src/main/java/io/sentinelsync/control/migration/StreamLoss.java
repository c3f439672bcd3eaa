package io.sentinelsync.control.migration;

import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.RowDictionary;
import io.sentinelsync.cluster.metadata.StreamPlacement;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.storage.LostStream;

/** The part of a stream that has no copy left. */
enum StreamLoss {
    NONE,
    /** Some buckets cannot be read, because a partition or a row dictionary is lost. */
    PARTITION,
    LOG;

    static StreamLoss readFrom(MetadataView metadata, StreamId streamId) {
        if (metadata.get(StreamPlacement.TABLE.getKey(streamId.getOnlyShard()))
                .filter(StreamPlacement::logLost)
                .isPresent()) {
            return LOG;
        }
        return metadata.get(LostStream.TABLE.getKey(streamId)).isPresent()
                        || metadata.get(RowDictionary.Loss.TABLE.getKey(streamId))
                                .isPresent()
                ? PARTITION
                : NONE;
    }
}
