package io.sentinelsync.replicator.service;

import io.sentinelsync.cluster.metadata.MetadataChanges;
import io.sentinelsync.cluster.metadata.MetadataTable;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.core.ShardId;

/** How strongly a stream shard's events show the reload of a dropped collection. A shard whose score is 0 has no record. */
public record LoadScore(ShardId shardId, int score) {
    private static final MetadataTable<LoadScore> TABLE = new MetadataTable<>("load-scores", LoadScore.class);

    static int readScore(MetadataView metadata, ShardId shardId) {
        return metadata.get(TABLE.getKey(shardId)).map(LoadScore::score).orElse(0);
    }

    /** Returns the sum over the other shards of the stream of {@code shardId}. */
    static int sumOtherScores(MetadataView metadata, ShardId shardId) {
        return metadata.list(TABLE).stream()
                .filter(other ->
                        other.shardId.getStreamId().equals(shardId.getStreamId()) && !other.shardId.equals(shardId))
                .mapToInt(LoadScore::score)
                .sum();
    }

    /** Stores this score, and removes those of deleted streams. */
    void writeTo(MetadataView metadata, MetadataChanges changes) {
        metadata.list(TABLE).stream()
                .filter(other -> other.shardId.equals(shardId)
                        || StreamRecord.findByShard(metadata, other.shardId).isEmpty())
                .forEach(other -> changes.remove(TABLE.getKey(other.shardId)));
        if (score > 0) {
            changes.put(TABLE.getKey(shardId), this);
        }
    }
}
