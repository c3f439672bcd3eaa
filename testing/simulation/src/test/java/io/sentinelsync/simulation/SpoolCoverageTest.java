package io.sentinelsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.source.CollectionFilter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Only one spool has learned of a stream, so the segments of the other reader omit that stream's collection. */
class SpoolCoverageTest {
    private static final int OWNER = 1;

    private final Simulation simulation = new Simulation(1, Defect.NONE);
    private ModelStream narrowStream;
    private ModelStream wideStream;

    @BeforeEach
    void recordCollectionOnSecondSpoolOnly() {
        simulation.startSpools();
        narrowStream = simulation.addStream(OWNER, CollectionFilter.of(List.of("orders"), List.of()));
        simulation.awaitConvergence();
        simulation.spools.get(0).ignoresMetadata = true;
        simulation.spools.get(2).ignoresMetadata = true;
        wideStream = simulation.addStream(OWNER);
        simulation.awaitConvergence();
    }

    /** The leader reports its position to the spools periodically. */
    private void waitForPositionReport() {
        simulation.loop.runFor(Duration.ofSeconds(5));
    }

    /** The peers copy the segments, and purge those copies at about the time at which the backlog ends. */
    private void assertReportsSingleCopy() {
        long neededCounter = wideStream.getProgress().highestCounter() + 1;
        simulation.runUntil(() -> Stream.of(0, 2)
                .flatMap(index -> simulation.spools.get(index).getStatus().heldCounters().stream())
                .allMatch(range -> range.first() > neededCounter));
        // The peers exchange their states once a second.
        simulation.loop.runFor(Duration.ofSeconds(2));
        ModelSpool spool = simulation.spools.get(1);
        assertThat(spool.getStatus().soleCounterCount())
                .as("soleCounterCount of %s", spool.getStatus())
                .isPositive();
    }

    private void crashLeaderAndWriteBacklog() {
        wideStream.getLeader().crashLeader();
        for (int count = 0; count < 600; count++) {
            simulation.source.putDocument("parts", count % 100, OWNER, false);
            simulation.loop.runFor(Duration.ofMillis(50));
        }
    }

    @Test
    void reportsSingleCopyOfCollectionThatOtherSpoolsOmit() {
        waitForPositionReport();
        crashLeaderAndWriteBacklog();

        assertReportsSingleCopy();
    }

    @Test
    void reportsSingleCopyIfLeaderCrashesBeforeReportingItsFirstPosition() {
        crashLeaderAndWriteBacklog();

        assertReportsSingleCopy();
    }

    @Test
    void resumesAfterRetentionIfLeaderCrashesBeforeReportingItsFirstPosition() {
        crashLeaderAndWriteBacklog();
        simulation.loop.runFor(ModelSource.RETENTION.multipliedBy(2));
        for (ModelSpool spool : simulation.spools) {
            spool.ignoresMetadata = false;
            spool.sendMetadata();
        }

        wideStream.electLeader();
        simulation.awaitConvergence();

        assertThat(wideStream.getProgress().resnapshotCount()).isZero();
    }

    @Test
    void handsOverCollectionThatOtherSpoolsOmitted() {
        waitForPositionReport();
        crashLeaderAndWriteBacklog();
        // The other spools keep their incomplete segments for this stream.
        narrowStream.getLeader().crashLeader();
        ModelSpool wideSpool = simulation.spools.get(1);
        wideSpool.refusesCopies = true;
        simulation.loop.runFor(ModelSource.RETENTION.multipliedBy(2));
        for (ModelSpool spool : simulation.spools) {
            spool.ignoresMetadata = false;
            spool.sendMetadata();
        }

        wideSpool.refusesCopies = false;
        CompletableFuture<?> handover = wideSpool.handOverEvents();
        simulation.runUntil(handover::isDone);
        wideSpool.crashSpool();
        wideSpool.hasFailed = true;
        narrowStream.electLeader();
        wideStream.electLeader();
        simulation.awaitConvergence();

        assertThat(wideStream.getProgress().resnapshotCount()).isZero();
    }
}
