package io.sentinelsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.replicator.protocol.ResourceLimits;
import io.sentinelsync.replicator.scan.WorkerLimits;
import io.sentinelsync.source.SourceError;
import java.time.Duration;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Scans whose plan has one range for all documents. A chunk has one or two, and the checker verifies every entry. */
@ParameterizedClass(name = "seed={0}")
@MethodSource("io.sentinelsync.simulation.ScenarioTestBase#listSeeds")
class RangeMoveTest extends ScenarioTestBase {
    private static final Duration CHUNK_DELAY = Duration.ofMillis(400);

    /** One channel needs at least this long for the documents. */
    private static final Duration SERIAL_DURATION = CHUNK_DELAY.multipliedBy(DOCUMENT_COUNT / 2);

    RangeMoveTest(long seed) {
        super(seed);
        source.rangeBoundaryProbability = 0;
        source.rangeDocumentCount = 5000;
    }

    @BeforeEach
    void restartWorkers() {
        simulation.limits = new ResourceLimits(50_000, 500_000);
        simulation.workerLimits = new WorkerLimits(16_000, 8, 0);
        for (ModelWorker worker : simulation.workers) {
            worker.crashWorker();
            worker.startWorker();
            worker.readChannels.clear();
        }
        stream.getLeader().crashLeader();
        stream.electLeader();
        simulation.awaitConvergence();
        simulation.chunkDelay = CHUNK_DELAY;
        source.scannedCollections.clear();
        source.sampleCount = 0;
    }

    @ParameterizedTest(name = "streamCount={0}, shardCount={1}")
    @CsvSource({"1, 1", "4, 1", "1, 4"})
    void dividesRangeAmongWorkersAndStillSharesReads(int streamCount, int shardCount) {
        long startNanos = loop.getNanos();
        for (int count = 0; count < streamCount; count++) {
            simulation.addShardedStream(ModelDocument.ALL_OWNERS, shardCount);
        }

        simulation.awaitConvergence();

        assertThat(Duration.ofNanos(loop.getNanos() - startNanos))
                .isLessThan(SERIAL_DURATION.multipliedBy(2).dividedBy(3));
        assertThat(simulation.workers).allMatch(worker -> worker.readChannels.size() > 1);
        assertThat(source.scannedCollections.size()).isBetween(DOCUMENT_COUNT, DOCUMENT_COUNT * 11 / 10);
    }

    @Test
    void repeatsMovesToStreamThatStartsLater() {
        source.sampleProbability = 0.1;
        simulation.addStream(ModelDocument.ALL_OWNERS);
        simulation.runUntil(() -> listReadChannels().size() > 1);

        simulation.addStream(ModelDocument.ALL_OWNERS);
        simulation.awaitConvergence();

        assertThat(simulation.workers)
                .anyMatch(worker -> worker.sharedChannels.stream().anyMatch(channel -> channel > 0));
    }

    @Test
    void movesNothingBelowFeatureLevel7() {
        simulation.hasFeatureLevel7 = false;

        simulation.addStream(ModelDocument.ALL_OWNERS);
        simulation.awaitConvergence();

        assertThat(listReadChannels()).containsExactly(0);
        assertThat(source.sampleCount).isZero();
    }

    @Test
    void completesScanWithoutSampledKeys() {
        source.sampleProbability = 0;

        simulation.addStream(ModelDocument.ALL_OWNERS);
        simulation.awaitConvergence();

        assertThat(listReadChannels()).containsExactly(0);
        assertThat(source.sampleCount).isEqualTo(1);
    }

    /** Every key differs from the index, so a key that no range covers any more stays wrong. */
    @ParameterizedTest
    @ValueSource(strings = {"leader", "worker", "both"})
    void coversEveryKeyDespiteCrashesAndWritesDuringMoves(String victim) {
        source.statisticsError = 100;
        stream.getLeader().crashLeader();
        for (int id = 0; id < DOCUMENT_COUNT; id++) {
            if (id % 3 == 0) {
                source.deleteDocument(ORDERS, id);
            } else {
                source.putDocument(ORDERS, id, SECOND_OWNER, false);
            }
        }
        source.invalidateTokens();
        stream.electLeader();

        for (int count = 0; count < 6; count++) {
            int channelCount = listReadChannels().size();
            loop.runUntil(() -> listReadChannels().size() > channelCount, Duration.ofSeconds(5));
            for (int step = loop.getRandom().nextInt(8); step > 0; step--) {
                source.putDocument(ORDERS, loop.getRandom().nextInt(DOCUMENT_COUNT), FIRST_OWNER, false);
                loop.runFor(Duration.ofMillis(100));
            }
            if (!victim.equals("worker")) {
                stream.getLeader().crashLeader();
                stream.electLeader();
            }
            if (!victim.equals("leader")) {
                ModelWorker worker = loop.drawElement(simulation.workers);
                worker.crashWorker();
                worker.startWorker();
            }
        }

        assertResnapshotsOnce(SourceError.RESUME_TOKEN_REJECTED);
        assertThat(listReadChannels()).hasSizeGreaterThan(1);
    }

    private Set<Integer> listReadChannels() {
        return simulation.workers.stream()
                .flatMap(worker -> worker.readChannels.stream())
                .collect(Collectors.toSet());
    }
}
