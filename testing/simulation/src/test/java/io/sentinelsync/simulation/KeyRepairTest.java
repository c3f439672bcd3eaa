package io.sentinelsync.simulation;

import static io.sentinelsync.replicator.ReplicatorError.CHANGE_STREAM_INVALIDATED;
import static io.sentinelsync.replicator.ReplicatorError.KEY_REPAIR_PENDING;
import static io.sentinelsync.replicator.ReplicatorError.KEY_REPAIR_STARTED;
import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.replicator.log.Reason;
import io.sentinelsync.replicator.log.SuspectKey;
import io.sentinelsync.source.ChangeEvent.Discontinuity;
import io.sentinelsync.source.ChangeEvent.DocumentChange;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import io.sentinelsync.stream.StreamState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.bson.BsonInt32;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Marks of single documents. {@link PromiseChecker} and {@link CommonHeadChecker} compare every checkpoint with the source. */
@ParameterizedClass(name = "shardCount={0}, seed={1}")
@CsvSource({"1, 1", "1, 2", "4, 3", "4, 4"})
class KeyRepairTest {
    private static final String ORDERS = "orders";
    private static final int DOCUMENT_COUNT = 100;

    /** With several shards, the buckets of these owners are in different ones. */
    private static final int FIRST_OWNER = 1;

    private static final int SECOND_OWNER = 2;

    private final int shardCount;
    private final Simulation simulation;
    private final EventLoop loop;
    private final ModelSource source;
    private List<ModelStream> shards;

    KeyRepairTest(int shardCount, long seed) {
        this.shardCount = shardCount;
        simulation = new Simulation(seed, Defect.NONE);
        simulation.waitsForReloads = false;
        loop = simulation.loop;
        source = simulation.source;
    }

    @BeforeEach
    void completeFirstSnapshot() {
        source.hasSilentChanges = false;
        IntStream.range(0, DOCUMENT_COUNT)
                .forEach(id -> source.putDocument(ORDERS, id, id % 10 == 9 ? SECOND_OWNER : FIRST_OWNER, false));
        shards = simulation.addShardedStream(FIRST_OWNER | SECOND_OWNER, shardCount).shards;
        simulation.awaitConvergence();
        loop.runFor(Duration.ofSeconds(2));
        shards.forEach(shard -> shard.events.clear());
        source.scannedCollections.clear();
    }

    @AfterEach
    void cancelCoroutines() {
        loop.coroutines.cancelCoroutines();
    }

    @ParameterizedTest(name = "hasSilentChanges={0}")
    @ValueSource(booleans = {false, true})
    void readsOnlyMarkedDocumentsAndAnswersEarlierRequest(boolean hasSilentChanges) {
        setSilentChanges(hasSilentChanges);

        source.putWithMark(ORDERS, 7, SECOND_OWNER);
        source.putWithMark(ORDERS, 150, SECOND_OWNER);
        long nonce = shards.get(0).requestCheckpoint();
        simulation.runUntil(() -> shards.get(0).checker.isAnswered(nonce));

        assertRepairsWithoutResnapshot();
        assertThat(source.scannedCollections.size()).isBetween(2, DOCUMENT_COUNT / 5);
        assertThat(shards.get(0).events).map(Reason::code).containsExactly(KEY_REPAIR_STARTED.name());
    }

    /** A second mark follows the read. An ordinary write before it makes the merge skip the key. */
    @ParameterizedTest(name = "isTouched={0}")
    @ValueSource(booleans = {false, true})
    void readsKeyAgainIfMarkFollowsLowWatermark(boolean isTouched) {
        runAfterNextRead(() -> {
            if (isTouched) {
                source.putDocument(ORDERS, 7, SECOND_OWNER, false);
            }
            source.putWithMark(ORDERS, 7, FIRST_OWNER | SECOND_OWNER);
        });

        source.putWithMark(ORDERS, 7, SECOND_OWNER);

        assertRepairsWithoutResnapshot();
    }

