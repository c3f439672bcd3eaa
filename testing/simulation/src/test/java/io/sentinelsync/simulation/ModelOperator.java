package io.sentinelsync.simulation;

import io.sentinelsync.cluster.metadata.GenerationRecord;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.PausedStreams;
import io.sentinelsync.cluster.metadata.ProgressGeneration;
import io.sentinelsync.cluster.metadata.RuleSetRecord;
import io.sentinelsync.cluster.metadata.RulesHold;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.cluster.metadata.TokenPolicy;
import io.sentinelsync.control.ServerError;
import io.sentinelsync.control.migration.Migration;
import io.sentinelsync.control.migration.MigrationCommand;
import io.sentinelsync.control.migration.SimulatedCoordinator;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.replicator.StreamStatus;
import io.sentinelsync.sentinel.LostProgress;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.SentinelEpoch;
import io.sentinelsync.stream.StreamHead;
import io.sentinelsync.stream.StreamState;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;

/** An operator's commands, and the coordinator that carries them out with the production planner. */
final class ModelOperator {
    static final String AUDIENCE = "app";
    static final Duration STEP_PERIOD = Duration.ofMillis(250);

    /** Whether the operator confirms restored rules, and takes over a source that the nodes refuse. */
    boolean appliesRemedies = true;

    private final ModelCluster cluster;
    private final Simulation simulation;
    private final EventLoop loop;
    private final SimulatedCoordinator coordinator = new SimulatedCoordinator(Simulation.RULE_SET);

    /** Restored streams whose rules a deployment had replaced. None may serve until the operator confirms the restore (I12). */
    private final Set<StreamId> revokedStreams = new HashSet<>();

    /** The latest metadata whose changes a bump has carried, after which a command reports success. */
    private MetadataView recordedView = MetadataView.EMPTY;

    private ModelSentinelWriter takeoverNode;

    ModelOperator(ModelCluster cluster) {
        this.cluster = cluster;
        simulation = cluster.simulation;
        loop = simulation.loop;
    }

    void createRuleSet() {
        recordedView = MetadataView.EMPTY;
        simulation.metadata.commitUpdate((metadata, changes) -> coordinator.createRuleSet(
                metadata, changes, TokenPolicy.ofAudience(AUDIENCE), cluster.createStream(ModelDocument.ALL_OWNERS)));
    }

    /** Deploys rules with a new stream, unless a migration is in progress. */
    void deployRules(int ownerMask, boolean isManual, Migration.Pace pace) {
        simulation.metadata.commitUpdate((metadata, changes) ->
                coordinator.startMigration(metadata, changes, () -> cluster.createStream(ownerMask), isManual, pace));
    }

    /** Returns false if the migration's state refuses {@code action}. */
    boolean controlMigration(String action, Double percent) {
        try {
            simulation.metadata.commitUpdate((metadata, changes) ->
                    coordinator.applyCommand(metadata, changes, new MigrationCommand(action, percent, null)));
            return true;
        } catch (ServiceException e) {
            if (!ServiceException.hasCode(e, ServerError.MIGRATION_CONFLICT)) {
                throw e;
            }
            return false;
        }
    }

    void setPaused(StreamId streamId, boolean shouldPause) {
        simulation.metadata.commitUpdate(
                (metadata, changes) -> PausedStreams.setPaused(metadata, changes, streamId, shouldPause));
    }

    /** Runs {@code cluster take-over} until it succeeds, and then {@code onSuccess}. It ends if the node stops. */
    void takeOverSource(SentinelEpoch exported, Runnable onSuccess) {
        ModelSentinelWriter node = loop.drawElement(simulation.writers);
        takeoverNode = node;
        loop.coroutines.startCoroutine(() -> {
            while (true) {
                try {
                    node.getUpdater().takeOverSource(exported, loop::sleep);
                    takeoverNode = null;
                    loop.scheduleTask(Duration.ZERO, onSuccess);
                    return;
                } catch (ServiceException e) {
                    loop.sleep(STEP_PERIOD);
                }
            }
        });
    }

    /** Call it when the nodes are restored from {@code backup} and the source has kept its sentinel. */
    void expectHold(MetadataView backup) {
        if (recordedView.getVersion() > backup.getVersion()) {
            revokedStreams.addAll(listServingStreams(backup));
            listServingStreams(recordedView).forEach(revokedStreams::remove);
        }
        recordedView = MetadataView.EMPTY;
    }

