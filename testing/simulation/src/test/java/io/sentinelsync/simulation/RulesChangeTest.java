package io.sentinelsync.simulation;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.replicator.ReplicatorError;
import io.sentinelsync.replicator.log.LogEntry;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import io.sentinelsync.stream.RowKey;
import io.sentinelsync.stream.RulesRevisions;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Changes the rules of a stream in place. It reads the large collection {@code orders} throughout. */
@ParameterizedClass(name = "seed={0}")
@MethodSource("listSeeds")
class RulesChangeTest {
    private static final String ORDERS = "orders";
    private static final String PARTS = "parts";
    private static final String LOGS = "logs";
    private static final CollectionFilter WITH_LOGS = CollectionFilter.of(List.of(ORDERS, LOGS), List.of());
    private static final CollectionFilter ONLY_ORDERS = CollectionFilter.of(List.of(ORDERS), List.of());
    private static final CollectionFilter WITH_PARTS = CollectionFilter.of(List.of(ORDERS, PARTS), List.of());
    private static final int FIRST_OWNER = 1;
    private static final int SECOND_OWNER = 2;
    private static final int BOTH_OWNERS = FIRST_OWNER | SECOND_OWNER;

    private final Simulation simulation;
    private final EventLoop loop;
    private final ModelStream stream;
    private int checkedEntryCount;

    RulesChangeTest(long seed) {
        simulation = new Simulation(seed, Defect.NONE);
        loop = simulation.loop;
        simulation.startSpools();
        for (int id = 0; id < 100; id++) {
            simulation.source.putDocument(ORDERS, id, FIRST_OWNER, false);
        }
        simulation.source.putDocument(PARTS, 1, FIRST_OWNER, false);
        simulation.source.putDocument(PARTS, 2, SECOND_OWNER, false);
        stream = simulation.addStream(BOTH_OWNERS, ONLY_ORDERS);
        convergeAndTakeOperations();
        takeScannedCollections();
    }