    /** The read cannot show what the document was at the sentinel events between the mark and the write. */
    @Test
    void publishesNoCheckpointBetweenMarkAndLaterWrite() {
        runAfterNextRead(() -> source.putDocument(ORDERS, 7, FIRST_OWNER, false));

        source.putWithMark(ORDERS, 7, SECOND_OWNER);

        assertRepairsWithoutResnapshot();
    }

    @ParameterizedTest(name = "isInsertMarked={0}")
    @ValueSource(booleans = {false, true})
    void answersWhileDocumentsMoveFasterThanOneRepairTakes(boolean isInsertMarked) {
        simulation.chunkDelay = Duration.ofMillis(100);
        repeatAction(
                300, 40, count -> source.moveDocument(ORDERS, count % DOCUMENT_COUNT, 1 + count % 3, isInsertMarked));

        for (int count = 0; count < 5; count++) {
            loop.runFor(Duration.ofMillis(300));
            long nonce = shards.get(0).requestCheckpoint();
            assertThat(loop.runUntil(() -> shards.get(0).checker.isAnswered(nonce), Duration.ofSeconds(2)))
                    .isTrue();
        }

        loop.runFor(Duration.ofSeconds(12));
        assertRepairsWithoutResnapshot();
    }

    @Test
    void completesSnapshotWhileKeysAreMarkedInItsMergedAndPendingParts() {
        simulation.chunkDelay = Duration.ofMillis(100);
        shards.forEach(shard -> shard.getLeader().requestResnapshot());
        simulation.runUntil(() -> shards.stream()
                .allMatch(shard -> shard.getScanPlan().scannedDocumentCount() > 0
                        && shard.getProgress().state() == StreamState.RESNAPSHOTTING));

        source.putWithMark(ORDERS, 0, SECOND_OWNER);
        source.putWithMark(ORDERS, DOCUMENT_COUNT - 1, SECOND_OWNER);
        repeatAction(600, 50, count -> source.moveDocument(ORDERS, count * 7 % DOCUMENT_COUNT, 1 + count % 3, true));

        assertThat(loop.runUntil(
                        () -> shards.stream()
                                .allMatch(shard -> shard.getProgress().state() == StreamState.STREAMING),
                        Duration.ofSeconds(25)))
                .isTrue();
        assertThat(shards).allMatch(shard -> shard.getProgress().resnapshotCount() == 1);
    }

    @Test
    void repairsKeyThatIsMarkedAfterFinalPollOfSnapshot() {
        shards.forEach(shard -> shard.getLeader().requestResnapshot());
        simulation.runUntil(() -> !shards.get(0).getScanPlan().ranges().isEmpty());
        int[] markCount = {0};
        source.beforePoll = () -> {
            if (source.scannedCollections.size() >= DOCUMENT_COUNT && markCount[0] < 10) {
                source.putWithMark(ORDERS, markCount[0]++, SECOND_OWNER);
            }
        };

        simulation.awaitConvergence();

        assertThat(markCount[0]).isPositive();
        assertThat(shards).allMatch(shard -> shard.getProgress().resnapshotCount() == 1);
    }

    @ParameterizedTest(name = "isLogged={0}")
    @ValueSource(booleans = {false, true})
    void repairsKeyAfterChangeOfLeader(boolean isLogged) {
        failReads();
        source.putWithMark(ORDERS, 7, SECOND_OWNER);
        if (isLogged) {
            // These writes fill an entry.
            IntStream.range(20, 80).forEach(id -> source.putDocument(ORDERS, id, SECOND_OWNER, false));
            simulation.runUntil(() ->
                    shards.stream().noneMatch(shard -> SuspectKey.readAll(shard).isEmpty()));
        }

        shards.forEach(ModelStream::electLeader);
        source.beforeChunkRead = () -> {};

        assertRepairsWithoutResnapshot();
    }

