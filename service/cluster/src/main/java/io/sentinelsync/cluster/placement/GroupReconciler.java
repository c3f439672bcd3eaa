package io.sentinelsync.cluster.placement;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.EventLog;
import io.sentinelsync.cluster.metadata.ClusterError;
import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.cluster.metadata.GenerationRecord;
import io.sentinelsync.cluster.metadata.GroupPlacement;
import io.sentinelsync.cluster.metadata.MetadataKey;
import io.sentinelsync.cluster.metadata.MetadataPlacement;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.cluster.metadata.SlowNodes;
import io.sentinelsync.cluster.metadata.StreamPlacement;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.raft.Member;
import io.sentinelsync.raft.RaftHost;
import io.sentinelsync.raft.ReplicatedLog;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Changes the voters and the leader of each Raft group that this node leads to match its placement. Not thread-safe. */
final class GroupReconciler {
    private static final Logger LOG = LoggerFactory.getLogger(GroupReconciler.class);
    private static final CompletableFuture<?> NOTHING = completedFuture(null);

    private final ClusterClient cluster;
    private final RaftHost raftHost;
    private final EventLog events;
    private final Function<NodeId, NodeHealth> health;
    private final Map<Long, CompletableFuture<?>> runningSteps = new HashMap<>();

    /** The groups that this node has recently moved to their preferred leader; it waits before it does so again. */
    private final Cache<Long, Boolean> recentTransfers;

    GroupReconciler(
            ClusterClient cluster,
            RaftHost raftHost,
            EventLog events,
            Function<NodeId, NodeHealth> health,
            Duration settleTime) {
        this.cluster = cluster;
        this.raftHost = raftHost;
        this.events = events;
        this.health = health;
        recentTransfers = CacheBuilder.newBuilder()
                .expireAfterWrite(settleTime.multipliedBy(2))
                .build();
    }

    void reconcileGroups(MetadataView metadata) {
        runningSteps.values().removeIf(CompletableFuture::isDone);
        metadata.get(MetadataPlacement.KEY)
                .ifPresent(placement -> startStep(
                        MetadataPlacement.GROUP_ID,
                        log -> recordVoters(log, metadata)
                                .or(() -> reconcileVoters(
                                        log,
                                        MetadataPlacement.KEY,
                                        placement,
                                        new MetadataPlacement(placement.listTargetVoters(), List.of())))
                                .orElse(NOTHING)));
        for (StreamPlacement placement : metadata.list(StreamPlacement.TABLE)) {
            startStep(placement.shardId().value(), log -> reconcileStream(log, placement));
        }
    }

    private void startStep(long groupId, Function<ReplicatedLog, CompletableFuture<?>> step) {
        if (!runningSteps.containsKey(groupId)) {
            raftHost.findLog(groupId)
                    .ifPresent(log -> runningSteps.put(groupId, step.apply(log).whenComplete((result, failure) -> {
                        if (failure != null) {
                            LOG.info(
                                    "The placement of group={} is not reached yet: {}",
                                    Long.toHexString(groupId),
                                    ServiceException.from(failure).getMessage());
                        }
                    })));
        }
    }

    /**
     * Returns the step that records the metadata's voters, if they have changed. It precedes the other steps, because a
     * placement can stay unreached for minutes after its first new voter has joined.
     */
    private Optional<CompletableFuture<?>> recordVoters(ReplicatedLog log, MetadataView metadata) {
        if (!log.isLeader() || !metadata.isEnabled(FeatureLevel.LEVEL_6)) {
            return Optional.empty();
        }
        List<NodeId> voters = log.getMembers().stream().map(Member::id).toList();
        GenerationRecord record = GenerationRecord.readFrom(metadata);
        return record.withVoters(voters).equals(record)
                ? Optional.empty()
                : Optional.of(cluster.metadata().update((latest, changes) -> {
                    if (log.isLeader()) {
                        changes.put(
                                GenerationRecord.KEY,
                                GenerationRecord.readFrom(latest).withVoters(voters));
                    }
                }));
    }

    private CompletableFuture<?> reconcileStream(ReplicatedLog log, StreamPlacement placement) {
        MetadataKey<StreamPlacement> key = StreamPlacement.TABLE.getKey(placement.shardId());
        if (log.isLost() && !placement.logLost()) {
            return replaceRecord(key, placement, placement.withLogLost())
                    .thenRun(() -> events.recordShardEvent(
                            ClusterError.STREAM_LOG_LOST,
                            placement.shardId(),
                            "Every member has lost the stream's log, so the stream must be rebuilt."));
        }
        Optional<CompletableFuture<?>> voterChange =
                reconcileVoters(log, key, placement, placement.withTargetVotersOnly());
        if (voterChange.isPresent()) {
            return voterChange.get();
        }
        NodeId preferred = placement.preferredLeader();
        boolean shouldTransfer = log.isFollowerStable(preferred)
                && health.apply(preferred) == NodeHealth.STABLE
                && acceptsPlacement(preferred)
                && !isSlow(preferred)
                && !log.isReducingBacklog()
                && recentTransfers.asMap().putIfAbsent(placement.shardId().value(), true) == null;
        return shouldTransfer ? log.transferLeadership(preferred) : NOTHING;
    }

