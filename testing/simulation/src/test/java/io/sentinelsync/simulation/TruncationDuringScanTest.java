package io.sentinelsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import io.sentinelsync.stream.StreamState;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A {@code $out} without events overlaps a scan of its collection. No probe succeeds, as none is in time on a large collection. */
@ParameterizedClass(name = "seed={0}")
@MethodSource("listSeeds")
class TruncationDuringScanTest extends ScenarioTestBase {
    TruncationDuringScanTest(long seed) {
        super(seed);
    }

    @BeforeEach
    void failProbes() {
        source.beforeProbe = () -> {
            throw new SourceException(SourceError.SOURCE_TIMEOUT, "The probe has timed out.");
        };
    }

    @ParameterizedTest
    @CsvSource({"1, 100, false", "30, 100, false", "30, 50, false", "30, 100, true", "30, 50, true"})
    void answersAfterOutDuringResnapshot(int scannedCount, int firstResultId, boolean changesLeader) {
        // The first insert into an empty collection becomes the reference key, and the scan reaches this one last.
        IntStream.range(0, DOCUMENT_COUNT).forEach(id -> source.deleteDocument(ORDERS, id));
        putOrders(DOCUMENT_COUNT - 1, 1);
        putOrders(0, DOCUMENT_COUNT - 1);
        assertAnswerEqualsSource();
        startResnapshot();
        simulation.runUntil(() -> source.scannedCollections.size() >= scannedCount);

        replaceOrders(firstResultId, 50);
        if (changesLeader) {
            changeLeader();
        }

        assertAnswerEqualsSource();
    }

    /** The result of {@code $out} has keys that the scan has yet to reach, so their inserts reveal nothing. */
    @ParameterizedTest
    @CsvSource({"true, false", "false, false", "false, true"})
    void publishesNoRowThatOutRemovedDuringSnapshot(boolean isFirstSnapshot, boolean isScoped) {
        simulation.chunkDelay = Duration.ofMillis(100);
        source.scannedCollections.clear();
        if (isFirstSnapshot) {
            stream = simulation.addStream(FIRST_OWNER);
        } else if (isScoped) {
            source.putWithoutPostImage(ORDERS, 0, FIRST_OWNER);
        } else {
            startResnapshot();
        }
        simulation.runUntil(() -> !source.scannedCollections.isEmpty());

        replaceOrders(DOCUMENT_COUNT - 1, 10);

        // The scan can start before the entry that begins the snapshot has committed.
        simulation.runUntil(() -> stream.getProgress().state() != StreamState.STREAMING);
        simulation.runUntil(() -> stream.getProgress().state() == StreamState.STREAMING);
        assertThat(stream.checker.hasConverged())
                .as("the snapshot's checkpoint equals the source")
                .isTrue();
    }

    @Test
    void answersAfterRandomWritesAndOutDuringResnapshot() {
        for (int round = 0; round < 20; round++) {
            simulation.chunkDelay = loop.drawDuration(50);
            startResnapshot();
            for (int step = loop.getRandom().nextInt(8); step >= 0; step--) {
                loop.runFor(loop.drawDuration(100));
                int firstId = loop.getRandom().nextInt(100);
                int count = 1 + loop.getRandom().nextInt(100);
                List<Runnable> actions = List.of(
                        () -> replaceOrders(firstId, count),
                        () -> putOrders(firstId, 3),
                        () -> IntStream.range(firstId, firstId + count)
                                .forEach(id -> source.deleteDocument(ORDERS, id)),
                        this::changeLeader);
                loop.drawElement(actions).run();
            }
            assertAnswerEqualsSource();
        }
    }

    @Test
    void restartsNoScanForStaleKeysOrReportedDeletes() {
        stream.getLeader().protocol.setScansPaused(true);
        startResnapshot();
        simulation.truncateCollection(ORDERS);
        loop.runFor(Duration.ofSeconds(2));
        simulation.chunkDelay = Duration.ofMillis(100);
        stream.events.clear();
        stream.getLeader().protocol.setScansPaused(false);

        for (int id = 0; id < DOCUMENT_COUNT; id++) {
            putOrders(id, 2);
            source.deleteDocument(ORDERS, id);
            loop.runFor(loop.drawDuration(30));
        }

        assertAnswerEqualsSource();
        assertThat(stream.events).noneMatch(event -> event.code().equals("COLLECTION_REPLACED"));
    }

    private void startResnapshot() {
        long resnapshotCount = stream.getProgress().resnapshotCount();
        source.scannedCollections.clear();
        ModelLeader leader = stream.getLeader();
        leader.runOnLeader(nowNanos -> leader.protocol.requestResnapshot(() -> {}, nowNanos));
        simulation.runUntil(() -> stream.getProgress().resnapshotCount() > resnapshotCount);
    }

    private void changeLeader() {
        loop.runFor(loop.drawDuration(200));
        stream.getLeader().crashLeader();
        stream.electLeader();
    }

    private void replaceOrders(int firstId, int count) {
        simulation.truncateCollection(ORDERS);
        putOrders(firstId, count);
    }

    private void putOrders(int firstId, int count) {
        IntStream.range(firstId, firstId + count).forEach(id -> source.putDocument(ORDERS, id, FIRST_OWNER, false));
    }
}
