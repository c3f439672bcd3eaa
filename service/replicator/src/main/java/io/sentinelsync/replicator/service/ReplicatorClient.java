package io.sentinelsync.replicator.service;

import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.raft.Member;
import io.sentinelsync.replicator.StreamStatus;
import io.sentinelsync.replicator.index.RowCountEstimator;
import io.sentinelsync.rpc.RetryPolicy;
import io.sentinelsync.rpc.RpcMethod;
import io.sentinelsync.rules.OutputTable;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Inspects and controls streams from any node. Thread-safe and non-blocking. */
public final class ReplicatorClient {
    private static final Duration RESNAPSHOT_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration ROW_COUNT_TIMEOUT = Duration.ofMinutes(2);

    /** Two members on an overloaded machine have been without a leader for 5 s. */
    private static final RetryPolicy LEADER_SEARCH =
            new RetryPolicy(RESNAPSHOT_TIMEOUT, Duration.ofMillis(200), RESNAPSHOT_TIMEOUT);

    private final ClusterClient cluster;

    public ReplicatorClient(ClusterClient cluster) {
        this.cluster = cluster;
    }

    /**
     * Returns the leader's status. Never fails: without a leader, the status is STALLED with the values of the most
     * advanced member that answered, or with zeros.
     */
    public CompletableFuture<StreamStatus> getStatus(ShardId shardId) {
        Comparator<StreamStatus> authority = Comparator.comparing(ReplicatorClient::isFromLeader)
                .thenComparingLong(status -> status.counters().logIndex());
        return ReplicatorRpc.callMembers(cluster, shardId, ReplicatorRpc.GET_STATUS, ReplicatorClient::isFromLeader)
                .thenApply(answers -> answers.stream()
                        .max(authority)
                        .orElseGet(() -> StatusReporter.createUnavailableStatus(shardId)));
    }

    /**
     * Returns whether a majority of the stream's members answers, but too few of them have disk space. A leader would report
     * DISK_FULL, but full followers can keep it from becoming ready. Never fails.
     */
    public CompletableFuture<Boolean> lacksDiskSpace(ShardId shardId) {
        int memberCount = ReplicatorRpc.listMembers(cluster, shardId).size();
        return ReplicatorRpc.callMembers(cluster, shardId, ReplicatorRpc.PROBE_MEMBER, probe -> false)
                .thenApply(answers ->
                        2 * answers.size() > memberCount && DiskGuard.lacksMajorityWithSpace(answers, memberCount));
    }

    /**
     * Starts a re-snapshot, or restarts an incomplete snapshot, and completes when that is logged. Fails with
     * STREAM_UNAVAILABLE or STREAM_RETIRED.
     */
    public CompletableFuture<Void> requestResnapshot(ShardId shardId) {
        return sendCommand(shardId, ReplicatorRpc.REQUEST_RESNAPSHOT).thenAccept(unused -> {});
    }

    /** Ends the stream's wait for the reload of dropped collections, and returns whether it was waiting. Fails like {@link #requestResnapshot}. */
    public CompletableFuture<Boolean> endReloadWait(ShardId shardId) {
        return sendCommand(shardId, ReplicatorRpc.END_RELOAD_WAIT);
    }

    /** Returns how many documents have a row in each table; see {@link RowCountEstimator}. Needs feature level 2. */
    public CompletableFuture<Map<OutputTable, Long>> estimateRowCounts(ShardId shardId) {
        return callLeader(shardId, ReplicatorRpc.ESTIMATE_ROW_COUNTS, ROW_COUNT_TIMEOUT)
                .thenApply(counts -> Arrays.stream(counts)
                        .collect(Collectors.toMap(ReplicatorRpc.RowCount::table, ReplicatorRpc.RowCount::count)));
    }

    /** Waits for an election, but sends the command only once, because a repeated one would restart the snapshot. */
    private <R> CompletableFuture<R> sendCommand(ShardId shardId, RpcMethod<ShardId, R> method) {
        return LEADER_SEARCH
                .retryCall(unused -> findLeader(shardId), () -> false)
                .thenCompose(leader -> cluster.rpc().call(leader.address(), method, shardId, RESNAPSHOT_TIMEOUT));
    }

    private <R> CompletableFuture<R> callLeader(ShardId shardId, RpcMethod<ShardId, R> method, Duration timeout) {
        return findLeader(shardId)
                .thenCompose(leader -> cluster.rpc().call(leader.address(), method, shardId, timeout));
    }

    private CompletableFuture<Member> findLeader(ShardId shardId) {
        return getStatus(shardId)
                .thenApply(status -> ReplicatorRpc.listMembers(cluster, shardId).stream()
                        .filter(member -> member.id().equals(status.leader()))
                        .findFirst()
                        .orElseThrow(() -> StatusReporter.createNoLeaderError(shardId)));
    }

    private static boolean isFromLeader(StreamStatus status) {
        return status.leader() != null;
    }
}
