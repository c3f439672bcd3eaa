package io.sentinelsync.simulation;

import static io.sentinelsync.replicator.ReplicatorError.CHANGE_STREAM_INVALIDATED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.replicator.log.Reason;
import io.sentinelsync.replicator.protocol.StreamProtocol;
import io.sentinelsync.replicator.scan.WorkerLimits;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.SentinelId;
import io.sentinelsync.source.Chunk;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.SourceError;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Scans on several workers for several streams. The checker verifies every entry while they run. */
class SharedScanTest extends ScenarioTestBase {
    @BeforeEach
    void resetCounters() {
        source.scannedCollections.clear();
        for (ModelWorker worker : simulation.workers) {
            worker.reads.clear();
            worker.sentDocumentCount = 0;
            worker.filteredReadCount = 0;
        }
    }

    @Test
    void readsSourceAboutOnceForTwelveSnapshots() {
        simulation.chunkDelay = Duration.ofMillis(500);
        addStreams(12);

        simulation.awaitConvergence();

        assertThat(source.scannedCollections.size()).isBetween(DOCUMENT_COUNT, DOCUMENT_COUNT * 12 / 10);
        assertThat(simulation.workers).allMatch(worker -> !worker.reads.isEmpty());
    }

    /** The pause can cost a chunk on each channel, and moves add channels. */
    @ParameterizedTest
    @CsvSource({"false, 110", "true, 125"})
    void keepsResnapshotsTogetherWhileOneLeaderPauses(boolean allowsMoves, int maxReadPercent) {
        simulation.hasFeatureLevel7 = allowsMoves;
        source.rangeDocumentCount = 5000;
        source.splitLossProbability = 1;
        addStreams(1);
        simulation.awaitConvergence();
        source.splitLossProbability = 0;
        simulation.chunkDelay = Duration.ofMillis(500);
        resetCounters();
        source.invalidateTokens();
        awaitScannedCount(DOCUMENT_COUNT / 4);

        stream.getLeader().pauseLeader(Duration.ofSeconds(4));

        simulation.awaitConvergence();
        assertThat(source.scannedCollections.size()).isBetween(DOCUMENT_COUNT, DOCUMENT_COUNT * maxReadPercent / 100);
    }

    @Test
    void sendsFilterOnlyOnceNoFurtherStreamHasJoinedForSeconds() {
        simulation.chunkDelay = Duration.ofMillis(500);
        addStreams(1);

        loop.runFor(Duration.ofSeconds(3));
        assertThat(simulation.workers).allMatch(worker -> !worker.reads.isEmpty() && worker.filteredReadCount == 0);
        simulation.awaitConvergence();
        assertThat(simulation.workers).allMatch(worker -> worker.filteredReadCount > 0);
    }

    @Test
    void sendsNoFilterForStreamThatReadsAloneWhileAnotherScans() {
        IntStream.range(0, DOCUMENT_COUNT).forEach(id -> source.putDocument("parts", id, FIRST_OWNER, false));
        simulation.awaitConvergence();
        loop.runFor(Duration.ofSeconds(30));
        simulation.chunkDelay = Duration.ofMillis(500);
        for (String collection : List.of(ORDERS, "parts")) {
            simulation.addStream(FIRST_OWNER, CollectionFilter.of(List.of(collection), List.of()));
        }
        loop.runFor(Duration.ofSeconds(4));
        resetCounters();

        loop.runFor(Duration.ofSeconds(3));

        assertThat(simulation.workers).allMatch(worker -> !worker.reads.isEmpty() && worker.filteredReadCount == 0);
        simulation.awaitConvergence();
    }

    @Test
    void continuesWithoutFilterAfterFilteredReadTimesOut() {
        simulation.chunkDelay = Duration.ofMillis(500);
        simulation.workers.forEach(worker -> worker.timesOutFilteredReads = true);
        addStreams(1);

        simulation.awaitConvergence();

        assertThat(simulation.workers)
                .allMatch(worker -> worker.filteredReadCount > 0
                        && worker.filteredReadCount <= simulation.workerLimits.readCount());
    }

    @Test
    void joinsScanInProgressAndReadsMissedKeysAfterwards() {
        simulation.chunkDelay = Duration.ofMillis(500);
        addStreams(1);
        awaitScannedCount(DOCUMENT_COUNT / 4);
        addStreams(3);

        simulation.awaitConvergence();

        assertThat(source.scannedCollections.size()).isBetween(DOCUMENT_COUNT * 5 / 4, DOCUMENT_COUNT * 3 / 2);
    }

    @Test
    void sendsOnlyRowsThatDiffer() {
        changeDocumentsUnseen();

        assertResnapshotsOnce(SourceError.RESUME_TOKEN_REJECTED);
        assertThat(source.scannedCollections.size()).isEqualTo(DOCUMENT_COUNT - 1);
        assertThat(simulation.workers.stream()
                        .mapToLong(worker -> worker.sentDocumentCount)
                        .sum())
                .isEqualTo(1);
    }

