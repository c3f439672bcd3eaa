package io.sentinelsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sentinelsync.core.ShardId;
import io.sentinelsync.replicator.protocol.ResourceLimits;
import io.sentinelsync.sentinel.CheckpointIds;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.Stamp;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Every checkpoint waits for a check that follows its bump (I13). The checkers reject one that the source never had. All times are virtual. */
@ParameterizedClass(name = "seed={0}, shardCount={1}")
@MethodSource("listCases")
class CheckedCheckpointTest {
    private static final String ORDERS = "orders";
    private static final String PARTS = "parts";
    private static final String INBOX = "inbox";

    private final Simulation simulation;
    private final EventLoop loop;
    private final ModelSource source;
    private final int shardCount;
    private ModelStream stream;

    CheckedCheckpointTest(long seed, int shardCount) {
        this.shardCount = shardCount;
        simulation = new Simulation(seed, Defect.NONE);
        simulation.limits = new ResourceLimits(50_000, 50_000);
        simulation.waitsForReloads = false;
        simulation.fetchBytes = 1 << 20;
        loop = simulation.loop;
        source = simulation.source;
    }

    static Stream<Arguments> listCases() {
        return ScenarioTestBase.listSeeds()
                .limit(Long.getLong("simulation.scenarioSeedCount", 3))
                .boxed()
                .flatMap(seed -> Stream.of(Arguments.of(seed, 1), Arguments.of(seed, 4)));
    }

    @BeforeEach
    void startStream() {
        putDocument(ORDERS, 0);
        putDocument(PARTS, 0);
        stream = shardCount == 1
                ? simulation.addStream(ModelDocument.ALL_OWNERS)
                : simulation
                        .addShardedStream(ModelDocument.ALL_OWNERS, shardCount)
                        .shards
                        .get(0);
        simulation.awaitConvergence();
        loop.maxMessageMillis = 4;
        loop.runFor(Duration.ofSeconds(2));
    }

    @AfterEach
    void cancelCoroutines() {
        loop.coroutines.cancelCoroutines();
    }

    @ParameterizedTest
    @ValueSource(strings = {"drop", "out", "renameIntoRules"})
    void showsNoLaterWriteWithoutUnreportedChange(String change) {
        switch (change) {
            case "drop" -> simulation.moveCollectionSilently(PARTS, null);
            case "out" -> simulation.truncateCollection(PARTS);
            default -> renameIntoRules();
        }
        putDocument(ORDERS, 1);

        assertConvergesWithin(Duration.ofSeconds(3));
    }

    /** The scan finds no difference, because the update has replaced the version that the earlier bumps lack. */
    @Test
    void skipsCheckpointsThatPrecedeUpdateOfRenamedDocumentBeforeItsScan() {
        setScansPaused(true);
        renameIntoRules();
        putDocument(ORDERS, 1);
        loop.runFor(Duration.ofSeconds(2));

        putDocument(INBOX, 0);
        setScansPaused(false);

        assertConvergesWithin(Duration.ofSeconds(3));
        assertThat(stream.getProgress().resnapshotCount()).isZero();
    }

    /** A limit of A7. Every event and every read equals those of a history without the two changes. */
    @ParameterizedTest(name = "isReversed={0}")
    @ValueSource(booleans = {false, true})
    void publishesCheckpointBetweenTwoChangesThatNoReadCanShow(boolean isReversed) {
        assertThatThrownBy(() -> bumpBetweenRenameAndItsUndoing(isReversed, collection -> {}))
                .isInstanceOf(PromiseChecker.Violation.class)
                .hasMessageStartingWith("P2");
    }

    @ParameterizedTest(name = "isReversed={0}")
    @ValueSource(booleans = {false, true})
    void hasExemptionForCheckpointBetweenTwoChangesThatNoReadCanShow(boolean isReversed) {
        bumpBetweenRenameAndItsUndoing(isReversed, simulation::exemptCollection);

        assertConvergesWithin(Duration.ofSeconds(3));
    }

    /** No key that the stream knows still exists when a round or a check looks for it. */
    @Test
    void publishesQueueWhoseDocumentsLiveForLessThanLag() {
        simulation.startSpools();
        loop.runFor(Duration.ofSeconds(10));
        simulation.spools.forEach(spool -> spool.setLag(Duration.ofSeconds(2)));
        IntConsumer advanceQueue = step -> {
            putDocument(PARTS, (step + 1) % ModelSource.MAX_DOCUMENT_COUNT);
            source.deleteDocument(PARTS, step % ModelSource.MAX_DOCUMENT_COUNT);
        };

        assertPublishesDuring(300, Duration.ofMillis(100), Duration.ofSeconds(10), advanceQueue);

        assertThat(stream.getProgress().resnapshotCount()).isZero();
    }

    @Test
    void publishesDuringSeriesOfNewCollections() {
        assertPublishesDuring(60, Duration.ofMillis(100), Duration.ofSeconds(2), step -> putDocument(INBOX + step, 0));
    }

    @Test
    @ExpectedToFail(
            value = "An update before a new collection's scan makes the stream skip all earlier sentinel events.",
            withExceptions = AssertionError.class)
    void publishesDuringSeriesOfNewCollectionsWithUpdates() {
        simulation.chunkDelay = Duration.ofMillis(20);

        assertPublishesDuring(400, Duration.ofMillis(10), Duration.ofSeconds(2), step -> {
            // A collection is created every 50 ms, and its document is updated for 300 ms.
            for (int index = Math.max(0, step / 5 - 5); index <= step / 5; index++) {
                putDocument(INBOX + index, 0);
            }
        });
    }

