package io.sentinelsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.replicator.ReplicatorError;
import io.sentinelsync.replicator.log.LogEntry;
import io.sentinelsync.replicator.log.Reason;
import io.sentinelsync.stream.Operation;
import io.sentinelsync.stream.RowKey;
import io.sentinelsync.stream.StreamState;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A collection is dropped and perhaps loaded again, on a source that reports drops and on one that does not. */
@ParameterizedClass(name = "seed={0}, reportsDrops={1}")
@MethodSource("listCases")
class ReloadTest extends ScenarioTestBase {
    private static final int UNSELECTED_OWNER = 4;
    private static final Duration LOAD_INTERVAL = Duration.ofMillis(60);

    /** The wait for a load that does not come, a poll interval, and the scan. */
    private static final Duration MAX_DROP_DELAY = Duration.ofSeconds(7);

    /** The bound of a slow load, and the time that the source's stalls and the scan can add. */
    private static final Duration MAX_SLOW_DELAY = Duration.ofSeconds(40);

    private final boolean reportsDrops;

    ReloadTest(long seed, boolean reportsDrops) {
        super(seed);
        this.reportsDrops = reportsDrops;
        source.hasSilentChanges = !reportsDrops;
    }

    static Stream<Arguments> listCases() {
        return listSeeds()
                .limit(Long.getLong("simulation.scenarioSeedCount", 3))
                .boxed()
                .flatMap(seed -> Stream.of(Arguments.of(seed, true), Arguments.of(seed, false)));
    }

    @BeforeEach
    void startSpoolsInSomeRuns() {
        if (loop.drawChance(0.5)) {
            simulation.startSpools();
        }
        settleStream();
    }

    @Test
    void publishesNothingDuringReloadAndThenOnlyDifferences() {
        dropCollection(ORDERS);
        loop.runFor(Duration.ofSeconds(2));
        long checkpointId = stream.getProgress().checkpointId();

        for (int id = 1; id < DOCUMENT_COUNT; id++) {
            source.putDocument(ORDERS, id, FIRST_OWNER, false);
            loop.runFor(Duration.ofMillis(30));
            assertThat(stream.getProgress().checkpointId()).isEqualTo(checkpointId);
        }
        assertThat(findWait().message()).contains("[orders]", "confirmations wait");
        assertThat(listNewOperations()).isEmpty();

        assertResnapshotsOnce(getDropCause(), ReplicatorError.RELOAD_PENDING);
        assertThat(listNewOperations()).hasSize(DOCUMENT_COUNT).contains("REMOVE owner0 0");
        assertThat(findWait()).isNull();
    }

    @Test
    void keepsRowsWhenRulesSelectOnePercent() {
        IntStream.range(0, DOCUMENT_COUNT - 1).forEach(id -> source.putDocument(ORDERS, id, UNSELECTED_OWNER, false));
        settleStream();

        dropCollection(ORDERS);
        loadOrders(0, DOCUMENT_COUNT - 1, UNSELECTED_OWNER);
        loadOrders(DOCUMENT_COUNT - 1, 1, FIRST_OWNER);

        simulation.awaitConvergence();
        assertThat(countRemovals()).as("the removals of the first updates").isEqualTo(DOCUMENT_COUNT - 1);
    }

    @Test
    void waitsForLoadWithNewKeys() {
        dropCollection(ORDERS);
        loadOrders(DOCUMENT_COUNT, DOCUMENT_COUNT, FIRST_OWNER);

        assertThat(stream.getProgress().state()).isEqualTo(StreamState.RESNAPSHOTTING);
        assertThat(countRemovals()).isZero();
        simulation.awaitConvergence();
    }

