package io.sentinelsync.control.backup;

import io.sentinelsync.core.Buckets;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.raft.LogIndexRange;
import io.sentinelsync.storage.ReplicaBackup;
import java.util.List;
import java.util.stream.IntStream;

/** The replicas and logs that one step of a backup has written, on one node or on all. */
record BackupContents(List<ReplicaBackup> replicas, List<LogRange> logs) {
    static final BackupContents EMPTY = new BackupContents(List.of(), List.of());

    record LogRange(ShardId shardId, LogIndexRange indexes) {}

    static BackupContents mergeContents(List<BackupContents> parts) {
        return new BackupContents(
                parts.stream().flatMap(part -> part.replicas().stream()).toList(),
                parts.stream().flatMap(part -> part.logs().stream()).toList());
    }

    /** Returns the partitions of {@code shardId} of which no copy could follow the log after a restore. */
    List<Integer> findUnusablePartitions(ShardId shardId) {
        List<ReplicaBackup> usable = replicas.stream()
                .filter(replica -> replica.shardId().equals(shardId))
                .filter(replica -> logs.stream()
                        .anyMatch(log -> log.shardId().equals(shardId)
                                && log.indexes().firstIndex() <= replica.minIndex() + 1
                                && replica.maxIndex() <= log.indexes().lastIndex()))
                .toList();
        return IntStream.range(0, Buckets.PARTITION_COUNT)
                .filter(shardId::ownsPartition)
                .filter(partition -> usable.stream()
                        .noneMatch(replica -> replica.partitions().contains(partition)))
                .boxed()
                .toList();
    }
}
