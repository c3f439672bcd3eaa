package io.sentinelsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.replicator.log.Reason;
import io.sentinelsync.replicator.protocol.ResourceLimits;
import io.sentinelsync.sentinel.Stamp;
import io.sentinelsync.source.SourceError;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No stream re-snapshots while the source, or a spool that will return, holds its position. */
@ParameterizedClass(name = "seed={0}")
@MethodSource("listSeeds")
class IngestLivenessTest extends ScenarioTestBase {
    private static final Duration BEYOND_RETENTION = ModelSource.RETENTION.plusSeconds(10);
    private static final Duration WRITE_INTERVAL = Duration.ofMillis(50);

    enum Return {
        INTACT,
        EMPTY,
        EXPIRED_TOKEN
    }

    private final List<ModelSpool> spools = simulation.spools;
    private int writeCount;

    IngestLivenessTest(long seed) {
        super(seed);
        simulation.segmentBytes = 20_000;
        simulation.startSpools();
    }

    @BeforeEach
    void awaitSteadyState() {
        loop.runFor(Duration.ofSeconds(15));
    }

    /** The other readers then restart too, and must continue at the gap although they have copied later events. */
    @ParameterizedTest
    @EnumSource
    void keepsPositionWhenSpoolReturnsWhileOtherReadersLag(Return kind) {
        stream.getLeader().crashLeader();
        writeFor(Duration.ofSeconds(2));
        spools.get(0).crashSpool();
        writeFor(Duration.ofSeconds(kind == Return.EXPIRED_TOKEN ? 40 : 2));
        raiseLag(spools.subList(1, 3), 30);
        if (kind == Return.EMPTY) {
            spools.get(0).disk.eraseFiles();
        }

        spools.get(0).startSpool();
        writeFor(Duration.ofSeconds(8));
        spools.subList(1, 3).forEach(ModelSpool::crashSpool);
        spools.forEach(ModelSpool::startSpool);
        spools.forEach(spool -> spool.setLag(Duration.ZERO));
        writeFor(BEYOND_RETENTION);
        stream.electLeader();

        assertAppliedEveryWriteOnce();
    }

    /** No bump is written during an outage, so the first new sentinel event follows the whole backlog. */
    @Test
    void reportsNoEarlierFailureWhileReadingBacklogOfOutage() {
        source.outageCount++;
        for (int count = 0; count < 300; count++) {
            writeDocument();
            source.getLastCommit().deliveryTime = Duration.ofMillis(100);
            loop.runFor(Duration.ofMillis(30));
        }
        assertThat(spools.get(0).getStatus().problem()).contains("SOURCE_UNAVAILABLE");

        source.outageCount--;
        loop.runFor(Duration.ofSeconds(20));

        assertThat(spools.subList(0, 2)).allMatch(spool -> spool.getStatus().isHealthy());
        assertThat(spools.get(2).getStatus().isReader()).isFalse();
        assertThat(stream.getLeader()
                        .protocol
                        .getHealth(loop.getNanos())
                        .stall()
                        .code())
                .isEqualTo("BARRIER_TIMEOUT");
        assertAppliedEveryWriteOnce();
    }

    @Test
    void stallsAndNamesOnlySpoolThatHoldsPositionUntilItReturns() {
        recordOnlyOnThirdSpool();
        spools.get(2).crashSpool();
        spools.subList(0, 2).forEach(ModelSpool::startSpool);

        stream.electLeader();
        writeFor(Duration.ofSeconds(30));

        Reason stall = stream.getLeader().protocol.getHealth(loop.getNanos()).stall();
        assertThat(stall.code()).isEqualTo("SPOOL_AWAITED");
        assertThat(stall.message()).contains("third");
        writeFor(BEYOND_RETENTION);
        assertThat(stream.getProgress().resnapshotCount()).isZero();
    }

    @Test
    void resnapshotsOnceNodeOfAwaitedSpoolHasFailed() {
        recordOnlyOnThirdSpool();
        spools.get(2).crashSpool();
        spools.subList(0, 2).forEach(ModelSpool::startSpool);
        stream.electLeader();
        writeFor(Duration.ofSeconds(10));
        assertThat(stream.getProgress().resnapshotCount()).isZero();

        spools.get(2).hasFailed = true;
        writeFor(Duration.ofSeconds(20));

        assertThat(stream.getProgress().resnapshotCount()).isOne();
        assertResnapshotsOnce(SourceError.RESUME_TOKEN_EXPIRED);
    }