    @ParameterizedTest
    @ValueSource(strings = {"drop", "rename", "lostPosition", "rules", "unselected", "staging"})
    void completesOtherChangeDuringRepair(String change) {
        failReads();
        source.putWithMark(ORDERS, 7, SECOND_OWNER);
        loop.runFor(Duration.ofSeconds(1));

        switch (change) {
            case "drop" -> source.moveCollection(ORDERS, null, true);
            case "rename" -> source.moveCollection(ORDERS, "parts", true);
            case "lostPosition" -> source.invalidateStreams();
            case "rules" -> shards.get(0).changeRules(ModelSource.ALL_COLLECTIONS, Map.of("parts", FIRST_OWNER));
            case "unselected" -> shards.get(0).changeRules(CollectionFilter.of(List.of("parts"), List.of()), Map.of());
            default -> shards.get(0).stageRules(ModelSource.ALL_COLLECTIONS, Map.of(ORDERS, SECOND_OWNER), 0);
        }
        loop.runFor(Duration.ofSeconds(1));
        source.beforeChunkRead = () -> {};

        simulation.awaitConvergence();
        assertNoSuspectKeysAreStored();
    }

    /** One of the marked keys is the collection's reference key, or none is. */
    @ParameterizedTest(name = "markCount={0}")
    @ValueSource(ints = {1, DOCUMENT_COUNT})
    void rescansCollectionThatIsTruncatedDuringRepair(int markCount) {
        setSilentChanges(true);
        failReads();
        IntStream.range(0, markCount).forEach(index -> source.markDocument(ORDERS, (index + 50) % DOCUMENT_COUNT));
        loop.runFor(Duration.ofSeconds(1));

        simulation.truncateCollection(ORDERS);
        source.beforeChunkRead = () -> {};

        simulation.awaitConvergence();
        assertThat(shards).anyMatch(shard -> shard.getProgress().resnapshotCount() > 0);
    }

    @Test
    void stallsOnDuplicateIdWithFewBumpsAndNeedsNoScanAfterItsDelete() {
        source.beforeChunkRead = () -> {
            throw new SourceException(SourceError.DUPLICATE_DOCUMENT_ID, "Two source shards have the _id.");
        };
        source.markDocument(ORDERS, 7);
        source.putDocument(ORDERS, 8, SECOND_OWNER, false);
        long nonce = shards.get(0).requestCheckpoint();
        loop.runFor(Duration.ofSeconds(100));
        long sequence = source.getLastCommit().sequence;
        loop.runFor(Duration.ofSeconds(10));

        assertThat(source.getLastCommit().sequence - sequence).isLessThan(50L * shardCount);
        assertThat(shards.get(0).checker.isAnswered(nonce)).isFalse();
        assertThat(findStall().code()).isEqualTo(SourceError.DUPLICATE_DOCUMENT_ID.name());

        source.beforeChunkRead = () -> {};
        source.markDocument(ORDERS, 7);
        assertRepairsWithoutResnapshot();
        assertThat(findStall()).isNull();
    }

    @Test
    void reportsStallWhileOneDocumentIsMarkedFasterThanItIsRead() {
        simulation.chunkDelay = Duration.ofMillis(100);
        long stallMillis = Simulation.SETTINGS.stallTimeout().toMillis();
        repeatAction((int) (stallMillis + 3000) / 50, 50, count -> source.putWithMark(ORDERS, 7, 1 + count % 3));

        loop.runFor(Duration.ofMillis(stallMillis + 2000));

        assertThat(findStall().code()).isEqualTo(KEY_REPAIR_PENDING.name());
        loop.runFor(Duration.ofSeconds(1));
        assertRepairsWithoutResnapshot();
    }

    @Test
    void rescansCollectionIfNoMarkExplainsRepeatedInsert() {
        source.deleteDocument(ORDERS, 7);
        source.getLastCommit().dataEvent = null;
        source.putDocument(ORDERS, 7, FIRST_OWNER, false);

        simulation.awaitConvergence();

        assertThat(shards).anyMatch(shard -> shard.getProgress().resnapshotCount() == 1);
    }

    /** The delete from an unselected collection precedes that of the same key from the selected one. */
    @Test
    void scansNothingIfOrdinaryDeleteFollowsPossibleDelete() {
        setSilentChanges(true);

        for (int id = 0; id < 10; id++) {
            source.invalidateStreams();
            source.getLastCommit().dataEvent = DocumentChange.createPossibleDelete(ORDERS, createKey(id));
            loop.runFor(Duration.ofMillis(10L * id));
            source.deleteDocument(ORDERS, id);
        }

        assertRepairsWithoutResnapshot();
    }

