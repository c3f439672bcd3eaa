package io.sentinelsync.simulation;

import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.PausedStreams;
import io.sentinelsync.cluster.metadata.RuleSetRecord;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.replicator.ReplicatorError;
import io.sentinelsync.replicator.log.Reason;
import io.sentinelsync.replicator.protocol.DataLossGate;
import io.sentinelsync.replicator.protocol.StreamProtocol;
import io.sentinelsync.replicator.service.SimulatedRecovery;
import io.sentinelsync.sentinel.SentinelClient;
import io.sentinelsync.sentinel.StreamFence;
import io.sentinelsync.stream.StreamHead;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** Applies the metadata to one leader, as {@code LeaderTerm} does: lower bounds, pauses, the seal and the lifts of fences. */
final class ModelSupervisor {
    private static final Duration PERIOD = Duration.ofMillis(250);
    private static final Reason SUSPENSION =
            Reason.of(ReplicatorError.STREAM_PAUSED, "The stream is paused, or the node may not use the source.");

    private final Simulation simulation;
    private final ModelStream stream;
    private final ModelLeader leader;
    private final SentinelClient sentinel;
    private final SimulatedRecovery recovery;
    private CompletableFuture<?> fenceLift = CompletableFuture.allOf();
    private CompletableFuture<?> lowerBoundUpdate;
    private boolean isSuspended;

    private ModelSupervisor(Simulation simulation, ModelStream stream) {
        this.simulation = simulation;
        this.stream = stream;
        leader = stream.getLeader();
        sentinel = new ModelSentinelClient(simulation, simulation.loop.drawElement(simulation.writers));
        recovery = new SimulatedRecovery(
                simulation.metadata.replicatorCopy,
                sentinel,
                stream.shardId,
                () -> stream.isRecoveryUnverified,
                (simulation.loop.drawChance(0.5) || stream.group.membersAlwaysAgree) && !stream.group.membersNeverAgree,
                this::readSibling);
    }

    /** Supervises the leader that {@code stream} has just elected, until it crashes. */
    static void start(Simulation simulation, ModelStream stream) {
        new ModelSupervisor(simulation, stream).superviseLeader(simulation.loop.getNanos());
    }

    private void superviseLeader(long nowNanos) {
        MetadataView metadata = simulation.metadata.replicatorCopy.getView();
        StreamProtocol protocol = leader.protocol;
        StreamRecord sealedRecord = metadata.get(StreamRecord.TABLE.getKey(stream.id))
                .filter(StreamRecord::sealRequested)
                .orElse(null);
        long lowerBound = metadata.get(RuleSetRecord.TABLE.getKey(Simulation.RULE_SET))
                .map(RuleSetRecord::checkpointLowerBound)
                .orElse(0L);
        OptionalLong recoveryBound = recovery.findLowerBoundId(protocol.hasObservedOwnBarrier());
        protocol.observeRuleSet(Math.max(lowerBound, recoveryBound.orElse(0)), 0);
        recovery.coordinateShards(protocol);
        StreamHead head = stream.getState().head();
        protocol.setCheckpointsPaused(recoveryBound.isEmpty()
                || (recovery.awaitsSiblings(head, protocol.canPublish(nowNanos)) && sealedRecord == null));
        boolean shouldSuspend = sentinel.findRefusal().isPresent()
                || (sealedRecord == null && PausedStreams.isPaused(metadata, stream.id));
        // A scenario also suspends leaders, and the next period must not end that.
        if (shouldSuspend || isSuspended) {
            protocol.setSuspension(shouldSuspend ? SUSPENSION : null);
        }
        isSuspended = shouldSuspend;
        if (recovery.isVerifiedDuringSiblingScan(
                head, protocol.canPublish(nowNanos), protocol.hasObservedOwnBarrier(), isSuspended)) {
            stream.isRecoveryUnverified = false;
        }
        if (sealedRecord == null) {
            unblockPublication(protocol);
        } else if (prepareSeal(sealedRecord)) {
            protocol.sealStream(nowNanos);
        }
        simulation.loop.scheduleTask(PERIOD, () -> leader.runOnLeader(this::superviseLeader));
    }

    private SimulatedRecovery.SiblingState readSibling(ShardId shardId) {
        ModelStream sibling = stream.group.shards.get(shardId.getIndex());
        StreamHead head = sibling.getState().head();
        boolean hasLeader = sibling.getLeader() != null && !sibling.getLeader().isCrashed();
        long nowNanos = simulation.loop.getNanos();
        return new SimulatedRecovery.SiblingState(
                hasLeader,
                hasLeader
                        && (sibling.getLeader().protocol.canPublish(nowNanos)
                                || simulation.defect == Defect.RECOVERY_IGNORES_SIBLING_SCAN),
                head.hasIncompleteSnapshot(),
                hasLeader && sibling.getLeader().protocol.getHealth(nowNanos).stall() != null,
                simulation.defect == Defect.RECOVERY_IGNORES_SIBLING_CHECKPOINT ? 0 : head.checkpointId());
    }

    /** The model's operator accepts every loss of data, so each check for one passes. */
    private void unblockPublication(StreamProtocol protocol) {
        DataLossGate.Check check = protocol.getDataLossGate().getDueCheck();
        if (check != null) {
            protocol.getDataLossGate().recordPassedCheck(check, Long.MAX_VALUE);
        }
        StreamFence fence = protocol.getFenceToLift();
        if (fence != null && fenceLift.isDone()) {
            fenceLift = recovery.liftFence(fence);
        }
    }

    private boolean prepareSeal(StreamRecord record) {
        if (!stream.isRecoveryUnverified || stream.getProgress().checkpointId() == 0) {
            return true;
        }
        if (lowerBoundUpdate == null) {
            lowerBoundUpdate = recovery.raiseLowerBound(record);
        }
        return lowerBoundUpdate.isDone();
    }
}