    /** A node that has returned counts as failed until it has settled. */
    @Test
    void resumesFromSpoolThatAnswersAlthoughItsNodeCountsAsFailed() {
        recordOnlyOnThirdSpool();
        spools.get(2).hasFailed = true;
        spools.get(2).refusesCopies = true;
        spools.forEach(ModelSpool::startSpool);
        stream.electLeader();

        assertAppliedEveryWriteOnce();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void dropsSilentTokensOnlyForLaterEpoch(boolean restartsProcesses) {
        source.moveToShorterLog();
        writeFor(Duration.ofSeconds(30));
        assertThat(stream.getProgress().resnapshotCount()).isZero();

        simulation.metadata.updateEpoch(latest -> latest.createSuccessor(0, 0), () -> {});
        if (restartsProcesses) {
            stream.getLeader().crashLeader();
            spools.forEach(ModelSpool::crashSpool);
            writeFor(Duration.ofSeconds(2));
            spools.forEach(ModelSpool::startSpool);
            stream.electLeader();
        }
        writeFor(Duration.ofSeconds(15));

        assertThat(stream.getProgress().resnapshotCount()).isOne();
        long firstCounter = simulation.metadata.getLatestEpoch().firstCounter();
        assertThat(spools).allMatch(spool -> spool.getStatus().lastCounter() > firstCounter);
        simulation.awaitConvergence();
    }

    /** A limit: a cursor at a future token is as silent as one that skips a long backlog, which must not cause a re-snapshot. */
    @Test
    void stallsAfterRebuildThatKeepsSentinelUntilResnapshotIsRequested() {
        source.moveToShorterLog();

        loop.runFor(Duration.ofMinutes(1));

        assertThat(stream.getProgress().resnapshotCount()).isZero();
        assertThat(stream.getLeader().protocol.getHealth(loop.getNanos()).stall())
                .isNotNull();

        stream.getLeader().requestResnapshot();

        simulation.awaitConvergence();
        assertThat(stream.getProgress().resnapshotCount()).isOne();
    }

    @Test
    void resumesWhenOnlySpoolThatHoldsPositionReturns() {
        recordOnlyOnThirdSpool();
        spools.get(2).crashSpool();
        stream.electLeader();
        writeFor(Duration.ofSeconds(30));

        spools.forEach(ModelSpool::startSpool);

        assertAppliedEveryWriteOnce();
    }

    @Test
    void reportsSingleCopyAndHandsItOverBeforeStopping() {
        recordOnlyOnThirdSpool();
        assertThat(spools.get(2).getStatus().soleCounterCount()).isPositive();
        spools.get(2).refusesCopies = true;
        spools.forEach(ModelSpool::startSpool);
        writeFor(Duration.ofSeconds(2));

        CompletableFuture<?> handover = spools.get(2).handOverEvents();
        loop.scheduleTask(Duration.ofSeconds(2), () -> spools.get(2).refusesCopies = false);
        while (!handover.isDone()) {
            writeFor(WRITE_INTERVAL);
        }
        spools.get(2).crashSpool();
        stream.electLeader();

        assertAppliedEveryWriteOnce();
        assertThat(spools.subList(0, 2)).allMatch(spool -> spool.getStatus().soleCounterCount() == 0);
    }

    /** The leaving spool hears its successors, which have nothing to copy from each other. */
    @Test
    void keepsLeavingSpoolUntilSuccessorsHaveReachedIt() {
        recordOnlyOnThirdSpool();
        ModelSpool leaving = spools.get(2);
        List<ModelSpool> successors = spools.subList(0, 2);
        leaving.refusesHeartbeats = true;
        leaving.refusesCopies = true;
        successors.forEach(ModelSpool::startSpool);
        writeFor(Duration.ofSeconds(10));
        assertThat(leaving.isReplacedBy(successors)).isFalse();

        leaving.refusesHeartbeats = false;
        leaving.refusesCopies = false;
        simulation.runUntil(() -> leaving.isReplacedBy(successors));
        leaving.crashSpool();
        stream.electLeader();

        assertAppliedEveryWriteOnce();
    }

    @Test
    void keepsSegmentsWhileEveryReadFails() {
        stream.getLeader().crashLeader();
        writeFor(BEYOND_RETENTION);
        spools.forEach(spool -> spool.disk.failsReads = true);

        stream.electLeader();
        writeFor(Duration.ofSeconds(15));
        spools.forEach(spool -> spool.disk.failsReads = false);

        assertAppliedEveryWriteOnce();
    }

    @Test
    void reportsFullDiskOfSpoolThatOnlyCopies() {
        stream.getLeader().crashLeader();
        spools.get(2).disk.failsWrites = true;
        writeFor(Duration.ofSeconds(10));
        assertThat(spools.get(2).getStatus().problem()).contains("SPOOL_WRITE_FAILED");

        spools.get(2).disk.failsWrites = false;
        writeFor(Duration.ofSeconds(5));

        assertThat(spools.get(2).getStatus().problem()).isNull();
    }

    /** The peers refuse copies until the stream has reported its position, so the spool never gets the events before that. */
    @Test
    void skipsEventsThatNoStreamNeedsAfterRestartOfReader() {
        ModelSpool restarted = spools.get(0);
        restarted.crashSpool();
        writeFor(Duration.ofSeconds(15));
        spools.forEach(spool -> spool.refusesCopies = true);
        restarted.setLag(Duration.ofHours(1));
        restarted.startSpool();
        writeFor(Duration.ofSeconds(3));

        spools.forEach(spool -> spool.refusesCopies = false);
        writeFor(Duration.ofSeconds(8));

        assertThat(restarted.getStatus().lagMillis()).isLessThan(5000);
        restarted.setLag(Duration.ZERO);
        assertAppliedEveryWriteOnce();
    }

    @Test
    void keepsLaggingStandInWhileItIsFarAheadOfBothReaders() {
        ModelSpool standIn = spools.get(2);
        spools.get(0).crashSpool();
        writeFor(Duration.ofSeconds(3));
        raiseLag(spools, 12);
        standIn.setLag(Duration.ofSeconds(6));
        ModelSource.Cursor cursor = standIn.getCursor();
        spools.get(0).startSpool();

        writeFor(Duration.ofSeconds(10));

        assertThat(cursor.isOpen()).isTrue();
        assertThat(standIn.getStatus().lagMillis()).isLessThan(8000);
        spools.subList(0, 2).forEach(spool -> spool.setLag(Duration.ofSeconds(6)));
        writeFor(Duration.ofSeconds(10));
        assertThat(standIn.getStatus().isReader()).isFalse();
    }

    @Test
    void reportsLagOfReadersThatLagEqually() {
        raiseLag(spools, 20);
        writeFor(Duration.ofSeconds(3));

        assertThat(spools.subList(0, 2))
                .allSatisfy(spool -> assertThat(spool.getStatus().lagMillis()).isBetween(18_000L, 22_000L));
    }

    @Test
    void keepsLagOfReadersAfterFailedReadOfSentinel() {
        raiseLag(spools, 20);
        spools.forEach(spool -> spool.failsSentinelReads = true);
        writeFor(Duration.ofSeconds(3));
        spools.forEach(spool -> spool.failsSentinelReads = false);
        writeFor(Duration.ofSeconds(3));

        assertThat(spools.subList(0, 2))
                .allSatisfy(spool -> assertThat(spool.getStatus().lagMillis()).isBetween(18_000L, 22_000L));
    }

    /** The documents are large enough that every reply of the source and of the spools is a backlog. */
    @Test
    void addsNoDelayToThatOfLaggingReaders() {
        stream.getLeader().crashLeader();
        source.paddingBytes = 100_000;
        simulation.limits = new ResourceLimits(8 << 20, 8 << 20);
        simulation.fetchBytes = 4 << 20;
        stream.electLeader();
        raiseLag(spools, 2);
        for (int burst = 0; burst < 40; burst++) {
            for (int count = 0; count < 10; count++) {
                writeDocument();
            }
            writeFor(Duration.ofMillis(250));
        }

        long nonce = stream.requestCheckpoint();
        writeFor(Duration.ofSeconds(5));

        assertThat(stream.checker.isAnswered(nonce)).isTrue();
    }

    @Test
    void answersWithinRequestTimeoutDuringLagAndDeletesOfReferenceKey() {
        source.putDocument("parts", 0, FIRST_OWNER, false);
        writeFor(Duration.ofSeconds(5));
        for (int second = 0; second < 70; second++) {
            loop.scheduleTask(Duration.ofSeconds(second), () -> {
                source.deleteDocument("parts", 0);
                source.putDocument("parts", 0, FIRST_OWNER, false);
            });
        }
        raiseLag(spools, 11);
        writeFor(Duration.ofSeconds(25));

        long nonce = stream.requestCheckpoint();
        writeFor(Duration.ofSeconds(20));

        assertThat(stream.checker.isAnswered(nonce)).isTrue();
    }

    /** No reference key exists any more by the time the stream selects it. */
    @Test
    void answersWithinRequestTimeoutWhileDocumentsLiveForLessThanLag() {
        source.putDocument("parts", 0, FIRST_OWNER, false);
        writeFor(Duration.ofSeconds(5));
        for (int id = 1; id < ModelSource.MAX_DOCUMENT_COUNT; id++) {
            int newId = id;
            loop.scheduleTask(Duration.ofMillis(400L * id), () -> {
                source.putDocument("parts", newId, FIRST_OWNER, false);
                source.deleteDocument("parts", newId - 5);
            });
        }
        raiseLag(spools, 11);
        writeFor(Duration.ofSeconds(25));

        long nonce = stream.requestCheckpoint();
        writeFor(Duration.ofSeconds(20));

        assertThat(stream.checker.isAnswered(nonce)).isTrue();
    }

    /** Random faults that last beyond the retention. No disk is erased while it might have the only copy of an event. */
    @Test
    void keepsPositionUnderRandomLagsRestartsAndReadFailures() {
        for (int round = 0; round < 4; round++) {
            stream.getLeader().crashLeader();
            for (int step = 0; step < 5; step++) {
                ModelSpool spool = loop.drawElement(spools);
                List<Runnable> faults = List.of(
                        () -> raiseLag(spools, loop.getRandom().nextInt(15)),
                        () -> raiseLag(List.of(spool), loop.getRandom().nextInt(15)),
                        () -> spools.forEach(ModelSpool::crashSpool),
                        spool::crashSpool,
                        () -> spool.disk.failsReads = true,
                        source::closeCursors);
                loop.drawElement(faults).run();
                writeFor(loop.drawDuration(12_000));
                spools.forEach(other -> other.disk.failsReads = false);
                spools.forEach(ModelSpool::startSpool);
                writeFor(Duration.ofSeconds(5));
            }
            stream.electLeader();
            spools.forEach(spool -> spool.setLag(Duration.ZERO));
            long nonce = stream.requestCheckpoint();
            assertThat(loop.runUntil(() -> stream.checker.isAnswered(nonce), Duration.ofSeconds(45)))
                    .isTrue();
        }

        assertAppliedEveryWriteOnce();
    }

    private void recordOnlyOnThirdSpool() {
        stream.getLeader().crashLeader();
        spools.subList(0, 2).forEach(ModelSpool::crashSpool);
        writeFor(BEYOND_RETENTION);
    }

    /** The lag grows more slowly than time passes, so the readers keep getting events. */
    private void raiseLag(List<ModelSpool> lagging, int seconds) {
        for (int step = 1; step <= seconds; step++) {
            Duration lag = Duration.ofSeconds(step);
            lagging.forEach(spool -> spool.setLag(lag));
            writeFor(Duration.ofMillis(1500));
        }
    }

    private void writeFor(Duration duration) {
        for (long count = duration.dividedBy(WRITE_INTERVAL); count > 0; count--) {
            if (count % 4 == 0) {
                writeDocument();
            }
            simulation.sendStamp(new Stamp.CheckpointRequest("another rule set", 1, loop.getNanos()));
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
