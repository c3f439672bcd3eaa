package io.sentinelsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.source.CollectionFilter;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Only one spool has learned of a stream, so the segments of the other reader omit that stream's collection. */
class SpoolCoverageTest {
    private static final int OWNER = 1;

    private final Simulation simulation = new Simulation(1, Defect.NONE);

    @BeforeEach
    void recordCollectionOnSecondSpoolOnly() {
        simulation.startSpools();
        simulation.addStream(OWNER, CollectionFilter.of(List.of("orders"), List.of()));
        simulation.awaitConvergence();
        simulation.spools.get(0).ignoresMetadata = true;
        simulation.spools.get(2).ignoresMetadata = true;
        ModelStream wideStream = simulation.addStream(OWNER);
        simulation.awaitConvergence();
        wideStream.getLeader().crashLeader();
        for (int count = 0; count < 600; count++) {
            simulation.source.putDocument("parts", count % 100, OWNER, false);
            simulation.loop.runFor(Duration.ofMillis(50));
        }
    }

    @Test
    @ExpectedToFail(
            value = "Held counters ignore collections; see journal/bug-spool-copies-ignore-collections.md",
            withExceptions = AssertionError.class)
    void reportsSingleCopyOfCollectionThatOtherSpoolsOmit() {
        assertThat(simulation.spools.get(1).getStatus().soleCounterCount()).isPositive();
    }
}
