package io.sentinelsync.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.simulation.log.CommitHistory.Violation;
import io.sentinelsync.simulation.log.StreamCluster.Fault;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a stream's log with its feeds and storage replicas while the network and the disks fail. No committed entry may be
 * lost, subscribers and replicas must see exactly the committed entries, and all must catch up once the faults end.
 */
class StreamLogFaultTest {
    private static final Logger LOG = LoggerFactory.getLogger(StreamLogFaultTest.class);
    private static final int MAX_DEFECT_ATTEMPTS = 20;
    private static final int MAX_DEFECT_CLUSTER_COUNT = 8;

    @TempDir
    Path directory;

    static LongStream listSeeds() {
        long firstSeed = Long.getLong("raft.seed", 1);
        return LongStream.range(firstSeed, firstSeed + Integer.getInteger("raft.seeds", 1));
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void deliversExactlyTheCommittedEntries(long seed) throws IOException {
        List<Fault> faults = new ArrayList<>(List.of(Fault.values()));
        Collections.shuffle(faults, new Random(seed));
        try (var cluster = new StreamCluster(directory, seed, PlantedDefect.NONE)) {
            cluster.awaitRecovery();
            for (Fault fault : faults) {
                LOG.info("seed={}: injecting {} at {}", seed, fault, cluster.history.getLastCommit());
                cluster.injectFault(fault);
                assertThat(cluster.history.getViolations())
                        .as("seed=%d, during %s", seed, fault)
                        .isEmpty();
            }
            cluster.awaitRecovery();
            cluster.checkReplicas();

            assertThat(cluster.history.getViolations()).as("seed=%d", seed).isEmpty();
            LOG.info("seed={} passed with commitCount={}", seed, cluster.history.countCommits());
        }
    }

    /** A fault has a random duration, which may be too short for an election, so it is repeated until the defect shows. */
    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "COMMITS_BEFORE_SYNC, POWER_LOSS, LOST_ENTRY",
        "READS_HEAD_WITHOUT_QUORUM, ISOLATED_LEADER, STALE_HEAD",
        "PUBLISHES_INCOMPLETE_ENTRY, LOSS, WRONG_PUSH",
        "SKIPS_ENTRY_FROM_DISK, POWER_LOSS, WRONG_REPLICA"
    })
    void detectsPlantedDefect(PlantedDefect defect, Fault fault, Violation expected) throws IOException {
        Map<Violation, String> violations = Map.of();
        for (int index = 0; index < MAX_DEFECT_CLUSTER_COUNT; index++) {
            violations = injectUntilViolation(directory.resolve("cluster-" + index), defect, fault, expected);
            // The defect can cause another violation first, after which a cluster compares no replica.
            if (violations.isEmpty() || violations.containsKey(expected)) {
                break;
            }
        }

        assertThat(violations).containsKey(expected);
    }

    private static Map<Violation, String> injectUntilViolation(
            Path directory, PlantedDefect defect, Fault fault, Violation expected) throws IOException {
        try (var cluster = new StreamCluster(directory, 1, defect)) {
            Map<Violation, String> violations = cluster.history.getViolations();
            for (int attempt = 0; attempt < MAX_DEFECT_ATTEMPTS && !violations.containsKey(expected); attempt++) {
                cluster.awaitRecovery();
                cluster.injectFault(fault);
                cluster.awaitRecovery();
                cluster.checkReplicas();
            }
            return Map.copyOf(violations);
        }
    }
}
