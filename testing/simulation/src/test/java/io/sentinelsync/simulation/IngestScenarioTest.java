package io.sentinelsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.replicator.ReplicatorError;
import io.sentinelsync.sentinel.Stamp;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.stream.StreamState;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/** Streams that read from spools. The checker verifies every entry while the scenarios run. */
@ParameterizedClass(name = "seed={0}")
@MethodSource("listSeeds")
class IngestScenarioTest extends ScenarioTestBase {
    private static final Duration WRITE_INTERVAL = Duration.ofMillis(200);

    private final List<ModelSpool> spools = simulation.spools;
    private int writeCount;

    IngestScenarioTest(long seed) {
        super(seed);
        simulation.startSpools();
    }

    @BeforeEach
    void awaitSteadyState() {
        loop.runFor(Duration.ofSeconds(10));
        assertThat(stream.getLeader().usesSpools()).isTrue();
        stream.directCursorCount = 0;
    }

    @Test
    void readsSourceThroughTwoCursorsForAllStreams() {
        for (int count = 0; count < 11; count++) {
            simulation.addStream(FIRST_OWNER);
        }
        writeFor(Duration.ofSeconds(20));

        assertThat(simulation.streams).allMatch(other -> other.getLeader().usesSpools());
        assertThat(listReaders()).containsExactly(spools.get(0), spools.get(1));
        assertAppliedEveryWriteOnce();
    }

    @Test
    void resumesAfterTenRetentionPeriodsWithoutLeaderAndWithOneSpool() {
        stream.getLeader().crashLeader();
        writeFor(Duration.ofSeconds(5));
        spools.get(0).crashSpool();
        spools.get(1).crashSpool();
        writeFor(ModelSource.RETENTION.multipliedBy(10));

        stream.electLeader();

        assertAppliedEveryWriteOnce();
        assertThat(stream.directCursorCount).isZero();
    }

    @Test
    void resumesAfterTenIdleRetentionPeriodsWithoutLeader() {
        stream.getLeader().crashLeader();
        loop.runFor(ModelSource.RETENTION.multipliedBy(10));
        source.closeCursors();
        writeFor(Duration.ofSeconds(1));

        stream.electLeader();

        assertAppliedEveryWriteOnce();
    }

    @Test
    void resumesFromUnionOfIncompleteSpools() {
        failReadersInTurn(Duration.ofSeconds(5), Duration.ZERO);

        assertAppliedEveryWriteOnce();
    }

    @Test
    void resnapshotsAtGapThatNobodyCanFill() {
        failReadersInTurn(Duration.ZERO, Duration.ofSeconds(5));

        assertResnapshotsOnce(SourceError.RESUME_TOKEN_EXPIRED);
    }

    @Test
    void waitsForRestartingSpoolInsteadOfResnapshotting() {
        stream.getLeader().crashLeader();
        writeFor(ModelSource.RETENTION.multipliedBy(2));
        spools.forEach(ModelSpool::crashSpool);

        stream.electLeader();
        loop.runFor(Duration.ofSeconds(5));
        spools.get(2).startSpool();

        assertAppliedEveryWriteOnce();
    }

    @Test
    void fillsGapOfReturningSpoolFromPeers() {
        stream.getLeader().crashLeader();
        spools.get(0).crashSpool();
        spools.get(0).disk.eraseFiles();
        writeFor(ModelSource.RETENTION.multipliedBy(2));
        spools.get(0).startSpool();
        writeFor(Duration.ofSeconds(60));
        spools.get(1).crashSpool();
        spools.get(2).crashSpool();

        stream.electLeader();

        assertAppliedEveryWriteOnce();
    }

    @Test
    void rejectsReaderWithRedeliveredEventInsideLargeTransaction() {
        int transactionSize = 20_000;
        spools.get(2).crashSpool();
        spools.get(1).pauseSpool(Duration.ofSeconds(1));
        spools.get(1).getCursor().eventsUntilRedelivery = 10;
        spools.get(1).refusesReads = true;
        long initialChangeCount = stream.getProgress().changeCount();
        while (writeCount < transactionSize) {
            writeDocument();
        }
        simulation.runUntil(() -> stream.getProgress().changeCount() > initialChangeCount + 1000);
        assertThat(stream.directCursorCount).isZero();

        spools.get(1).refusesReads = false;
        spools.get(0).crashSpool();

        assertAppliedEveryWriteOnce();
        assertThat(stream.directCursorCount).isPositive();
    }

