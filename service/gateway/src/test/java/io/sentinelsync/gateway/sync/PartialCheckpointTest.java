package io.sentinelsync.gateway.sync;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.gateway.protocol.SyncLine;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Jobs have priority 1, and notices priority 3. {@link SimulatedClient} checks the rows and the rules of each partial checkpoint. */
class PartialCheckpointTest {
    private static final int NOTICE_COUNT = 300;

    private final Simulation simulation = new Simulation(1);
    private final SimulatedClient syncClient = new SimulatedClient(simulation, "ana");
    private int writeCount;

    @BeforeEach
    void enablePartialCheckpoints() {
        simulation.enablePartialCheckpoints();
        simulation.source.writeDocument("jobs", "first", "ana", "inspect");
        simulation.publishCheckpoint();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void deliversUrgentRowDuringFirstDownload(int shardCount) {
        simulation.cluster.replaceStream(shardCount);
        startSlowDownload();
        assertThat(syncClient.client.getPartialRows()).containsOnlyKeys("jobs/first");

        simulation.source.writeDocument("jobs", "urgent", "ana", "repair");
        simulation.publishCheckpoint();

        assertThat(syncClient.client.getPartialRows()).containsOnlyKeys("jobs/first", "jobs/urgent");
        assertThat(syncClient.client.getCheckpointId()).isZero();
        simulation.advanceTime(60_000);
        assertThat(syncClient.client.getRows()).hasSize(NOTICE_COUNT + 2);
        assertThat(syncClient.client.getOperationCount())
                .as("no row is sent twice")
                .isEqualTo(NOTICE_COUNT + 2);
    }

    @Test
    void doesNotInterruptForRowsOfTheSamePriority() {
        startSlowDownload();

        writeNotices(1);
        simulation.publishCheckpoint();

        assertThat(syncClient.interruptionCount).isZero();
    }

    @Test
    void sendsSmallCheckpointWhole() {
        connectClient();
        int partialCheckpointCount = syncClient.partialCheckpointCount;

        simulation.source.writeDocument("jobs", "urgent", "ana", "repair");
        writeNotices(1);
        simulation.publishCheckpoint();

        assertThat(syncClient.client.getRows()).hasSize(3);
        assertThat(syncClient.partialCheckpointCount).isEqualTo(partialCheckpointCount);
    }

    /** The gateway's memory has no operation of a bucket that the checkpoint grants. */
    @Test
    void sendsSmallCheckpointWholeIfItNeedsStorageRead() {
        simulation.source.writeDocument("shifts", "night", "crew", "text");
        connectClient();
        int partialCheckpointCount = syncClient.partialCheckpointCount;

        simulation.source.writeDocument("jobs", "urgent", "ana", "repair");
        simulation.source.writeDocument("memberships", "granted", "ana", "crew");
        simulation.publishCheckpoint();

        assertThat(syncClient.client.getRows()).containsKeys("jobs/urgent", "shifts/night");
        assertThat(syncClient.partialCheckpointCount).isEqualTo(partialCheckpointCount);
    }

    @Test
    void sendsUrgentRowOfLiveCheckpointBeforeLargeRowFromStorage() {
        simulation.source.writeDocument("shifts", "night", "crew", "x".repeat(PartialCheckpoints.MAX_LINE_BYTES));
        connectClient();
        int partialCheckpointCount = syncClient.partialCheckpointCount;

        simulation.source.writeDocument("jobs", "urgent", "ana", "repair");
        simulation.source.writeDocument("memberships", "granted", "ana", "crew");
        simulation.publishCheckpoint();

        assertThat(syncClient.partialCheckpointCount).isEqualTo(partialCheckpointCount + 1);
    }

    @Test
    void completesWholeCheckpointUnderSteadyUrgentWrites() {
        writeNotices(2 * NOTICE_COUNT);
        startSlowDownload();

        int stepCount = writeUntilWholeCheckpoint(0);

        assertThat(stepCount).as("steps of 200 ms").isGreaterThan(300);
        assertThat(Integer.parseInt(
                        syncClient.client.getPartialRows().get("jobs/urgent").replace("step ", "")))
                .as("interruptions that reduce the backlog continue until the end")
                .isGreaterThan(stepCount - 25);
    }

    @Test
    void interruptsFastDownloadAtMostFourTimesEachSecond() {
        writeNotices(10 * NOTICE_COUNT);
        simulation.publishCheckpoint();
        syncClient.connectTo(simulation.actors.get(0));

        for (int step = 0; step < 500; step++) {
            simulation.source.writeDocument("jobs", "urgent", "ana", "step " + step);
            simulation.cluster.publishCheckpoint();
            simulation.advanceTime(20);
        }

        assertThat(syncClient.interruptionCount).as("interruptions in 10 s").isBetween(5, 40);
    }

    @Test
    void completesWholeCheckpointIfWritesOutpaceTheLink() {
        startSlowDownload();

        writeUntilWholeCheckpoint(1);

        assertThat(syncClient.interruptionCount).isGreaterThan(1);
    }

    /** A reconnect, as at the renewal of a token, resets whatever a session has counted. */
    @ParameterizedTest
    @CsvSource({"jobs,1", "notices,25"})
    void completesWholeCheckpointAcrossReconnectsIfWritesOutpaceTheLink(String collection, int urgentStepInterval) {
        startSlowDownload();

        for (int step = 1; step <= 1_000 && syncClient.client.getCheckpointId() == 0; step++) {
            for (int index = 0; index < 4; index++) {
                simulation.source.writeDocument(collection, "hot" + index, "ana", "step " + step);
            }
            if (step % urgentStepInterval == 0) {
                simulation.source.writeDocument("jobs", "urgent", "ana", "step " + step);
            }
            simulation.cluster.publishCheckpoint();
            simulation.advanceTime(syncClient.lineDelayMillis);
            if (step % 450 == 0) {
                syncClient.connectTo(simulation.actors.get(0));
            }
        }

        assertThat(syncClient.client.getCheckpointId()).as("whole checkpoint").isPositive();
    }

    @Test
    void sendsNoPartialCheckpointDuringChangeOfStreamWhereverTheConnectionEnds() {
        writeNotices(7);
        simulation.publishCheckpoint();
        connectClient();
        int partialCheckpointCount = syncClient.partialCheckpointCount;

        for (int lineCount = 1; lineCount < 14; lineCount++) {
            syncClient.disconnect();
            simulation.cluster.replaceStream(1);
            syncClient.remainingLineCount = lineCount;
            connectClient();
            syncClient.remainingLineCount = Integer.MAX_VALUE;
            connectClient();
            assertThat(syncClient.client.getStreamId())
                    .isEqualTo(simulation.cluster.getRouting().activeStream());
        }
        assertThat(syncClient.partialCheckpointCount).isEqualTo(partialCheckpointCount);

        syncClient.disconnect();
        startSlowDownload();
        assertThat(syncClient.partialCheckpointCount).as("after the change").isGreaterThan(partialCheckpointCount);
    }

    @Test
    void startsWithWholeCheckpointIfTheRulesOfTheClientAreUnknown() {
        simulation.cluster.setPartialCheckpoints(false);
        connectClient();
        syncClient.disconnect();
        simulation.cluster.setPartialCheckpoints(true);

        startSlowDownload();
        simulation.advanceTime(60_000);

        assertThat(syncClient.client.getRows()).hasSize(NOTICE_COUNT + 1);
        assertThat(syncClient.partialCheckpointCount).isZero();
        assertThat(syncClient.client.getStoredBucketNames())
                .filteredOn(OriginMarkers::isMarker)
                .containsExactly("%1$s#~rules-%1$s".formatted(simulation.firstStream.getId()));
    }

    @Test
    void removesMarkerAndSendsWholeCheckpointsOnceTurnedOff() {
        connectClient();
        simulation.cluster.setPartialCheckpoints(false);
        syncClient.disconnect();
        syncClient.receivedWrites.clear();

        startSlowDownload();
        simulation.advanceTime(60_000);

        assertThat(syncClient.receivedWrites.stream().flatMap(List::stream))
                .noneMatch(SyncLine.PartialComplete.class::isInstance);
        assertThat(syncClient.client.getStoredBucketNames()).noneMatch(OriginMarkers::isMarker);
    }

    @Test
    void sendsPartialCheckpointAfterClientHasAppliedChangeOfRules() {
        changeRulesAndStartLargeCheckpoint(false);

        assertThat(syncClient.client.getPartialRows()).containsKey("jobs/urgent");
    }

    @Test
    @ExpectedToFail(
            value =
                    "A gateway cannot see that an SDK has skipped a checkpoint; see journal/gateway/partial-checkpoints.md",
            withExceptions = AssertionError.class)
    void mixesNoRulesIfClientSkipsChangeOfRulesBecauseOfUnconfirmedEdit() {
        changeRulesAndStartLargeCheckpoint(true);
    }

    @Test
    void completesWholeCheckpointIfDownloadOutlastsCompactionDelay() {
        startSlowDownload();

        // The link carries three rows in each step, and storage compacts every 10 s.
        for (int step = 1; step <= 600 && syncClient.client.getCheckpointId() == 0; step++) {
            for (int index = 0; index < 6; index++) {
                simulation.source.writeDocument(
                        "notices", "id" + (6 * step + index) % NOTICE_COUNT, "", "step " + step);
            }
            simulation.cluster.publishCheckpoint();
            if (step % 50 == 0) {
                simulation.firstStream.compactStorage();
            }
            simulation.advanceTime(syncClient.lineDelayMillis);
        }

        assertThat(syncClient.client.getCheckpointId()).as("whole checkpoint").isPositive();
    }

    /** At a partial checkpoint an SDK applies inserts but no removals, so a raw table's UNIQUE constraint can fail there. */
    @Test
    void sendsWholeCheckpointToClientThatHasFailedAtPartialOne() {
        connectClient();
        syncClient.failsAtPartialCheckpoint = true;
        simulation.source.writeDocument("jobs", "first", "ana", null);
        simulation.source.writeDocument("jobs", "second", "ana", "inspect");
        IntStream.range(0, NOTICE_COUNT)
                .forEach(index -> simulation.source.writeDocument("notices", "id" + index, "ana", "text".repeat(50)));
        simulation.publishCheckpoint();
        assertThat(syncClient.isConnected()).isFalse();

        connectClient();
        simulation.advanceTime(60_000);

        assertThat(syncClient.client.getRows()).containsKey("jobs/second").doesNotContainKey("jobs/first");
        syncClient.failsAtPartialCheckpoint = false;
        int partialCheckpointCount = syncClient.partialCheckpointCount;
        syncClient.disconnect();
        startSlowDownload();
        assertThat(syncClient.partialCheckpointCount)
                .as("after the whole checkpoint")
                .isGreaterThan(partialCheckpointCount);
    }

    @Test
    void keepsPartialCheckpointsForClientThatReconnectsAfterOne() {
        startSlowDownload();
        int partialCheckpointCount = syncClient.partialCheckpointCount;

        connectClient();

        assertThat(syncClient.client.getCheckpointId()).isZero();
        assertThat(syncClient.partialCheckpointCount).isGreaterThan(partialCheckpointCount);
    }

    /** The answer to the edit arrives after the next announcement, at which an SDK discards the checkpoint that it has not applied. */
    private void changeRulesAndStartLargeCheckpoint(boolean hasUnconfirmedEdit) {
        connectClient();
        syncClient.hasUnconfirmedEdit = hasUnconfirmedEdit;
        simulation.firstStream.changeRules();
        simulation.firstStream.finishResnapshot();
        simulation.publishCheckpoint();
        simulation.advanceTime(5_000);

        simulation.source.writeDocument("jobs", "urgent", "ana", "repair");
        IntStream.range(0, NOTICE_COUNT)
                .forEach(index -> simulation.source.writeDocument("notices", "id" + index, "ana", "text".repeat(50)));
        syncClient.remainingLineCount = 1;
        simulation.publishCheckpoint();
        syncClient.hasUnconfirmedEdit = false;
        syncClient.remainingLineCount = Integer.MAX_VALUE;
        syncClient.setPaused(false);
        simulation.advanceTime(5_000);
    }

    private void connectClient() {
        syncClient.connectTo(simulation.actors.get(0));
        simulation.deliverMessages();
        simulation.publishCheckpoint();
    }

    /** The model's pages have three rows, so the download takes 20 s. */
    private void startSlowDownload() {
        writeNotices(NOTICE_COUNT);
        simulation.publishCheckpoint();
        syncClient.lineDelayMillis = 200;
        syncClient.connectTo(simulation.actors.get(0));
        simulation.deliverMessages();
    }

    /** Publishes an urgent row and {@code noticeCount} notices in the time that the link needs for one line. Returns how often. */
    private int writeUntilWholeCheckpoint(int noticeCount) {
        int step = 0;
        for (; step < 2_000 && syncClient.client.getCheckpointId() == 0; step++) {
            simulation.source.writeDocument("jobs", "urgent", "ana", "step " + step);
            writeNotices(noticeCount);
            simulation.cluster.publishCheckpoint();
            simulation.advanceTime(syncClient.lineDelayMillis);
        }
        assertThat(syncClient.client.getCheckpointId()).as("whole checkpoint").isPositive();
        return step;
    }

    private void writeNotices(int count) {
        IntStream.range(0, count)
                .forEach(index -> simulation.source.writeDocument("notices", "id" + writeCount++, "", "text"));
    }
}
