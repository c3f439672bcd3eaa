package io.sentinelsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.replicator.ReplicatorError;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The round that the writer adds after a bump with requests (I13), for rules that name only existing collections. The checker rejects every
 * early answer and every mixed checkpoint. All times are virtual.
 */
@ParameterizedClass(name = "seed={0}")
@MethodSource("io.sentinelsync.simulation.ScenarioTestBase#listSeeds")
class FollowUpTest {
    private static final String ORDERS = "orders";
    private static final String PARTS = "parts";
    private static final CollectionFilter COLLECTIONS = CollectionFilter.of(List.of(ORDERS, PARTS), List.of());

    /** A round has one key query for each collection, and then a listing. */
    private static final int READS_PER_ROUND = 3;

    final Simulation simulation;

    private final EventLoop loop;
    private final ModelSource source;
    private final ModelSentinelStore store;
    private ModelStream stream;

    FollowUpTest(long seed) {
        simulation = new Simulation(seed, Defect.NONE);
        simulation.waitsForReloads = false;
        simulation.fetchBytes = 1 << 20;
        loop = simulation.loop;
        source = simulation.source;
        store = simulation.writers.get(0).store;
    }

    /** Probes fail, so that only rounds and checks can detect a truncation. */
    @BeforeEach
    void startStream() {
        putDocuments(ORDERS, 2);
        putDocuments(PARTS, 10);
        stream = simulation.addStream(ModelDocument.ALL_OWNERS, COLLECTIONS);
        simulation.awaitConvergence();
        source.beforeProbe = FollowUpTest::failRead;
        loop.maxMessageMillis = 4;
        loop.runFor(Duration.ofSeconds(2));
        simulation.waitForGapBetweenKeepalives();
        stream.events.clear();
    }

    @AfterEach
    void cancelCoroutines() {
        loop.coroutines.cancelCoroutines();
    }

    @Test
    void answersAfterTwoBumpsAndOneRoundWithoutStampOfStream() {
        long counter = readSentinel().counter();
        int roundCount = store.rounds.roundCount;
        int checkCount = countChecks();

        long nonce = stream.requestCheckpoint();
        simulation.dropsStamps = true;

        assertThat(loop.runUntil(() -> stream.checker.isAnswered(nonce), Duration.ofMillis(100)))
                .isTrue();
        assertThat(readSentinel().counter()).isEqualTo(counter + 2);
        assertThat(store.rounds.roundCount).isEqualTo(roundCount + 1);
        assertThat(countChecks()).isEqualTo(checkCount);
    }

    @Test
    void asksForRoundIfFollowUpIsLost() {
        int checkCount = countChecks();
        long nonce = stream.requestCheckpoint();
        store.checkedBumpSender = bump -> {
            store.checkedBumpSender = loop::sendMessage;
            loop.scheduleTask(Duration.ofMillis(20), () -> {
                simulation.dropsReports = true;
                bump.run();
                loop.scheduleTask(Duration.ofMillis(20), () -> simulation.dropsReports = false);
            });
        };

        assertThat(loop.runUntil(() -> stream.checker.isAnswered(nonce), Duration.ofMillis(200)))
                .isTrue();
        assertThat(countChecks()).isEqualTo(checkCount);
    }

    @ParameterizedTest(name = "reinsertsKeys={0}")
    @ValueSource(booleans = {false, true})
    void publishesNoOutThatPrecedesBump(boolean reinsertsKeys) {
        stream.requestCheckpoint();
        truncatePartsAndWriteOrder();
        runBeforeRead(1, () -> putDocuments(PARTS, reinsertsKeys ? 10 : 0));

        assertRescans();
    }

    /** The second request's bump is acknowledged while the first one's round is still running. */
    @Test
    void publishesNoOutThatPrecedesBumpDuringRound() {
        List<Runnable> replies = new ArrayList<>();
        store.rounds.replySender = replies::add;
        stream.requestCheckpoint();
        simulation.runUntil(() -> replies.size() == READS_PER_ROUND - 1);
        store.rounds.replySender = reply -> loop.scheduleTask(Duration.ofMillis(40), reply);
        truncatePartsAndWriteOrder();
        long nonce = stream.requestCheckpoint();
        waitForBump(nonce);
        loop.runFor(Duration.ofMillis(5));
        store.rounds.replySender = loop::sendMessage;

        replies.forEach(Runnable::run);

        assertRescans();
    }

    /** The duplicate has the nonce of the bump that the round has followed. */
    @Test
    void publishesNoOutThatPrecedesDuplicateOfFollowedBump() {
        stream.requestCheckpoint();
        store.checkedBumpSender = bump -> loop.sendMessage(() -> {
            store.checkedBumpSender = loop::sendMessage;
            truncatePartsAndWriteOrder();
            source.repeatLastBump();
            bump.run();
        });

        assertRescans();
    }

