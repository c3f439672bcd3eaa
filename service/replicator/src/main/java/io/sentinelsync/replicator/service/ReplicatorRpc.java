package io.sentinelsync.replicator.service;

import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.metadata.StreamPlacement;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Codec;
import io.sentinelsync.core.FailureTimeouts;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.raft.Member;
import io.sentinelsync.replicator.StreamStatus;
import io.sentinelsync.replicator.index.IndexPage;
import io.sentinelsync.rpc.RpcMethod;
import io.sentinelsync.rpc.TrafficClass;
import io.sentinelsync.rules.OutputTable;
import io.sentinelsync.source.DocumentKey;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The calls between replicators and their clients. */
final class ReplicatorRpc {
    private static final Codec<ShardId> STREAM_ID = Codec.ofJson(ShardId.class);

    /** Any member answers; only the leader's answer names a leader. */
    static final RpcMethod<ShardId, StreamStatus> GET_STATUS =
            new RpcMethod<>("replicator.getStatus", TrafficClass.CONTROL, STREAM_ID, Codec.ofJson(StreamStatus.class));

    static final RpcMethod<ShardId, MemberProbe> PROBE_MEMBER =
            new RpcMethod<>("replicator.probeMember", TrafficClass.CONTROL, STREAM_ID, Codec.ofJson(MemberProbe.class));

    static final RpcMethod<ShardId, Boolean> REQUEST_RESNAPSHOT =
            new RpcMethod<>("replicator.requestResnapshot", TrafficClass.CONTROL, STREAM_ID, RpcMethod.ACKNOWLEDGEMENT);

    /** Returns whether the stream was waiting. */
    static final RpcMethod<ShardId, Boolean> END_RELOAD_WAIT =
            new RpcMethod<>("replicator.endReloadWait", TrafficClass.CONTROL, STREAM_ID, Codec.ofJson(Boolean.class));

    /** Needs feature level 2. */
    static final RpcMethod<ShardId, RowCount[]> ESTIMATE_ROW_COUNTS = new RpcMethod<>(
            "replicator.estimateRowCounts", TrafficClass.BULK, STREAM_ID, Codec.ofJson(RowCount[].class));

    /** Needs feature level 6. */
    static final RpcMethod<IndexPage.Request, IndexPage> READ_INDEX_PAGE = new RpcMethod<>(
            "replicator.readIndexPage",
            TrafficClass.BULK,
            new Codec<>(IndexPage.Request::writeTo, IndexPage.Request::readFrom),
            new Codec<>(IndexPage::writeTo, IndexPage::readFrom));

    /** Returns false if the shard was already scanning. Needs feature level 6. */
    static final RpcMethod<RescanRequest, Boolean> REQUEST_RESCAN = new RpcMethod<>(
            "replicator.requestRescan",
            TrafficClass.CONTROL,
            Codec.ofJson(RescanRequest.class),
            Codec.ofJson(Boolean.class));

    /** Needs feature level 6. */
    static final RpcMethod<ShardId, StagedShard> INSPECT_STAGED_ROWS = new RpcMethod<>(
            "replicator.inspectStagedRows", TrafficClass.BULK, STREAM_ID, Codec.ofJson(StagedShard.class));

    /** See {@code DisputedKeys.countRejections}. Needs feature level 7. */
    static final RpcMethod<RejectionQuery, Integer> COUNT_REJECTIONS = new RpcMethod<>(
            "replicator.countRejections",
            TrafficClass.BULK,
            Codec.ofJson(RejectionQuery.class),
            Codec.ofJson(Integer.class));

    private static final Duration TIMEOUT = FailureTimeouts.scaleMillis(2000);

    /**
     * A member's last applied checkpoint, and whether its node can lead. Earlier releases omit {@code isDiskLow} and {@code canPublish}.
     *
     * @param canPublish see {@link SiblingMonitor.Sibling}; false for a follower
     */
    record MemberProbe(
            NodeId nodeId,
            long checkpointId,
            boolean canLead,
            boolean isDiskLow,
            @Nullable Boolean canPublish) {}

    /** {@code keyHex} names the only document that differs. Earlier releases omit and ignore it. */
    record RescanRequest(
            ShardId shardId,
            String collection,
            String difference,
            @Nullable String keyHex) {
        static RescanRequest create(ShardId shardId, String collection, @Nullable DocumentKey key, String difference) {
            return new RescanRequest(
                    shardId,
                    collection,
                    difference,
                    key == null ? null : HexFormat.of().formatHex(key.bytes().toArray()));
        }

        @Nullable
        DocumentKey decodeKey() {
            return keyHex == null
                    ? null
                    : new DocumentKey(Bytes.wrap(HexFormat.of().parseHex(keyHex)));
        }
    }

    record RejectionQuery(ShardId shardId, List<String> collections) {}

    record RowCount(OutputTable table, long count) {
        static RowCount[] fromMap(Map<OutputTable, Long> counts) {
            return counts.entrySet().stream()
                    .map(entry -> new RowCount(entry.getKey(), entry.getValue()))
                    .toArray(RowCount[]::new);
        }
    }

    /** One shard's part of {@link io.sentinelsync.replicator.StagedRows}. */
    record StagedShard(
            List<RowCount> rowCounts,
            int disputedCount,
            @Nullable String rejectedDocument) {}

    private ReplicatorRpc() {}

    /**
     * Calls the live members of a stream. Completes with the answers so far as soon as one {@code isConclusive}, and
     * otherwise when every call has ended. Failed calls are left out.
     */
    static <R> CompletableFuture<List<R>> callMembers(
            ClusterClient cluster, ShardId shardId, RpcMethod<ShardId, R> method, Predicate<R> isConclusive) {
        return Futures.collectResults(
                listMembers(cluster, shardId).stream()
                        .filter(member -> cluster.liveness().isAlive(member.id()))
                        .map(member -> cluster.rpc().call(member.address(), method, shardId, TIMEOUT)),
                isConclusive);
    }

    static CompletableFuture<MemberProbe> probeMember(ClusterClient cluster, NodeId nodeId, ShardId shardId) {
        return cluster.callNodeOrSelf(nodeId, PROBE_MEMBER, shardId, TIMEOUT);
    }

    static List<Member> listMembers(ClusterClient cluster, ShardId shardId) {
        return cluster.metadata()
                .getView()
                .get(StreamPlacement.TABLE.getKey(shardId))
                .map(StreamPlacement::members)
                .orElse(List.of());
    }
}
