package io.sentinelsync.replicator.service;

import com.google.common.reflect.Reflection;
import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.raft.ReplicatedLog;
import io.sentinelsync.replicator.protocol.StreamProtocol;
import io.sentinelsync.sentinel.SentinelClient;
import io.sentinelsync.sentinel.StreamFence;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Gives the simulation the package-private {@link RecoveryFence}, {@link ShardCoordination} and {@link CheckpointBounds} of one leader. */
public final class SimulatedRecovery {
    private final Metadata metadata;
    private final ShardId shardId;
    private final RecoveryFence recoveryFence;
    private final ShardCoordination coordination;

    /** {@code membersAgree} is the result of {@link ReplicatedLog#proveLogComplete}, which a restore of all members also passes. */
    public SimulatedRecovery(
            Metadata metadata,
            SentinelClient sentinel,
            ShardId shardId,
            BooleanSupplier isUnverified,
            boolean membersAgree) {
        this.metadata = metadata;
        this.shardId = shardId;
        ReplicatedLog log =
                Reflection.newProxy(ReplicatedLog.class, (proxy, method, arguments) -> switch (method.getName()) {
                    case "isRecoveryUnverified" -> isUnverified.getAsBoolean();
                    case "proveLogComplete" -> CompletableFuture.completedFuture(membersAgree);
                    default -> throw new UnsupportedOperationException(method.getName());
                });
        recoveryFence = new RecoveryFence(metadata, sentinel, log, shardId);
        coordination = new ShardCoordination(metadata, shardId);
    }

    public void coordinateShards(StreamProtocol protocol) {
        coordination.updateProtocol(protocol);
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