    @Test
    void repairsDocumentForScrubberAndVerifiesItsCollectionInBackground() {
        source.putDocument(ORDERS, 7, SECOND_OWNER, false);
        source.getLastCommit().dataEvent = null;
        simulation.exemptCollection(ORDERS);
        List<Boolean> results = new ArrayList<>();

        shards.forEach(shard -> shard.getLeader()
                .runOnLeader(nowNanos -> results.add(
                        shard.getLeader().protocol.requestRescan(ORDERS, createKey(7), "a row", () -> {}, nowNanos))));
        simulation.awaitConvergenceWithoutRequest();
        loop.runFor(Duration.ofSeconds(30));

        assertThat(results).containsOnly(true);
        assertThat(source.scannedCollections.size()).isGreaterThan(DOCUMENT_COUNT);
        assertRepairsWithoutResnapshot();
    }

    @Test
    void rescansCollectionBelowFeatureLevel7() {
        simulation.hasFeatureLevel7 = false;

        source.putWithMark(ORDERS, 7, SECOND_OWNER);

        simulation.awaitConvergence();
        assertThat(shards.get(0).events).map(Reason::code).contains(CHANGE_STREAM_INVALIDATED.name());
        assertNoSuspectKeysAreStored();
    }

    @Test
    void rescansCollectionOfBulkUpdateInsteadOfReadingEachKey() {
        int updateCount = 3000;
        int[] readCount = {0};
        source.beforeChunkRead = () -> readCount[0]++;
        IntStream.range(0, updateCount).forEach(this::markKey);

        simulation.awaitConvergence();

        assertThat(readCount[0]).isLessThan(updateCount / 2);
    }

    @Test
    void rescansCollectionBeyondLimitOfKeys() {
        failReads();
        IntStream.rangeClosed(0, SuspectKey.MAX_COUNT).forEach(this::markKey);

        simulation.runUntil(
                () -> shards.stream().allMatch(shard -> shard.getProgress().resnapshotCount() == 1));
        source.beforeChunkRead = () -> {};

        simulation.awaitConvergence();
        assertNoSuspectKeysAreStored();
    }

    private void markKey(int id) {
        source.invalidateStreams();
        source.getLastCommit().dataEvent = new Discontinuity("A mark.", List.of(ORDERS)).withKey(createKey(id));
    }

    private void setSilentChanges(boolean hasSilentChanges) {
        source.hasSilentChanges = hasSilentChanges;
        // A leader maintains reference keys only for the kind of source that its polls have described.
        shards.forEach(ModelStream::electLeader);
        loop.runFor(Duration.ofSeconds(3));
    }

    private void failReads() {
        source.beforeChunkRead = () -> {
            throw new SourceException(SourceError.SOURCE_TIMEOUT, "The read has timed out.");
        };
    }

    private void runAfterNextRead(Runnable action) {
        source.beforeChunkRead = () -> {
            source.beforeChunkRead = () -> {};
            loop.scheduleTask(Duration.ZERO, action);
        };
    }

    private void repeatAction(int count, long intervalMillis, IntConsumer action) {
        IntStream.range(0, count)
                .forEach(index ->
                        loop.scheduleTask(Duration.ofMillis(index * intervalMillis), () -> action.accept(index)));
    }

    private void assertRepairsWithoutResnapshot() {
        simulation.awaitConvergence();
        assertNoSuspectKeysAreStored();
        simulation.awaitConvergence();
        assertThat(shards).allMatch(shard -> shard.getProgress().resnapshotCount() == 0);
    }

    private void assertNoSuspectKeysAreStored() {
        simulation.runUntil(() ->
                shards.stream().allMatch(shard -> SuspectKey.readAll(shard).isEmpty()));
    }

    private Reason findStall() {
        return shards.get(0).getLeader().protocol.getHealth(loop.getNanos()).stall();
    }

    private static DocumentKey createKey(int id) {
        return DocumentKey.fromBsonValue(new BsonInt32(id));
    }
}
