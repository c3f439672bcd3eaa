package io.sentinelsync.replicator.service;

import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.replicator.StreamStatus;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Tells the leader of an unverified shard whether the other shards of its stream can publish. Its first checkpoint would
 * delete its earlier records (S5), and with them the checkpoint that clients need until the others can (P5). Not thread-safe.
 */
final class SiblingMonitor {
    enum State {
        /** No probe has ended yet, or another shard has no leader. */
        UNKNOWN,
        /** Another shard has an incomplete snapshot. */
        SCANNING,
        PUBLISHING
    }

    private final ReplicatorClient client;
    private final List<ShardId> siblingIds;
    private CompletableFuture<?> probe = CompletableFuture.allOf();
    private volatile State state = State.UNKNOWN;

    SiblingMonitor(ClusterClient cluster, StreamRecord stream, ShardId shardId) {
        client = new ReplicatorClient(cluster);
        siblingIds = stream.listShards().stream()
                .filter(other -> !other.equals(shardId))
                .toList();
    }

    /** Starts a probe unless one is running, and returns the latest result. A stream with one shard gets PUBLISHING at once. */
    State pollState() {
        if (probe.isDone()) {
            probe = Futures.collectAll(siblingIds.stream().map(client::getStatus))
                    .thenAccept(statuses -> state = computeState(statuses));
        }
        return state;
    }

    private static State computeState(List<StreamStatus> statuses) {
        if (statuses.stream().anyMatch(status -> status.leader() == null)) {
            return State.UNKNOWN;
        }
        return statuses.stream().anyMatch(status -> status.snapshot() != null) ? State.SCANNING : State.PUBLISHING;
    }
}
