package io.sentinelsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.replicator.ReplicatorError;
import io.sentinelsync.replicator.protocol.ResourceLimits;
import io.sentinelsync.sentinel.Stamp;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.stream.StreamHead;
import io.sentinelsync.stream.StreamState;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Single behaviors of a stream. The checker verifies every entry while they run. */
class StreamScenarioTest extends ScenarioTestBase {
    private static final int UNSERVED_OWNER = 4;
    private static final ResourceLimits LARGE_LIMITS = new ResourceLimits(1 << 22, 1 << 22);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resumesAfterThreeIdleHours(boolean hasWritesOutsideRules) {
        for (int minute = 0; minute < 180; minute++) {
            if (hasWritesOutsideRules) {
                source.putDocument(ORDERS, DOCUMENT_COUNT, UNSERVED_OWNER, false);
            }
            loop.runFor(Duration.ofMinutes(1));
        }
        assertThat(listNewEntries()).hasSizeLessThan(3 * 3600 * 5 / 4);
        stream.getLeader().crashLeader();
        stream.electLeader();

        assertConvergesWithoutResnapshot();
        assertThat(listNewOperations()).isEmpty();
    }

    @Test
    void endsDeposedLeaderWhileScanAppendsNothing() {
        simulation.chunkDelay = Duration.ofSeconds(8);
        ModelLeader deposed = stream.getLeader();
        deposed.runOnLeader(nowNanos -> deposed.protocol.requestResnapshot(() -> {}, nowNanos));
        loop.runFor(Duration.ofSeconds(2));

        // The deposed leader keeps running, and appends a keepalive every second.
        stream.electLeader();
        loop.runFor(Duration.ofSeconds(2));
        ModelLeader successor = stream.getLeader();
        loop.runFor(Duration.ofSeconds(3));

        assertThat(stream.getProgress().state()).isEqualTo(StreamState.RESNAPSHOTTING);
        assertThat(stream.getLeader()).isSameAs(successor);
    }

    @Test
    void givesNoAnswerWhileStreamIsHeldBack() {
        stream.getLeader().pauseLeader(Duration.ofSeconds(10));
        source.putDocument(ORDERS, 1, FIRST_OWNER, false);
        long nonce = stream.requestCheckpoint();

        loop.runFor(Duration.ofSeconds(9));

        assertThat(stream.checker.isAnswered(nonce)).isFalse();
        assertConvergesWithoutResnapshot();
    }

    @Test
    void pacesEntriesThatOnlyPublishData() {
        stream.getLeader().protocol.setLimits(LARGE_LIMITS);
        for (int count = 0; count < 2000; count++) {
            source.putDocument(ORDERS, count % DOCUMENT_COUNT, FIRST_OWNER, false);
            simulation.sendStamp(new Stamp.CheckpointRequest("another rule set", 1, count));
            loop.runFor(Duration.ofMillis(1));
        }

        assertThat(listNewEntries()).hasSizeBetween(10, 41);
    }

    @Test
    void appendsOperationsOfBurstAheadOfItsAnswer() {
        stream.getLeader().protocol.setLimits(LARGE_LIMITS);
        simulation.limits = LARGE_LIMITS;
        for (int count = 0; count < 5000; count++) {
            source.putDocument("parts", count % 2, FIRST_OWNER, false);
        }
        long nonce = stream.requestCheckpoint();

        simulation.runUntil(() -> stream.checker.isAnswered(nonce));

        assertThat(listNewOperations()).hasSize(5000);
        assertThat(listNewEntries()).hasSizeBetween(3, 20);
        assertThat(listNewEntries().get(0).operations()).hasSizeBetween(100, 1000);
        assertThat(listNewEntries().get(0).requests()).isEmpty();
    }

    @Test
    void publishesTransactionWithMoreOperationsThanOneCounterNumbers() {
        stream.getLeader().protocol.setLimits(LARGE_LIMITS);
        simulation.limits = LARGE_LIMITS;
        for (int count = 0; count < 140_000; count++) {
            source.putDocument("parts", count % 2, FIRST_OWNER, false);
        }
        simulation.runUntil(() -> stream.getProgress().changeCount() > 70_000);
        stream.getLeader().crashLeader();
        stream.electLeader();

        assertConvergesWithoutResnapshot();
        assertThat(listNewOperations()).hasSize(140_000);
    }

    @Test
    void resnapshotsWhenRepeatedEventsDiffer() {
        source.putDocument(ORDERS, 0, FIRST_OWNER, false);
        ModelSource.Commit backup = source.getLastCommit();
        writeAllDocuments(FIRST_OWNER);
        simulation.runUntil(() -> stream.getProgress().position().eventCount() > 1);
        stream.getLeader().crashLeader();
        source.restoreBackup(backup);
        simulation.writers.forEach(ModelSentinelWriter::restartWriter);
        writeAllDocuments(SECOND_OWNER);
        loop.runFor(Duration.ofSeconds(1));
        stream.electLeader();

        assertResnapshotsOnce(ReplicatorError.RESUME_MISMATCH);
        assertThat(stream.events.get(0).message()).contains("did not repeat");
    }