    @Test
    void triesOtherSpoolWhenNewLeaderFindsRedeliveredEvent() {
        crashLeaderAfterEventThatFirstChoiceRepeats();

        stream.electLeader();

        assertAppliedEveryWriteOnce();
    }

    /** The head of the rejected spool is always ahead, and the other spool answers later than a changeover takes. */
    @Test
    void doesNotChangeOverToRejectedSpool() {
        crashLeaderAfterEventThatFirstChoiceRepeats();
        spools.get(Math.floorMod(stream.id.value() + 1, 2)).readDelay = Duration.ofMillis(450);
        simulation.fetchBytes = 1 << 20;

        stream.electLeader();

        assertThat(loop.runUntil(() -> listNewOperations().size() == writeCount, Duration.ofSeconds(30)))
                .isTrue();
        assertAppliedEveryWriteOnce();
    }

    /** Leaves the stream's position only in the two readers' spools, of which its first choice holds an event twice. */
    private void crashLeaderAfterEventThatFirstChoiceRepeats() {
        ModelSpool firstChoice = spools.get(Math.floorMod(stream.id.value(), 2));
        spools.get(2).crashSpool();
        firstChoice.refusesReads = true;
        firstChoice.getCursor().eventsUntilRedelivery = 10;
        while (writeCount < 2000) {
            writeDocument();
        }
        simulation.runUntil(() -> stream.getProgress().position().eventCount() > 100);
        stream.getLeader().crashLeader();
        firstChoice.refusesReads = false;
        loop.runFor(ModelSource.RETENTION.multipliedBy(2));
    }

    @Test
    void resnapshotsWhenSpoolsHoldTwoHistoriesWithConsecutiveCounters() {
        ModelSource.Commit backup = source.getLastCommit();
        writeFor(Duration.ofSeconds(2));
        stream.getLeader().crashLeader();
        writeFor(Duration.ofSeconds(5));
        spools.forEach(ModelSpool::crashSpool);
        long lastOldCounter = spools.get(0).getStatus().lastCounter();
        spools.get(1).disk.eraseFiles();
        spools.get(2).disk.eraseFiles();
        simulation.writers.forEach(ModelSentinelWriter::restartWriter);
        source.restoreBackup(backup);
        spools.get(1).startSpool();
        while (spools.get(1).getStatus().lastCounter() < lastOldCounter + 10) {
            source.deleteDocument(ORDERS, 0);
            simulation.sendStamp(new Stamp.CheckpointRequest("another rule set", 1, loop.getNanos()));
            loop.runFor(WRITE_INTERVAL);
        }

        stream.electLeader();
        spools.forEach(ModelSpool::startSpool);

        assertResnapshotsOnce(ReplicatorError.RESUME_MISMATCH);
    }

    @Test
    void resnapshotsWhenRestoreKeepsItsTokenAndReadersAreInNextEpoch() {
        long nonce = stream.requestCheckpoint();
        simulation.runUntil(() -> stream.checker.isAnswered(nonce)
                && source.findSentinelWrites(
                                stream.getProgress().position().sentinel().counter() + 1)
                        .isEmpty());
        stream.getLeader().crashLeader();
        long lastCounter = stream.getProgress().position().sentinel().counter();
        assertThat(source.findSentinelWrites(lastCounter + 1)).isEmpty();
        source.restoreBackup(source.findSentinelWrites(lastCounter - 1).get(0));
        writeFor(Duration.ofSeconds(10));
        // The stream's own cursor needs many batches to reach its barrier.
        while (writeCount < 50_000) {
            writeDocument();
        }
        writeFor(Duration.ofSeconds(5));

        stream.electLeader();

        assertResnapshotsOnce(ReplicatorError.RESUME_MISMATCH);
    }

    @Test
    void discardsChunkThatSawWritesUndoneByRestore() {
        restoreSourceAfterChunkRead();

        assertResnapshotsOnce(ReplicatorError.RESNAPSHOT_REQUESTED);
        assertThat(listNewOperations()).isEmpty();
    }

