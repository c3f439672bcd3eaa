package io.sentinelsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.replicator.ReplicatorError;
import io.sentinelsync.replicator.log.ScanPlan;
import io.sentinelsync.replicator.protocol.DisputedKeys;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import io.sentinelsync.stream.Operation;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Stages rules in a stream that serves the collections {@code orders} and {@code parts} in the first owner's bucket. */
@ParameterizedClass(name = "seed={0}")
@MethodSource("io.sentinelsync.simulation.ScenarioTestBase#listSeeds")
class StagedRulesTest {
    private static final String ORDERS = "orders";
    private static final String PARTS = "parts";
    private static final String LOGS = "logs";
    private static final int DOCUMENT_COUNT = 60;
    private static final int FIRST_OWNER = 1;
    private static final int SECOND_OWNER = 2;
    private static final int THIRD_OWNER = 4;
    private static final int BOTH_OWNERS = FIRST_OWNER | SECOND_OWNER;
    private static final int MAX_KEY_COUNT = 200;
    private static final Duration LOAD_INTERVAL = Duration.ofMillis(80);
    private static final Duration SCAN_TIMEOUT = Duration.ofSeconds(10);

    /** The reload wait ends after 30 s of slow inserts. */
    private static final Duration SLOW_LOAD_TIMEOUT = SCAN_TIMEOUT.plusSeconds(30);

    private static final String SERVED_BUCKET = "owner0";
    private static final CollectionFilter SERVED = CollectionFilter.of(List.of(ORDERS, PARTS), List.of());
    private static final CollectionFilter WITH_LOGS = CollectionFilter.of(List.of(ORDERS, PARTS, LOGS), List.of());
    private static final Map<String, Integer> SERVED_MASKS = Map.of(ORDERS, FIRST_OWNER, PARTS, FIRST_OWNER);
    private static final Map<String, Integer> SECOND_ORDERS = Map.of(ORDERS, BOTH_OWNERS, PARTS, FIRST_OWNER);
    private static final Map<String, Integer> SECOND_LOGS =
            Map.of(ORDERS, FIRST_OWNER, PARTS, FIRST_OWNER, LOGS, SECOND_OWNER);

    private static final Map<String, Integer> SECOND_ORDERS_AND_LOGS =
            Map.of(ORDERS, BOTH_OWNERS, PARTS, FIRST_OWNER, LOGS, SECOND_OWNER);

    private final Simulation simulation;
    private final EventLoop loop;
    private final ModelSource source;
    private final ModelStream stream;
    private final int initialEntryCount;

    StagedRulesTest(long seed) {
        simulation = new Simulation(seed, Defect.NONE);
        loop = simulation.loop;
        source = simulation.source;
        simulation.startSpools();
        for (int id = 0; id < DOCUMENT_COUNT; id++) {
            source.putDocument(ORDERS, id, BOTH_OWNERS, false);
            source.putDocument(LOGS, id, SECOND_OWNER, false);
        }
        source.putDocument(PARTS, 0, FIRST_OWNER, false);
        stream = simulation.addStream(BOTH_OWNERS, SERVED);
        stream.changeRulesAndNames(SERVED, SERVED_MASKS);
        simulation.awaitConvergence();
        loop.runFor(Duration.ofSeconds(2));
        initialEntryCount = stream.entries.size();
        simulation.workers.forEach(worker -> worker.scannedCollections.clear());
    }

    @AfterEach
    void cancelCoroutines() {
        loop.coroutines.cancelCoroutines();
    }

    @Test
    void scansOnlyTheCollectionsOfNewBucketsAndWritesToNoServedBucket() {
        stageCompletely(SERVED, SECOND_ORDERS, 0);
        assertThat(takeScannedCollections()).containsExactly(ORDERS);

        switchAndConverge();

        assertThat(takeScannedCollections()).isEmpty();
        assertThat(listOperations(SERVED_BUCKET::equals)).isEmpty();
        assertThat(listOperations(bucket -> true)).hasSize(DOCUMENT_COUNT);
        assertThat(stream.getProgress().resnapshotCount()).isZero();
    }

