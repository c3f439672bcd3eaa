package io.sentinelsync.simulation;

import io.sentinelsync.replicator.protocol.DataLossGate;
import io.sentinelsync.replicator.protocol.StreamProtocol;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.SentinelEpoch;
import io.sentinelsync.sentinel.Stamp;
import io.sentinelsync.sentinel.StreamFence;
import java.time.Duration;
import java.util.List;

/** Sets and lifts the fences of one stream, in a scenario without gateways. */
final class FenceCommands {
    boolean liftsFences;

    private final Simulation simulation;
    private final EventLoop loop;
    private final ModelStream stream;

    FenceCommands(Simulation simulation, ModelStream stream) {
        this.simulation = simulation;
        this.stream = stream;
        loop = simulation.loop;
    }

    /** Fences the stream, and lets it reach that fence. */
    StreamFence addFence() {
        // A bump whose round is still running could otherwise pass the fence before the stream knows it.
        simulation.dropsStamps = true;
        loop.runFor(Duration.ofSeconds(1));
        replaceFence();
        loop.runFor(Duration.ofSeconds(1));
        simulation.sendStamp(new Stamp.CheckpointRequest("other", 1, loop.getNanos()));
        loop.runFor(Duration.ofSeconds(1));
        return getFence();
    }

    /** Sets a fence at the current counter. No bump passes that fence before every node knows it. */
    void replaceFence() {
        simulation.dropsStamps = true;
        loop.scheduleTask(
                Duration.ofMillis(200),
                () -> simulation.metadata.updateEpoch(
                        epoch -> {
                            var sentinel = (SentinelDocument)
                                    SentinelDocument.parse(simulation.source.getLastCommit().sentinel);
                            long generation = epoch.findFence(stream.shardId)
                                    .map(StreamFence::generation)
                                    .orElse(0L);
                            return new SentinelEpoch(
                                    epoch.epoch(),
                                    epoch.firstCounter(),
                                    epoch.ceiling(),
                                    epoch.installed(),
                                    List.of(new StreamFence(
                                            stream.shardId, sentinel.getCheckpointCounter(), generation + 1, false)));
                        },
                        () -> loop.scheduleTask(Duration.ofMillis(200), () -> simulation.dropsStamps = false)));
    }

    StreamFence getFence() {
        return simulation.metadata.getLatestEpoch().findFence(stream.shardId).orElseThrow();
    }

    /** Passes each check for lost data, and lifts the fence that the stream has reached once {@code liftsFences} is set. */
    void superviseLeader() {
        StreamProtocol protocol = stream.getLeader().protocol;
        DataLossGate.Check check = protocol.getDataLossGate().getDueCheck();
        if (check != null) {
            protocol.getDataLossGate().recordPassedCheck(check, Long.MAX_VALUE);
        }
        StreamFence fence = protocol.getFenceToLift();
        if (liftsFences && fence != null) {
            simulation.metadata.updateEpoch(epoch -> epoch.liftFence(fence), () -> {});
        }
        loop.scheduleTask(Duration.ofMillis(20), this::superviseLeader);
    }
}