    @Test
    void refusesSharedReadThatWasServedBelowOwnLowWatermark() {
        joinReadBelowLowWatermark();

        simulation.awaitConvergence();
    }

    @Test
    void findsWorkerThatHidesStaleRead() {
        simulation.defect = Defect.WORKER_HIDES_STALE_READ;

        assertThatThrownBy(this::joinReadBelowLowWatermark)
                .isInstanceOf(PromiseChecker.Violation.class)
                .hasMessageStartingWith("P1");
    }

    @Test
    void readsChunkAgainAfterRestoreAlthoughItsSentinelWasAhead() {
        restoreAfterRead();

        assertThat(listNewOperations()).isEmpty();
    }

    /** The reused chunk's sentinel is from the history that the restore undid, so it never arrives as an event. */
    @Test
    void refusesChunkOfWorkerThatReusesEarlierRead() {
        simulation.defect = Defect.WORKER_REUSES_EARLIER_READ;

        restoreAfterRead();

        assertThat(listNewOperations()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"worker", "workerOfLeader", "restartedWorker", "leader"})
    void continuesAfterCrashBetweenHashesAndRows(String victim) {
        List<ModelWorker> crashedWorkers = new ArrayList<>();
        var crashCount = new AtomicInteger();
        for (ModelWorker worker : simulation.workers) {
            worker.beforeRowsRead = () -> {
                if (crashCount.getAndIncrement() > 0) {
                    return;
                }
                if (victim.equals("leader")) {
                    stream.getLeader().crashLeader();
                    stream.electLeader();
                } else {
                    crashedWorkers.add(worker);
                    worker.crashWorker();
                }
                if (victim.equals("restartedWorker")) {
                    worker.startWorker();
                } else if (victim.equals("workerOfLeader")) {
                    // Only this worker reads the tail of a range, and it cannot stay down while its node runs.
                    loop.scheduleTask(Duration.ofMinutes(1), worker::startWorker);
                }
            };
        }
        simulation.chunkDelay = Duration.ofMillis(500);

        changeDocumentsUnseen();
        if (victim.startsWith("worker")) {
            // Until the crash, the leader reads only from the victim.
            simulation.runUntil(() -> {
                stream.getLeader().avoidWorker(simulation.workers.get(victim.equals("worker") ? 0 : 1).id);
                return crashCount.get() > 0;
            });
        }

        assertResnapshotsOnce(SourceError.RESUME_TOKEN_REJECTED);
        assertThat(crashCount).hasValue(2);
        if (victim.startsWith("worker")) {
            assertThat(crashedWorkers).containsExactly(simulation.workers.get(victim.equals("worker") ? 1 : 0));
        }
        assertThat(listNewOperations()).containsExactlyInAnyOrder("REMOVE owner0 3", "PUT owner0 90");
        assertThat(source.scannedCollections.size()).isLessThan(DOCUMENT_COUNT * 5 / 4);
    }

    @Test
    void avoidsWorkerThatIsCutOffFromSource() {
        simulation.workers.get(1).isCutOffFromSource = true;

        changeDocumentsUnseen();

        assertResnapshotsOnce(SourceError.RESUME_TOKEN_REJECTED);
    }

    @Test
    void replacesWorkerWhoseReadsAreStale() {
        Bytes staleSentinel = source.getLastCommit().sentinel;
        simulation.workers.get(1).chunkTransform =
                chunk -> new Chunk(staleSentinel, chunk.documents(), chunk.coveredRange(), chunk.remainingRange());

        changeDocumentsUnseen();

        assertResnapshotsOnce(SourceError.RESUME_TOKEN_REJECTED);
        assertThat(simulation.workers.get(1).reads).isNotEmpty();
    }

    /** The other database has no documents, and a sentinel of the same epoch that is recent enough for every request. */
    @ParameterizedTest
    @ValueSource(longs = {0, 1, 1000})
    void acceptsNoChunkOfWorkerThatReadsAnotherDatabase(long counterLead) {
        simulation.workers.get(1).chunkTransform = chunk -> {
            SentinelId own = SentinelDocument.parseId(chunk.sentinel());
            var foreign =
                    new SentinelDocument(own.epoch(), own.counter() + counterLead, ~own.nonce(), List.of(), List.of());
            return new Chunk(foreign.toBytes(), List.of(), chunk.coveredRange(), chunk.remainingRange());
        };

        changeDocumentsUnseen();

        assertResnapshotsOnce(SourceError.RESUME_TOKEN_REJECTED);
        assertThat(simulation.workers.get(1).reads).isNotEmpty();
        assertThat(listNewOperations()).containsExactlyInAnyOrder("REMOVE owner0 3", "PUT owner0 90");
    }