    /** Must precede a sole voter's first addition. It does nothing until a joining member of {@code target} answers. */
    private CompletableFuture<?> announceSecondVoter(StreamPlacement placement, List<Member> target) {
        return Futures.collectResults(
                        target.stream()
                                .filter(member -> !member.id().equals(cluster.nodeId()))
                                .map(member ->
                                        raftHost.hasOpenLog(placement.shardId().value(), member)),
                        isOpen -> isOpen)
                .thenCompose(answers -> answers.contains(true)
                        ? replaceRecord(
                                StreamPlacement.TABLE.getKey(placement.shardId()),
                                placement,
                                placement.withAwaitsSecondVoter(false))
                        : completedFuture(null));
    }

    /** Returns the step that the group needs, if any; the last one replaces {@code placement} with {@code settled}. */
    private <P extends GroupPlacement> Optional<CompletableFuture<?>> reconcileVoters(
            ReplicatedLog log, MetadataKey<P> key, P placement, P settled) {
        if (!log.isLeader()) {
            return Optional.empty();
        }
        List<Member> voters = log.getMembers();
        List<Member> target = listAttainableVoters(placement, voters);
        if (placement instanceof StreamPlacement stream && stream.awaitsSecondVoter() && !voters.containsAll(target)) {
            return Optional.of(announceSecondVoter(stream, target));
        }
        boolean isLeaving = !settled.hasMember(cluster.nodeId());
        if (isLeaving || !acceptsPlacement(cluster.nodeId())) {
            Optional<NodeId> successor = target.stream()
                    .map(Member::id)
                    .filter(id -> log.canFollowerTakeOver(id) && (isLeaving || acceptsPlacement(id)))
                    .max(Comparator.comparing((NodeId id) -> !isSlow(id))
                            .thenComparing(log::isFollowerStable)
                            .thenComparing(id -> placement instanceof StreamPlacement stream
                                    && stream.preferredLeader().equals(id)));
            if (successor.isPresent()) {
                return Optional.of(log.transferLeadership(successor.get()));
            }
        }
        if (isLeaving || needsLeavingLogs(log, placement)) {
            // Only the additions proceed. A leader cannot remove itself; one of the new voters does so.
            List<Member> enlarged =
                    Stream.concat(voters.stream(), target.stream()).distinct().toList();
            return voters.containsAll(target)
                    ? Optional.empty()
                    : Optional.of(runIfCurrent(key, placement, () -> log.setMembers(enlarged)));
        }
        if (placement.equals(settled) && Set.copyOf(voters).equals(Set.copyOf(target))) {
            return Optional.empty();
        }
        // The no-op entry proves that no later leader has changed the voters, before the leaving members delete their
        // logs.
        return Optional.of(runIfCurrent(
                key,
                placement,
                () -> log.setMembers(target)
                        .thenCompose(changed -> log.commitNoOp())
                        .thenCompose(index -> replaceRecord(key, placement, settled))));
    }

    /**
     * Omits the failed nodes that have not become voters, whose addition would block every removal. They stay in the target of
     * an optional move, which the planner then revises, so that the move does not cost a voter.
     */
    private List<Member> listAttainableVoters(GroupPlacement placement, List<Member> voters) {
        boolean isOptionalMove = placement.leavingMembers().stream().anyMatch(this::acceptsPlacement);
        return placement.listTargetVoters().stream()
                .filter(member ->
                        isOptionalMove || voters.contains(member) || !hasRecord(member.id(), NodeRecord::failed))
                .toList();
    }

    /** Returns whether a leaving member may have the only copy of entries that storage would read again after a crash. */
    private boolean needsLeavingLogs(ReplicatedLog log, GroupPlacement placement) {
        return placement.leavingMembers().stream()
                        .anyMatch(id -> health.apply(id).isReachable())
                && !log.hasEntriesForAllReaders();
    }

    private <P, R> CompletableFuture<R> runIfCurrent(
            MetadataKey<P> key, P placement, Supplier<CompletableFuture<R>> step) {
        return cluster.metadata()
                .readLatest()
                .thenCompose(
                        latest -> latest.get(key).equals(Optional.of(placement)) ? step.get() : completedFuture(null));
    }

    private <P> CompletableFuture<MetadataView> replaceRecord(MetadataKey<P> key, P expected, P replacement) {
        return cluster.metadata().update((metadata, changes) -> {
            if (metadata.get(key).equals(Optional.of(expected))) {
                changes.put(key, replacement);
            }
        });
    }

    private boolean isSlow(NodeId nodeId) {
        return SlowNodes.isSlow(cluster.metadata().getView(), nodeId);
    }

    private boolean acceptsPlacement(NodeId nodeId) {
        return hasRecord(nodeId, NodeRecord::acceptsPlacement);
    }

    private boolean hasRecord(NodeId nodeId, Predicate<NodeRecord> condition) {
        return cluster.metadata()
                .getView()
                .get(NodeRecord.TABLE.getKey(nodeId))
                .filter(condition)
                .isPresent();
    }
}