    @Test
    void continuesWhenAllSpoolsLoseEventsThatStreamHasCommitted() {
        spools.forEach(spool -> spool.disk.ignoresSyncs = true);
        writeFor(ModelSource.RETENTION.multipliedBy(2));
        stream.getLeader().crashLeader();
        spools.forEach(ModelSpool::crashSpool);
        spools.forEach(spool -> spool.disk.losePower());
        writeFor(Duration.ofSeconds(5));

        spools.forEach(ModelSpool::startSpool);
        stream.electLeader();

        assertAppliedEveryWriteOnce();
        assertThat(stream.getLeader().usesSpools()).isTrue();
    }

    @Test
    void servesStreamWithMoreCollectionsAndRowsWhileOneReaderHasNarrowerFilter() {
        var narrow = new Simulation(1, Defect.NONE);
        narrow.startSpools();
        narrow.addStream(FIRST_OWNER, CollectionFilter.of(List.of(ORDERS), List.of()));
        narrow.awaitConvergence();
        narrow.spools.get(0).ignoresMetadata = true;

        ModelStream wide = narrow.addStream(FIRST_OWNER | SECOND_OWNER);
        for (int count = 0; count < 600; count++) {
            narrow.source.putDocument(count % 2 == 0 ? ORDERS : "parts", count % DOCUMENT_COUNT, 1 + count % 3, false);
            narrow.loop.runFor(Duration.ofMillis(50));
            if (count == 200) {
                assertThat(wide.getLeader().usesSpools()).isTrue();
                narrow.spools.get(1).crashSpool();
                narrow.spools.get(2).crashSpool();
            } else if (count == 400) {
                assertThat(wide.getLeader().usesSpools()).isFalse();
                narrow.spools.get(0).ignoresMetadata = false;
                narrow.spools.get(0).sendMetadata();
            }
        }
        narrow.awaitConvergence();

        assertThat(wide.getLeader().usesSpools()).isTrue();
        assertThat(narrow.streams).allMatch(other -> other.getProgress().resnapshotCount() == 0);
    }

    @Test
    void resnapshotsOnlyStreamThatReadsDroppedCollection() {
        ModelStream other = addPartsStream();

        // A poll that listed the drop before its event arrived would report another reason.
        source.frozenReadState = source.getLastCommit();
        source.moveCollection(ORDERS, null, true);
        simulation.runUntil(() -> stream.getProgress().resnapshotCount() > 0);
        source.frozenReadState = null;

        assertResnapshotsOnce(ReplicatorError.CHANGE_STREAM_INVALIDATED);
        assertThat(other.getProgress().resnapshotCount()).isZero();
        assertThat(other.directCursorCount).isZero();
    }

    @Test
    void resnapshotsOnceIfEventOfDropRacesWithPoll() {
        ModelStream other = addPartsStream();

        source.moveCollection(ORDERS, null, true);
        simulation.awaitConvergence();

        var cause = ReplicatorError.valueOf(stream.events.get(0).code());
        assertThat(cause).isIn(ReplicatorError.CHANGE_STREAM_INVALIDATED, ReplicatorError.COLLECTION_REPLACED);
        assertResnapshotsOnce(cause);
        assertThat(other.getProgress().resnapshotCount()).isZero();
        assertThat(other.directCursorCount).isZero();
    }

    @Test
    void resnapshotsOnceIfPollPrecedesEventOfDrop() {
        ModelStream other = addPartsStream();
        source.advancesHeldCursors = true;
        source.holdsCursors = true;

        source.moveCollection(ORDERS, null, true);
        simulation.runUntil(() -> stream.getProgress().resnapshotCount() > 0);
        source.holdsCursors = false;

        assertResnapshotsOnce(ReplicatorError.COLLECTION_REPLACED);
        assertThat(other.getProgress().resnapshotCount()).isZero();
        assertThat(other.directCursorCount).isZero();
    }

    @Test
    void standsInForReaderThatIsCutOffFromSourceUntilItReturns() {
        spools.get(0).isCutOffFromSource = true;
        spools.get(0).getCursor().closeCursor();
        writeFor(Duration.ofSeconds(10));
        assertThat(listReaders()).containsExactly(spools.get(1), spools.get(2));
        assertThat(spools.get(0).getStatus().problem()).contains("SOURCE_UNAVAILABLE");

        spools.get(0).isCutOffFromSource = false;
        writeFor(Duration.ofSeconds(10));

        assertThat(listReaders()).containsExactly(spools.get(0), spools.get(1));
        assertAppliedEveryWriteOnce();
    }

