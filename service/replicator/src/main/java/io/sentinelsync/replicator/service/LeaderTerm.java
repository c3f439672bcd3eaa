package io.sentinelsync.replicator.service;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.PausedStreams;
import io.sentinelsync.cluster.metadata.RetainedCheckpoint;
import io.sentinelsync.cluster.metadata.RuleSetRecord;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.core.FailureTimeouts;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.PeriodicTasks;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.raft.RaftError;
import io.sentinelsync.raft.ReplicatedLog;
import io.sentinelsync.replicator.PauseDetector;
import io.sentinelsync.replicator.ReplicatorError;
import io.sentinelsync.replicator.leader.ReplicatorContext;
import io.sentinelsync.replicator.leader.StreamLeader;
import io.sentinelsync.replicator.log.Reason;
import io.sentinelsync.replicator.log.StorageLag;
import io.sentinelsync.replicator.log.StorageStallDetector;
import io.sentinelsync.replicator.protocol.DataLossGate;
import io.sentinelsync.replicator.protocol.StreamHealth;
import io.sentinelsync.replicator.protocol.StreamProtocol;
import io.sentinelsync.replicator.service.ReplicatorRpc.MemberProbe;
import io.sentinelsync.sentinel.SentinelEpoch;
import io.sentinelsync.sentinel.StreamFence;
import io.sentinelsync.source.DocumentKey;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One term of leadership: it keeps a {@link StreamLeader} running, notifies it of metadata, other streams and
 * the disk, and hands over when the source is unreachable or the disk is low. Only {@link #getHealth}, {@link #getReloadWait},
 * {@link #canPublish}, {@link #isReducingBacklog} and {@link #usesSpools} may be called outside the stream's executor.
 */
final class LeaderTerm implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderTerm.class);
    private static final long SUPERVISION_PERIOD_MILLIS = 250;
    private static final int PERIODS_PER_RULE_SET_PROBE = 4;
    private static final long HANDOVER_SILENCE_NANOS =
            FailureTimeouts.scaleMillis(400).toNanos();

    /** Longer than the stalls of a cluster that is starting, such as the election of the sentinel writer. */
    private static final long RECOVERY_TIMEOUT_NANOS = MILLISECONDS.toNanos(10_000);

    private final long startNanos = System.nanoTime();
    private static final String PAUSE_MESSAGE = """
            An operator has paused the stream, so clients stay at the last checkpoint. It keeps its position while the \
            spools have room. Remedy: run `stream resume %s`.\
            """;

    private interface OperatorCommand {
        /** Returns false if the command has no effect. Otherwise the protocol runs {@code onCommitted} later. */
        boolean applyTo(StreamProtocol protocol, Runnable onCommitted, long nowNanos);
    }

    private final ReplicatorContext context;
    private final ClusterClient cluster;
    private final StreamMember member;
    private final StreamRecord stream;
    private final ShardId shardId;
    private final ReplicatedLog log;
    private final ScheduledExecutorService executor;
    private final StreamMeters meters;
    private final StorageStallDetector storageStalls;
    private final DiskGuard diskGuard;
    private final RecoveryFence recoveryFence;
    private final ShardCoordination coordination;
    private final SiblingMonitor siblings;
    private final SiblingStallGuard siblingStalls;
    private final PauseDetector pauses = new PauseDetector(startNanos);
    private final BacklogTracker backlog = new BacklogTracker(startNanos);
    private final Future<?> supervision;
    private volatile @Nullable StreamLeader leader;
    private volatile @Nullable Reason failure;
    private volatile @Nullable Reason storageStall;
    private volatile @Nullable Reason reloadWait;
    private volatile long diskBytes;
    private volatile boolean isRepairingLoss;
    private volatile boolean hasObservedBarrier;
    private volatile boolean isSuspended;
    private volatile boolean canPublish;
    private @Nullable SnapshotEventAuditor eventAuditor;
    private long failedAtIndex;
    private long periodCount;
    private boolean isStallReported;
    private CompletableFuture<?> recoveryProof = CompletableFuture.allOf();
    private CompletableFuture<?> handover = CompletableFuture.allOf();
    private CompletableFuture<Boolean> lowerBoundUpdate = CompletableFuture.completedFuture(false);
    private CompletableFuture<?> fenceLift = CompletableFuture.allOf();
    private CompletableFuture<?> baselineUpdate = CompletableFuture.allOf();
    private CompletableFuture<?> ruleSetProbe = CompletableFuture.allOf();

    LeaderTerm(
            ReplicatorContext context,
            StreamMember member,
            StreamRecord stream,
            ShardId shardId,
            ReplicatedLog log,
            ScheduledExecutorService executor) {
        this.context = context;
        this.member = member;
        this.stream = stream;
        this.shardId = shardId;
        this.log = log;
        this.executor = executor;
        cluster = context.cluster();
        meters = new StreamMeters(
                context.meters(),
                stream.ruleSet(),
                shardId,
                member::getState,
                this::getHealth,
                () -> isRepairingLoss,
                () -> diskBytes,
                member::measureStorageLag);
        storageStalls = new StorageStallDetector(context.settings().stallTimeout(), System.nanoTime());
        recoveryFence = new RecoveryFence(cluster.metadata(), context.sentinel(), log, shardId);
        coordination = new ShardCoordination(cluster.metadata(), shardId);
        siblings = new SiblingMonitor(shardId, this::readSibling);
        siblingStalls = new SiblingStallGuard(siblings::readSiblings);
        diskGuard = new DiskGuard(context, shardId, log);
        supervision =
                PeriodicTasks.scheduleTask(executor, this::superviseLeader, 0, SUPERVISION_PERIOD_MILLIS, MILLISECONDS);
    }

    StreamHealth getHealth() {
        StreamLeader current = leader;
        Reason lastFailure = failure;
        StreamHealth health = lastFailure != null || current == null
                ? StreamHealth.INITIAL.withStall(lastFailure)
                : current.getHealth();
        return member.correctHealth(health.stall() != null ? health : health.withStall(storageStall));
    }

    /** See {@link SiblingMonitor.Sibling}. */
    boolean canPublish() {
        return leader != null && canPublish;
    }

    boolean isReducingBacklog() {
        return leader != null && backlog.isReducingBacklog();
    }

    boolean usesSpools() {
        StreamLeader current = leader;
        return current != null && current.usesSpools();
    }

    /** Returns why the stream postpones the scan of dropped collections, or null. */
    @Nullable
    Reason getReloadWait() {
        return reloadWait;
    }

    CompletableFuture<Boolean> requestResnapshot() {
        return runCommand((protocol, onCommitted, nowNanos) -> {
            protocol.requestResnapshot(onCommitted, nowNanos);
            return true;
        });
    }

    CompletableFuture<Boolean> requestRescan(String collection, @Nullable DocumentKey key, String difference) {
        return runCommand((protocol, onCommitted, nowNanos) ->
                protocol.requestRescan(collection, key, difference, onCommitted, nowNanos));
    }

    CompletableFuture<Boolean> endReloadWait() {
        return runCommand(StreamProtocol::endReloadWait);
    }

    /** Completes with true when {@code command} is logged, and with false if it has no effect. */
    private CompletableFuture<Boolean> runCommand(OperatorCommand command) {
        StreamLeader current = leader;
        if (current == null) {
            throw StatusReporter.createNoLeaderError(shardId);
        }
        var result = new CompletableFuture<Boolean>();
        Futures.onCompletion(
                current.getTermination(),
                (unused, cause) -> result.completeExceptionally(StatusReporter.createNoLeaderError(shardId)));
        current.callProtocol((protocol, nowNanos) -> {
            if (protocol.isRetired()) {
                result.completeExceptionally(
                        new ServiceException(ReplicatorError.STREAM_RETIRED, StreamProtocol.RETIREMENT.message()));
            } else if (!command.applyTo(protocol, () -> result.complete(true), nowNanos)) {
                result.complete(false);
            }
        });
        return result;
    }

    @Override
    public void close() {
        supervision.cancel(false);
        meters.close();
        stopLeader();
    }

    private void superviseLeader() {
        boolean isViewStale = pauses.checkViewStale(System.nanoTime());
        try {
            StreamLeader current = leader;
            if (current == null) {
                eventAuditor = member.createEventAuditor();
                current = startLeader();
            } else if (current.getTermination().isDone()) {
                // A leader stops without a failure when it has logged a change of rules.
                current.getTermination().join();
                current = startLeader();
            }
            if (member.getState().head().position().index() > failedAtIndex) {
                failure = null;
            }
            backlog.recordSample(getHealth(), hasObservedBarrier, current.getDeliveredAtNanos(), System.nanoTime());
            diskGuard.probeMembers();
            SiblingMonitor.Decision decision = siblings.pollDecision(
                    log.isRecoveryUnverified(), member.getState().head(), canPublish);
            updateProtocol(current, isViewStale, decision != SiblingMonitor.Decision.PUBLISH);
            verifyRecoveryByDisks(current, decision == SiblingMonitor.Decision.VERIFY_BY_DISKS);
            if (periodCount++ % PERIODS_PER_RULE_SET_PROBE == 0 && ruleSetProbe.isDone()) {
                ruleSetProbe = probeRuleSet(current);
            }
            // The spools keep delivering to a leader that is cut off from the source, but its polls and scans stall.
            StreamHealth health = current.getHealth();
            if ((health.sourceSilenceNanos() >= HANDOVER_SILENCE_NANOS
                            || health.stall() != null
                            || context.sentinel().findRefusal().isPresent()
                            || context.diskBudget().isLow())
                    && !member.canLead()
                    && handover.isDone()) {
                handover = transferLeadership();
            }
        } catch (RuntimeException | Error e) {
            handleFailure(ServiceException.unwrapFailure(e));
        }
        if (!isViewStale) {
            reportStall();
        }
    }

    private CompletableFuture<SiblingMonitor.Sibling> readSibling(ShardId siblingId) {
        return new ReplicatorClient(cluster)
                .getStatus(siblingId)
                .thenCompose(status -> status.leader() == null
                        ? CompletableFuture.completedFuture(SiblingMonitor.Sibling.fromStatus(status, false))
                        : ReplicatorRpc.probeMember(cluster, status.leader(), siblingId)
                                .thenApply(probe -> SiblingMonitor.Sibling.fromStatus(status, probe.canPublish())));
    }

    private StreamLeader startLeader() {
        StreamLeader started = member.createLeader(log);
        leader = started;
        // Confirmations wait during a change of rules, so the next leader starts without waiting for the period.
        Futures.onSuccess(
                started.getTermination(),
                unused -> {
                    if (started.equals(leader)) {
                        superviseLeader();
                    }
                },
                executor);
        return started;
    }

    private void updateProtocol(StreamLeader current, boolean isViewStale, boolean awaitsSiblings) {
        MetadataView metadata = cluster.metadata().getView();
        metadata.get(StreamRecord.TABLE.getKey(stream.id())).ifPresent(current::observeRules);
        boolean isSealRequested = metadata.get(StreamRecord.TABLE.getKey(stream.id()))
                .map(StreamRecord::sealRequested)
                .orElse(false);
        long lowerBound = metadata.get(RuleSetRecord.TABLE.getKey(stream.ruleSet()))
                .map(RuleSetRecord::checkpointLowerBound)
                .orElse(0L);
        diskBytes = log.getLogBytes() + member.getIndexBytes();
        boolean shouldSeal = isSealRequested && prepareSeal();
        boolean isPaused = !isSealRequested && PausedStreams.isPaused(metadata, stream.id());
        StorageLag storageLag = member.measureStorageLag();
        boolean areScansPaused = storageLag.pausesScans()
                || member.isRetentionExhausted()
                || context.sentinel().isBaselinePending(shardId);
        if (baselineUpdate.isDone()) {
            baselineUpdate = context.sentinel()
                    .updateBaseline(shardId, member.getState().head().checkpointId());
        }
        if (!isViewStale) {
            storageStall = storageStalls.findStall(
                    storageLag, member.getState().head().hasIncompleteSnapshot(), System.nanoTime());
        }
        // A seal must not wait for storage that has lost every copy.
        Reason retentionStall = isSealRequested ? null : member.findRetentionStall(log);
        boolean isSiblingStalled = siblingStalls.pollPause(
                member.getState().head(),
                RetainedCheckpoint.readFrom(metadata, stream.id()).checkpointId(),
                System.nanoTime());
        OptionalLong recoveryLowerBoundId = recoveryFence.findLowerBoundId(hasObservedBarrier);
        current.callProtocol((protocol, nowNanos) -> {
            protocol.observeRuleSet(Math.max(lowerBound, recoveryLowerBoundId.orElse(0)), 0);
            protocol.observeEpoch(SentinelEpoch.readFrom(metadata).epoch());
            coordination.updateProtocol(protocol);
            protocol.setCheckpointsPaused(recoveryLowerBoundId.isEmpty() || (awaitsSiblings && !isSealRequested));
            Reason suspension = context.sentinel()
                    .findRefusal()
                    .map(Reason::fromFailure)
                    .orElseGet(() -> isPaused
                            ? Reason.of(ReplicatorError.STREAM_PAUSED, PAUSE_MESSAGE.formatted(stream.id()))
                            : diskGuard.findStall(diskBytes));
            if (suspension == null) {
                suspension = retentionStall;
            }
            protocol.setSuspension(suspension);
            if (isPaused) {
                protocol.observePause(nowNanos);
            }
            isSuspended = suspension != null;
            if (protocol.hasObservedOwnBarrier()) {
                hasObservedBarrier = true;
            }
            // Keep reading once a seal is requested. Sealing can wait for a scan, so a pause for storage that has
            // lost every copy would never end.
            protocol.setScansPaused(areScansPaused && !isSealRequested);
            protocol.setChangesPaused((storageLag.pausesChanges() || isSiblingStalled) && !isSealRequested);
            if (shouldSeal) {
                protocol.sealStream(nowNanos);
            }
            canPublish = protocol.canPublish(nowNanos);
            reloadWait = protocol.findReloadWait();
            isRepairingLoss = protocol.isRepairingLoss();
            requireNonNull(eventAuditor).advanceAudit(protocol.getCommittedProgress());
            if (!isSealRequested && fenceLift.isDone()) {
                fenceLift = unblockPublication(
                        current, protocol.getDataLossGate().getDueCheck(), protocol.getFenceToLift());
            }
        });
    }

    /** Checks for lost data if the stream awaits {@code check} or the lift of {@code fence}, and then grants both. */
    private CompletableFuture<?> unblockPublication(
            StreamLeader current, DataLossGate.@Nullable Check check, @Nullable StreamFence fence) {
        if (check == null && fence == null) {
            return CompletableFuture.allOf();
        }
        CompletableFuture<?> checked = context.sentinel()
                .checkDataLoss(shardId)
                .thenAcceptAsync(
                        spareCount -> {
                            if (check != null) {
                                current.callProtocol((protocol, nowNanos) ->
                                        protocol.getDataLossGate().recordPassedCheck(check, spareCount));
                            }
                        },
                        executor);
        return fence == null
                ? checked
                : checked.thenCompose(unused -> CheckpointBounds.liftFence(cluster.metadata(), fence));
    }

    /**
     * Returns whether the log may be sealed now. A sealed head bounds what clients have seen, so it must not be from before
     * a lost suffix. A stream that cannot publish never rules that out, and so raises the rule set's lower bound over the suffix.
     */
    private boolean prepareSeal() {
        if (!log.isRecoveryUnverified() || member.getState().head().checkpointId() == 0) {
            return true;
        }
        if (!lowerBoundUpdate.isDone()) {
            return false;
        }
        if (lowerBoundUpdate.join()) {
            return true;
        }

        lowerBoundUpdate = CheckpointBounds.raiseLowerBound(cluster.metadata(), stream.ruleSet(), shardId)
                .thenApply(metadataView -> true)
                .exceptionally(cause -> {
                    LOG.warn(
                            "Retrying the seal of streamId={}: {}",
                            stream.id(),
                            ServiceException.from(cause).getMessage());
                    return false;
                });
        return false;
    }

    /**
     * A new checkpoint verifies a recovery whatever happened to the disks. While the stream cannot publish one, it relies
     * on the assumption that most disks are current, so that clients get the last checkpoint (P5).
     */
    private void verifyRecoveryByDisks(StreamLeader current, boolean isSiblingBlocked) {
        boolean cannotPublish = isSiblingBlocked
                || member.getState().head().hasIncompleteSnapshot()
                || (current.getHealth().stall() != null && System.nanoTime() - startNanos >= RECOVERY_TIMEOUT_NANOS);
        if (cannotPublish
                && log.isRecoveryUnverified()
                && recoveryProof.isDone()
                && recoveryFence.allowsProofByDisks(
                        member.getState().head().checkpointId(), hasObservedBarrier, isSuspended)) {
            recoveryProof = log.proveLogComplete()
                    .thenAcceptAsync(
                            isComplete -> {
                                if (isComplete && current.equals(leader) && log.isLeader()) {
                                    log.markRecoveryVerified();
                                }
                            },
                            executor);
        }
    }

    /** Best effort: a stream never waits for another stream of its rule set. */
    private CompletableFuture<?> probeRuleSet(StreamLeader current) {
        return CompletableFuture.allOf(cluster.metadata().getView().list(StreamRecord.TABLE).stream()
                .filter(other ->
                        other.ruleSet().equals(stream.ruleSet()) && !other.id().equals(stream.id()))

                // No checkpoint that clients get from a stream exceeds that of any of its shards, so one shard
                // suffices.
                .map(other -> ReplicatorRpc.callMembers(
                                cluster, other.getShard(shardId.getIndex()), ReplicatorRpc.PROBE_MEMBER, probe -> false)
                        .thenAcceptAsync(
                                probes -> current.callProtocol((protocol, nowNanos) ->
                                        probes.forEach(probe -> protocol.observeRuleSet(0, probe.checkpointId()))),
                                executor))
                .toArray(CompletableFuture<?>[]::new));
    }

    private CompletableFuture<?> transferLeadership() {
        Predicate<MemberProbe> isSuccessor = probe -> probe.canLead() && log.canFollowerTakeOver(probe.nodeId());
        return ReplicatorRpc.callMembers(cluster, shardId, ReplicatorRpc.PROBE_MEMBER, isSuccessor)
                .thenCompose(probes -> probes.stream()
                        .filter(isSuccessor)
                        .findFirst()
                        .map(probe -> transferLeadership(probe.nodeId()))
                        .orElseGet(CompletableFuture::allOf));
    }

    private CompletableFuture<Void> transferLeadership(NodeId successor) {
        String message = context.diskBudget().isLow()
                ? "The node %s has a nearly full disk and has handed the stream to %s. Remedy: free or enlarge its disk."
                        .formatted(cluster.nodeId(), successor)
                : "The node %s cannot use the source and has handed the stream to %s. Remedy: check its conditions in `status`, and its network."
                        .formatted(cluster.nodeId(), successor);
        return log.transferLeadership(successor)
                .thenRun(
                        () -> context.recordEvent(shardId, Reason.of(ReplicatorError.LEADERSHIP_TRANSFERRED, message)));
    }

    /** The next period starts a new leader from the applied state. Entries still in flight cannot corrupt it (I3). */
    private void handleFailure(Throwable cause) {
        stopLeader();
        if (cause instanceof Error) {
            context.onFatalError().accept(cause);
        } else if (!ServiceException.hasCode(cause, RaftError.NOT_LEADER) && log.isLeader()) {
            if (failure == null) {
                LOG.error("{}: The leader of streamId={} restarts.", ReplicatorError.STREAM_FAILED, stream.id(), cause);
            }
            failure = Reason.of(
                    ReplicatorError.STREAM_FAILED, "The stream's leader failed and restarts from the log: " + cause);
            failedAtIndex = member.getState().head().position().index();
        }
    }

    private void stopLeader() {
        StreamLeader current = leader;
        if (current != null) {
            leader = null;
            current.close();
        }
    }

    private void reportStall() {
        Reason stall = getHealth().stall();
        if (stall != null && !isStallReported) {
            context.recordEvent(
                    shardId, Reason.of(ReplicatorError.STREAM_STALLED, stall.code() + ": " + stall.message()));
        } else if (stall == null && isStallReported) {
            context.recordEvent(shardId, Reason.of(ReplicatorError.STREAM_RESUMED, "The stream is no longer stalled."));
        }
        isStallReported = stall != null;
    }
}
