package io.sentinelsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.replicator.ReplicatorError;
import io.sentinelsync.sentinel.CheckpointIds;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.SentinelId;
import io.sentinelsync.sentinel.Stamp;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Interleavings of changes without events with the rounds before bumps (I13). The checker rejects every early answer and every mixed checkpoint. */
@ParameterizedClass(name = "seed={0}")
@MethodSource("listSeeds")
class RoundTest extends ScenarioTestBase {
    private static final String PARTS = "parts";

    private final ModelSentinelStore writerStore = simulation.writers.get(0).store;
    private final ModelRounds rounds = writerStore.rounds;

    RoundTest(long seed) {
        super(seed);
    }

    /** Probes fail, so that only rounds and checks can detect a truncation. No message misses a round's deadline. */
    @BeforeEach
    void createParts() {
        putDocuments(PARTS, 0, 10);
        assertConvergesWithoutResnapshot();
        source.beforeProbe = RoundTest::failRead;
        loop.maxMessageMillis = 4;
        loop.runFor(Duration.ofSeconds(2));
    }

    @Test
    void answersAllStreamsWithOneFurtherRoundEach() {
        ModelStream second = simulation.addStream(FIRST_OWNER);
        assertConvergesWithoutResnapshot();
        int checkCount = countChecks();
        int roundCount = rounds.roundCount;

        long nonce = stream.requestCheckpoint();
        second.checker.recordRequest(nonce);
        simulation.dropsBarriers = true;

        assertThat(loop.runUntil(
                        () -> stream.checker.isAnswered(nonce) && second.checker.isAnswered(nonce),
                        Duration.ofSeconds(1)))
                .isTrue();
        assertThat(rounds.roundCount).isBetween(roundCount + 2, roundCount + 3);
        assertThat(countChecks()).isEqualTo(checkCount);
    }

