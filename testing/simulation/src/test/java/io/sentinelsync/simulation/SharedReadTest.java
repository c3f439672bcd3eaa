package io.sentinelsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.ingest.protocol.AsyncCursor;
import io.sentinelsync.ingest.protocol.CursorRouter;
import io.sentinelsync.ingest.spool.ResumePoint;
import io.sentinelsync.replicator.log.ResumePosition;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.Stamp;
import io.sentinelsync.source.ChangeEvent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/** The streams of one node read a spool in shared messages. All times are virtual. */
@ParameterizedClass(name = "seed={0}")
@MethodSource("listFewSeeds")
class SharedReadTest extends ScenarioTestBase {
    private static final Duration WRITE_INTERVAL = Duration.ofMillis(5);

    private static final int LONG_RUN_EVENT_COUNT = 30_000;

    private int writeCount;

    SharedReadTest(long seed) {
        super(seed);
        simulation.segmentBytes = 1 << 20;
        simulation.fetchBytes = 1 << 20;
        simulation.startSpools();
    }

    static LongStream listFewSeeds() {
        return listSeeds().limit(Long.getLong("simulation.scenarioSeedCount", 3));
    }

    @BeforeEach
    void awaitSteadyState() {
        loop.maxMessageMillis = 1;
        loop.runFor(Duration.ofSeconds(10));
        assertThat(stream.getLeader().usesSpools()).isTrue();
    }

    @Test
    void sendsNoFurtherCallsForFurtherStreams() {
        // Otherwise each stream's rounds would add bumps, each of which ends a read.
        source.hasSilentChanges = false;
        loop.runFor(Duration.ofSeconds(2));
        int singleStreamCount = countCallsDuringWrites();
        addStreams(7);

        assertThat(countCallsDuringWrites()).isLessThan(2 * singleStreamCount);
        assertConvergesWithoutResnapshot();
    }

    @Test
    void answersOtherStreamsWhileOneIsPaused() {
        addStreams(2);
        simulation.fetchBytes = 1000;
        simulation.streams.get(1).getLeader().pauseLeader(Duration.ofSeconds(20));
        writeFor(Duration.ofSeconds(2));

        assertAnswersWithin(Duration.ofMillis(100));
        assertConvergesWithoutResnapshot();
    }

    @Test
    void movesAllStreamsFromPausedReader() {
        addStreams(2);
        writeFor(Duration.ofSeconds(1));

        findPolledSpool().pauseSpool(Duration.ofSeconds(20));

        assertAnswersWithin(Duration.ofMillis(100));
        assertConvergesWithoutResnapshot();
    }

    @Test
    void leavesPausedReaderWhileIdle() {
        findPolledSpool().pauseSpool(Duration.ofSeconds(20));

        assertAnswersWithin(Duration.ofMillis(100));
    }

    @Test
    void leavesLaggingReader() {
        writeFor(Duration.ofSeconds(1));
        findPolledSpool().setLag(Duration.ofMillis(500));
        writeFor(Duration.ofSeconds(2));

        assertAnswersWithin(Duration.ofMillis(100));
    }

    @Test
    void repeatsNoLongRunWithoutBumpForReaderThatIsSlightlyAhead() {
        ModelSpool polled = writeLongRunWithoutBump();
        polled.setLag(Duration.ofMillis(150));

        source.repeatLastBump();
        loop.runFor(Duration.ofMillis(600));

        assertThat(polled.sentEventCount).isGreaterThan(LONG_RUN_EVENT_COUNT);
        assertThat(simulation.spools.stream()
                        .mapToLong(spool -> spool.sentEventCount)
                        .sum())
                .isLessThan(LONG_RUN_EVENT_COUNT + 100);
    }

    @Test
    void repeatsLongRunWithoutBumpToLeaveReaderThatStaysBehind() {
        ModelSpool polled = writeLongRunWithoutBump();
        polled.setLag(Duration.ofSeconds(60));

        source.repeatLastBump();
        loop.runFor(Duration.ofSeconds(1));

        assertThat(simulation.spools).anyMatch(spool -> spool != polled && spool.sentEventCount > 0);
        simulation.dropsStamps = false;
        assertConvergesWithoutResnapshot();
    }

