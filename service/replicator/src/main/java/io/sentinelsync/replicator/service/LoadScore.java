package io.sentinelsync.replicator.service;

import io.sentinelsync.cluster.metadata.MetadataTable;
import io.sentinelsync.core.ShardId;

/** A metadata record that only the stream shards of release 0.6 write and read. */
public record LoadScore(ShardId shardId, int score) {
    public static final MetadataTable<LoadScore> TABLE = new MetadataTable<>("load-scores", LoadScore.class);
}
