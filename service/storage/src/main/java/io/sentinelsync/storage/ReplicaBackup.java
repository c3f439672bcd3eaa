package io.sentinelsync.storage;

import io.sentinelsync.core.ShardId;
import java.util.Set;

/** The backup of a replica. It has complete copies of {@code partitions} at a log index from {@code minIndex} to {@code maxIndex}. */
public record ReplicaBackup(ShardId shardId, long minIndex, long maxIndex, Set<Integer> partitions) {}