    /** Returns the reader from which the stream has then received all of those events. */
    private ModelSpool writeLongRunWithoutBump() {
        simulation.dropsStamps = true;
        loop.runFor(Duration.ofMillis(100));
        ModelSpool polled = findPolledSpool();
        simulation.spools.forEach(spool -> spool.sentEventCount = 0);
        for (int index = 0; index < LONG_RUN_EVENT_COUNT; index++) {
            source.putDocument(ORDERS, index % DOCUMENT_COUNT, FIRST_OWNER, false);
        }
        simulation.runUntil(() -> polled.sentEventCount >= LONG_RUN_EVENT_COUNT);
        loop.runFor(Duration.ofMillis(100));
        return polled;
    }

    @Test
    void continuesAfterSpoolHasForgottenChannelOfPausedNode() {
        addStreams(1);
        simulation.getWorkerOfLeaders().clientProcess.pauseProcess(Duration.ofSeconds(10));
        writeFor(Duration.ofSeconds(1));
        loop.runFor(Duration.ofSeconds(15));

        assertAnswersWithin(Duration.ofMillis(100));
        assertConvergesWithoutResnapshot();
    }

    @Test
    void appliesEveryWriteWhilePollsAreLost() {
        addStreams(2);
        simulation.messageFaultProbability = 0.1;
        writeFor(Duration.ofSeconds(5));
        simulation.messageFaultProbability = 0;

        assertConvergesWithoutResnapshot();
    }

    @Test
    void withholdsOversizedEventFromPollsAndDeliversItOnce() {
        addStreams(5);
        source.paddingBytes = 2 << 20;
        source.putDocument(ORDERS, 0, FIRST_OWNER, false);

        assertConvergesWithoutResnapshot();
        assertThat(listNewOperations()).hasSize(1);
        assertThat(simulation.spools).allMatch(spool -> spool.maxPollReplyBytes < 1 << 20);
    }

    /** From feature level 7 on, no poll carries an event of this size. */
    @Test
    void dividesLargeRepliesBetweenMessages() {
        simulation.hasFeatureLevel7 = false;
        addStreams(5);
        source.paddingBytes = 2 << 20;
        source.putDocument(ORDERS, 0, FIRST_OWNER, false);

        assertConvergesWithoutResnapshot();
        assertThat(simulation.spools.stream()
                        .mapToLong(spool -> spool.maxPollReplyBytes)
                        .max()
                        .orElseThrow())
                .isBetween(2L << 20, 7L << 20);
    }

    @Test
    void continuesOnSpoolsWhenLevel6IsEnabled() {
        simulation.hasFeatureLevel6 = false;
        stream.getLeader().crashLeader();
        stream.electLeader();
        writeFor(Duration.ofSeconds(2));
        findPolledSpool().pauseSpool(Duration.ofSeconds(1));
        assertAnswersWithin(Duration.ofMillis(500));

        simulation.hasFeatureLevel6 = true;
        writeFor(Duration.ofSeconds(2));

        assertConvergesWithoutResnapshot();
        assertThat(stream.getLeader().usesSpools()).isTrue();
    }

    @Test
    void defersBumpsOfOtherRuleSetsUntilOwnRequest() {
        List<List<ChangeEvent>> batches = followSpools();

        for (int index = 0; index < 100; index++) {
            simulation.sendStamp(new Stamp.CheckpointRequest("another rule set", 1, index));
            loop.runFor(Duration.ofMillis(30));
        }
        assertThat(batches).hasSizeLessThan(30);
        var request = new Stamp.CheckpointRequest(Simulation.RULE_SET, 1, stream.requestCheckpoint());
        simulation.runUntil(() -> stream.checker.isAnswered(request.nonce()));

        assertThat(batches.stream().flatMap(List::stream))
                .hasSizeGreaterThan(100)
                .anyMatch(event -> event instanceof ChangeEvent.SentinelChange change
                        && SentinelDocument.parse(change.document()) instanceof SentinelDocument bump
                        && bump.requests().stream().anyMatch(each -> each.nonce() == request.nonce()));
    }

