package io.sentinelsync.replicator;

import io.sentinelsync.cluster.ClusterContext;
import io.sentinelsync.cluster.raft.Member;
import io.sentinelsync.core.StreamId;
import java.time.Duration;
import java.util.Comparator;
import java.util.concurrent.CompletableFuture;

/** Inspects and controls streams from any node. Thread-safe and non-blocking. */
public final class ReplicatorClient {
    private static final Duration RESNAPSHOT_TIMEOUT = Duration.ofSeconds(10);

    private final ClusterContext cluster;

    public ReplicatorClient(ClusterContext cluster) {
        this.cluster = cluster;
    }

    /**
     * Returns the leader's status. Never fails: without a leader, the status is STALLED with the values of the most
     * advanced member that answered, or with zeros.
     */
    public CompletableFuture<StreamStatus> getStatus(StreamId streamId) {
        Comparator<StreamStatus> authority = Comparator.comparing(ReplicatorClient::isFromLeader)
                .thenComparingLong(status -> status.counters().logIndex());
        return ReplicatorRpc.callMembers(cluster, streamId, ReplicatorRpc.GET_STATUS, ReplicatorClient::isFromLeader)
                .thenApply(answers -> answers.stream()
                        .max(authority)
                        .orElseGet(() -> StatusReporter.createUnavailableStatus(streamId)));
    }

    /**
     * Starts a re-snapshot, or restarts an incomplete snapshot, and completes when that is logged. Fails with
     * STREAM_UNAVAILABLE or STREAM_RETIRED.
     */
    public CompletableFuture<Void> requestResnapshot(StreamId streamId) {
        return getStatus(streamId)
                .thenCompose(status -> {
                    Member leader = ReplicatorRpc.listMembers(cluster, streamId).stream()
                            .filter(member -> member.id().equals(status.leader()))
                            .findFirst()
                            .orElseThrow(() -> StatusReporter.createNoLeaderError(streamId));
                    return cluster.getRpc()
                            .call(leader.address(), ReplicatorRpc.REQUEST_RESNAPSHOT, streamId, RESNAPSHOT_TIMEOUT);
                })
                .thenAccept(unused -> {});
    }

    private static boolean isFromLeader(StreamStatus status) {
        return status.leader() != null;
    }
}