    @Test
    void movesRangeOfStagedScanOnlyToChannelsThatNoSnapshotUses() {
        source.rangeBoundaryProbability = 0;
        source.rangeDocumentCount = 5000;
        simulation.workers.forEach(worker -> worker.readChannels.clear());

        stageCompletely(WITH_LOGS, SECOND_LOGS, 0);

        assertThat(simulation.workers.stream()
                        .flatMap(worker -> worker.readChannels.stream())
                        .distinct())
                .hasSizeGreaterThan(1)
                .allMatch(channel -> channel / ScanPlan.CHANNEL_COUNT % 2 == 1);
        switchAndConverge();
        assertThat(listOperations(bucket -> true)).hasSize(DOCUMENT_COUNT);
    }

    @Test
    void switchesToAnAddedCollectionWithoutScanningItAgain() {
        stageCompletely(WITH_LOGS, SECOND_LOGS, 0);
        assertThat(takeScannedCollections()).containsExactly(LOGS);

        switchAndConverge();

        assertThat(takeScannedCollections()).isEmpty();
    }

    @Test
    void retiresBucketsWithoutReadingTheSource() {
        stageCompletely(CollectionFilter.of(List.of(PARTS), List.of()), SERVED_MASKS, 0);
        assertThat(takeScannedCollections()).containsExactly(PARTS);

        switchAndConverge();

        assertThat(takeScannedCollections()).isEmpty();
        assertThat(listOperations(SERVED_BUCKET::equals))
                .hasSize(DOCUMENT_COUNT + 1)
                .allMatch(operation -> operation.kind() == Operation.Kind.REMOVE);
        assertThat(stream.getProgress().resnapshotCount()).isZero();
    }

    @Test
    void removesTheStagedRowsAfterCancellationAtAnyPoint() {
        simulation.chunkDelay = Duration.ofMillis(100);
        stream.stageRules(WITH_LOGS, SECOND_ORDERS_AND_LOGS, 0);
        loop.runFor(loop.drawDuration(3000));

        stream.cancelStaging();
        simulation.awaitConvergence();

        assertThat(listOperations(SERVED_BUCKET::equals)).isEmpty();
        assertThat(stream.getProgress().resnapshotCount()).isZero();
    }

    @Test
    void keepsTheServedRowsOfDocumentsThatAStagedQueryRejectsUntilTheSwitch() {
        stageCompletely(SERVED, SECOND_ORDERS, SECOND_OWNER);

        assertThat(listOperations(SERVED_BUCKET::equals)).isEmpty();
        assertThat(stream.getProgress().rejectedDocumentCount()).isZero();
        assertThat(DisputedKeys.findServedDocument(stream)).get().asString().contains("A query fails.");

        switchAndConverge();
        assertThat(stream.getProgress().rejectedDocumentCount())
                .isPositive()
                .isEqualTo(listOperations(SERVED_BUCKET::equals).size());
        assertThat(DisputedKeys.findServedDocument(stream)).isEmpty();
    }

    @Test
    void publishesTheDocumentsThatOnlyTheRetiredQueryRejectedWithTheSwitch() {
        stageCompletely(SERVED, SECOND_ORDERS, SECOND_OWNER);
        switchAndConverge();

        stageCompletely(SERVED, SERVED_MASKS, 0);
        switchAndConverge();

        assertThat(stream.getProgress().rejectedDocumentCount()).isZero();
    }

    @Test
    void resnapshotsIfTheStagedScanFindsADifferenceInAServedBucket() {
        source.hidesMissingKeys = true;
        stream.checker.unreportedChanges.exemptsAllChanges = true;
        source.beforeProbe = StagedRulesTest::failRead;
        simulation.truncateCollection(ORDERS);

        stageCompletely(SERVED, SECOND_ORDERS, 0);

        assertThat(stream.events).anyMatch(event -> event.hasCode(ReplicatorError.COLLECTION_REPLACED));
        assertThat(stream.getProgress().resnapshotCount()).isEqualTo(1);
    }

