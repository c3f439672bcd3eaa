package io.sentinelsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.cluster.metadata.RulesHold;
import io.sentinelsync.control.migration.Migration;
import io.sentinelsync.replicator.protocol.ResourceLimits;
import io.sentinelsync.sentinel.Stamp;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/** Combinations of faults that {@link RandomScenario#withClients} produces too rarely. Each client checks every line that it receives. */
@ParameterizedClass(name = "seed={0}")
@MethodSource("io.sentinelsync.simulation.ScenarioTestBase#listSeeds")
class GatewayScenarioTest {
    private static final String ORDERS = "orders";
    private static final String PARTS = "parts";
    private static final int DOCUMENT_COUNT = 5;
    private static final int ROUND_COUNT = 8;
    private static final Migration.Pace AT_ONCE = new Migration.Pace(0, 0);

    final Simulation simulation;

    private final EventLoop loop;
    private final ModelSource source;
    private final ModelCluster cluster;
    private final ModelOperator operator;

    GatewayScenarioTest(long seed) {
        simulation = new Simulation(seed, Defect.NONE);
        simulation.limits = new ResourceLimits(50_000, 50_000);
        simulation.waitsForReloads = false;
        // Rounds find most changes before a stream publishes, which would hide a wrong decision of a gateway.
        simulation.hasFeatureLevel6 = seed % 2 == 0;
        loop = simulation.loop;
        source = simulation.source;
        putDocuments(ORDERS);
        putDocuments(PARTS);
        cluster = new ModelCluster(simulation);
        operator = cluster.operator;
        awaitClients();
    }

    @AfterEach
    void cancelCoroutines() {
        loop.coroutines.cancelCoroutines();
    }

    @Test
    void completesAnswersThatChangeNoRowAlthoughFeedsSkipEntries() {
        simulation.messageFaultProbability = 0.2;

        for (int round = 0; round < ROUND_COUNT; round++) {
            loop.drawElement(cluster.clients).requestCheckpoint();
            awaitClients();
        }
    }

    /** Only the stream that commits a request checks the catalog for it, and the other one keeps publishing the removed rows. */
    @Test
    void confirmsNoEditFromStreamThatHasNotNoticedTruncation() {
        failProbes();
        deployCandidate();

        for (int round = 0; round < ROUND_COUNT; round++) {
            putDocuments(PARTS);
            awaitClients();
            ModelStream unchecked = loop.drawElement(simulation.streams);
            delayRouting();
            toggleRouting();
            simulation.truncateCollection(PARTS);
            unchecked.getLeader().pauseLeader(loop.drawDuration(1500));
            cluster.clients.forEach(ModelClient::requestCheckpoint);
            runWithWritesAndReconnects();
            toggleRouting();
            runWithWritesAndReconnects();
            awaitClients();
        }
    }

    /** Before a user's first move, an answer does not wait for the candidate. */
    @Test
    void movesNoClientToStreamThatHasNotNoticedTruncation() {
        failProbes();

        for (int round = 0; round < ROUND_COUNT / 2; round++) {
            putDocuments(PARTS);
            operator.deployRules(ModelDocument.ALL_OWNERS, true, AT_ONCE);
            ModelStream candidate = simulation.streams.get(1);
            cluster.awaitConvergence(candidate.checker::hasConverged);
            candidate.getLeader().pauseLeader(Duration.ofMillis(1500));
            simulation.truncateCollection(PARTS);
            cluster.clients.forEach(ModelClient::requestCheckpoint);
            loop.runFor(Duration.ofMillis(700));
            loop.drawElement(cluster.clients).reconnect(Duration.ofMillis(600));

            operator.controlMigration("finish", null);
            runWithWritesAndReconnects();

            cluster.awaitConvergence(() -> simulation.streams.size() == 1);
        }
    }