    static LongStream listSeeds() {
        long firstSeed = Long.getLong("simulation.firstSeed", 1);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("simulation.scenarioSeedCount", 25));
    }

    @AfterEach
    void cancelCoroutines() {
        loop.coroutines.cancelCoroutines();
    }

    @Test
    void scansOnlyTheChangedCollectionAndLogsOnlyTheRowsThatDiffer() {
        stream.changeRules(WITH_PARTS, Map.of(PARTS, FIRST_OWNER));
        assertThat(convergeAndTakeOperations()).containsExactly("PUT owner0 parts/1");
        stream.changeRules(WITH_PARTS, Map.of());
        assertThat(convergeAndTakeOperations()).containsExactly("PUT owner1 parts/2");
        stream.changeRules(WITH_PARTS, Map.of(PARTS, SECOND_OWNER));
        assertThat(convergeAndTakeOperations()).containsExactly("REMOVE owner0 parts/1");
        stream.changeRules(ONLY_ORDERS, Map.of());
        assertThat(convergeAndTakeOperations()).containsExactly("REMOVE owner1 parts/2");
        assertThat(takeScannedCollections()).containsExactly(PARTS);

        stream.changeRules(ONLY_ORDERS, Map.of());
        assertThat(convergeAndTakeOperations()).isEmpty();
        assertThat(takeScannedCollections()).isEmpty();
        assertThat(stream.getProgress().resnapshotCount()).isZero();
    }

    @Test
    void takesNoEventFromSpoolsThatHaveOnlyThePreviousRules() {
        stream.changeRules(WITH_PARTS, Map.of(PARTS, FIRST_OWNER));
        convergeAndTakeOperations();
        int staleCount = 1 + loop.getRandom().nextInt(simulation.spools.size());
        simulation.spools.subList(0, staleCount).forEach(spool -> spool.ignoresMetadata = true);

        stream.changeRules(WITH_PARTS, Map.of());
        writeFor(Duration.ofSeconds(3));
        simulation.awaitConvergence();

        simulation.spools.forEach(spool -> {
            spool.ignoresMetadata = false;
            spool.sendMetadata();
        });
        writeFor(Duration.ofSeconds(10));
        simulation.awaitConvergence();
        assertThat(stream.getLeader().usesSpools()).isTrue();
        assertThat(takeScannedCollections()).containsExactly(PARTS);
    }

    @Test
    void publishesNothingWhileEveryWorkerHasOnlyThePreviousRules() {
        simulation.workers.forEach(worker -> worker.lastKnownRevision = 0);
        stream.changeRules(WITH_PARTS, Map.of());
        writeFor(Duration.ofSeconds(5));
        assertThat(stream.getProgress().rules()).isEqualTo(new RulesRevisions(1, 0));

        loop.drawElement(simulation.workers).lastKnownRevision = 1;
        loop.scheduleTask(
                Duration.ofSeconds(20), () -> simulation.workers.forEach(worker -> worker.lastKnownRevision = 1));
        simulation.awaitConvergence();
        assertThat(takeScannedCollections()).containsExactly(PARTS);
    }

    @Test
    void completesChangeAndSecondDeploymentWhileLeadersCrash() {
        stream.changeRules(WITH_PARTS, Map.of(PARTS, FIRST_OWNER));
        loop.scheduleTask(loop.drawDuration(600), () -> stream.changeRules(WITH_PARTS, Map.of(PARTS, SECOND_OWNER)));
        for (int count = 0; count < 10; count++) {
            writeFor(loop.drawDuration(300));
            stream.getLeader().crashLeader();
            stream.electLeader();
        }

        simulation.awaitConvergence();
        assertThat(stream.getProgress().rules()).isEqualTo(new RulesRevisions(2, 2));
        assertThat(takeScannedCollections()).containsExactly(PARTS);
    }

    @Test
    void resnapshotsWithTheLatestRulesIfPositionIsLostDuringChange() {
        simulation.chunkDelay = Duration.ofMillis(300);
        stream.changeRules(WITH_PARTS, Map.of(PARTS, FIRST_OWNER));
        simulation.runUntil(() -> stream.getProgress().rules().isChanging());
        simulation.source.deleteSentinel();
        writeFor(loop.drawDuration(1000));
        stream.changeRules(WITH_PARTS, Map.of(PARTS, SECOND_OWNER));

        simulation.awaitConvergence();
        assertThat(stream.getProgress().resnapshotCount()).isEqualTo(1);
        assertThat(stream.getProgress().rules()).isEqualTo(new RulesRevisions(2, 2));
    }

    @Test
    void keepsAnsweringWhileChangeWaitsForBackgroundScanOutsideItsScope() {
        startSlowScanOfNewCollection();

        stream.changeRules(WITH_LOGS, Map.of(ORDERS, SECOND_OWNER));
        loop.runFor(Duration.ofSeconds(2));
        long nonce = stream.requestCheckpoint();
        loop.runFor(Duration.ofSeconds(2));

        assertThat(stream.checker.isAnswered(nonce)).isTrue();
        simulation.source.beforeChunkRead = () -> {};
        simulation.awaitConvergence();
        assertThat(stream.getProgress().resnapshotCount()).isZero();
    }

    @Test
    void waitsForNoBackgroundScanOfCollectionThatChangeRemoves() {
        startSlowScanOfNewCollection();

        stream.changeRules(ONLY_ORDERS, Map.of());
        loop.runFor(Duration.ofSeconds(2));

        assertThat(stream.getProgress().rules().applied()).isEqualTo(2);
    }

    @Test
    void returnsToEarlierRulesAtAnyPointOfChange() {
        stream.changeRules(WITH_PARTS, Map.of(PARTS, FIRST_OWNER));
        convergeAndTakeOperations();

        stream.changeRules(WITH_PARTS, Map.of(PARTS, SECOND_OWNER));
        writeFor(loop.drawDuration(600));
        stream.changeRules(WITH_PARTS, Map.of(PARTS, FIRST_OWNER));
        writeFor(loop.drawDuration(600));

        simulation.awaitConvergence();
        assertThat(takeScannedCollections()).containsExactly(PARTS);
    }

    @Test
    void changesRulesOnlyAfterReadingBacklogThatOnlySpoolsHold() {
        stream.getLeader().crashLeader();
        writeFor(ModelSource.RETENTION.multipliedBy(2));
        stream.changeRules(WITH_PARTS, Map.of());
        stream.electLeader();

        simulation.awaitConvergence();
        assertThat(takeScannedCollections()).containsExactly(PARTS);
    }

    @Test
    void resnapshotsWithLaterRulesIfTheLoggedOnesAreUnknown() {
        stream.getLeader().crashLeader();
        stream.changeRules(WITH_PARTS, Map.of(ORDERS, SECOND_OWNER));
        stream.oldestKnownRevision = 1;
        stream.electLeader();

        simulation.awaitConvergence();
        assertThat(stream.events).anyMatch(event -> event.hasCode(ReplicatorError.RULES_CHANGE_LOST));
        assertThat(stream.getProgress().resnapshotCount()).isEqualTo(1);
    }

    @Test
    void keepsAnsweringDuringBackgroundScanAfterAnotherCollectionIsReplaced() {
        assertAnswersAfterReplacementDuringBackgroundScan(() -> {});
    }

    @Test
    @ExpectedToFail(
            value = "A re-snapshot admits the deferred change, whose leader waits for the suspended ranges too.",
            withExceptions = AssertionError.class)
    void keepsAnsweringAfterReplacementWhileChangeAwaitsBackgroundScan() {
        assertAnswersAfterReplacementDuringBackgroundScan(
                () -> stream.changeRules(WITH_LOGS, Map.of(ORDERS, SECOND_OWNER)));
    }

    private void assertAnswersAfterReplacementDuringBackgroundScan(Runnable duringScan) {
        simulation.source.hasSilentChanges = false;
        simulation.source.putDocument("replacement", 0, FIRST_OWNER, false);
        stream.changeRules(WITH_LOGS, Map.of());
        simulation.awaitConvergence();
        simulation.workers.forEach(worker -> worker.unreadableCollections.add(LOGS));
        simulation.source.putDocument(LOGS, 0, FIRST_OWNER, false);
        simulation.runUntil(() -> !stream.getScanPlan().ranges().isEmpty());
        duringScan.run();
        long earlierNonce = stream.requestCheckpoint();
        loop.runFor(Duration.ofSeconds(2));
        checkState(stream.checker.isAnswered(earlierNonce), "The scan of collection=logs delays answers.");

        simulation.source.moveCollection("replacement", ORDERS, true);
        simulation.exemptCollection(ORDERS);
        long nonce = stream.requestCheckpoint();
        loop.runFor(Duration.ofSeconds(15));

        assertThat(stream.checker.isAnswered(nonce)).isTrue();
        assertThat(stream.getScanPlan().ranges()).as("the background scan").isNotEmpty();
        simulation.workers.forEach(worker -> worker.unreadableCollections.clear());
        simulation.runUntil(() -> stream.getScanPlan().ranges().isEmpty());
    }

    private void startSlowScanOfNewCollection() {
        simulation.source.hasSilentChanges = false;
        stream.changeRules(WITH_LOGS, Map.of());
        simulation.awaitConvergence();
        simulation.source.beforeChunkRead = () -> {
            throw new SourceException(SourceError.SOURCE_TIMEOUT, "The scan is slow.");
        };
        simulation.source.putDocument(LOGS, 0, FIRST_OWNER, false);
        simulation.runUntil(() -> !stream.getScanPlan().ranges().isEmpty()
                || stream.getLeader().protocol.getHealth(loop.getNanos()).stall() != null);
    }

    private void writeFor(Duration duration) {
        long endNanos = loop.getNanos() + duration.toNanos();
        while (loop.getNanos() < endNanos) {
            simulation.source.putDocument(
                    loop.drawElement(List.of(ORDERS, PARTS)),
                    loop.getRandom().nextInt(10),
                    loop.getRandom().nextInt(BOTH_OWNERS + 1),
                    false);
            loop.runFor(duration.dividedBy(20).plusMillis(1));
        }
    }

    private List<String> convergeAndTakeOperations() {
        simulation.awaitConvergence();
        loop.runFor(Duration.ofSeconds(2));
        List<LogEntry> entries = List.copyOf(stream.entries.subList(checkedEntryCount, stream.entries.size()));
        checkedEntryCount = stream.entries.size();
        return entries.stream()
                .flatMap(entry -> entry.operations().stream())
                .map(operation -> {
                    RowKey key = RowKey.decode(operation.rowKey());
                    return "%s %s %s/%s".formatted(operation.kind(), operation.bucket(), key.table(), key.id());
                })
                .toList();
    }

    private Set<String> takeScannedCollections() {
        Set<String> collections = new HashSet<>();
        for (ModelWorker worker : simulation.workers) {
            collections.addAll(worker.scannedCollections);
            worker.scannedCollections.clear();
        }
        return collections;
    }
}
