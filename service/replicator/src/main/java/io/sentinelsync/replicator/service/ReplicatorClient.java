package io.sentinelsync.replicator.service;

import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.metadata.StreamPlacement;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.raft.Member;
import io.sentinelsync.replicator.ReplicatorError;
import io.sentinelsync.replicator.ShardStatuses;
import io.sentinelsync.replicator.StagedRows;
import io.sentinelsync.replicator.StreamStatus;
import io.sentinelsync.replicator.index.IndexPage;
import io.sentinelsync.replicator.index.RowCountEstimator;
import io.sentinelsync.replicator.log.Reason;
import io.sentinelsync.rpc.RetryPolicy;
import io.sentinelsync.rpc.RpcMethod;
import io.sentinelsync.rules.OutputTable;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.stream.StreamState;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Inspects and controls streams from any node. Thread-safe and non-blocking. */
public final class ReplicatorClient {
    private static final Duration RESNAPSHOT_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration INDEX_PAGE_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration ROW_COUNT_TIMEOUT = Duration.ofMinutes(2);

    /** The most that a paused node adds to a status. After it, all members are asked. */
    private static final Duration PREFERRED_LEADER_TIMEOUT = Duration.ofMillis(100);

    /** Two members on an overloaded machine have been without a leader for 5 s. */
    private static final RetryPolicy LEADER_SEARCH =
            new RetryPolicy(RESNAPSHOT_TIMEOUT, Duration.ofMillis(200), RESNAPSHOT_TIMEOUT);

    private final ClusterClient cluster;

    public ReplicatorClient(ClusterClient cluster) {
        this.cluster = cluster;
    }

    /** Returns {@link #getStatus} of each shard. */
    public CompletableFuture<ShardStatuses> getStatuses(StreamRecord stream) {
        return callShards(stream.listShards(), this::getStatus).thenApply(ShardStatuses::new);
    }

    /**
     * Returns the leader's status. Never fails: without a leader, the status is STALLED with the values of the most
     * advanced member that answered, or with zeros.
     */
    public CompletableFuture<StreamStatus> getStatus(ShardId shardId) {
        return readPreferredLeaderStatus(shardId)
                .thenCompose(status -> status.filter(ReplicatorClient::isFromLeader)
                        .map(CompletableFuture::completedFuture)
                        .orElseGet(() -> readStatusFromAllMembers(shardId)));
    }

    /** The preferred leader usually leads, and the followers then need not build a status. Never fails. */
    private CompletableFuture<Optional<StreamStatus>> readPreferredLeaderStatus(ShardId shardId) {
        return cluster.metadata()
                .getView()
                .get(StreamPlacement.TABLE.getKey(shardId))
                .map(StreamPlacement::preferredLeader)
                .filter(cluster.liveness()::isAlive)
                .map(nodeId -> cluster.callNodeOrSelf(
                                nodeId, ReplicatorRpc.GET_STATUS, shardId, PREFERRED_LEADER_TIMEOUT)
                        .handle((status, failure) -> Optional.ofNullable(status)))
                .orElseGet(() -> CompletableFuture.completedFuture(Optional.empty()));
    }

    private CompletableFuture<StreamStatus> readStatusFromAllMembers(ShardId shardId) {
        Comparator<StreamStatus> authority = Comparator.comparing(ReplicatorClient::isFromLeader)
                .thenComparingLong(status -> status.counters().logIndex());
        // Both calls can wait for the same silent member, so they run concurrently.
        CompletableFuture<Optional<Reason>> diskStall = findDiskStall(shardId);
        return ReplicatorRpc.callMembers(cluster, shardId, ReplicatorRpc.GET_STATUS, ReplicatorClient::isFromLeader)
                .thenApply(answers -> answers.stream()
                        .max(authority)
                        .orElseGet(() -> StatusReporter.createUnavailableStatus(shardId)))
                .thenCompose(status -> isFromLeader(status) || status.state() != StreamState.STALLED
                        ? CompletableFuture.completedFuture(status)
                        : diskStall.thenApply(
                                stall -> stall.map(reason -> status.withReason(reason.code(), reason.message()))
                                        .orElse(status)));
    }

    /**
     * Returns whether a majority of the stream's members answers, but too few of them have disk space. A leader would report
     * DISK_FULL, but full followers can keep it from becoming ready. Never fails.
     */
    public CompletableFuture<Boolean> lacksDiskSpace(ShardId shardId) {
        return findDiskStall(shardId).thenApply(Optional::isPresent);
    }

    private CompletableFuture<Optional<Reason>> findDiskStall(ShardId shardId) {
        int memberCount = ReplicatorRpc.listMembers(cluster, shardId).size();
        return ReplicatorRpc.callMembers(cluster, shardId, ReplicatorRpc.PROBE_MEMBER, probe -> false)
                .thenApply(answers ->
                        2 * answers.size() > memberCount && DiskGuard.lacksMajorityWithSpace(answers, memberCount)
                                ? Optional.of(DiskGuard.describeFullDisks(DiskGuard.listLowNodes(answers)))
                                : Optional.empty());
    }

    /**
     * Starts a re-snapshot of every shard, or restarts an incomplete snapshot, and completes when that is logged. Fails with
     * STREAM_UNAVAILABLE or STREAM_RETIRED.
     */
    public CompletableFuture<Void> requestResnapshot(StreamId streamId) {
        return sendCommand(streamId, ReplicatorRpc.REQUEST_RESNAPSHOT, shardId -> shardId)
                .thenAccept(unused -> {});
    }

