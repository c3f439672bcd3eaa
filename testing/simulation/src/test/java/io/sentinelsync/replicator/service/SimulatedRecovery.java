package io.sentinelsync.replicator.service;

import com.google.common.reflect.Reflection;
import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.raft.ReplicatedLog;
import io.sentinelsync.replicator.protocol.StreamProtocol;
import io.sentinelsync.sentinel.SentinelClient;
import io.sentinelsync.sentinel.StreamFence;
import io.sentinelsync.stream.StreamHead;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** Gives the simulation the package-private {@link RecoveryFence}, {@link SiblingMonitor}, {@link ShardCoordination} and {@link CheckpointBounds} of one leader. */
public final class SimulatedRecovery {
    /** What a probe reads from another shard. */
    public record SiblingState(
            boolean hasLeader, boolean canPublish, boolean isScanning, boolean isStalled, long checkpointId) {}

    private final Metadata metadata;
    private final ReplicatedLog log;
    private final SiblingMonitor siblings;
    private final ShardId shardId;
    private final RecoveryFence recoveryFence;
    private final ShardCoordination coordination;

    /** {@code membersAgree} is the result of {@link ReplicatedLog#proveLogComplete}, which a restore of all members also passes. */
    public SimulatedRecovery(
            Metadata metadata,
            SentinelClient sentinel,
            ShardId shardId,
            BooleanSupplier isUnverified,
            boolean membersAgree,
            Function<ShardId, SiblingState> readSibling) {
        this.metadata = metadata;
        this.shardId = shardId;
        log = Reflection.newProxy(ReplicatedLog.class, (proxy, method, arguments) -> switch (method.getName()) {
            case "isRecoveryUnverified" -> isUnverified.getAsBoolean();
            case "proveLogComplete" -> CompletableFuture.completedFuture(membersAgree);
            default -> throw new UnsupportedOperationException(method.getName());
        });
        siblings = new SiblingMonitor(
                shardId,
                readSibling.andThen(state -> CompletableFuture.completedFuture(new SiblingMonitor.Sibling(
                        state.hasLeader(),
                        state.canPublish(),
                        state.isScanning(),
                        state.isStalled(),
                        state.checkpointId()))));
        recoveryFence = new RecoveryFence(metadata, sentinel, log, shardId);
        coordination = new ShardCoordination(metadata, shardId);
    }

    public void coordinateShards(StreamProtocol protocol) {
        coordination.updateProtocol(protocol);
    }

    public boolean awaitsSiblings(StreamHead head, boolean canPublish) {
        return siblings.pollDecision(log.isRecoveryUnverified(), head, canPublish) != SiblingMonitor.Decision.PUBLISH;
    }

    /** Returns whether the members' disks verify the log because another shard is scanning or stalled. */
    public boolean isVerifiedDuringSiblingScan(
            StreamHead head, boolean canPublish, boolean hasObservedBarrier, boolean isSuspended) {
        return siblings.pollDecision(log.isRecoveryUnverified(), head, canPublish)
                        == SiblingMonitor.Decision.VERIFY_BY_DISKS
                && recoveryFence.allowsProofByDisks(head.checkpointId(), hasObservedBarrier, isSuspended)
                && log.proveLogComplete().join();
    }

    public OptionalLong findLowerBoundId(boolean hasObservedBarrier) {
        return recoveryFence.findLowerBoundId(hasObservedBarrier);
    }

    public CompletableFuture<?> liftFence(StreamFence fence) {
        return CheckpointBounds.liftFence(metadata, fence);
    }

    public CompletableFuture<?> raiseLowerBound(StreamRecord stream) {
        return CheckpointBounds.raiseLowerBound(metadata, stream.ruleSet(), shardId);
    }
}
