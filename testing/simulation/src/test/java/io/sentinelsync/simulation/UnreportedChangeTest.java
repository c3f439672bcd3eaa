package io.sentinelsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.replicator.log.Reason;
import io.sentinelsync.source.ChangeEvent.Discontinuity;
import io.sentinelsync.source.ChangeEvent.DocumentChange;
import io.sentinelsync.source.Chunk;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.KeyRange;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.bson.BsonInt32;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A request follows a change for which the source has no event. Its answer must include that change (P3). */
@ParameterizedClass(name = "seed={0}")
@MethodSource("listSeeds")
class UnreportedChangeTest extends ScenarioTestBase {
    private static final String PARTS = "parts";

    UnreportedChangeTest(long seed) {
        super(seed);
        source.maxReadLagCommits = 20;
    }

    @Test
    void answersAfterDrop() {
        simulation.moveCollectionSilently(ORDERS, null);

        assertAnswerEqualsSource();
    }

    @Test
    void answersAfterRenameIntoRules() {
        source.renameIntoRules(PARTS, FIRST_OWNER);
        stream.checker.exemptCollection(PARTS);

        assertAnswerEqualsSource();
    }

    @Test
    void answersAfterRenameIntoRulesAndInsert() {
        source.renameIntoRules(PARTS, FIRST_OWNER);
        stream.checker.exemptCollection(PARTS);
        putParts(1, 2);

        assertAnswerEqualsSource();
    }

    /** The scan finds no difference, but the checkpoint of the request's first bump lacks the document. */
    @ParameterizedTest
    @ValueSource(strings = {"update", "updateOfIndexedKey", "out"})
    void answersAfterRenameIntoRulesIfWriteOfEveryDocumentPrecedesScan(String write) {
        stream.getLeader().protocol.setScansPaused(true);
        if (write.equals("updateOfIndexedKey")) {
            putParts(0, 1);
            simulation.moveCollectionSilently(PARTS, null);
        }
        source.renameIntoRules(PARTS, FIRST_OWNER);
        stream.checker.exemptCollection(PARTS);
        long nonce = stream.requestCheckpoint();
        loop.runFor(Duration.ofSeconds(2));
        if (write.equals("out")) {
            simulation.truncateCollection(PARTS);
        }
        putParts(0, 1);
        stream.getLeader().protocol.setScansPaused(false);

        simulation.runUntil(() -> stream.checker.isAnswered(nonce));
        assertConvergesWithoutResnapshot();
    }

    @Test
    void answersAfterRenameIntoRulesAndBulkLoad() {
        source.beforeChunkRead = () -> {
            throw new SourceException(SourceError.SOURCE_TIMEOUT, "The scan is slow.");
        };
        source.renameIntoRules(PARTS, FIRST_OWNER);
        stream.checker.exemptCollection(PARTS);
        long changeCount = stream.getProgress().changeCount();
        for (int count = 0; count < 1000; count++) {
            source.deleteDocument(PARTS, 1);
            putParts(1, 2);
        }
        simulation.runUntil(() -> stream.getProgress().changeCount() == changeCount + 1999);
        loop.scheduleTask(Duration.ofSeconds(2), () -> source.beforeChunkRead = () -> {});

        assertAnswerEqualsSource();
    }

    @Test
    void reportsScanThatDelaysCheckpoints() {
        stream.getLeader().protocol.setScansPaused(true);
        putParts(0, 100);

        assertAnswerAwaitsScan();
        stream.getLeader().crashLeader();
        stream.electLeader();
        stream.getLeader().protocol.setScansPaused(true);
        assertAnswerAwaitsScan();

        stream.getLeader().protocol.setScansPaused(false);
        long nonce = stream.requestCheckpoint();
        simulation.runUntil(() -> stream.checker.isAnswered(nonce));
        // The earlier requests can still await the bump that repeats them.
        assertThat(stream.checker.hasCurrentRows()).isTrue();
        assertThat(findStall()).isNull();
        assertConvergesWithoutResnapshot();
    }