    /** One stream has published checkpoints of a history that the source has lost. Their IDs exceed the other stream's answers. */
    @Test
    void confirmsNoEditWithCheckpointThatRestoreOfSourceHasUndone() {
        deployCandidate();

        for (int round = 0; round < ROUND_COUNT; round++) {
            ModelLeader lagging = loop.drawElement(simulation.streams).getLeader();
            lagging.pauseLeader(Duration.ofMillis(1200));
            loop.runFor(Duration.ofMillis(100));
            ModelSource.Commit backup = source.getLastCommit();
            runWithWritesAndReconnects();
            simulation.streams.stream()
                    .map(ModelStream::getLeader)
                    .filter(leader -> !leader.equals(lagging))
                    .forEach(leader -> leader.pauseLeader(loop.drawDuration(3000)));
            simulation.writers.forEach(ModelSentinelWriter::restartWriter);
            source.restoreBackup(backup);
            toggleRouting();
            cluster.clients.forEach(ModelClient::requestCheckpoint);
            runWithWritesAndReconnects();
            awaitClients();
        }
    }

    @Test
    void servesNoReplacedRulesAfterRestoreOfNodes() {
        ModelCluster.Backup backup = cluster.createBackup();
        operator.deployRules(1, false, AT_ONCE);
        simulation.runUntil(() -> simulation.streams.size() == 1);
        runWithWritesAndReconnects();
        operator.appliesRemedies = false;

        cluster.restoreNodes(backup, () -> {});
        operator.expectHold(backup.metadata());
        loop.runFor(Duration.ofSeconds(10));

        assertThat(RulesHold.findActive(simulation.metadata.getLatestView(), Simulation.RULE_SET))
                .isPresent();
        operator.appliesRemedies = true;
        awaitClients();
    }

    @Test
    void raisesCheckpointsAndAnswersAfterRestoreOfNodesAndSource() {
        for (int round = 0; round < ROUND_COUNT / 2; round++) {
            ModelCluster.Backup backup = cluster.createBackup();
            ModelSource.Commit sourceBackup = source.getLastCommit();
            runWithWritesAndReconnects();
            runWithWritesAndReconnects();

            cluster.restoreNodes(backup, () -> source.restoreBackup(sourceBackup));
            simulation.runUntil(cluster::isRunning);
            // A leader that is slow to move the counter to the clock lets requests arrive below it.
            simulation.streams.get(0).getLeader().pauseLeader(loop.drawDuration(2000));
            runWithWritesAndReconnects();
            runWithWritesAndReconnects();

            awaitClients();
        }
    }

    private void deployCandidate() {
        operator.deployRules(ModelDocument.ALL_OWNERS, true, AT_ONCE);
        toggleRouting();
        simulation.runUntil(() -> cluster.getRouting().candidatePermille() > 0);
        awaitClients();
    }

    private void toggleRouting() {
        operator.controlMigration("set", cluster.getRouting().candidatePermille() == 0 ? 100.0 : 0.0);
        loop.runFor(loop.drawDuration(2 * ModelOperator.STEP_PERIOD.toMillis()));
    }

    private void delayRouting() {
        cluster.gateways.values().forEach(gateway -> gateway.metadata.lag = Duration.ZERO);
        cluster.drawGateway().metadata.lag = loop.drawElement(List.of(Duration.ZERO, Duration.ofSeconds(2)));
    }

    private void failProbes() {
        source.beforeProbe = () -> {
            throw new SourceException(SourceError.SOURCE_TIMEOUT, "The probe has timed out.");
        };
    }

    /** Runs for about one second. */
    private void runWithWritesAndReconnects() {
        for (int count = 0; count < 10; count++) {
            source.putDocument(ORDERS, count % DOCUMENT_COUNT, ModelDocument.ALL_OWNERS, false);
            // The requests of other rule sets make both streams publish, and make neither check the catalog.
            simulation.sendStamp(
                    new Stamp.CheckpointRequest("other", 1, loop.getRandom().nextLong()));
            ModelClient client = loop.drawElement(cluster.clients);
            if (loop.drawChance(0.3)) {
                client.reconnect(loop.drawDuration(500));
            } else if (loop.drawChance(0.2)) {
                client.requestCheckpoint();
            }
            loop.runFor(loop.drawDuration(200));
        }
    }

    private void putDocuments(String collection) {
        for (int id = 0; id < DOCUMENT_COUNT; id++) {
            source.putDocument(collection, id, ModelDocument.ALL_OWNERS, false);
        }
    }

    private void awaitClients() {
        cluster.awaitConvergence(() -> true);
    }
}