    /** The shards ask for their checks at different sentinel events, and at times have no reports of rounds. */
    @Test
    void publishesWhileLeadersCheckAtDifferentTimes() {
        assertPublishesDuring(300, Duration.ofMillis(10), Duration.ofSeconds(1), step -> {
            putDocument(ORDERS, step % 10);
            stream.requestCheckpoint();
            simulation.dropsReports = step % 100 >= 50;
            if (step % 5 == 0) {
                loop.drawElement(simulation.streams).getLeader().pauseLeader(loop.drawDuration(40));
            }
        });
    }

    @Test
    void publishesBacklogOfBumpsWithoutReportsAfterFewChecks() {
        simulation.streams.forEach(shard -> shard.getLeader().crashLeader());
        for (int step = 0; step < 500; step++) {
            putDocument(ORDERS, step % 10);
            simulation.sendStamp(new Stamp.CheckpointRequest(Simulation.RULE_SET, 1, step));
            loop.runFor(Duration.ofMillis(20));
        }

        simulation.streams.forEach(ModelStream::electLeader);

        assertConvergesWithin(Duration.ofSeconds(3));
        assertThat(simulation.streams).allMatch(shard -> shard.getLeader().checkCount <= 5);
    }

    /** A keepalive takes two barriers and a round, and a catalog check and its two barriers if that round fails. */
    @ParameterizedTest(name = "dropsReports={0}")
    @ValueSource(booleans = {false, true})
    void bumpsAtLimitedRateUnderLoadAndOnlyForKeepalivesAfterwards(boolean dropsReports) {
        simulation.dropsReports = dropsReports;
        loop.maxMessageMillis = 1;
        long startCounter = readCounter();
        for (int step = 0; step < 1000; step++) {
            putDocument(ORDERS, step % 10);
            stream.requestCheckpoint();
            loop.runFor(Duration.ofMillis(1));
        }
        assertThat(readCounter() - startCounter).isLessThanOrEqualTo(301);
        assertConvergesWithin(Duration.ofSeconds(3));

        startCounter = readCounter();
        loop.runFor(Duration.ofSeconds(20));

        assertThat((readCounter() - startCounter) / 20).isLessThanOrEqualTo((dropsReports ? 5L : 3L) * shardCount);
    }

    @Test
    void publishesAtFirstBumpWithoutReadsIfSourceReportsAllChanges() {
        source.hasSilentChanges = false;
        loop.runFor(Duration.ofSeconds(2));
        source.beforeCheck = () -> {
            throw new SourceException(SourceError.SOURCE_TIMEOUT, "The read has timed out.");
        };
        simulation.dropsStamps = true;

        putDocument(ORDERS, 1);
        writeCandidate();

        assertConvergesWithin(Duration.ofMillis(500));
    }

    private void bumpBetweenRenameAndItsUndoing(boolean isReversed, Consumer<String> recordChange) {
        simulation.waitForGapBetweenKeepalives();
        ModelSource.Commit earlier = source.getLastCommit();
        String collection = isReversed ? PARTS : INBOX;
        if (isReversed) {
            source.moveCollection(PARTS, null, false);
        } else {
            source.renameIntoRules(INBOX, ModelDocument.ALL_OWNERS);
        }
        recordChange.accept(collection);
        putDocument(ORDERS, 1);
        writeCandidate();
        if (isReversed) {
            source.reverseRename(PARTS, earlier);
        } else {
            source.moveCollection(INBOX, null, false);
        }
        recordChange.accept(collection);
        loop.runFor(Duration.ofSeconds(1));
    }

    private void writeCandidate() {
        var last = (SentinelDocument) SentinelDocument.parse(source.getLastCommit().sentinel);
        ShardId shardId = stream.shardId;
        source.writeSentinel(new SentinelDocument(
                last.epoch(), last.counter() + 1, last.nonce() + 1, List.of(new Stamp.Barrier(shardId, 0)), List.of()));
    }

    /** Runs {@code write} once in each {@code interval}, and checks that clients get a later checkpoint in each {@code period}. */
    private void assertPublishesDuring(int stepCount, Duration interval, Duration period, IntConsumer write) {
        long periodStepCount = period.dividedBy(interval);
        long previousId = getCheckpointId();
        for (int step = 0; step < stepCount; step++) {
            write.accept(step);
            loop.runFor(interval);
            if ((step + 1) % periodStepCount == 0) {
                assertThat(getCheckpointId())
                        .as("checkpointId at step=%d", step)
                        .isGreaterThan(previousId);
                previousId = CheckpointIds.fromCounter(stream.getProgress().highestCounter());
            }
        }
        simulation.awaitConvergenceWithoutRequest();
    }

    private long getCheckpointId() {
        return shardCount == 1 ? stream.getProgress().checkpointId() : stream.group.checker.getCheckpointId();
    }

    private void assertConvergesWithin(Duration timeout) {
        assertThat(loop.runUntil(() -> simulation.streams.stream().allMatch(ModelStream::hasConverged), timeout))
                .isTrue();
    }

    private void setScansPaused(boolean isPaused) {
        simulation.streams.forEach(shard -> shard.getLeader().protocol.setScansPaused(isPaused));
    }

    private void renameIntoRules() {
        source.renameIntoRules(INBOX, ModelDocument.ALL_OWNERS);
        simulation.exemptCollection(INBOX);
    }

    private long readCounter() {
        return SentinelDocument.parseId(source.getLastCommit().sentinel).counter();
    }

    private void putDocument(String collection, int id) {
        source.putDocument(collection, id, ModelDocument.ALL_OWNERS, false);
    }
}