    @Test
    void resnapshotsWhenOpenCursorOmitsEvents() {
        // With an outstanding barrier, the leader would reopen the silent cursor after the pause, and miss nothing.
        simulation.waitForGapBetweenKeepalives();
        stream.getLeader().pauseLeader(Duration.ofSeconds(5));
        for (int id = 0; id < 3; id++) {
            source.deleteDocument(ORDERS, id);
            stream.requestCheckpoint();
            loop.runFor(Duration.ofSeconds(1));
        }
        assertThat(stream.getLeader().skipEvents()).isTrue();

        assertResnapshotsOnce(ReplicatorError.SENTINEL_GAP);
    }

    @Test
    void finishesResnapshotThatLastsManyRetentionPeriods() {
        stream.getLeader().crashLeader();
        source.putDocument(ORDERS, 7, FIRST_OWNER, false);
        loop.runFor(ModelSource.RETENTION.multipliedBy(2));
        simulation.chunkDelay = Duration.ofSeconds(20);
        long startNanos = loop.getNanos();
        stream.electLeader();

        assertResnapshotsOnce(SourceError.RESUME_TOKEN_EXPIRED);
        assertThat(Duration.ofNanos(loop.getNanos() - startNanos)).isGreaterThan(ModelSource.RETENTION.multipliedBy(5));
        assertThat(listNewOperations()).containsExactly("PUT owner0 7");
    }

    @Test
    void resnapshotsOnceAfterSentinelIsDeleted() {
        source.deleteSentinel();

        assertResnapshotsOnce(ReplicatorError.SENTINEL_DAMAGED);
        assertThat(listNewOperations()).isEmpty();
    }

    @Test
    void removesRowsAfterReportedDrop() {
        source.moveCollection(ORDERS, null, true);

        assertResnapshotsOnce(ReplicatorError.CHANGE_STREAM_INVALIDATED);
        assertThat(listNewOperations()).hasSize(DOCUMENT_COUNT).allMatch(operation -> operation.startsWith("REMOVE"));
    }

    @Test
    void movesRowsAfterUnreportedRename() {
        simulation.moveCollectionSilently(ORDERS, "archive");

        assertResnapshotsOnce(ReplicatorError.COLLECTION_REPLACED);
        assertThat(listNewOperations()).hasSize(2 * DOCUMENT_COUNT);
    }

    @Test
    void removesRowsOfCollectionCreatedAndDroppedBetweenPolls() {
        source.putDocument("parts", 1, FIRST_OWNER, false);
        simulation.moveCollectionSilently("parts", null);

        assertResnapshotsOnce(ReplicatorError.COLLECTION_REPLACED);
        assertThat(listNewOperations()).containsExactly("PUT owner0 1", "REMOVE owner0 1");
    }

    @Test
    void followsCollectionCreatedByInsertsWithoutResnapshot() {
        for (int id = 0; id < DOCUMENT_COUNT; id++) {
            source.putDocument("parts", id, FIRST_OWNER, false);
            loop.runFor(Duration.ofMillis(50));
        }

        assertConvergesWithoutResnapshot();
        assertThat(stream.getScanPlan().identities()).containsOnlyKeys(ORDERS, "parts");
    }

    @Test
    void removesRejectedDocumentAndCountsItUntilFixed() {
        source.putDocument(ORDERS, 1, FIRST_OWNER, true);
        source.putDocument(ORDERS, 1, FIRST_OWNER, true);
        simulation.awaitConvergence();
        source.invalidateTokens();
        simulation.awaitConvergence();
        assertThat(stream.getProgress().rejectedDocumentCount()).isEqualTo(1);

        source.putDocument(ORDERS, 1, FIRST_OWNER, false);
        simulation.awaitConvergence();

        assertThat(stream.getProgress().rejectedDocumentCount()).isZero();
        assertThat(listNewOperations()).containsExactly("REMOVE owner0 1", "PUT owner0 1");
    }

    @Test
    void reportsStallDuringSourceOutage() {
        source.outageCount++;
        source.closeCursors();
        loop.runFor(Duration.ofSeconds(5));
        assertThat(stream.getLeader()
                        .protocol
                        .getHealth(loop.getNanos())
                        .stall()
                        .code())
                .isEqualTo("SOURCE_UNAVAILABLE");

        source.outageCount--;

        assertConvergesWithoutResnapshot();
        assertThat(stream.getLeader().protocol.getHealth(loop.getNanos()).stall())
                .isNull();
    }

    @Test
    void logsNothingAndWritesNoBarrierAfterSeal() {
        stream.getLeader().runOnLeader(stream.getLeader().protocol::sealStream);
        loop.runFor(Duration.ofSeconds(2));
        StreamHead sealedHead = stream.getState().head();
        source.putDocument(ORDERS, 1, FIRST_OWNER, false);
        ModelSource.Commit lastWrite = source.getLastCommit();

        stream.electLeader();
        loop.runFor(Duration.ofSeconds(10));

        assertThat(sealedHead.state()).isEqualTo(StreamState.RETIRED);
        assertThat(stream.getState().head()).isEqualTo(sealedHead);
        assertThat(source.getLastCommit()).isSameAs(lastWrite);
    }

    private void writeAllDocuments(int ownerMask) {
        for (int id = 0; id < DOCUMENT_COUNT; id++) {
            source.putDocument(ORDERS, id, ownerMask, false);
        }
    }
}