    /** The writer still has the expectation of the empty collection, which the stream has again at the barrier. */
    @Test
    void publishesNoOutThatRenameAndDeleteAfterListingHide() {
        IntStream.range(0, 10).forEach(id -> source.deleteDocument(PARTS, id));
        simulation.awaitConvergence();
        simulation.waitForGapBetweenKeepalives();
        simulation.dropsRegistrations = true;
        putDocuments(PARTS, 1);
        truncatePartsAndWriteOrder();
        simulation.dropsBarriers = true;
        store.checkedBumpSender = bump -> loop.scheduleTask(Duration.ofMillis(10), () -> {
            store.checkedBumpSender = loop::sendMessage;
            simulation.moveCollectionSilently(PARTS, null);
            source.renameIntoRules(PARTS, ModelDocument.ALL_OWNERS);
            source.deleteDocument(PARTS, 0);
            bump.run();
            simulation.dropsBarriers = false;
        });

        waitForBump(stream.requestCheckpoint());

        assertRescans();
    }

    @Test
    void answersWithinFourWritesOfSlowSourceWithoutCatalogChecks() {
        Duration writeTime = Duration.ofMillis(200);
        IntStream.range(0, 11).forEach(index -> simulation.addStream(ModelDocument.ALL_OWNERS, COLLECTIONS));
        simulation.awaitConvergence();
        Executor slowSender = bump -> loop.scheduleTask(writeTime, bump);
        store.checkedBumpSender = slowSender;
        store.uncheckedBumpSender = slowSender;
        loop.runFor(Duration.ofSeconds(5));
        int checkCount = countChecks();
        int roundCount = store.rounds.roundCount;
        long counter = readSentinel().counter();
        var lateCount = new AtomicInteger();

        for (int step = 0; step < 200; step++) {
            putDocuments(ORDERS, 1);
            long nonce = stream.requestCheckpoint();
            loop.scheduleTask(
                    writeTime.multipliedBy(4), () -> lateCount.addAndGet(stream.checker.isAnswered(nonce) ? 0 : 1));
            loop.runFor(Duration.ofMillis(30));
        }

        assertThat(lateCount).hasValue(0);
        assertThat(countChecks()).isEqualTo(checkCount);
        assertThat(store.rounds.roundCount - roundCount)
                .isLessThanOrEqualTo((int) (readSentinel().counter() - counter) + 3);
    }

    @Test
    void answersWithinOneLagWithoutCatalogChecks() {
        Duration lag = Duration.ofSeconds(3);
        simulation.startSpools();
        loop.runFor(Duration.ofSeconds(10));
        simulation.spools.forEach(spool -> spool.setLag(lag));
        requestCheckpointsFor(Duration.ofSeconds(10));
        int checkCount = countChecks();

        long nonce = stream.requestCheckpoint();
        requestCheckpointsFor(lag.plusMillis(500));

        assertThat(stream.checker.isAnswered(nonce)).isTrue();
        assertThat(countChecks()).isEqualTo(checkCount);
    }

    private void requestCheckpointsFor(Duration duration) {
        for (long count = duration.toMillis() / 100; count > 0; count--) {
            putDocuments(ORDERS, 1);
            stream.requestCheckpoint();
            loop.runFor(Duration.ofMillis(100));
        }
    }

    private void waitForBump(long requestNonce) {
        simulation.runUntil(
                () -> readSentinel().requests().stream().anyMatch(request -> request.nonce() == requestNonce));
    }

    private void assertRescans() {
        simulation.runUntil(() -> !stream.events.isEmpty());
        simulation.awaitConvergence();
        assertThat(stream.events.get(0).code()).isEqualTo(ReplicatorError.COLLECTION_REPLACED.name());
    }

    private void truncatePartsAndWriteOrder() {
        simulation.truncateCollection(PARTS);
        putDocuments(ORDERS, 1);
    }

    private void runBeforeRead(int readNumber, Runnable action) {
        var readCount = new AtomicInteger();
        source.beforeCheck = () -> {
            if (readCount.incrementAndGet() == readNumber) {
                action.run();
            }
        };
    }

    private SentinelDocument readSentinel() {
        return (SentinelDocument) SentinelDocument.parse(source.getLastCommit().sentinel);
    }

    private int countChecks() {
        return simulation.streams.stream()
                .mapToInt(each -> each.getLeader().checkCount)
                .sum();
    }

    private void putDocuments(String collection, int count) {
        IntStream.range(0, count).forEach(id -> source.putDocument(collection, id, ModelDocument.ALL_OWNERS, false));
    }

    private static void failRead() {
        throw new SourceException(SourceError.SOURCE_TIMEOUT, "The read has timed out.");
    }
}