    @Test
    void waitsForReloadThatFollowsAnEarlierLoad() {
        loadOrders(DOCUMENT_COUNT, DOCUMENT_COUNT, FIRST_OWNER);

        dropCollection(ORDERS);
        loadOrders(0, 2 * DOCUMENT_COUNT, FIRST_OWNER);

        assertConvergesWithoutRemovals();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3, 50})
    void continuesWaitAfterChangeOfLeader(int loadedCount) {
        dropCollection(ORDERS);
        loadOrders(0, loadedCount, FIRST_OWNER);
        changeLeader();
        loadOrders(loadedCount, DOCUMENT_COUNT - loadedCount, FIRST_OWNER);

        assertConvergesWithoutRemovals();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 30})
    void continuesWaitWhenSentinelIsLostToo(int loadedCount) {
        dropCollection(ORDERS);
        loadOrders(0, loadedCount, FIRST_OWNER);
        source.deleteSentinel();
        loadOrders(loadedCount, DOCUMENT_COUNT - loadedCount, FIRST_OWNER);

        assertConvergesWithoutRemovals();
    }

    @Test
    void continuesWaitWhileCursorDeliversNothing() {
        dropCollection(ORDERS);
        loadOrders(0, 30, FIRST_OWNER);
        source.holdsCursors = true;
        loadOrders(30, 80, FIRST_OWNER);
        source.holdsCursors = false;
        loadOrders(110, 30, FIRST_OWNER);

        assertConvergesWithoutRemovals();
    }

    @Test
    void replicatesPlainDropAfterFewSeconds() {
        dropCollection(ORDERS);

        assertAnsweredWithin(MAX_DROP_DELAY);
        assertThat(countRemovals()).isEqualTo(DOCUMENT_COUNT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replicatesPlainDropWhileApplicationKeepsInserting(boolean changesLeader) {
        insertRepeatedly(UNSELECTED_OWNER);
        loop.runFor(Duration.ofSeconds(5));

        dropCollection(ORDERS);
        if (changesLeader) {
            loop.runFor(Duration.ofSeconds(20));
            changeLeader();
        }

        assertAnsweredWithin(MAX_SLOW_DELAY.minusSeconds(changesLeader ? 20 : 0));
    }

    @Test
    void replicatesPlainDropIfIdleApplicationStartsInserting() {
        dropCollection(ORDERS);
        insertRepeatedly(UNSELECTED_OWNER);

        assertAnsweredWithin(MAX_SLOW_DELAY);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void waitsForRetriedReloadAndNoLonger(boolean isFirstAttemptBetweenPolls) {
        dropCollection(ORDERS);
        simulation.runUntil(() -> findWait() != null);
        if (isFirstAttemptBetweenPolls) {
            putDocuments(ORDERS, 0, 60);
        } else {
            loadOrders(0, 60, FIRST_OWNER);
        }

        dropCollection(ORDERS);
        putDocuments(ORDERS, 0, 20);
        loadOrders(20, DOCUMENT_COUNT - 20, FIRST_OWNER);

        assertWaitEndsAfterOneWindow();
        assertThat(countRemovals()).isZero();
    }

    /** Each job's collection has inserts until its drop, and exists for too short a time for most polls. */
    @ParameterizedTest(name = "reusesName={0}, periodMillis={1}")
    @CsvSource({"false, 1500", "true, 2500", "true, 4000"})
    void answersEveryRequestWithinBoundWhileJobsKeepDropping(boolean reusesName, int periodMillis) {
        var isRunning = new AtomicBoolean(true);
        runJobs(reusesName, Duration.ofMillis(periodMillis), 0, isRunning);

        for (int count = 0; count < 3; count++) {
            loop.runFor(Duration.ofSeconds(5));
            assertAnsweredWithin(MAX_SLOW_DELAY.plusSeconds(10));
        }

        isRunning.set(false);
        simulation.awaitConvergence();
    }

    @Test
    void waitsForFastLoadBeyondBoundAndForSlowRestAfterIt() {
        simulation.fetchBytes = 1 << 20;
        dropCollection(ORDERS);
        loadFast(Duration.ofSeconds(45));
        loadOrders(0, DOCUMENT_COUNT, FIRST_OWNER);

        assertConvergesWithoutRemovals();
    }

    @Test
    void waitsForLoadThatKeepsIdentityIfDropHasEvent() {
        String identity = source.getLastCommit().collections.get(ORDERS).identity();
        source.moveCollection(ORDERS, null, true);
        source.createCollection(ORDERS, identity);
        loadOrders(0, DOCUMENT_COUNT, FIRST_OWNER);

        assertConvergesWithoutRemovals();
    }

    /** The source's count includes the documents of a transaction whose events have yet to come. */
    @Test
    void waitsForLoadInOneTransaction() {
        source.rangeDocumentCount = 5000;
        dropCollection(ORDERS);
        source.createCollection(ORDERS, "loaded");
        loop.runFor(Duration.ofMillis(2500));
        putDocuments(ORDERS, 0, DOCUMENT_COUNT);

        assertConvergesWithoutRemovals();
    }

    @Test
    void countsNoOutageOfSourceAsPauseOfLoad() {
        dropCollection(ORDERS);
        loadOrders(0, 50, FIRST_OWNER);
        source.outageCount++;
        loop.runFor(Duration.ofSeconds(4));
        source.outageCount--;
        loop.runFor(Duration.ofMillis(1500));
        loadOrders(50, 50, FIRST_OWNER);

        assertConvergesWithoutRemovals();
    }

    @Test
    void waitsForLoadOfUnselectedDocumentsAfterLosingPosition() {
        AtomicBoolean isInserting = replaceOrdersWhilePositionIsLost();
        loop.runFor(Duration.ofSeconds(20));
        isInserting.set(false);
        loadOrders(0, DOCUMENT_COUNT, FIRST_OWNER);

        assertConvergesWithoutRemovals();
    }

    /** As when mongorestore drops the sentinel just before the collection. */
    @Test
    void waitsForFastLoadAfterLosingPositionIfAnotherCollectionHasKeptItsIdentity() {
        simulation.fetchBytes = 1 << 20;
        putDocuments("parts", 0, 2);
        settleStream();
        replaceOrdersWhilePositionIsLost();

        loadFast(MAX_SLOW_DELAY);

        assertThat(stream.events).extracting(Reason::code).doesNotContain(ReplicatorError.RELOAD_WAIT_ENDED.name());
    }

    @Test
    void waitsForReloadWhileJobKeepsDroppingAnotherCollection() {
        runJobs(true, Duration.ofSeconds(2), 0, new AtomicBoolean(true));
        simulation.runUntil(
                () -> stream.events.stream().anyMatch(event -> event.hasCode(ReplicatorError.RELOAD_WAIT_ENDED)));
        loop.runFor(Duration.ofSeconds(15));

        dropCollection(ORDERS);

        assertThat(loop.runUntil(() -> findWait() != null, MAX_DROP_DELAY)).isTrue();
    }

    @Test
    void keepsRowsDuringReloadWhileJobKeepsDroppingAnotherCollection() {
        var isRunning = new AtomicBoolean(true);
        runJobs(true, Duration.ofSeconds(2), 0, isRunning);
        loop.runFor(MAX_SLOW_DELAY.plusSeconds(20));
        int entryCount = stream.entries.size();

        dropCollection(ORDERS);
        loadOrders(0, DOCUMENT_COUNT, FIRST_OWNER);
        isRunning.set(false);
        simulation.awaitConvergence();

        assertThat(stream.entries.subList(entryCount, stream.entries.size()))
                .flatMap(LogEntry::operations)
                .noneMatch(operation -> operation.kind() == Operation.Kind.REMOVE
                        && RowKey.decodeTable(operation.rowKey()).equals(ORDERS));
    }

    /** Each collection is 20 s old at its drop, so the job causes a second wait. */
    @Test
    void reachesBoundAtMostTwiceWhileJobDropsOldCollectionsInTurn() {
        for (int step = 0; step < 100; step++) {
            if (step >= 10) {
                dropCollection("job" + step % 10);
            }
            putDocuments("job" + step % 10, 0, 1);
            loop.runFor(Duration.ofSeconds(2));
        }

        assertThat(stream.events)
                .filteredOn(event -> event.hasCode(ReplicatorError.RELOAD_WAIT_ENDED))
                .hasSizeBetween(1, 2);
        assertThat(findWait()).isNull();
    }

    @Test
    void boundsWaitForBusyApplicationAfterSourceHasMoved() {
        simulation.fetchBytes = 1 << 20;
        replaceOrdersWhilePositionIsLost();

        loadFast(MAX_SLOW_DELAY);

        assertThat(stream.events).extracting(Reason::code).contains(ReplicatorError.RELOAD_WAIT_ENDED.name());
    }

    @ParameterizedTest
    @CsvSource({"0, 2", "30, 30"})
    void keepsWaitingThroughSeriesOfQuickReloads(int firstId, int count) {
        List<String> collections =
                IntStream.range(0, 8).mapToObj(index -> "list_" + index).toList();
        collections.forEach(collection -> putDocuments(collection, 0, 2));
        settleStream();

        for (String collection : collections) {
            dropCollection(collection);
            putDocuments(collection, firstId, count);
            loop.runFor(Duration.ofSeconds(2));
        }

        assertThat(stream.events).extracting(Reason::code).doesNotContain(ReplicatorError.RELOAD_WAIT_ENDED.name());
        simulation.awaitConvergence();
    }

    @Test
    void waitsForCollectionThatIsLoadedAfterAnother() {
        putDocuments("parts", 0, DOCUMENT_COUNT);
        settleStream();

        dropCollection("parts");
        dropCollection(ORDERS);
        for (int id = 0; id < DOCUMENT_COUNT; id++) {
            putDocuments("parts", id, 1);
            loop.runFor(LOAD_INTERVAL);
        }
        loadOrders(0, DOCUMENT_COUNT, FIRST_OWNER);

        assertConvergesWithoutRemovals();
    }

    @Test
    void endsWaitOnRequestAndWaitsAgainLater() {
        assertThat(stream.getLeader().protocol.endReloadWait(() -> {}, loop.getNanos()))
                .isFalse();
        dropCollection(ORDERS);
        AtomicBoolean isInserting = insertRepeatedly(UNSELECTED_OWNER);
        loop.runFor(Duration.ofSeconds(15));
        var isLogged = new AtomicBoolean();

        assertThat(stream.getLeader().protocol.endReloadWait(() -> isLogged.set(true), loop.getNanos()))
                .isTrue();
        simulation.runUntil(isLogged::get);
        changeLeader();

        assertAnsweredWithin(MAX_DROP_DELAY);
        isInserting.set(false);
        source.putDocument(ORDERS, 0, FIRST_OWNER, false);
        settleStream();
        dropCollection(ORDERS);
        simulation.runUntil(() -> findWait() != null);
    }

    @Test
    void waitsDuringChangeOfRulesAlthoughAnEarlierWaitWasEnded() {
        putDocuments("parts", 0, 1);
        settleStream();
        dropCollection("parts");
        simulation.runUntil(() -> findWait() != null);
        stream.getLeader().protocol.endReloadWait(() -> {}, loop.getNanos());
        settleStream();

        simulation.chunkDelay = Duration.ofSeconds(1);
        stream.changeRules(ModelSource.ALL_COLLECTIONS, Map.of(ORDERS, FIRST_OWNER));
        simulation.runUntil(() -> !stream.getScanPlan().ranges().isEmpty());
        dropCollection(ORDERS);

        assertThat(loop.runUntil(() -> findWait() != null, MAX_DROP_DELAY)).isTrue();
    }

    @Test
    void scansAtOnceAfterReportedRenameOverCollection() {
        IntStream.range(0, 10).forEach(id -> source.putDocument("staging", id, UNSELECTED_OWNER, false));
        settleStream();

        moveCollection("staging", ORDERS);

        if (reportsDrops) {
            assertResnapshotsWithoutWait();
        } else {
            // A listing cannot tell the rename from a drop and a load.
            assertAnsweredWithin(MAX_DROP_DELAY);
        }
    }

    @Test
    void scansAtOnceAfterDropOfCollectionWithoutRows() {
        source.putDocument("audit", 0, UNSELECTED_OWNER, false);
        settleStream();

        dropCollection("audit");

        assertResnapshotsWithoutWait();
    }

    @Test
    void scansAtOnceAfterChangeThatKeepsIdentity() {
        source.putWithoutPostImage(ORDERS, 0, SECOND_OWNER);

        assertResnapshotsWithoutWait();
    }

    private AtomicBoolean replaceOrdersWhilePositionIsLost() {
        source.rangeDocumentCount = 5000;
        stream.getLeader().crashLeader();
        dropCollection(ORDERS);
        AtomicBoolean isInserting = insertRepeatedly(UNSELECTED_OWNER);
        source.invalidateTokens();
        stream.electLeader();
        return isInserting;
    }

    /** Inserts 1,200 documents a second. The source has few keys, so it reuses one. */
    private void loadFast(Duration duration) {
        for (long step = 0; step < duration.toMillis() / 100; step++) {
            for (int count = 0; count < 120; count++) {
                source.deleteDocument(ORDERS, DOCUMENT_COUNT + 1);
                source.putDocument(ORDERS, DOCUMENT_COUNT + 1, UNSELECTED_OWNER, false);
            }
            loop.runFor(Duration.ofMillis(100));
        }
    }

    private void runJobs(boolean reusesName, Duration period, int jobIndex, AtomicBoolean isRunning) {
        String collection = reusesName ? "job" : "job" + jobIndex;
        putDocuments(collection, 0, 1);
        loop.scheduleTask(period, () -> {
            putDocuments(collection, 1, 30);
            dropCollection(collection);
            if (isRunning.get()) {
                runJobs(reusesName, period, jobIndex + 1, isRunning);
            }
        });
    }

    private void assertResnapshotsWithoutWait() {
        simulation.runUntil(() -> stream.getProgress().state() == StreamState.RESNAPSHOTTING);
        assertThat(loop.runUntil(
                        () -> !stream.getScanPlan().ranges().isEmpty() || hasCompletedSnapshot(),
                        Duration.ofSeconds(2)))
                .as("the scan starts before a wait could have ended")
                .isTrue();
        simulation.awaitConvergence();
    }

    private void assertWaitEndsAfterOneWindow() {
        assertThat(loop.runUntil(() -> findWait() == null, Duration.ofSeconds(5)))
                .as("the wait has ended")
                .isTrue();
        assertAnsweredWithin(MAX_DROP_DELAY);
    }

    private void assertAnsweredWithin(Duration timeout) {
        long nonce = stream.requestCheckpoint();
        assertThat(loop.runUntil(() -> stream.checker.isAnswered(nonce), timeout))
                .as("the request is answered within timeout=%s", timeout)
                .isTrue();
    }

    private void assertConvergesWithoutRemovals() {
        simulation.awaitConvergence();
        assertThat(countRemovals()).isZero();
    }

    /** Also lets the timer of an earlier wait be reset. */
    private void settleStream() {
        simulation.awaitConvergence();
        loop.runFor(Duration.ofSeconds(11));
    }

    private long countRemovals() {
        return listNewOperations().stream()
                .filter(operation -> operation.startsWith("REMOVE"))
                .count();
    }

    private boolean hasCompletedSnapshot() {
        return stream.events.stream().anyMatch(event -> event.hasCode(ReplicatorError.SNAPSHOT_COMPLETED));
    }

    private Reason findWait() {
        return stream.getLeader().protocol.findReloadWait();
    }

    private ReplicatorError getDropCause() {
        return reportsDrops ? ReplicatorError.CHANGE_STREAM_INVALIDATED : ReplicatorError.COLLECTION_REPLACED;
    }

    private void dropCollection(String collection) {
        moveCollection(collection, null);
    }

    private void moveCollection(String collection, String target) {
        if (reportsDrops) {
            source.moveCollection(collection, target, true);
        } else {
            simulation.moveCollectionSilently(collection, target);
        }
    }

    private void putDocuments(String collection, int firstId, int count) {
        IntStream.range(firstId, firstId + count).forEach(id -> source.putDocument(collection, id, FIRST_OWNER, false));
    }

    private void loadOrders(int firstId, int count, int ownerMask) {
        for (int id = firstId; id < firstId + count; id++) {
            source.putDocument(ORDERS, id, ownerMask, false);
            loop.runFor(LOAD_INTERVAL);
        }
    }

    /** Inserts as fast as a load, until the result is set to false. The source has few keys, so it reuses one. */
    private AtomicBoolean insertRepeatedly(int ownerMask) {
        var isInserting = new AtomicBoolean(true);
        scheduleInsert(ownerMask, isInserting);
        return isInserting;
    }

    private void scheduleInsert(int ownerMask, AtomicBoolean isInserting) {
        if (isInserting.get()) {
            source.deleteDocument(ORDERS, DOCUMENT_COUNT);
            source.putDocument(ORDERS, DOCUMENT_COUNT, ownerMask, false);
            loop.scheduleTask(LOAD_INTERVAL, () -> scheduleInsert(ownerMask, isInserting));
        }
    }

    private void changeLeader() {
        stream.getLeader().crashLeader();
        stream.electLeader();
    }
}
