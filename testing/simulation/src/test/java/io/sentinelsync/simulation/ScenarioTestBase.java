package io.sentinelsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.core.ErrorCode;
import io.sentinelsync.replicator.ReplicatorError;
import io.sentinelsync.replicator.log.LogEntry;
import io.sentinelsync.replicator.log.Reason;
import io.sentinelsync.stream.RowKey;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** Starts each scenario with one stream that is current on a collection of {@link #DOCUMENT_COUNT} documents. */
abstract class ScenarioTestBase {
    static final String ORDERS = "orders";
    static final int DOCUMENT_COUNT = 100;
    static final int FIRST_OWNER = 1;
    static final int SECOND_OWNER = 2;

    final Simulation simulation;
    final EventLoop loop;
    final ModelSource source;
    ModelStream stream;

    private int firstSnapshotEntryCount;

    ScenarioTestBase() {
        this(1);
    }

    ScenarioTestBase(long seed) {
        simulation = new Simulation(seed, Defect.NONE);
        loop = simulation.loop;
        source = simulation.source;
    }

    /** The arguments of a class that runs each scenario with many seeds. */
    static LongStream listSeeds() {
        long firstSeed = Long.getLong("simulation.firstSeed", 1);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("simulation.scenarioSeedCount", 10));
    }

    @BeforeEach
    void completeFirstSnapshot() {
        for (int id = 0; id < DOCUMENT_COUNT; id++) {
            source.putDocument(ORDERS, id, FIRST_OWNER, false);
        }
        stream = simulation.addStream(FIRST_OWNER | SECOND_OWNER);
        simulation.awaitConvergence();
        loop.runFor(Duration.ofSeconds(1));
        stream.events.clear();
        firstSnapshotEntryCount = stream.entries.size();
    }

    @AfterEach
    void cancelCoroutines() {
        loop.coroutines.cancelCoroutines();
    }

    List<LogEntry> listNewEntries() {
        return stream.entries.subList(firstSnapshotEntryCount, stream.entries.size());
    }

    /** Returns the operations since the first snapshot, each as its kind, bucket and row ID. */
    List<String> listNewOperations() {
        return listNewEntries().stream()
                .flatMap(entry -> entry.operations().stream())
                .map(operation -> "%s %s %s"
                        .formatted(
                                operation.kind(),
                                operation.bucket(),
                                RowKey.decode(operation.rowKey()).id()))
                .toList();
    }

    /** Converges, waits for any further reaction, and checks that one re-snapshot was reported with {@code causes}. */
    void assertResnapshotsOnce(ErrorCode... causes) {
        convergeAndIdle();
        assertThat(stream.getProgress().resnapshotCount()).isEqualTo(1);
        assertThat(stream.events.stream().map(Reason::code))
                .containsExactlyElementsOf(
                        Stream.concat(Stream.of(causes), Stream.of(ReplicatorError.SNAPSHOT_COMPLETED))
                                .map(ErrorCode::name)
                                .toList());
    }

    void assertConvergesWithoutResnapshot() {
        convergeAndIdle();
        assertThat(stream.getProgress().resnapshotCount()).isZero();
    }

    /** Requests a checkpoint, and checks that clients have the source's documents as soon as it is answered. */
    void assertAnswerEqualsSource() {
        long nonce = stream.requestCheckpoint();
        simulation.runUntil(() -> stream.checker.isAnswered(nonce));
        assertThat(stream.checker.hasConverged())
                .as("the answered checkpoint equals the source")
                .isTrue();
    }

    private void convergeAndIdle() {
        simulation.awaitConvergence();
        loop.runFor(Duration.ofSeconds(20));
    }
}
