package io.sentinelsync.control.status;

import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.StreamPlacement;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.raft.Member;
import io.sentinelsync.replicator.StreamStatus;
import io.sentinelsync.stream.StreamState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One shard in the status of a stream.
 *
 * @param id what the logs and messages of this shard give as {@code streamId}
 * @param lagMillis null without a leader
 */
public record ShardView(
        ShardId id,
        @Nullable NodeId leader,
        List<NodeId> members,
        StreamState state,
        String reasonCode,
        long checkpointId,
        long resnapshotCount,
        @Nullable Long lagMillis) {
    static ShardView fromStatus(MetadataView metadata, ShardId shardId, StreamStatus status) {
        return new ShardView(
                shardId,
                status.leader(),
                metadata.get(StreamPlacement.TABLE.getKey(shardId)).stream()
                        .flatMap(placement -> placement.members().stream())
                        .map(Member::id)
                        .toList(),
                status.state(),
                status.reasonCode(),
                status.checkpointId(),
                status.resnapshotCount(),
                status.leader() == null ? null : status.lagMillis());
    }
}
