package io.sentinelsync.storage;

import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ShardId;
import java.util.List;
import java.util.Optional;

/**
 * The state of one storage node.
 *
 * @param mapVersion the version of the partition map that the node has received
 */
public record NodeStatistics(NodeId nodeId, long mapVersion, List<ReplicaStatistics> replicas) {
    public Optional<ReplicaStatistics> findReplica(ShardId shardId) {
        return replicas.stream()
                .filter(replica -> replica.shardId().equals(shardId))
                .findFirst();
    }
}
