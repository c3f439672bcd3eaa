package io.sentinelsync.simulation;

import io.sentinelsync.control.migration.Migration;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.sentinel.ClockCounter;
import java.time.Duration;
import java.util.List;
import java.util.function.ObjLongConsumer;

/** The edits, operator commands, restores and faults of gateways and clients that a {@link RandomScenario} adds for a {@link ModelCluster}. */
final class ClusterFaults {
    private final Simulation simulation;
    private final EventLoop loop;
    private final ModelCluster cluster;
    private final ModelOperator operator;

    /** Whether the scenario leaves the source's sentinel and history intact. */
    private final boolean keepsSentinel;

    private ModelCluster.Backup backup;
    private ModelSource.Commit sourceBackup;
    private boolean hasRestoredNodes;

    ClusterFaults(Simulation simulation, boolean keepsSentinel) {
        this.simulation = simulation;
        this.keepsSentinel = keepsSentinel;
        loop = simulation.loop;
        cluster = new ModelCluster(simulation);
        operator = cluster.operator;
    }

    /** {@code repeater} repeats an action, with a maximum interval in milliseconds, until the fault phase ends. */
    void startFaults(ObjLongConsumer<Runnable> repeater) {
        cluster.disconnectProbability = loop.drawElement(List.of(0.0, 0.01, 0.1));
        repeater.accept(this::requestCheckpoint, loop.drawElement(List.of(100, 4000)));
        repeater.accept(this::injectClientFault, loop.drawElement(List.of(200, 2000)));
        repeater.accept(() -> runIfUp(this::injectNodeFault), loop.drawElement(List.of(500, 3000)));
        if (loop.drawChance(0.8)) {
            repeater.accept(() -> runIfUp(this::runCommand), loop.drawElement(List.of(700, 2000)));
        }
        // A spool would keep running through the stop of all nodes.
        if (simulation.spools.isEmpty() && loop.drawChance(0.5)) {
            repeater.accept(() -> runIfUp(this::createOrRestoreBackup), 7000);
        }
    }

    boolean hasRestoredNodes() {
        return hasRestoredNodes;
    }

    void requestCheckpoint() {
        loop.drawElement(cluster.clients).requestCheckpoint();
    }

    /** Ends each pause and the migration, and runs until the clients have converged. */
    void awaitConvergence() {
        cluster.disconnectProbability = 0;
        String action = loop.drawChance(0.5) ? "finish" : "abort";
        cluster.awaitConvergence(() -> {
            // A restore can bring back a pause or a migration.
            simulation.streams.forEach(stream -> operator.setPaused(stream.id, false));
            if (!operator.controlMigration(action, null)) {
                operator.controlMigration("abort", null);
            }
            return simulation.countStreams() == 1;
        });
    }

    private void runIfUp(Runnable action) {
        if (cluster.isRunning()) {
            action.run();
        }
    }

    private void injectClientFault() {
        ModelClient client = loop.drawElement(cluster.clients);
        List<Runnable> faults = List.of(
                () -> client.reconnect(Duration.ZERO),
                () -> client.reconnect(Duration.ZERO),
                () -> client.reconnect(loop.drawDuration(3000)),
                () -> client.pauseReads(loop.drawDuration(2000)),
                client::reinstallApp);
        loop.drawElement(faults).run();
    }

    private void injectNodeFault() {
        ModelGateway gateway = cluster.drawGateway();
        if (gateway == null) {
            return;
        }
        ShardId shardId = loop.drawElement(simulation.streams).shardId;
        List<Runnable> faults = List.of(
                () -> cluster.crashGateway(gateway),
                () -> gateway.process.pauseProcess(loop.drawDuration(2000)),
                () -> gateway.pauseFeed(shardId, loop.drawDuration(3000)),
                () -> gateway.pauseFeed(shardId, loop.drawDuration(3000)),
                () -> delayMetadata(gateway.metadata),
                () -> delayMetadata(gateway.metadata),
                () -> simulation.metadata.removeQuorum(loop.drawDuration(1000)),
                () -> delayMetadata(simulation.metadata.replicatorCopy));
        loop.drawElement(faults).run();
    }

    private void delayMetadata(ModelMetadata.Copy copy) {
        copy.lag = loop.drawDuration(3000);
        loop.scheduleTask(loop.drawDuration(3000), () -> copy.lag = Duration.ZERO);
    }

    private void runCommand() {
        if (simulation.countStreams() == 1 && loop.drawChance(0.7)) {
            var pace = new Migration.Pace(
                    loop.getRandom().nextInt(3), loop.getRandom().nextInt(3));
            operator.deployRules(loop.drawElement(List.of(ModelDocument.ALL_OWNERS, 3, 5)), loop.drawChance(0.5), pace);
            return;
        }
        StreamId streamId = loop.drawElement(simulation.streams).id;
        List<Runnable> commands = List.of(
                () -> pauseStream(streamId),
                () -> pauseStream(streamId),
                () -> operator.controlMigration("set", 50.0),
                () -> operator.controlMigration("set", 100.0),
                () -> operator.controlMigration("set", 100.0),
                () -> operator.controlMigration("rollback", null),
                () -> operator.controlMigration("rollback", null),
                () -> operator.controlMigration(loop.drawChance(0.5) ? "finish" : "abort", null));
        loop.drawElement(commands).run();
    }

    private void pauseStream(StreamId streamId) {
        operator.setPaused(streamId, true);
        loop.scheduleTask(loop.drawDuration(3000), () -> runIfUp(() -> operator.setPaused(streamId, false)));
    }

    private void createOrRestoreBackup() {
        if (backup == null) {
            backup = cluster.createBackup();
            sourceBackup = simulation.source.getLastCommit();
            return;
        }
        if (!keepsSentinel && isCounterAheadOfClock()) {
            return;
        }
        hasRestoredNodes = true;
        List<Runnable> sourceFaults = List.of(() -> {}, this::restoreSource, simulation.source::deleteSentinel);
        Runnable sourceFault = keepsSentinel ? sourceFaults.get(0) : loop.drawElement(sourceFaults);
        if (loop.drawChance(0.3)) {
            cluster.replaceCluster(backup.metadata(), sourceFault);
        } else {
            cluster.restoreNodes(backup, sourceFault);
            if (keepsSentinel) {
                operator.expectHold(backup.metadata());
            }
        }
        backup = null;
    }

    /**
     * A repair continues above a forged counter. If the disks and the sentinel are then both lost, only the clients know that counter, so
     * P4 assumes that this does not happen.
     */
    private boolean isCounterAheadOfClock() {
        return simulation.metadata.getLatestEpoch().firstCounter()
                > ClockCounter.fromInstant(loop.getInstant().plusSeconds(60));
    }

    /** Another restore can have undone the commit of the backup already. */
    private void restoreSource() {
        if (simulation.source.hasCommit(sourceBackup)) {
            simulation.source.restoreBackup(sourceBackup);
        }
    }
}
