package io.sentinelsync.storage.service;

import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.storage.NodeStatistics;
import io.sentinelsync.storage.ReplicaStatistics;
import io.sentinelsync.storage.StorageError;
import io.sentinelsync.storage.StorageSettings;
import io.sentinelsync.storage.StorageStatus;
import io.sentinelsync.storage.placement.PartitionMap;
import io.sentinelsync.storage.placement.ResumeFloor;
import io.sentinelsync.storage.protocol.NodeCalls;
import io.sentinelsync.stream.feed.Feeds;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Operator actions on the cluster's storage, from any node. Thread-safe and non-blocking. */
public final class StorageAdmin {
    private static final int FLOOR_POLL_COUNT = 100;
    private static final long FLOOR_POLL_MILLIS = 100;

    private final ClusterClient cluster;
    private final Feeds feeds;
    private final int copyCount;

    public StorageAdmin(ClusterClient cluster, Feeds feeds, StorageSettings settings) {
        this.cluster = cluster;
        this.feeds = feeds;
        copyCount = settings.copyCount();
    }

    /** Never fails: a node that does not answer within two seconds is left out. */
    public CompletableFuture<StorageStatus> readStatus() {
        MetadataView metadata = cluster.metadata().getView();
        PartitionMap map = PartitionMap.readFrom(metadata);
        return NodeCalls.collectInventory(cluster, metadata)
                .thenApply(inventory -> new StorageStatus(
                        inventory.statistics().values().stream()
                                .map(node -> summarizeNode(node, map))
                                .toList(),
                        inventory.countUnderReplicatedPartitions(copyCount),
                        map.countMovingPartitions()));
    }

    /**
     * Raises the stream's resume floor to its latest checkpoint, as if the resume window had passed, and returns that
     * checkpoint once every reachable node uses it. A client below it gets CLEAR and the whole content of each bucket that
     * has changed since its position.
     */
    public CompletableFuture<Long> expireHistory(StreamId streamId) {
        return feeds.readLatestHead(
                        streamId,
                        StreamRecord.listShards(cluster.metadata().getView(), streamId)
                                .size())
                .thenCompose(head -> cluster.metadata()
                        .update((metadata, changes) -> ResumeFloor.readFrom(metadata, streamId)
                                .raiseTo(head.checkpointId(), head.rules().published(), changes))
                        .thenCompose(metadata -> awaitFloor(streamId, head.checkpointId(), FLOOR_POLL_COUNT)));
    }

    private CompletableFuture<Long> awaitFloor(StreamId streamId, long floorOpId, int remainingPollCount) {
        return NodeCalls.collectInventory(cluster, cluster.metadata().getView())
                .thenComposeAsync(
                        inventory -> {
                            boolean isPending = inventory.statistics().values().stream()
                                    .flatMap(node -> node.replicas().stream())
                                    .filter(replica ->
                                            replica.shardId().getStreamId().equals(streamId))
                                    .anyMatch(replica -> replica.floorOpId() < floorOpId);
                            if (isPending && remainingPollCount == 0) {
                                throw new ServiceException(
                                        StorageError.REPLICA_UNAVAILABLE,
                                        "floorOpId=%d of streamId=%s is recorded, but a storage node has not received it yet."
                                                .formatted(floorOpId, streamId));
                            }
                            return isPending
                                    ? awaitFloor(streamId, floorOpId, remainingPollCount - 1)
                                    : CompletableFuture.completedFuture(floorOpId);
                        },
                        CompletableFuture.delayedExecutor(FLOOR_POLL_MILLIS, TimeUnit.MILLISECONDS));
    }

    private static StorageStatus.Node summarizeNode(NodeStatistics node, PartitionMap map) {
        return new StorageStatus.Node(
                node.nodeId(),
                map.findOwnedPartitions(node.nodeId()).cardinality(),
                node.replicas().stream().mapToLong(ReplicaStatistics::diskBytes).sum(),
                node.replicas().stream()
                        .mapToLong(ReplicaStatistics::resumeDataBytes)
                        .sum(),
                node.replicas().stream()
                        .mapToInt(ReplicaStatistics::missingPartitionCount)
                        .sum());
    }
}
