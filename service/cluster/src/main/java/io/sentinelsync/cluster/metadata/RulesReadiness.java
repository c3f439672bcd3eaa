package io.sentinelsync.cluster.metadata;

import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.StreamId;
import java.util.ArrayList;
import java.util.List;

/**
 * For each shard of a stream with several shards, the latest revision of the rules that it can apply without waiting. Shards
 * with different revisions have no common checkpoint, so none changes its rules until all can.
 */
public record RulesReadiness(List<ReadyShard> shards) {
    private static final MetadataKey<RulesReadiness> KEY = new MetadataKey<>("rules-readiness", RulesReadiness.class);

    public record ReadyShard(ShardId shardId, int revision) {}

    public RulesReadiness {
        shards = List.copyOf(shards);
    }

    public static RulesReadiness readFrom(MetadataView metadata) {
        return metadata.get(KEY).orElseGet(() -> new RulesReadiness(List.of()));
    }

    /** Raises the revision of {@code shardId}, and forgets the streams that no longer exist. */
    public static void raiseRevision(MetadataView metadata, MetadataChanges changes, ShardId shardId, int revision) {
        RulesReadiness stored = readFrom(metadata);
        if (revision > stored.getRevision(shardId)) {
            List<ReadyShard> shards = new ArrayList<>(stored.shards);
            shards.removeIf(shard -> shard.shardId().equals(shardId)
                    || StreamRecord.findByShard(metadata, shard.shardId()).isEmpty());
            shards.add(new ReadyShard(shardId, revision));
            changes.put(KEY, new RulesReadiness(shards));
        }
    }

    public int getRevision(ShardId shardId) {
        return shards.stream()
                .filter(shard -> shard.shardId().equals(shardId))
                .mapToInt(ReadyShard::revision)
                .findFirst()
                .orElse(0);
    }

    /** Returns the latest revision for which all {@code shardCount} shards of {@code streamId} are ready. */
    public int getCommonRevision(StreamId streamId, int shardCount) {
        int[] revisions = shards.stream()
                .filter(shard -> shard.shardId().getStreamId().equals(streamId))
                .mapToInt(ReadyShard::revision)
                .sorted()
                .toArray();
        return revisions.length < shardCount ? 0 : revisions[0];
    }
}