    @Test
    void purgesBehindSlowestStream() {
        stream.getLeader().crashLeader();
        writeFor(Duration.ofMinutes(10));
        long backlogBytes = spools.get(2).disk.getTotalBytes();
        assertThat(spools.get(2).getStatus().backlogs().get(0).bytes()).isGreaterThan(backlogBytes * 9 / 10);
        assertThat(spools).allMatch(IngestScenarioTest::holdsPosition);

        stream.electLeader();
        simulation.awaitConvergence();
        writeFor(Duration.ofMinutes(1));

        assertThat(spools).allMatch(spool -> spool.disk.getTotalBytes() < backlogBytes / 5);
    }

    @Test
    void excludesCatchUpAfterRestartFromWriteRate() {
        stream.getLeader().crashLeader();
        spools.get(0).crashSpool();
        writeFor(Duration.ofMinutes(5));

        spools.get(0).startSpool();
        writeFor(Duration.ofSeconds(15));

        assertThat(spools.get(0).getStatus().bytesPerSecond())
                .isBetween(1L, 2 * spools.get(1).getStatus().bytesPerSecond());
    }

    @Test
    void keepsWriteRateWhileReaderFailsAndReturns() {
        stream.getLeader().crashLeader();
        writeFor(Duration.ofSeconds(100));
        long steadyRate = spools.get(1).getStatus().bytesPerSecond();

        spools.get(0).crashSpool();
        assertWriteRateFor(Duration.ofMinutes(2), spools.subList(1, 3), steadyRate);
        spools.get(0).startSpool();
        assertWriteRateFor(Duration.ofSeconds(40), spools, steadyRate);
        spools.get(1).pauseSpool(Duration.ofSeconds(50));
        assertWriteRateFor(Duration.ofSeconds(100), spools, steadyRate);

        assertThat(spools).allMatch(spool -> spool.getStatus().bytesPerSecond() > steadyRate / 2);
    }

    @Test
    void staysWithinLimitAndResnapshotsWhenBacklogExceedsIt() {
        spools.forEach(spool -> spool.maxBytes = 20_000);
        stream.getLeader().crashLeader();
        writeFor(Duration.ofMinutes(10));
        assertThat(spools).allMatch(spool -> spool.disk.getTotalBytes() < 25_000);
        assertThat(spools.get(0).getStatus().backlogs().get(0).remainingSeconds())
                .isZero();
        assertThat(spools).noneMatch(IngestScenarioTest::holdsPosition);

        stream.electLeader();

        assertResnapshotsOnce(SourceError.RESUME_TOKEN_EXPIRED);
    }

    @Test
    void reportsThatSpoolWhichJoinedLaterLacksPosition() {
        stream.getLeader().crashLeader();
        writeFor(Duration.ofMinutes(1));
        long counter = spools.get(0).getStatus().backlogs().get(0).counter();
        spools.forEach(spool -> spool.refusesCopies = true);
        ModelSpool newSpool = spools.get(1);
        newSpool.crashSpool();
        newSpool.disk.eraseFiles();
        newSpool.startSpool();
        writeFor(Duration.ofSeconds(10));

        assertThat(newSpool.getStatus().lastCounter()).isGreaterThan(counter);
        assertThat(holdsPosition(newSpool)).isFalse();
        assertThat(holdsPosition(spools.get(0))).isTrue();
    }

    private static boolean holdsPosition(ModelSpool spool) {
        return spool.getStatus().backlogs().get(0).holdsPosition();
    }

    @Test
    void readsDamagedSegmentsFromAnotherSpool() {
        stream.getLeader().crashLeader();
        writeFor(ModelSource.RETENTION.multipliedBy(3));
        spools.get(0).disk.damageFiles(1);
        spools.get(1).disk.damageFiles(1);

        stream.electLeader();

        assertAppliedEveryWriteOnce();
    }