    /** Ends the stream's wait for the reload of dropped collections, and returns whether it was waiting. Fails like {@link #requestResnapshot}. */
    public CompletableFuture<Boolean> endReloadWait(StreamId streamId) {
        return sendCommand(streamId, ReplicatorRpc.END_RELOAD_WAIT, shardId -> shardId)
                .thenApply(results -> results.contains(true));
    }

    /**
     * Makes every shard repair the document with {@code key}, or else re-snapshot {@code collection}, and completes when that is logged. Fails like {@link #requestResnapshot}, and
     * if a shard is already scanning. Needs feature level 6.
     */
    public CompletableFuture<Void> requestRescan(
            StreamId streamId, String collection, @Nullable DocumentKey key, String difference) {
        return sendCommand(
                        streamId,
                        ReplicatorRpc.REQUEST_RESCAN,
                        shardId -> ReplicatorRpc.RescanRequest.create(shardId, collection, key, difference))
                .thenAccept(results -> {
                    if (results.contains(false)) {
                        throw new ServiceException(
                                ReplicatorError.STREAM_UNAVAILABLE,
                                "streamId=%s is already scanning the source.".formatted(streamId));
                    }
                });
    }

    /** Reads the leader's document index. Fails with STREAM_UNAVAILABLE while the shard is stalled. Needs feature level 6. */
    public CompletableFuture<IndexPage> readIndexPage(IndexPage.Request request) {
        return callLeader(request.shardId(), ReplicatorRpc.READ_INDEX_PAGE, request, INDEX_PAGE_TIMEOUT);
    }

    /** Returns how many documents have a row in each table; see {@link RowCountEstimator}. Needs feature level 2. */
    public CompletableFuture<Map<OutputTable, Long>> estimateRowCounts(StreamId streamId) {
        return callShards(
                        listShards(streamId),
                        shardId -> callLeader(shardId, ReplicatorRpc.ESTIMATE_ROW_COUNTS, shardId, ROW_COUNT_TIMEOUT))
                .thenApply(counts -> sumCounts(counts.stream().flatMap(Arrays::stream)));
    }

    /** Fails unless every shard stages rules. */
    public CompletableFuture<StagedRows> inspectStagedRows(StreamId streamId) {
        return callShards(
                        listShards(streamId),
                        shardId -> callLeader(shardId, ReplicatorRpc.INSPECT_STAGED_ROWS, shardId, ROW_COUNT_TIMEOUT))
                .thenApply(shards -> new StagedRows(
                        sumCounts(shards.stream().flatMap(shard -> shard.rowCounts().stream())),
                        shards.stream()
                                .mapToInt(ReplicatorRpc.StagedShard::disputedCount)
                                .max()
                                .orElseThrow(),
                        shards.stream()
                                .map(ReplicatorRpc.StagedShard::rejectedDocument)
                                .filter(Objects::nonNull)
                                .findFirst()
                                .orElse(null)));
    }

    /** Returns the number of rejected documents in {@code collections}, or more than {@code DisputedKeys.MAX_COUNT}. Needs feature level 7. */
    public CompletableFuture<Integer> countRejections(StreamId streamId, List<String> collections) {
        return callShards(
                        listShards(streamId),
                        shardId -> callLeader(
                                shardId,
                                ReplicatorRpc.COUNT_REJECTIONS,
                                new ReplicatorRpc.RejectionQuery(shardId, collections),
                                ROW_COUNT_TIMEOUT))
                .thenApply(counts -> counts.stream().mapToInt(Integer::intValue).sum());
    }

    private static Map<OutputTable, Long> sumCounts(Stream<ReplicatorRpc.RowCount> counts) {
        return counts.collect(
                Collectors.toMap(ReplicatorRpc.RowCount::table, ReplicatorRpc.RowCount::count, Long::sum));
    }

    /**
     * Waits until every shard has a leader, so that no shard gets a command which another one cannot receive. Sends the
     * command only once, because a repeated one would restart the snapshot.
     */
    private <Q, R> CompletableFuture<List<R>> sendCommand(
            StreamId streamId, RpcMethod<Q, R> method, Function<ShardId, Q> requestFactory) {
        List<ShardId> shardIds = listShards(streamId);
        return LEADER_SEARCH
                .retryCall(unused -> callShards(shardIds, this::findLeader), () -> false)
                .thenCompose(leaders -> callShards(
                        shardIds,
                        shardId -> cluster.rpc()
                                .call(
                                        leaders.get(shardId.getIndex()).address(),
                                        method,
                                        requestFactory.apply(shardId),
                                        RESNAPSHOT_TIMEOUT)));
    }

    private List<ShardId> listShards(StreamId streamId) {
        return StreamRecord.listShards(cluster.metadata().getView(), streamId);
    }

    private static <R> CompletableFuture<List<R>> callShards(
            List<ShardId> shardIds, Function<ShardId, CompletableFuture<R>> call) {
        return Futures.collectAll(shardIds.stream().map(call));
    }

    private <Q, R> CompletableFuture<R> callLeader(
            ShardId shardId, RpcMethod<Q, R> method, Q request, Duration timeout) {
        return findLeader(shardId)
                .thenCompose(leader -> cluster.rpc().call(leader.address(), method, request, timeout));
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
