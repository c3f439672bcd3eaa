package io.sentinelsync.cluster.placement;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.EventLog;
import io.sentinelsync.cluster.metadata.ClusterError;
import io.sentinelsync.cluster.metadata.MetadataKey;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.NodeLifecycle;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.cluster.metadata.StreamPlacement;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.raft.Member;
import io.sentinelsync.raft.RaftHost;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Marks a stream's log as lost once the operator has removed so many failed voters that it has no majority. It asks the
 * remaining members, because a placement also lists members that have never voted. Not thread-safe.
 */
final class MajorityLossDetector {
    private final ClusterClient cluster;
    private final RaftHost raftHost;
    private final EventLog events;
    private final Map<ShardId, CompletableFuture<?>> runningChecks = new HashMap<>();

    MajorityLossDetector(ClusterClient cluster, RaftHost raftHost, EventLog events) {
        this.cluster = cluster;
        this.raftHost = raftHost;
        this.events = events;
    }

    /** Does not block. The next call repeats a check that has failed. */
    void checkStreams(MetadataView metadata) {
        runningChecks.values().removeIf(CompletableFuture::isDone);
        for (StreamPlacement placement : metadata.list(StreamPlacement.TABLE)) {
            List<Member> remaining = listRemainingMembers(metadata, placement);
            if (!placement.logLost() && remaining.size() < placement.members().size()) {
                runningChecks.computeIfAbsent(
                        placement.shardId(),
                        shardId -> raftHost.hasLostMajority(shardId.value(), remaining)
                                .thenCompose(
                                        isLost -> isLost ? markLogLost(shardId, remaining) : completedFuture(null)));
            }
        }
    }

    private CompletableFuture<Void> markLogLost(ShardId shardId, List<Member> probedMembers) {
        MetadataKey<StreamPlacement> key = StreamPlacement.TABLE.getKey(shardId);
        var isMarked = new AtomicBoolean();
        return cluster.metadata()
                .update((metadata, changes) -> {
                    metadata.get(key)
                            .filter(placement -> !placement.logLost()
                                    && listRemainingMembers(metadata, placement).equals(probedMembers))
                            .ifPresent(placement -> changes.put(key, placement.withLogLost()));
                    isMarked.set(!changes.isEmpty());
                })
                .thenRun(() -> {
                    if (isMarked.get()) {
                        events.recordShardEvent(
                                ClusterError.STREAM_LOG_LOST,
                                shardId,
                                "At least half of the voters of the stream's log failed and were removed, so the stream must be rebuilt.");
                    }
                });
    }

    private static List<Member> listRemainingMembers(MetadataView metadata, StreamPlacement placement) {
        return placement.members().stream()
                .filter(member -> metadata.get(NodeRecord.TABLE.getKey(member.id()))
                        .filter(node -> node.lifecycle() == NodeLifecycle.REMOVING && node.failed())
                        .isEmpty())
                .toList();
    }
}