    void checkMayServe(StreamId streamId) {
        if (revokedStreams.contains(streamId)) {
            throw new PromiseChecker.Violation(
                    "I12: the restored streamId=%s serves rules that a deployment had replaced".formatted(streamId));
        }
    }

    /** Takes the coordinator's next step. Now and then the operator also applies the remedy that the status names. */
    void advanceRuleSet() {
        MetadataView latest = simulation.metadata.commitUpdate((metadata, changes) -> coordinator.advanceMigration(
                metadata, changes, this::isCurrent, this::findFinalCheckpointId, STEP_PERIOD.toMillis() / 1000.0));
        ModelSentinelWriter node = simulation.writers.get(0);
        if (GenerationRecord.hasPendingChange(latest)) {
            // The first acknowledgement can be that of a bump which was in flight during the increment.
            node.getUpdater()
                    .incrementGenerations()
                    .thenRun(() -> awaitBump(node, () -> awaitBump(node, () -> recordedView = latest)));
        }
        if (loop.drawChance(0.1)) {
            sampleProgress(node);
        }
        if (appliesRemedies && loop.drawChance(0.1)) {
            applyRemedies(latest);
        }
    }

    /** The coordinator's {@code HeadSampler} does this every few seconds. */
    private void sampleProgress(ModelSentinelWriter node) {
        Bytes sentinel = simulation.source.drawServerState().sentinel;
        if (SentinelDocument.parse(sentinel) instanceof SentinelDocument) {
            node.metadata.update((metadata, changes) -> {
                if (!LostProgress.recordIfLost(metadata, changes, sentinel)) {
                    ProgressGeneration.incrementGeneration(metadata, changes);
                }
            });
        }
    }

    private void awaitBump(ModelSentinelWriter node, Runnable onAcknowledged) {
        awaitBump(node, node.getUpdater().getLastAcknowledgedCheckpointId(), onAcknowledged);
    }

    private void awaitBump(ModelSentinelWriter node, long previousId, Runnable onAcknowledged) {
        if (node.getUpdater().getLastAcknowledgedCheckpointId() > previousId) {
            onAcknowledged.run();
        } else if (simulation.writers.contains(node)) {
            loop.scheduleTask(Duration.ofMillis(100), () -> awaitBump(node, previousId, onAcknowledged));
        }
    }

    private static List<StreamId> listServingStreams(MetadataView metadata) {
        return metadata.get(RuleSetRecord.TABLE.getKey(Simulation.RULE_SET))
                .orElseThrow()
                .listServingStreams();
    }

    private void applyRemedies(MetadataView latest) {
        if (RulesHold.findActive(latest, Simulation.RULE_SET).isPresent()) {
            revokedStreams.clear();
            simulation.metadata.commitUpdate(
                    (metadata, changes) -> changes.remove(RulesHold.TABLE.getKey(Simulation.RULE_SET)));
        }
        // A restore of the source can bring back the sentinel of the cluster that this one has replaced.
        if (!simulation.writers.contains(takeoverNode)
                && simulation.writers.stream()
                        .anyMatch(node -> node.getUpdater().findRefusal().isPresent())) {
            takeOverSource(SentinelEpoch.NONE, () -> {});
        }
    }

    private boolean isCurrent(StreamRecord record) {
        return cluster.getGroup(record.id()).shards.stream().allMatch(this::isCurrent);
    }

    private boolean isCurrent(ModelStream stream) {
        return stream.getState().head().state() == StreamState.STREAMING
                && Duration.ofNanos(stream.getLeader()
                                        .protocol
                                        .getHealth(loop.getNanos())
                                        .lagNanos())
                                .toMillis()
                        <= StreamStatus.MAX_HEALTHY_LAG_MILLIS;
    }

    private OptionalLong findFinalCheckpointId(StreamRecord record) {
        List<StreamHead> heads = cluster.getGroup(record.id()).shards.stream()
                .map(shard -> shard.getState().head())
                .toList();
        return heads.stream().allMatch(head -> head.state() == StreamState.RETIRED)
                ? heads.stream().mapToLong(StreamHead::checkpointId).max()
                : OptionalLong.empty();
    }
}