    @Test
    void resnapshotsWhenEveryCopyIsDamaged() {
        stream.getLeader().crashLeader();
        writeFor(ModelSource.RETENTION.multipliedBy(3));
        spools.forEach(spool -> spool.disk.damageFiles(1));

        stream.electLeader();

        assertResnapshotsOnce(SourceError.RESUME_TOKEN_EXPIRED);
    }

    @Test
    void keepsPositionWhileDisksOfBothReadersAreFull() {
        spools.get(0).disk.failsWrites = true;
        spools.get(1).disk.failsWrites = true;
        stream.getLeader().crashLeader();
        writeFor(ModelSource.RETENTION.multipliedBy(2));
        assertThat(spools.get(0).getStatus().problem()).contains("SPOOL_WRITE_FAILED");

        stream.electLeader();

        assertAppliedEveryWriteOnce();
    }

    private ModelStream addPartsStream() {
        source.putDocument("parts", 1, FIRST_OWNER, false);
        ModelStream other = simulation.addStream(FIRST_OWNER, CollectionFilter.of(List.of("parts"), List.of()));
        simulation.awaitConvergence();
        loop.runFor(Duration.ofSeconds(5));
        other.directCursorCount = 0;
        return other;
    }

    /** Lets each spool record alone, with no copying, for longer than the source's retention. Then starts everything. */
    private void failReadersInTurn(Duration overlap, Duration gap) {
        stream.getLeader().crashLeader();
        spools.forEach(spool -> spool.refusesCopies = true);
        spools.get(1).crashSpool();
        spools.get(2).crashSpool();
        for (int index = 0; index < 2; index++) {
            writeFor(ModelSource.RETENTION.multipliedBy(2));
            if (gap.isZero()) {
                spools.get(index + 1).startSpool();
                writeFor(overlap);
            }
            spools.get(index).crashSpool();
            writeFor(gap);
            spools.get(index + 1).startSpool();
        }
        writeFor(ModelSource.RETENTION.multipliedBy(2));
        spools.forEach(ModelSpool::startSpool);
        stream.electLeader();
    }

    /** The stream's own cursor, on the spools, stays open throughout. Only the readers notice the restore. */
    void restoreSourceAfterChunkRead() {
        ModelLeader leader = stream.getLeader();
        simulation.chunkDelay = Duration.ofMillis(500);
        leader.runOnLeader(nowNanos -> leader.protocol.requestResnapshot(() -> {}, nowNanos));
        simulation.runUntil(() -> stream.getProgress().state() == StreamState.RESNAPSHOTTING
                && stream.getScanPlan().scannedDocumentCount() > 0);
        var backup = new AtomicReference<ModelSource.Commit>();
        source.beforeChunkRead = () -> {
            source.beforeChunkRead = () -> {};
            source.closeCursors();
            backup.set(source.getLastCommit());
            IntStream.range(0, DOCUMENT_COUNT).forEach(id -> source.putDocument(ORDERS, id, SECOND_OWNER, false));
        };
        simulation.runUntil(() -> backup.get() != null);
        simulation.writers.forEach(ModelSentinelWriter::restartWriter);
        source.restoreBackup(backup.get());
    }

    private List<ModelSpool> listReaders() {
        return spools.stream()
                .filter(spool -> spool.getCursor() != null && spool.getCursor().isOpen())
                .toList();
    }

    private void assertWriteRateFor(Duration duration, List<ModelSpool> running, long steadyRate) {
        for (long second = 0; second < duration.toSeconds(); second++) {
            writeFor(Duration.ofSeconds(1));
            assertThat(running)
                    .extracting(spool -> spool.getStatus().bytesPerSecond())
                    .as("second=%d of duration=%s, steadyRate=%d", second, duration, steadyRate)
                    .allMatch(rate -> rate < 2 * steadyRate);
        }
    }

    private void writeFor(Duration duration) {
        for (long count = duration.dividedBy(WRITE_INTERVAL); count > 0; count--) {
            writeDocument();
            loop.runFor(WRITE_INTERVAL);
        }
    }

    private void writeDocument() {
        source.putDocument(ORDERS, writeCount++ % DOCUMENT_COUNT, FIRST_OWNER, false);
    }

    private void assertAppliedEveryWriteOnce() {
        assertConvergesWithoutResnapshot();
        assertThat(listNewOperations()).hasSize(writeCount);
    }
}