    @Test
    void answersDuringLoadThatIsFasterThanScan() {
        // The worker reads 5 documents per second at most, and the load adds 10.
        simulation.workers.forEach(worker -> worker.chunkTransform = UnreportedChangeTest::keepFirstDocument);
        simulation.chunkDelay = Duration.ofMillis(200);
        for (int id = 0; id < ModelSource.MAX_DOCUMENT_COUNT; id++) {
            int startId = id;
            loop.scheduleTask(Duration.ofMillis(100L * id), () -> putParts(startId, startId + 1));
        }
        loop.runFor(Duration.ofMillis(500));

        long nonce = stream.requestCheckpoint();
        loop.runFor(Duration.ofSeconds(19));

        assertThat(stream.checker.isAnswered(nonce)).isTrue();
        assertConvergesWithoutResnapshot();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void completesResnapshotDuringLoadThatIsFasterThanScan(boolean hasSilentChanges) {
        source.hasSilentChanges = hasSilentChanges;
        // Stale reads would halve the scan's rate, and the model has too few keys for a longer load.
        source.maxReadLagCommits = 0;
        putParts(0, 5);
        assertConvergesWithoutResnapshot();
        // The worker reads 5 documents per second at most, and the load adds 10.
        simulation.workers.forEach(worker -> worker.chunkTransform = UnreportedChangeTest::keepFirstDocument);
        simulation.chunkDelay = Duration.ofMillis(200);
        for (int id = 5; id < ModelSource.MAX_DOCUMENT_COUNT; id++) {
            int startId = id;
            loop.scheduleTask(Duration.ofMillis(100L * (id - 5)), () -> putParts(startId, startId + 1));
        }

        source.putWithoutPostImage(PARTS, 0, FIRST_OWNER);
        loop.runFor(Duration.ofSeconds(19));

        assertThat(stream.events).map(Reason::code).containsExactly("CHANGE_STREAM_INVALIDATED", "SNAPSHOT_COMPLETED");
    }

    @Test
    void answersAlthoughEachCheckListsAnotherNewCollection() {
        var collectionCount = new AtomicInteger();
        source.beforeCheck = () -> source.putDocument(PARTS + collectionCount.incrementAndGet(), 0, FIRST_OWNER, false);

        long nonce = stream.requestCheckpoint();
        loop.runFor(Duration.ofSeconds(5));

        assertThat(stream.checker.isAnswered(nonce)).isTrue();
    }

    @Test
    void mistakesNoLaggingServerForTruncation() {
        for (int count = 0; count < 300; count++) {
            stream.requestCheckpoint();
            source.deleteDocument(PARTS, count % 3);
            loop.runFor(loop.drawDuration(10));
            putParts(count % 3, count % 3 + 1);
            source.deleteDocument(PARTS, (count + 2) % 3);
            loop.runFor(loop.drawDuration(50));
        }

        assertConvergesWithoutResnapshot();
    }

    @Test
    void answersAfterOutWithEmptyResult() {
        simulation.truncateCollection(ORDERS);

        assertAnswerEqualsSource();
    }

    @Test
    void answersAfterOutWithNewKeys() {
        putParts(150, 151);
        assertConvergesWithoutResnapshot();

        simulation.truncateCollection(PARTS);
        putParts(0, 100);

        assertAnswerEqualsSource();
    }

    @Test
    void answersAfterOutThatFollowsDeleteOfReferenceKey() {
        putParts(150, 151);
        assertConvergesWithoutResnapshot();

        source.deleteDocument(PARTS, 150);
        putParts(160, 161);
        simulation.truncateCollection(PARTS);
        putParts(0, 100);

        assertAnswerEqualsSource();
    }

    @Test
    void answersAfterOutWhoseInsertsPreviousLeaderLogged() {
        putParts(150, 151);
        assertConvergesWithoutResnapshot();
        long changeCount = stream.getProgress().changeCount();
        failChecks(SourceError.SOURCE_UNAVAILABLE);
        simulation.truncateCollection(PARTS);
        putParts(0, 100);
        simulation.runUntil(() -> stream.getProgress().changeCount() == changeCount + 100);

        stream.getLeader().crashLeader();
        source.beforeCheck = () -> {};
        stream.electLeader();

        assertAnswerEqualsSource();
    }

    @Test
    void answersAfterDeleteUnderTemporaryName() {
        deleteUnderTemporaryName(80);

        assertAnswerEqualsSource();
    }

    @Test
    void answersAfterDeleteUnderTemporaryNameOfKeyThatOnlyAnUnmergedChunkHas() {
        source.maxReadLagCommits = 0;
        source.putDocument(ORDERS, 150, FIRST_OWNER, false);
        source.getLastCommit().dataEvent = new Discontinuity("A write has no event.", List.of(ORDERS));
        simulation.workers.forEach(worker -> worker.chunkTransform = chunk -> {
            if (chunk.documents().stream().anyMatch(document -> document.key().equals(createKey(150)))) {
                deleteUnderTemporaryName(150);
            }
            return chunk;
        });

        assertAnswerEqualsSource();
        assertThat(source.getLastCommit().findDocument(ORDERS, 150)).isNull();
    }

    @Test
    void scansNothingAfterPossibleDeleteOfUnknownKey() {
        source.invalidateStreams();
        source.getLastCommit().dataEvent = DocumentChange.createPossibleDelete(ORDERS, createKey(150));

        assertConvergesWithoutResnapshot();
    }

    @Test
    void keepsRowsOfCollectionThatHadAnotherNameDuringOneRead() {
        var readCount = new AtomicInteger();
        source.maxReadLagCommits = 0;
        simulation.workers.forEach(worker ->
                worker.chunkTransform = chunk -> !chunk.documents().isEmpty() && readCount.incrementAndGet() == 3
                        ? new Chunk(
                                chunk.sentinel(),
                                List.of(),
                                chunk.coveredRange(),
                                chunk.remainingRange(),
                                Chunk.ABSENT_IDENTITY)
                        : chunk);
        source.invalidateStreams();

        assertAnswerEqualsSource();
    }

    @Test
    void answersAfterOutWhoseReferenceKeyIsInsertedBeforeCheck() {
        source.maxReadLagCommits = 0;
        putParts(0, 10);
        assertConvergesWithoutResnapshot();
        source.beforeProbe = () -> {
            throw new SourceException(SourceError.SOURCE_TIMEOUT, "The probe has timed out.");
        };
        simulation.truncateCollection(PARTS);
        source.beforeCheck = () -> {
            source.beforeCheck = () -> {};
            putParts(0, 1);
            source.getLastCommit().deliveryTime = Duration.ofSeconds(2);
        };

        assertAnswerEqualsSource();
    }

    @Test
    void answersAfterOutIfRestoreUndoesInsertThatCheckHasRead() {
        source.maxReadLagCommits = 0;
        putParts(0, 10);
        assertConvergesWithoutResnapshot();
        source.beforeProbe = () -> {
            throw new SourceException(SourceError.SOURCE_TIMEOUT, "The probe has timed out.");
        };
        simulation.truncateCollection(PARTS);
        source.beforeCheck = () -> {
            source.beforeCheck = () -> {};
            ModelSource.Commit backup = source.getLastCommit();
            simulation.dropsStamps = true;
            putParts(0, 1);
            source.getLastCommit().deliveryTime = Duration.ofSeconds(2);
            loop.scheduleTask(Duration.ofMillis(300), () -> {
                source.restoreBackup(backup);
                simulation.dropsStamps = false;
            });
        };

        assertAnswerEqualsSource();

        assertThat(source.wasRestored()).isTrue();
    }

    /** Rules that can select a further collection need a later bump; see {@link ShortLivedCollectionTest}. */
    @Test
    void answersRequestWithCheckThatPrecedesItsLaggingEvent() {
        stream.changeRules(CollectionFilter.of(List.of(ORDERS), List.of()), Map.of());
        simulation.awaitConvergence();
        startLag();
        long nonce = stream.requestCheckpoint();
        loop.runFor(Duration.ofSeconds(5));
        simulation.dropsStamps = true;

        source.holdsCursors = false;

        assertThat(loop.runUntil(() -> stream.checker.isAnswered(nonce), Duration.ofSeconds(10)))
                .as("the request is answered without a bump after its event")
                .isTrue();
    }

    @Test
    void answersAfterOutBetweenLaggingDeleteAndInsertOfReferenceKey() {
        putParts(0, 10);
        startLag();
        source.deleteDocument(PARTS, 0);
        simulation.truncateCollection(PARTS);
        putParts(0, 1);
        loop.scheduleTask(Duration.ofSeconds(5), () -> source.holdsCursors = false);

        assertAnswerEqualsSource();
    }

    @Test
    void answersAfterOutThatFollowsLaggingUpdateOfReferenceKey() {
        putParts(0, 10);
        startLag();
        putParts(0, 10);
        simulation.truncateCollection(PARTS);
        putParts(10, 20);
        loop.scheduleTask(Duration.ofSeconds(5), () -> source.holdsCursors = false);

        assertAnswerEqualsSource();
    }

    @Test
    void answersAfterOutThatFollowsLaggingInsertsIntoEmptyCollection() {
        putParts(0, 1);
        source.deleteDocument(PARTS, 0);
        startLag();
        putParts(0, 10);
        simulation.truncateCollection(PARTS);
        loop.scheduleTask(Duration.ofSeconds(5), () -> source.holdsCursors = false);

        assertAnswerEqualsSource();
    }

    @Test
    void answersAfterOutThatIsFollowedByRenameAndUpdate() {
        source.maxReadLagCommits = 0;
        putParts(0, 10);
        assertConvergesWithoutResnapshot();
        Runnable failRead = () -> {
            throw new SourceException(SourceError.SOURCE_TIMEOUT, "The read has timed out.");
        };
        source.beforeProbe = failRead;
        simulation.truncateCollection(PARTS);
        source.beforeCheck = () -> {
            source.beforeCheck = () -> {};
            source.beforePoll = failRead;
            loop.scheduleTask(Duration.ofMillis(500), () -> source.beforePoll = () -> {});
            loop.scheduleTask(Duration.ZERO, () -> {
                simulation.moveCollectionSilently(PARTS, null);
                source.renameIntoRules(PARTS, FIRST_OWNER);
                putParts(0, 1);
            });
        };

        assertAnswerEqualsSource();
    }

    @Test
    void answersNothingOnceSourceIsSharded() {
        failChecks(SourceError.SOURCE_SHARDED);

        long nonce = stream.requestCheckpoint();
        loop.runFor(Duration.ofSeconds(10));

        assertThat(stream.checker.isAnswered(nonce)).isFalse();
        source.beforeCheck = () -> {};
        assertConvergesWithoutResnapshot();
    }

    @Test
    void answersAlthoughDeletesRemoveEveryReferenceKey() {
        putParts(0, 1);
        source.beforeCheck = () -> {
            source.deleteDocument(PARTS, 0);
            loop.scheduleTask(Duration.ZERO, () -> putParts(0, 1));
        };

        long nonce = stream.requestCheckpoint();
        simulation.runUntil(() -> stream.checker.isAnswered(nonce));

        source.beforeCheck = () -> {};
        assertConvergesWithoutResnapshot();
    }

    @Test
    void checksNothingOnSourceThatReportsEveryChange() {
        source.hasSilentChanges = false;
        loop.runFor(Duration.ofSeconds(5));
        var checkCount = new AtomicInteger();
        source.beforeCheck = checkCount::incrementAndGet;

        putParts(0, 1);
        assertConvergesWithoutResnapshot();

        assertThat(checkCount).hasValue(0);
    }

    /** Holds back the events of a cursor that stays open. Probes fail, so that only checks can detect a truncation. */
    private void startLag() {
        source.maxReadLagCommits = 0;
        assertConvergesWithoutResnapshot();
        source.beforeProbe = () -> {
            throw new SourceException(SourceError.SOURCE_TIMEOUT, "The probe has timed out.");
        };
        source.advancesHeldCursors = true;
        source.holdsCursors = true;
    }

    private void assertAnswerAwaitsScan() {
        long nonce = stream.requestCheckpoint();
        loop.runFor(Duration.ofSeconds(10));
        long counter = stream.getProgress().highestCounter();
        putParts(0, 1);
        stream.requestCheckpoint();
        simulation.runUntil(() -> stream.getProgress().highestCounter() > counter);

        assertThat(stream.checker.hasCurrentRows()).isFalse();
        assertThat(stream.checker.isAnswered(nonce)).isFalse();
        assertThat(findStall()).isNotNull();
        assertThat(findStall().code()).isEqualTo("COLLECTION_SCAN_PENDING");
        assertThat(findStall().message()).contains("collection=parts");
    }

    private static Chunk keepFirstDocument(Chunk chunk) {
        if (chunk.documents().size() <= 1) {
            return chunk;
        }
        DocumentKey end = chunk.documents().get(0).key().getSuccessor();
        KeyRange lastRange = Objects.requireNonNullElse(chunk.remainingRange(), chunk.coveredRange());
        return new Chunk(
                chunk.sentinel(),
                chunk.documents().subList(0, 1),
                new KeyRange(chunk.coveredRange().start(), end),
                new KeyRange(end, lastRange.end()));
    }

    private void deleteUnderTemporaryName(int id) {
        source.deleteDocument(ORDERS, id);
        source.getLastCommit().dataEvent = DocumentChange.createPossibleDelete(ORDERS, createKey(id));
    }

    private static DocumentKey createKey(int id) {
        return DocumentKey.fromBsonValue(new BsonInt32(id));
    }

    private Reason findStall() {
        return stream.getLeader().protocol.getHealth(loop.getNanos()).stall();
    }

    private void putParts(int startId, int endId) {
        IntStream.range(startId, endId).forEach(id -> source.putDocument(PARTS, id, FIRST_OWNER, false));
    }

    private void failChecks(SourceError error) {
        source.beforeCheck = () -> {
            throw new SourceException(error, "The check failed.");
        };
    }
}
