package io.sentinelsync.storage;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.sentinelsync.core.ShardId;
import java.util.Set;

/**
 * One stream on one storage node.
 *
 * @param mapVersion the version of the partition map that the replica has acted on
 * @param behindLog no reachable member of the log has the entries after {@code appliedIndex}
 * @param partitions the partitions of which it has a complete copy at {@code appliedIndex}
 * @param copyingPartitions the partitions that it is receiving now
 * @param missingPartitionCount the partitions that it owns and lacks, those in {@code copyingPartitions} included
 * @param diskBytes the size of its files, {@code resumeDataBytes} included
 */
public record ReplicaStatistics(
        @JsonProperty("streamId") ShardId shardId,
        long mapVersion,
        long appliedIndex,
        long flushedIndex,
        boolean behindLog,
        long horizonOpId,
        long floorOpId,
        Set<Integer> partitions,
        Set<Integer> copyingPartitions,
        int missingPartitionCount,
        long diskBytes,
        long resumeDataBytes) {}