    @Test
    void resendsNoServedRowInAResnapshotDuringStaging() {
        startEndlessStaging(SERVED, SECOND_ORDERS);

        stream.getLeader().requestResnapshot();
        simulation.runUntil(() -> stream.getProgress().resnapshotCount() == 1);
        simulation.workers.forEach(worker -> worker.unreadableCollections.clear());
        assertRequestIsAnswered();

        assertThat(listOperations(SERVED_BUCKET::equals)).isEmpty();
    }

    @Test
    void answersRequestsWhileTheStagedScanMakesNoProgressAndAnotherCollectionIsDropped() {
        startEndlessStaging(WITH_LOGS, SECOND_ORDERS_AND_LOGS);
        source.putDocument(ORDERS, 1, BOTH_OWNERS, false);
        source.putDocument(LOGS, 1, SECOND_OWNER, false);
        assertRequestIsAnswered();

        source.moveCollection(PARTS, null, loop.drawChance(0.5));
        simulation.exemptCollection(PARTS);
        assertRequestIsAnswered();
        loop.runFor(Simulation.SETTINGS.stallTimeout());

        assertThat(stream.getProgress().resnapshotCount()).isEqualTo(1);
        assertThat(stream.getLeader().protocol.getHealth(loop.getNanos()).stall())
                .isNull();
        assertThat(stream.findStagingState().orElseThrow().plan().reason().code())
                .isEqualTo("SOURCE_TIMEOUT");
    }

