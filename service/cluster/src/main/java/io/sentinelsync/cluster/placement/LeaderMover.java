package io.sentinelsync.cluster.placement;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Maps;
import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.cluster.metadata.MetadataPlacement;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.cluster.metadata.SlowNodes;
import io.sentinelsync.cluster.metadata.StreamPlacement;
import io.sentinelsync.cluster.placement.LeaderMovePlanner.LedGroup;
import io.sentinelsync.cluster.placement.LeaderMovePlanner.Move;
import io.sentinelsync.core.Codec;
import io.sentinelsync.core.FailureTimeouts;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.raft.Member;
import io.sentinelsync.raft.RaftError;
import io.sentinelsync.raft.RaftHost;
import io.sentinelsync.raft.ReplicatedLog;
import io.sentinelsync.rpc.RpcMethod;
import io.sentinelsync.rpc.TrafficClass;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes the moves of a {@link LeaderMovePlanner} on the coordinator, and answers the coordinator's calls on every node. */
final class LeaderMover {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderMover.class);
    private static final Duration TIMEOUT = FailureTimeouts.scaleMillis(3000);

    private record Report(List<LedGroup> groups) {}

    /** Both methods need {@link FeatureLevel#LEVEL_7}. */
    private static final RpcMethod<Boolean, Report> LIST_LED_GROUPS = new RpcMethod<>(
            "cluster.listLedGroups", TrafficClass.CONTROL, RpcMethod.ACKNOWLEDGEMENT, Codec.ofJson(Report.class));

    private static final RpcMethod<Move, Boolean> MOVE_LEADER = new RpcMethod<>(
            "cluster.moveLeader", TrafficClass.CONTROL, Codec.ofJson(Move.class), RpcMethod.ACKNOWLEDGEMENT);

    private final ClusterClient cluster;
    private final RaftHost raftHost;

    /** Only the running step uses it. */
    private final LeaderMovePlanner planner = new LeaderMovePlanner();

    private CompletableFuture<?> runningStep = completedFuture(null);

    LeaderMover(ClusterClient cluster, RaftHost raftHost) {
        this.cluster = cluster;
        this.raftHost = raftHost;
        cluster.rpc().register(LIST_LED_GROUPS, unused -> completedFuture(createReport()));
        cluster.rpc().register(MOVE_LEADER, this::transferLeadership);
    }

    /** Call it periodically on the coordinator, from one thread. It sends nothing unless a node is slow. */
    void startStep(MetadataView metadata) {
        List<NodeRecord> nodes = metadata.list(NodeRecord.TABLE).stream()
                .filter(NodeRecord::holdsData)
                .toList();
        if (runningStep.isDone()
                && metadata.isEnabled(FeatureLevel.LEVEL_7)
                && nodes.stream().anyMatch(node -> SlowNodes.isSlow(metadata, node.id()))) {
            runningStep = cluster.callLiveNodes(nodes, LIST_LED_GROUPS, true, TIMEOUT)
                    .thenCompose(reports -> planner.planMove(
                                    cluster.metadata().getView(),
                                    Maps.transformValues(reports, Report::groups),
                                    System.nanoTime())
                            .map(this::requestMove)
                            .orElseGet(() -> completedFuture(false)))
                    .exceptionally(failure -> {
                        LOG.info(
                                "A leader stays on a slow node: {}",
                                ServiceException.from(failure).getMessage());
                        return false;
                    });
        }
    }

    private CompletableFuture<Boolean> requestMove(Move move) {
        LOG.info(
                "The leader of group={} moves from the slow nodeId={} to nodeId={}",
                Long.toHexString(move.groupId()),
                move.leader(),
                move.successor());
        return cluster.callNodeOrSelf(move.leader(), MOVE_LEADER, move, TIMEOUT);
    }

    private Report createReport() {
        return new Report(Stream.concat(
                        Stream.of(MetadataPlacement.GROUP_ID),
                        cluster.metadata().getView().list(StreamPlacement.TABLE).stream()
                                .map(placement -> placement.shardId().value()))
                .flatMap(groupId -> raftHost.findLog(groupId).filter(ReplicatedLog::isLeader).stream()
                        .map(log -> describeGroup(groupId, log)))
                .toList());
    }

    private static LedGroup describeGroup(long groupId, ReplicatedLog log) {
        return new LedGroup(
                groupId,
                log.isBulkLoading(),
                log.isReducingBacklog(),
                log.getMembers().stream()
                        .map(Member::id)
                        .filter(log::canFollowerTakeOver)
                        .toList());
    }

    private CompletableFuture<Boolean> transferLeadership(Move move) {
        return raftHost.findLog(move.groupId())
                .orElseThrow(() -> new ServiceException(
                        RaftError.LOG_CLOSED,
                        "group=%x is not open on nodeId=%s.".formatted(move.groupId(), cluster.nodeId())))
                .transferLeadership(move.successor())
                .thenApply(unused -> true);
    }
}