    @Test
    void compressesOnlyEntriesOfSnapshot() {
        ModelStream added = addStreams(1).get(0);
        simulation.awaitConvergence();
        int snapshotCount = added.compressedEntryCount;
        IntStream.range(0, DOCUMENT_COUNT).forEach(id -> source.putDocument(ORDERS, id, FIRST_OWNER, false));
        simulation.awaitConvergence();

        assertThat(snapshotCount).isPositive();
        assertThat(added.compressedEntryCount).isEqualTo(snapshotCount);
    }

    @Test
    void obeysLimitOnSourceBytes() {
        int documentBytes =
                source.getLastCommit().findDocument(ORDERS, 0).encode(0).length();
        simulation.workerLimits = new WorkerLimits(4000, 2, documentBytes);
        for (ModelWorker worker : simulation.workers) {
            worker.crashWorker();
            worker.startWorker();
        }
        addStreams(3);

        loop.runFor(Duration.ofSeconds(40));

        // The limit is one document a second, and each worker's first read starts at once.
        assertThat(source.scannedCollections.size()).isBetween(30, 44);
        assertThat(simulation.workers).allMatch(worker -> worker.filteredReadCount == 0);
        simulation.awaitConvergence();
    }

    @Test
    void replacesSmallCollectionWhileStalledSnapshotFillsWorkers() {
        simulation.workerLimits = new WorkerLimits(100, 1, 0);
        for (ModelWorker worker : simulation.workers) {
            worker.crashWorker();
            worker.startWorker();
        }
        source.putDocument("parts", 1, FIRST_OWNER, false);
        assertConvergesWithoutResnapshot();
        ModelStream stalled = addStreams(1).get(0);
        simulation.runUntil(
                () -> simulation.workers.stream().allMatch(worker -> worker.reads.contains(List.of(stalled.id))));
        stalled.getLeader().protocol.setScansPaused(true);
        loop.runFor(Duration.ofSeconds(1));

        source.putWithoutPostImage("parts", 1, SECOND_OWNER);
        loop.runFor(Duration.ofSeconds(2));

        assertThat(stream.events.stream().map(Reason::code))
                .containsExactly(CHANGE_STREAM_INVALIDATED.name(), "SNAPSHOT_COMPLETED");
    }

    /** The first stream's request waits at the worker while the second stream applies an update of every document. */
    private void joinReadBelowLowWatermark() {
        // After a move, a worker's next read can be for keys that only one stream has left on the old channel.
        // Idle workers forget their moves and samples.
        source.sampleProbability = 0;
        loop.runFor(Duration.ofSeconds(10));
        List<ModelStream> streams = addStreams(2);
        awaitScannedCount(DOCUMENT_COUNT / 4);
        StreamProtocol lateStream = streams.get(1).getLeader().protocol;
        lateStream.setScansPaused(true);
        loop.runFor(Duration.ofSeconds(1));
        source.frozenReadState = source.getLastCommit();
        IntStream.range(0, DOCUMENT_COUNT).forEach(id -> source.putDocument(ORDERS, id, FIRST_OWNER, false));
        loop.runFor(Duration.ofMillis(500));
        simulation.workers.forEach(worker -> worker.reads.clear());

        lateStream.setScansPaused(false);
        loop.runFor(Duration.ofSeconds(10));

        assertThat(simulation.workers).anyMatch(worker -> worker.reads.get(0).size() == 2);
        assertThat(lateStream.getHealth(loop.getNanos()).stall())
                .extracting(Reason::code)
                .isEqualTo("SOURCE_READ_STALE");
        source.frozenReadState = null;
    }

    /** The undone history has a higher counter than any low watermark that follows the restore. */
    private void restoreAfterRead() {
        source.invalidateTokens();
        awaitScannedCount(DOCUMENT_COUNT / 4);
        var backup = new AtomicReference<ModelSource.Commit>();
        source.beforeChunkRead = () -> {
            source.beforeChunkRead = () -> {};
            stream.getLeader().pauseLeader(Duration.ofSeconds(1));
            source.closeCursors();
            backup.set(source.getLastCommit());
            IntStream.range(0, DOCUMENT_COUNT).forEach(id -> source.putDocument(ORDERS, id, SECOND_OWNER, false));
            IntStream.range(0, 1000).forEach(count -> source.repeatLastBump());
        };
        simulation.runUntil(() -> backup.get() != null);
        simulation.writers.forEach(ModelSentinelWriter::restartWriter);
        source.restoreBackup(backup.get());
        simulation.awaitConvergence();
    }

    private void changeDocumentsUnseen() {
        stream.getLeader().crashLeader();
        source.deleteDocument(ORDERS, 3);
        source.putDocument(ORDERS, 90, FIRST_OWNER, false);
        source.invalidateTokens();
        stream.electLeader();
    }

    private List<ModelStream> addStreams(int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> simulation.addStream(ModelDocument.ALL_OWNERS))
                .toList();
    }

    private void awaitScannedCount(int documentCount) {
        simulation.runUntil(() -> source.scannedCollections.size() >= documentCount);
    }
}