    /** The preceding document has just used up the fetch interval, so only the stamp can cause a reply within half of it. */
    @Test
    void deliversBumpWithOwnBarrierBeforeNextBatchIsDue() {
        List<List<ChangeEvent>> batches = followSpools();
        for (int nonce = 0; nonce < 10; nonce++) {
            var barrier = new Stamp.Barrier(stream.id.getOnlyShard(), nonce);
            source.putDocument(ORDERS, nonce, FIRST_OWNER, false);
            batches.clear();
            simulation.sendStamp(barrier);
            simulation.runUntil(
                    () -> SentinelDocument.parse(source.getLastCommit().sentinel) instanceof SentinelDocument bump
                            && bump.barriers().contains(barrier));
            var sentinel = source.getLastCommit().sentinel;

            assertThat(loop.runUntil(
                            () -> batches.stream()
                                    .flatMap(List::stream)
                                    .anyMatch(event -> event instanceof ChangeEvent.SentinelChange change
                                            && sentinel.equals(change.document())),
                            Simulation.SETTINGS.fetchInterval().dividedBy(2)))
                    .isTrue();
            loop.runFor(Duration.ofMillis(200));
        }
    }

    /** Opens a further cursor for the stream, and returns the list to which it adds its batches from a second later. */
    private List<List<ChangeEvent>> followSpools() {
        ResumePosition position = stream.getProgress().position();
        var process = new ModelProcess(simulation, simulation.getWorkerOfLeaders().id);
        ModelRules rules = stream.getLatestRules();
        var opening = new CursorRouter(
                        stream.id.getOnlyShard(), rules.id(), rules.collections(), stream.getLeader(), process)
                .openCursor(new ResumePoint(position.token(), position.sentinel()));
        simulation.runUntil(opening::isDone);
        List<List<ChangeEvent>> batches = new ArrayList<>();
        collectBatches(opening.join(), batches);
        loop.runFor(Duration.ofSeconds(1));
        batches.clear();
        return batches;
    }

    private void collectBatches(AsyncCursor cursor, List<List<ChangeEvent>> batches) {
        cursor.fetchBatch(1 << 20).thenAccept(batch -> {
            batches.add(batch.events());
            loop.scheduleTask(Duration.ZERO, () -> collectBatches(cursor, batches));
        });
    }

    private void addStreams(int count) {
        for (int index = 0; index < count; index++) {
            simulation.addStream(FIRST_OWNER);
        }
        simulation.awaitConvergence();
        loop.runFor(Duration.ofSeconds(5));
    }

    private void assertAnswersWithin(Duration timeout) {
        long nonce = stream.requestCheckpoint();
        assertThat(loop.runUntil(() -> stream.checker.isAnswered(nonce), timeout))
                .isTrue();
    }

    private int countCallsDuringWrites() {
        simulation.spools.forEach(spool -> spool.requestCounts.clear());
        writeFor(Duration.ofSeconds(2));
        return simulation.spools.stream()
                .mapToInt(spool -> countReads(spool) + spool.requestCounts.getOrDefault("ingest.awaitHeads", 0))
                .sum();
    }

    private ModelSpool findPolledSpool() {
        simulation.spools.forEach(spool -> spool.requestCounts.clear());
        loop.runFor(Duration.ofMillis(500));
        return simulation.spools.stream()
                .max(Comparator.comparingInt(SharedReadTest::countReads))
                .orElseThrow();
    }

    private static int countReads(ModelSpool spool) {
        return spool.requestCounts.getOrDefault("ingest.pollReads", 0)
                + spool.requestCounts.getOrDefault("ingest.readEvents", 0);
    }

    private void writeFor(Duration duration) {
        for (long index = 0; index < duration.dividedBy(WRITE_INTERVAL); index++) {
            source.putDocument(ORDERS, writeCount++ % DOCUMENT_COUNT, FIRST_OWNER, false);
            loop.runFor(WRITE_INTERVAL);
        }
    }
}