    @Test
    void scansAStagedCollectionAgainAfterItsReplacementWithoutStoppingTheStream() {
        stageCompletely(WITH_LOGS, SECOND_LOGS, 0);

        source.moveCollection(LOGS, null, loop.drawChance(0.5));
        simulation.exemptCollection(LOGS);
        source.putDocument(LOGS, DOCUMENT_COUNT, SECOND_OWNER, false);
        loop.runFor(Duration.ofSeconds(15));
        takeScannedCollections();
        switchAndConverge();

        assertThat(takeScannedCollections()).isEmpty();
        assertThat(stream.getProgress().resnapshotCount()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void completesOnlyAfterTheReloadOfAStagedCollection(boolean changesLeader) {
        startEndlessStaging(WITH_LOGS, SECOND_LOGS);
        dropLogs();
        simulation.workers.forEach(worker -> worker.unreadableCollections.clear());

        for (int id = 0; id < 2 * DOCUMENT_COUNT; id++) {
            loadLog(id);
            if (changesLeader && id == DOCUMENT_COUNT) {
                stream.getLeader().crashLeader();
                stream.electLeader();
            }
            assertThat(stream.isStagingComplete())
                    .as("complete after id=%d", id)
                    .isFalse();
        }
        assertThat(stream.findStagingState().orElseThrow().plan().reason().code())
                .isEqualTo("RELOAD_PENDING");

        assertThat(loop.runUntil(stream::isStagingComplete, Duration.ofSeconds(10)))
                .isTrue();
        switchAndConverge();
        assertThat(stream.getProgress().resnapshotCount()).isZero();
    }

    @Test
    void answersRequestsDuringTheReloadOfAStagedCollectionUntilAnOperatorEndsTheWait() {
        stageCompletely(WITH_LOGS, SECOND_LOGS, 0);
        dropLogs();
        keepLoadingLogs(0);
        assertRequestIsAnswered();
        assertThat(stream.isStagingComplete()).isFalse();

        assertThat(stream.getLeader().protocol.endReloadWait(() -> {}, loop.getNanos()))
                .isTrue();

        assertThat(loop.runUntil(stream::isStagingComplete, Duration.ofSeconds(5)))
                .isTrue();
    }

    @Test
    void completesAndAnswersWhileAStagedCollectionIsDroppedEveryTwoSeconds() {
        stream.stageRules(WITH_LOGS, SECOND_LOGS, 0);
        boolean hasCompleted = false;

        for (int count = 0; count < SLOW_LOAD_TIMEOUT.toSeconds() / 2 && !hasCompleted; count++) {
            dropLogs();
            source.putDocument(LOGS, 0, SECOND_OWNER, false);
            hasCompleted = loop.runUntil(stream::isStagingComplete, Duration.ofSeconds(2));
        }

        assertThat(hasCompleted).isTrue();
        assertRequestIsAnswered();
        switchAndConverge();
    }

    @Test
    void waitsForAReloadAfterASeriesOfDropsThatDelayedNothing() {
        startEndlessStaging(WITH_LOGS, SECOND_ORDERS_AND_LOGS);
        for (int count = 0; count < 12; count++) {
            dropLogs();
            source.putDocument(LOGS, 0, SECOND_OWNER, false);
            loop.runFor(Duration.ofSeconds(10));
        }

        dropLogs();
        keepLoadingLogs(0);
        simulation.workers.forEach(worker -> worker.unreadableCollections.clear());

        assertThat(loop.runUntil(stream::isStagingComplete, Duration.ofSeconds(25)))
                .isFalse();
        assertThat(loop.runUntil(stream::isStagingComplete, SLOW_LOAD_TIMEOUT)).isTrue();
    }

    @Test
    void boundsTheWaitForSlowInsertsIntoAStagedCollectionAfterItsDrop() {
        keepLoadingLogs(DOCUMENT_COUNT);
        stageCompletely(WITH_LOGS, SECOND_LOGS, 0);
        loop.runFor(Duration.ofSeconds(6));

        dropLogs();
        simulation.runUntil(() -> !stream.isStagingComplete());

        assertThat(loop.runUntil(stream::isStagingComplete, SLOW_LOAD_TIMEOUT)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void waitsAfterARenameOverAStagedCollectionOnlyIfItIsUnreported(boolean isReported) {
        source.hasSilentChanges = !isReported;
        source.putDocument("replacement", 0, SECOND_OWNER, false);
        stageCompletely(WITH_LOGS, SECOND_LOGS, 0);

        source.moveCollection("replacement", LOGS, isReported);
        simulation.exemptCollection(LOGS);
        simulation.runUntil(() -> !stream.isStagingComplete());

        assertCompletesDuringInserts(isReported ? SCAN_TIMEOUT : SLOW_LOAD_TIMEOUT);
    }

    @Test
    void boundsTheWaitAfterAnUnreportedRenameThatFollowsTheFirstPoll() {
        source.putDocument("replacement", 0, SECOND_OWNER, false);
        startEndlessStaging(WITH_LOGS, SECOND_LOGS);

        simulation.moveCollectionSilently("replacement", LOGS);
        simulation.workers.forEach(worker -> worker.unreadableCollections.clear());
        loop.runFor(Duration.ofSeconds(2));

        assertCompletesDuringInserts(SLOW_LOAD_TIMEOUT);
    }

    @Test
    void doesNotWaitAfterARestartThatKeepsTheIdentityOfAStagedCollection() {
        stageCompletely(WITH_LOGS, SECOND_LOGS, 0);

        source.putWithoutPostImage(LOGS, 0, SECOND_OWNER);
        simulation.runUntil(() -> !stream.isStagingComplete());

        assertCompletesDuringInserts(SCAN_TIMEOUT);
    }

    @Test
    void boundsTheWaitForSlowInsertsAfterADropAtTheStartOfTheStaging() {
        keepLoadingLogs(DOCUMENT_COUNT);
        startEndlessStaging(WITH_LOGS, SECOND_LOGS);

        dropLogs();
        simulation.workers.forEach(worker -> worker.unreadableCollections.clear());

        assertThat(loop.runUntil(stream::isStagingComplete, SLOW_LOAD_TIMEOUT)).isTrue();
    }

    @Test
    @ExpectedToFail(
            value = "The stream has not seen the drop, so the load looks like a busy application.",
            withExceptions = AssertionError.class)
    void waitsForALoadThatBeganBeforeTheStaging() {
        dropLogs();
        keepLoadingLogs(0);
        loop.runFor(Duration.ofSeconds(1));

        stream.stageRules(WITH_LOGS, SECOND_LOGS, 0);

        assertThat(loop.runUntil(stream::isStagingComplete, Duration.ofSeconds(10)))
                .isFalse();
    }

    @Test
    void waitsForAReloadThatBeginsAfterTheDecisionToSwitch() {
        stageCompletely(WITH_LOGS, SECOND_LOGS, 0);
        source.moveCollection(LOGS, null, true);
        simulation.exemptCollection(LOGS);
        stream.switchToStagedRules();

        for (int id = 0; id < DOCUMENT_COUNT; id++) {
            loadLog(id);
            assertThat(stream.getProgress().rules().published())
                    .as("the published revision after id=%d", id)
                    .isLessThan(stream.getLatestRules().revision());
        }
        simulation.awaitConvergence();
    }

    @Test
    void publishesNoRowsOfAStagedCollectionThatWasTruncatedBeforeTheSwitch() {
        stageCompletely(WITH_LOGS, SECOND_LOGS, 0);
        simulation.truncateCollection(LOGS);
        source.putDocument(LOGS, DOCUMENT_COUNT, SECOND_OWNER, false);
        assertRequestIsAnswered();

        stream.switchToStagedRules();
        simulation.runUntil(() -> stream.getProgress().rules().published()
                == stream.getLatestRules().revision());

        assertThat(stream.checker.hasConverged()).isTrue();
    }

    @Test
    void findsATruncationAfterTheSweepHasRemovedAllRowsOfTheReferenceKey() {
        source.putDocument(ORDERS, DOCUMENT_COUNT, THIRD_OWNER, false);
        stageCompletely(SERVED, Map.of(ORDERS, THIRD_OWNER, PARTS, FIRST_OWNER), 0);
        switchAndConverge();
        source.beforeProbe = StagedRulesTest::failRead;

        simulation.truncateCollection(ORDERS);
        source.putDocument(ORDERS, DOCUMENT_COUNT + 1, THIRD_OWNER, false);
        loop.runFor(Duration.ofSeconds(1));
        stream.getLeader().crashLeader();
        stream.electLeader();
        assertRequestIsAnswered();

        assertThat(stream.getProgress().resnapshotCount()).isEqualTo(1);
    }

    @Test
    void failsOnlyTheStagingIfItsCollectionCannotBeReplicated() {
        startEndlessStaging(WITH_LOGS, SECOND_LOGS);

        simulation.beforeStagedPoll = () -> {
            throw new SourceException(SourceError.COLLECTION_UNSUPPORTED, "logs is a view.");
        };
        simulation.runUntil(() -> stream.findStagingState().orElseThrow().hasFailed());
        assertRequestIsAnswered();
        stream.cancelStaging();
        simulation.awaitConvergence();

        assertThat(listOperations(SERVED_BUCKET::equals)).isEmpty();
        assertThat(stream.getProgress().resnapshotCount()).isZero();
    }

    @Test
    void publishesARevocationWithoutWaitingForTheStagedScan() {
        startEndlessStaging(WITH_LOGS, SECOND_LOGS);

        stream.changeRulesAndNames(SERVED, Map.of(ORDERS, 0, PARTS, FIRST_OWNER));
        simulation.awaitConvergence();

        assertThat(stream.getProgress().resnapshotCount()).isZero();
    }

    @Test
    void scansWhatIsMissingIfTheSwitchArrivesEarly() {
        startEndlessStaging(WITH_LOGS, SECOND_ORDERS_AND_LOGS);

        stream.switchToStagedRules();
        simulation.runUntil(() -> stream.getProgress().rules().isChanging());
        simulation.workers.forEach(worker -> worker.unreadableCollections.clear());
        simulation.awaitConvergence();

        assertThat(listOperations(SERVED_BUCKET::equals)).isEmpty();
    }

    @Test
    void scansATruncatedStagedCollectionAgainBeforeTheSwitch() {
        stageCompletely(WITH_LOGS, SECOND_LOGS, 0);
        simulation.truncateCollection(LOGS);
        source.putDocument(LOGS, DOCUMENT_COUNT, SECOND_OWNER, false);
        loop.runFor(Duration.ofSeconds(30));
        simulation.runUntil(stream::isStagingComplete);

        switchAndConverge();

        assertThat(stream.getProgress().resnapshotCount()).isZero();
    }

    @Test
    void doesNotRescanAStagedCollectionWhoseReferenceKeysAreDeleted() {
        stageCompletely(WITH_LOGS, SECOND_LOGS, 0);
        takeScannedCollections();

        for (int index = 0; index < 3 * MAX_KEY_COUNT; index++) {
            source.deleteDocument(LOGS, index % MAX_KEY_COUNT);
            source.putDocument(LOGS, (index + DOCUMENT_COUNT) % MAX_KEY_COUNT, SECOND_OWNER, false);
            loop.runFor(Duration.ofMillis(20));
        }

        assertThat(takeScannedCollections()).isEmpty();
        assertThat(stream.isStagingComplete()).isTrue();
    }

    @Test
    @ExpectedToFail(
            value = "Status counts the rejections in a collection that no client is served yet.",
            withExceptions = AssertionError.class)
    void countsNoRejectionInACollectionThatOnlyTheStagedRulesRead() {
        stageCompletely(WITH_LOGS, SECOND_LOGS, SECOND_OWNER);

        assertThat(stream.getProgress().rejectedDocumentCount()).isZero();
    }

    private void assertCompletesDuringInserts(Duration timeout) {
        keepLoadingLogs(DOCUMENT_COUNT);
        assertThat(loop.runUntil(stream::isStagingComplete, timeout)).isTrue();
        switchAndConverge();
    }

    private void dropLogs() {
        source.moveCollection(LOGS, null, loop.drawChance(0.5));
        simulation.exemptCollection(LOGS);
    }

    private void loadLog(int id) {
        source.putDocument(LOGS, id, SECOND_OWNER, false);
        loop.runFor(LOAD_INTERVAL);
    }

    private void keepLoadingLogs(int id) {
        // The IDs repeat, and an update would not count as a load.
        source.deleteDocument(LOGS, id);
        source.putDocument(LOGS, id, SECOND_OWNER, false);
        loop.scheduleTask(LOAD_INTERVAL, () -> keepLoadingLogs((id + 1) % MAX_KEY_COUNT));
    }

    private void startEndlessStaging(CollectionFilter collections, Map<String, Integer> masks) {
        simulation.workers.forEach(worker ->
                worker.unreadableCollections.addAll(masks.equals(SECOND_LOGS) ? List.of(LOGS) : List.of(LOGS, ORDERS)));
        stream.stageRules(collections, masks, 0);
        simulation.runUntil(() -> stream.findStagingState()
                .filter(state -> !state.plan().ranges().isEmpty())
                .isPresent());
    }

    private void stageCompletely(CollectionFilter collections, Map<String, Integer> masks, int failingOwnerMask) {
        stream.stageRules(collections, masks, failingOwnerMask);
        simulation.runUntil(stream::isStagingComplete);
    }

    private void switchAndConverge() {
        stream.switchToStagedRules();
        simulation.awaitConvergence();
    }

    private void assertRequestIsAnswered() {
        long nonce = stream.requestCheckpoint();
        loop.runFor(Duration.ofSeconds(15));
        assertThat(stream.checker.isAnswered(nonce)).isTrue();
    }

    private static void failRead() {
        throw new SourceException(SourceError.SOURCE_TIMEOUT, "The read has timed out.");
    }

    private List<Operation> listOperations(Predicate<String> includesBucket) {
        return stream.entries.stream()
                .skip(initialEntryCount)
                .flatMap(entry -> entry.operations().stream())
                .filter(operation -> includesBucket.test(operation.bucket()))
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
