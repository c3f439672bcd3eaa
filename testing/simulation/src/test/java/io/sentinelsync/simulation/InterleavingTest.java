package io.sentinelsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.sentinelsync.core.ErrorCode;
import io.sentinelsync.replicator.ReplicatorError;
import io.sentinelsync.sentinel.CheckpointIds;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import io.sentinelsync.stream.StreamState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Interleavings that each broke a draft of the protocol. The checker verifies every entry while they run. */
@ParameterizedClass(name = "seed={0}")
@MethodSource("listSeeds")
class InterleavingTest extends ScenarioTestBase {
    InterleavingTest(long seed) {
        super(seed);
    }

    @Test
    void rescansFinishedRangesWhenTokenIsLostAgainDuringResnapshot() {
        source.invalidateTokens();
        awaitResnapshotProgress(DOCUMENT_COUNT / 2);
        stream.getLeader().crashLeader();
        source.deleteDocument(ORDERS, 0);
        source.invalidateTokens();
        stream.electLeader();

        assertResnapshotsOnce(SourceError.RESUME_TOKEN_REJECTED, SourceError.RESUME_TOKEN_REJECTED);
        assertThat(listNewOperations()).containsExactly("REMOVE owner0 0");
    }

    @Test
    void keepsUnchangedAndDeletedDocumentsWhenLeaderChangesDuringResnapshot() {
        source.invalidateTokens();
        awaitResnapshotProgress(DOCUMENT_COUNT / 4);
        ModelSource.Commit beforeDelete = source.getLastCommit();
        source.frozenReadState = beforeDelete;
        source.deleteDocument(ORDERS, DOCUMENT_COUNT - 1);
        simulation.runUntil(() -> !listNewOperations().isEmpty());

        stream.getLeader().crashLeader();
        stream.electLeader();
        loop.runFor(Duration.ofSeconds(10));
        assertThat(stream.getProgress().state()).isEqualTo(StreamState.RESNAPSHOTTING);
        source.frozenReadState = null;

        assertResnapshotsOnce(SourceError.RESUME_TOKEN_REJECTED);
        assertThat(listNewOperations()).containsExactly("REMOVE owner0 99");
        assertThat(stream.getScanPlan().scannedDocumentCount()).isEqualTo(DOCUMENT_COUNT - 1);
    }

    @Test
    void refusesChunksFromServerThatIsBehindTheCursor() {
        ModelSource.Commit beforeUpdate = source.getLastCommit();
        source.putDocument(ORDERS, DOCUMENT_COUNT - 1, FIRST_OWNER, false);
        simulation.awaitConvergence();
        source.invalidateTokens();
        awaitResnapshotProgress(1);

        source.frozenReadState = beforeUpdate;
        loop.runFor(Duration.ofSeconds(10));
        assertThat(stream.getLeader()
                        .protocol
                        .getHealth(loop.getNanos())
                        .stall()
                        .code())
                .isEqualTo("SOURCE_READ_STALE");
        source.frozenReadState = null;

        assertResnapshotsOnce(SourceError.RESUME_TOKEN_REJECTED);
        assertThat(listNewOperations()).containsExactly("PUT owner0 99");
    }

    @Test
    void raisesCheckpointsWhenSourceIsRestoredUnderIdleStream() {
        restoreUnderIdleStream(Duration.ofMinutes(5));

        assertThat(simulation.metadata.getLatestEpoch().epoch()).isEqualTo(2);
    }

