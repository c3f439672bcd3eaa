package io.sentinelsync.simulation;

import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.sentinel.SentinelClient;
import io.sentinelsync.sentinel.SentinelEpoch;
import io.sentinelsync.sentinel.Stamp;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** What the gateway and the leaders of a node ask of that node's sentinel service. */
final class ModelSentinelClient implements SentinelClient {
    private final Simulation simulation;
    private final ModelSentinelWriter node;

    ModelSentinelClient(Simulation simulation, ModelSentinelWriter node) {
        this.simulation = simulation;
        this.node = node;
    }

    @Override
    public void requestBarrier(ShardId shardId, long nonce) {
        simulation.sendStamp(new Stamp.Barrier(shardId, nonce));
    }

    @Override
    public void requestCheckpoint(String ruleSet, long userKey, long nonce) {
        simulation.sendStamp(new Stamp.CheckpointRequest(ruleSet, userKey, nonce));
    }

    @Override
    public void reportDamage(long epoch, String reason) {
        node.getUpdater().reportDamage(epoch, reason);
    }

    @Override
    public CompletableFuture<?> fenceStream(StreamId streamId) {
        return node.metadata.update(
                (metadata, changes) -> SentinelEpoch.fenceUnboundedStream(streamId, metadata, changes));
    }

    @Override
    public CompletableFuture<Long> fenceAtClock() {
        return simulation.defect == Defect.RECOVERY_IGNORES_CLOCK
                ? CompletableFuture.completedFuture(0L)
                : node.getUpdater().fenceAtClock();
    }

    @Override
    public Optional<ServiceException> findRefusal() {
        return node.getUpdater().findRefusal();
    }

    @Override
    public Optional<ServiceException> findClientRefusal(String ruleSet) {
        return simulation.defect == Defect.GATEWAY_IGNORES_HOLD
                ? Optional.empty()
                : node.getUpdater().findClientRefusal(ruleSet);
    }
}
