package io.sentinelsync.replicator.service;

import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.core.DiskBudget;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.raft.Member;
import io.sentinelsync.raft.ReplicatedLog;
import io.sentinelsync.replicator.ReplicatorError;
import io.sentinelsync.replicator.leader.ReplicatorContext;
import io.sentinelsync.replicator.log.Reason;
import io.sentinelsync.replicator.service.ReplicatorRpc.MemberProbe;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a leader must stop reading the source for lack of disk space. The leader stops before a majority of the
 * members begins to refuse entries, so the log can still elect leaders and verify its head, and clients still get the
 * last checkpoint. Confined to the stream's executor.
 */
final class DiskGuard {
    private final ClusterClient cluster;
    private final DiskBudget diskBudget;
    private final ShardId shardId;
    private final ReplicatedLog log;
    private final long quotaBytes;
    private CompletableFuture<?> runningProbe = CompletableFuture.allOf();
    private volatile List<MemberProbe> probes = List.of();

    DiskGuard(ReplicatorContext context, ShardId shardId, ReplicatedLog log) {
        this.log = log;
        this.shardId = shardId;
        cluster = context.cluster();
        diskBudget = context.diskBudget();
        quotaBytes = context.settings().diskQuotaBytes();
    }

    /** {@code memberCount} includes a member that is joining, so half of an even count is not yet a stall. */
    static boolean lacksMajorityWithSpace(List<MemberProbe> answers, int memberCount) {
        long lowCount = answers.stream().filter(MemberProbe::isDiskLow).count();
        return lowCount > 0 && 2 * (answers.size() - lowCount) < memberCount;
    }

    static List<NodeId> listLowNodes(List<MemberProbe> answers) {
        return answers.stream()
                .filter(MemberProbe::isDiskLow)
                .map(MemberProbe::nodeId)
                .sorted()
                .toList();
    }

    static Reason describeFullDisks(List<NodeId> lowNodes) {
        return Reason.of(ReplicatorError.DISK_FULL, """
                The disks of nodes=%s are nearly full, so the stream has stopped reading the source and clients stay \
                at the last checkpoint. It resumes by itself. Remedy: free or enlarge those disks.\
                """.formatted(lowNodes));
    }

    /** A member with a low disk declines leadership in each Raft reply, so a group in which none declines needs no probe. */
    void probeMembers() {
        if (!runningProbe.isDone()) {
            return;
        }
        if (ReplicatorRpc.listMembers(cluster, shardId).stream()
                .map(Member::id)
                .allMatch(id -> id.equals(cluster.nodeId()) ? !diskBudget.isLow() : log.canFollowerTakeOver(id))) {
            probes = List.of();
        } else {
            runningProbe = ReplicatorRpc.callMembers(cluster, shardId, ReplicatorRpc.PROBE_MEMBER, probe -> false)
                    .thenAccept(answers -> probes = answers);
        }
    }

    /** {@code diskBytes} is the size of the stream's log and index on this node. */
    @Nullable
    Reason findStall(long diskBytes) {
        List<MemberProbe> answers = probes;
        List<NodeId> lowNodes = listLowNodes(answers);
        int memberCount = ReplicatorRpc.listMembers(cluster, shardId).size();
        if (lacksMajorityWithSpace(answers, memberCount) || diskBudget.isExhausted()) {
            return describeFullDisks(lowNodes.isEmpty() ? List.of(cluster.nodeId()) : lowNodes);
        }
        return diskBytes < quotaBytes
                ? null
                : Reason.of(ReplicatorError.DISK_QUOTA_EXCEEDED, """
                        The stream's log and index use diskBytes=%d of diskQuotaBytes=%d, so it has stopped reading the \
                        source. Remedy: restore the storage nodes that retain the log, or raise the quota.\
                        """.formatted(diskBytes, quotaBytes));
    }
}