    /** The bumps with which the readers start a segment can pass the undone counters, and then no repair is needed. */
    @Test
    void raisesCheckpointsWhenRestoreUndoesFewBumps() {
        restoreUnderIdleStream(Duration.ofSeconds(30));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void raisesCheckpointsWhenSourceIsRestoredBetweenTwoStreamsOfMigration(boolean isLeadingStreamRetired) {
        ModelStream leadingStream = simulation.addStream(FIRST_OWNER);
        simulation.awaitConvergence();
        stream.getLeader().crashLeader();
        loop.runFor(Duration.ofSeconds(2));
        ModelSource.Commit backup = source.getLastCommit();
        for (int count = 0; count < 300; count++) {
            long nonce = leadingStream.requestCheckpoint();
            simulation.runUntil(() -> leadingStream.checker.isAnswered(nonce));
        }
        leadingStream.getLeader().crashLeader();
        loop.runFor(Duration.ofSeconds(2));
        long leadingCheckpointId = leadingStream.getProgress().checkpointId();
        if (isLeadingStreamRetired) {
            simulation.streams.remove(leadingStream);
            simulation.checkpointLowerBound = leadingCheckpointId;
        }

        restoreBackup(backup);
        stream.electLeader();
        loop.runFor(Duration.ofSeconds(20));

        assertThat(stream.events.get(0).code()).isEqualTo(getCauseAfterRestore().name());
        assertThat(stream.getProgress().checkpointId()).isGreaterThan(leadingCheckpointId);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void derivesNoOperationIdFromHugeCounter(boolean updatesComplement) {
        source.overwriteCounter(counter -> 1L << 40, updatesComplement);
        source.putDocument(ORDERS, 1, FIRST_OWNER, false);

        assertResnapshotsOnce(ReplicatorError.SENTINEL_DAMAGED);
        assertThat(listNewOperations()).containsExactly("PUT owner0 1");
        assertThat(CheckpointIds.toCounter(stream.getProgress().lastOpId())).isLessThan(1L << 40);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ignoresOldRepairFromPausedNode(boolean updatesComplement) {
        List<Runnable> pausedRepairs = new ArrayList<>();
        simulation.writers.get(0).store.repairSender = pausedRepairs::add;
        source.overwriteCounter(counter -> counter / 2, updatesComplement);
        simulation.runUntil(() -> !pausedRepairs.isEmpty());
        Collections.reverse(simulation.writers);
        simulation.awaitConvergence();

        pausedRepairs.forEach(Runnable::run);

        assertResnapshotsOnce(ReplicatorError.SENTINEL_DAMAGED);
        assertThat(simulation.metadata.getLatestEpoch().epoch()).isEqualTo(2);
    }

    @Test
    void repairsSentinelWhenSourceIsRestoredToOlderEpoch() {
        ModelSource.Commit backup = source.getLastCommit();
        source.deleteSentinel();
        simulation.awaitConvergence();

        restoreBackup(backup);
        simulation.awaitConvergence();

        assertThat(simulation.metadata.getLatestEpoch().epoch()).isEqualTo(3);
        assertThat(stream.getProgress().resnapshotCount()).isEqualTo(2);
    }

    @Test
    void resnapshotsWhenAcceptedTokenSkipsExpectedSentinel() {
        stream.getLeader().crashLeader();
        source.putDocument(ORDERS, 5, SECOND_OWNER, false);
        source.skipsOnResume = true;
        stream.electLeader();

        assertResnapshotsOnce(ReplicatorError.RESUME_MISMATCH);
        assertThat(listNewOperations()).containsExactlyInAnyOrder("REMOVE owner0 5", "PUT owner1 5");
    }

    @Test
    void discardsChunkThatSawWritesUndoneByRestore() {
        source.invalidateTokens();
        awaitResnapshotProgress(1);
        var backup = new AtomicReference<ModelSource.Commit>();
        source.beforeChunkRead = () -> {
            source.beforeChunkRead = () -> {};
            stream.getLeader().pauseLeader(Duration.ofSeconds(1));
            source.closeCursors();
            backup.set(source.getLastCommit());
            IntStream.range(0, DOCUMENT_COUNT).forEach(id -> source.putDocument(ORDERS, id, SECOND_OWNER, false));
        };
        simulation.runUntil(() -> backup.get() != null);

        restoreBackup(backup.get());

        assertResnapshotsOnce(SourceError.RESUME_TOKEN_REJECTED);
        assertThat(listNewOperations()).isEmpty();
    }

    @Test
    void removesDocumentWrittenJustBeforeUnreportedDropThatPrecedesPoll() {
        source.beforePoll = () -> {
            if (stream.getProgress().state() == StreamState.RESNAPSHOTTING) {
                source.beforePoll = () -> {};
                source.holdsCursors = true;
                source.repeatLastBump();
                source.putDocument(ORDERS, 1, FIRST_OWNER, false);
                source.moveCollection(ORDERS, null, false);
                source.putDocument(ORDERS, 2, FIRST_OWNER, false);
                loop.scheduleTask(Duration.ofSeconds(1), () -> source.holdsCursors = false);
            } else {
                // A poll before the commit of that state would plan the scan before the drop.
                throw new SourceException(SourceError.SOURCE_UNAVAILABLE, "The re-snapshot is not committed yet.");
            }
        };

        source.invalidateTokens();

        assertResnapshotsOnce(SourceError.RESUME_TOKEN_REJECTED);
    }

    /** Returns how a stream learns of a restore from a backup that is later than its position. */
    ErrorCode getCauseAfterRestore() {
        return ReplicatorError.SENTINEL_DAMAGED;
    }

    /** Slows the scan so that keepalive entries log its progress before it ends. */
    private void awaitResnapshotProgress(int documentCount) {
        simulation.chunkDelay = Duration.ofMillis(500);
        simulation.runUntil(() -> stream.getProgress().state() == StreamState.RESNAPSHOTTING
                && stream.getScanPlan().scannedDocumentCount() >= documentCount);
    }

    private void restoreUnderIdleStream(Duration backupAge) {
        ModelSource.Commit backup = source.getLastCommit();
        source.deleteDocument(ORDERS, 3);
        loop.runFor(backupAge);
        long undoneCheckpointId = stream.getProgress().checkpointId();

        restoreBackup(backup);

        assertResnapshotsOnce(ReplicatorError.RESUME_MISMATCH);
        assertThat(listNewOperations()).containsExactly("REMOVE owner0 3", "PUT owner0 3");
        assertThat(Iterables.getLast(listNewEntries().stream()
                                .flatMap(entry -> entry.operations().stream())
                                .toList())
                        .opId())
                .isGreaterThan(undoneCheckpointId);
    }

    private void restoreBackup(ModelSource.Commit backup) {
        simulation.writers.forEach(ModelSentinelWriter::restartWriter);
        source.restoreBackup(backup);
    }
}