    @Test
    void runsOneRoundForEachKeepaliveWithoutRequests() {
        int roundCount = rounds.roundCount;

        putDocuments(PARTS, 0, 20);
        loop.runFor(Duration.ofSeconds(30));

        assertThat(stream.checker.hasConverged()).isTrue();
        // The writes take up to two more.
        assertThat(rounds.roundCount - roundCount).isBetween(1, 32);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void runsNoRoundOnMongoDbOrBelowLevel6(boolean isMongoDb) {
        var other = new Simulation(loop.getRandom().nextLong(), Defect.NONE);
        other.source.hasSilentChanges = !isMongoDb;
        other.hasFeatureLevel6 = isMongoDb;
        other.source.putDocument(PARTS, 0, FIRST_OWNER, false);
        other.addStream(FIRST_OWNER);

        other.awaitConvergence();
        other.loop.runFor(Duration.ofSeconds(2));
        other.awaitConvergence();

        assertThat(other.writers.get(0).store.rounds.roundCount).isZero();
    }

    @Test
    void sharesFurtherRoundAfterDeleteOfReferenceKey() {
        int checkCount = countChecks();
        IntStream.range(0, 10).forEach(id -> source.deleteDocument(PARTS, id));

        assertAnswerEqualsSource();

        assertThat(countChecks()).isEqualTo(checkCount);
    }

    @Test
    void publishesNoCheckpointAfterRoundThatFindsDroppedCollection() {
        source.beforePoll = RoundTest::failRead;
        loop.runFor(Duration.ofMillis(100));
        long checkpointId = stream.getProgress().checkpointId();
        simulation.moveCollectionSilently(PARTS, null);

        stream.requestCheckpoint();
        waitForReportOfReplacement();
        long roundCheckpointId = CheckpointIds.fromCounter(simulation.lastReport.counter());
        putDocuments(ORDERS, 0, 1);
        loop.runFor(Duration.ofSeconds(1));

        assertThat(stream.getProgress().checkpointId()).isBetween(checkpointId, roundCheckpointId - 1);
        source.beforePoll = () -> {};
        simulation.awaitConvergence();
        assertThat(stream.events.get(0).code()).isEqualTo(ReplicatorError.COLLECTION_REPLACED.name());
    }

    @Test
    void publishesAgainIfCollectionHasItsNameBackAfterRound() {
        source.beforePoll = RoundTest::failRead;
        loop.runFor(Duration.ofMillis(100));
        source.reportsIdentities = false;
        long nonce = stream.requestCheckpoint();
        waitForReportOfReplacement();
        source.reportsIdentities = true;
        loop.runFor(Duration.ofMillis(100));
        assertThat(stream.checker.isAnswered(nonce)).isFalse();

        source.beforePoll = () -> {};

        assertThat(loop.runUntil(() -> stream.checker.isAnswered(nonce), Duration.ofMillis(500)))
                .isTrue();
        assertConvergesWithoutResnapshot();
    }

    @Test
    void answersNoRequestOfStandbyWithEarlierRoundOfSlowBump() {
        simulation.waitForGapBetweenKeepalives();
        List<Runnable> slowBumps = new ArrayList<>();
        writerStore.checkedBumpSender = slowBumps::add;
        stream.requestCheckpoint();
        var readCount = new AtomicInteger();
        source.beforeCheck = readCount::incrementAndGet;
        // Two key queries precede the listing.
        simulation.runUntil(() -> !slowBumps.isEmpty() && readCount.get() == 3);
        writerStore.checkedBumpSender = loop::sendMessage;

        // Only the slow bump's round has succeeded, and it precedes the truncation.
        source.beforeCheck = RoundTest::failRead;
        simulation.truncateCollection(PARTS);
        simulation.dropsStamps = true;
        long nonce = stream.requestCheckpoint();
        simulation.dropsStamps = false;
        var request = new Stamp.CheckpointRequest(Simulation.RULE_SET, 1, nonce);
        simulation.writers.get(1).submitStamp(request);
        simulation.runUntil(() -> readSentinel().requests().contains(request));
        slowBumps.get(0).run();
        SentinelId slowBump = readSentinel().getId();
        simulation.runUntil(() -> simulation.lastReport != null && simulation.lastReport.nonce() == slowBump.nonce());
        assertThat(simulation.lastReport.result().heldHashes()).isNotEmpty();
        loop.runFor(Duration.ofSeconds(1));

        assertThat(stream.checker.isAnswered(nonce)).isFalse();
        source.beforeCheck = () -> {};
        simulation.awaitConvergence();
    }

    @Test
    void answersByOwnCheckWhileReportsAreLost() {
        simulation.dropsReports = true;
        int checkCount = countChecks();
        long nonce = stream.requestCheckpoint();

        assertThat(loop.runUntil(() -> stream.checker.isAnswered(nonce), Duration.ofMillis(500)))
                .isTrue();
        assertThat(countChecks()).isGreaterThan(checkCount);
        simulation.truncateCollection(PARTS);
        assertAnswerEqualsSource();
    }

    @ParameterizedTest(name = "dropsRegistrations={0}")
    @ValueSource(booleans = {false, true})
    void answersAfterInsertIntoEmptyCollectionAndOutThatPrecedeRegistration(boolean dropsRegistrations) {
        IntStream.range(0, 10).forEach(id -> source.deleteDocument(PARTS, id));
        assertConvergesWithoutResnapshot();
        simulation.dropsRegistrations = dropsRegistrations;
        source.holdsCursors = true;
        putDocuments(PARTS, 0, 10);
        simulation.truncateCollection(PARTS);
        rounds.afterRound = () -> source.holdsCursors = false;

        assertAnswerEqualsSource();
    }

    /** The rounds before and after the bump each have two key queries and then a listing. The renamed collection has the reference key. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void answersAfterOutAndRenameBeforeRead(int readNumber) {
        source.beforePoll = RoundTest::failRead;
        loop.scheduleTask(Duration.ofMillis(500), () -> source.beforePoll = () -> {});
        simulation.truncateCollection(PARTS);
        // A write directly before the bump makes the stream log that bump's checkpoint.
        runBeforeCheckedBump(() -> putDocuments(ORDERS, 0, 1));
        var readCount = new AtomicInteger();
        source.beforeCheck = () -> {
            if (readCount.incrementAndGet() == readNumber) {
                simulation.moveCollectionSilently(PARTS, null);
                source.renameIntoRules(PARTS, FIRST_OWNER);
                putDocuments(PARTS, 0, 1);
            }
        };

        assertAnswerEqualsSource();
    }

    @ParameterizedTest(name = "followsBump={0}")
    @ValueSource(booleans = {false, true})
    void answersAfterOutIfRestoreUndoesInsertThatRoundHasRead(boolean followsBump) {
        simulation.truncateCollection(PARTS);
        Runnable insertAndRestore = () -> {
            ModelSource.Commit backup = source.getLastCommit();
            source.holdsCursors = true;
            putDocuments(PARTS, 0, 10);
            rounds.afterRound = () -> {
                rounds.afterRound = () -> {};
                source.restoreBackup(backup);
                source.holdsCursors = false;
            };
        };
        runBeforeRead(followsBump ? 4 : 1, insertAndRestore);
        // A write directly before the bump makes the stream log that bump's checkpoint.
        runBeforeCheckedBump(() -> putDocuments(ORDERS, 0, 1));

        assertAnswerEqualsSource();
    }

    @Test
    void publishesNoOutBetweenRoundAndItsBump() {
        runBeforeCheckedBump(this::truncatePartsAndWriteOrder);

        stream.requestCheckpoint();

        assertRescansWithoutRequest();
    }

    /** The former primary still has the reference key. */
    @Test
    void publishesNoOutThatRoundsMissOnFormerPrimary() {
        source.frozenReadState = source.getLastCommit();
        truncatePartsAndWriteOrder();
        loop.runFor(Duration.ofSeconds(2));
        assertThat(listNewOperations()).isNotEmpty();

        source.frozenReadState = null;

        assertRescansWithoutRequest();
    }

    /** The duplicate has the nonce of a bump whose round has succeeded. */
    @ParameterizedTest(name = "isRoundRequest={0}")
    @ValueSource(booleans = {false, true})
    void publishesNoOutThatPrecedesDuplicateOfBump(boolean isRoundRequest) {
        stream.requestCheckpoint();
        simulation.runUntil(() -> source.getLastCommit().isSentinelWrite
                && readSentinel().requests().stream().anyMatch(request -> request.isRoundRequest() == isRoundRequest));
        ModelSource.Commit bump = source.getLastCommit();
        // The truncation follows the listing, which can run beside the bump.
        source.holdsCursors = true;
        simulation.runUntil(() -> simulation.lastReport.counter()
                == SentinelDocument.parseId(bump.sentinel).counter());

        truncatePartsAndWriteOrder();
        source.repeatLastBump();
        source.holdsCursors = false;

        assertRescansWithoutRequest();
    }

    /** Another writer's bump precedes the insert that the round reads, so it is not the round's barrier. */
    @Test
    void publishesNoOutAtBumpOfOtherWriterThatPrecedesLookup() {
        truncatePartsAndWriteOrder();
        runBeforeRead(1, () -> {
            source.repeatLastBump();
            source.getLastCommit().deliveryTime = Duration.ofMillis(100);
            putDocuments(PARTS, 0, 1);
            source.getLastCommit().deliveryTime = Duration.ofSeconds(1);
            putDocuments(PARTS, 1, 10);
        });

        assertRescansWithoutRequest();
    }

    @Test
    void usesRoundsAgainAfterOwnCheck() {
        simulation.dropsReports = true;
        assertAnswerEqualsSource();
        simulation.dropsReports = false;
        loop.runFor(Duration.ofSeconds(2));
        int checkCount = countChecks();

        putDocuments(PARTS, 0, 1);
        simulation.awaitConvergenceWithoutRequest();

        assertThat(countChecks()).isEqualTo(checkCount);
    }

    private void assertRescansWithoutRequest() {
        simulation.awaitConvergenceWithoutRequest();
        assertThat(stream.events.get(0).code()).isEqualTo(ReplicatorError.COLLECTION_REPLACED.name());
    }

    private void truncatePartsAndWriteOrder() {
        simulation.truncateCollection(PARTS);
        putDocuments(ORDERS, 0, 1);
    }

    private void runBeforeCheckedBump(Runnable action) {
        writerStore.checkedBumpSender = bump -> loop.sendMessage(() -> {
            writerStore.checkedBumpSender = loop::sendMessage;
            action.run();
            bump.run();
        });
    }

    private void runBeforeRead(int readNumber, Runnable action) {
        var readCount = new AtomicInteger();
        source.beforeCheck = () -> {
            if (readCount.incrementAndGet() == readNumber) {
                action.run();
            }
        };
    }

    private void waitForReportOfReplacement() {
        simulation.runUntil(() -> simulation.lastReport != null
                && !simulation.lastReport.result().replacedHashes().isEmpty());
    }

    private SentinelDocument readSentinel() {
        return (SentinelDocument) SentinelDocument.parse(source.getLastCommit().sentinel);
    }

    private int countChecks() {
        return simulation.streams.stream()
                .mapToInt(each -> each.getLeader().checkCount)
                .sum();
    }

    private void putDocuments(String collection, int startId, int endId) {
        IntStream.range(startId, endId).forEach(id -> source.putDocument(collection, id, FIRST_OWNER, false));
    }

    private static void failRead() {
        throw new SourceException(SourceError.SOURCE_TIMEOUT, "The read has timed out.");
    }
}
