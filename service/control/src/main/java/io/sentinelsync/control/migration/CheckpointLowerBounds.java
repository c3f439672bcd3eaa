package io.sentinelsync.control.migration;

import io.sentinelsync.cluster.metadata.DeletedCheckpoints;
import io.sentinelsync.cluster.metadata.MetadataChanges;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.sentinel.CheckpointIds;
import io.sentinelsync.sentinel.SentinelEpoch;
import java.util.List;
import java.util.Set;

/**
 * Keeps checkpoint IDs rising when stream logs are deleted or lost (I7). Those logs are the only durable record of how
 * far the sentinel has counted, so without them no stream would notice a restore of the source within the same epoch.
 */
final class CheckpointLowerBounds {
    private CheckpointLowerBounds() {}

    /**
     * Makes every later rule set start above the checkpoints of {@code deletedStreams}. They are fenced instead of read,
     * because they can lack a quorum and can publish until their leaders learn of the deletion.
     */
    static void recordDeletion(MetadataView metadata, Set<StreamRecord> deletedStreams, MetadataChanges changes) {
        if (!replaceEpochIfNoLogRemains(metadata, deletedStreams, changes)) {

            List<ShardId> shardIds = deletedStreams.stream()
                    .flatMap(stream -> stream.listShards().stream())
                    .toList();
            DeletedCheckpoints.raiseHighestId(
                    SentinelEpoch.fenceStreams(shardIds, metadata, changes), metadata, changes);
        }
    }

    /**
     * Starts a new epoch if no stream outside {@code deletedStreams} has a log, and returns whether it did. The epoch is above every issued counter,
     * and no stream is left that would have to re-snapshot for it.
     */
    static boolean replaceEpochIfNoLogRemains(
            MetadataView metadata, Set<StreamRecord> deletedStreams, MetadataChanges changes) {
        SentinelEpoch epoch = SentinelEpoch.readFrom(metadata);
        if (epoch.installed()
                && metadata.list(StreamRecord.TABLE).stream()
                        .allMatch(stream -> deletedStreams.contains(stream)
                                || StreamLoss.readFrom(metadata, stream.id()) == StreamLoss.LOG)) {
            changes.put(SentinelEpoch.KEY, epoch.createSuccessor(0, 0));
            DeletedCheckpoints.raiseHighestId(CheckpointIds.fromCounter(epoch.ceiling()), metadata, changes);
            return true;
        }
        return false;
    }
}
