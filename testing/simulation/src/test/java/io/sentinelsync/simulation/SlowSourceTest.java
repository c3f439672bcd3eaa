package io.sentinelsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.sentinel.SentinelDocument;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/** A slow source gets no further cursors, while readers that are stuck or cannot reach it are still replaced. */
@ParameterizedClass(name = "seed={0}")
@MethodSource("listSeeds")
class SlowSourceTest extends ScenarioTestBase {
    private static final Duration WRITE_INTERVAL = Duration.ofMillis(100);

    private final List<ModelSpool> spools = simulation.spools;
    private final Set<ModelSpool> readers = new HashSet<>();
    private int writeCount;

    SlowSourceTest(long seed) {
        super(seed);
        simulation.startSpools();
    }

    @BeforeEach
    void awaitSteadyState() {
        for (int count = 0; count < 3; count++) {
            simulation.addStream(FIRST_OWNER);
        }
        loop.runFor(Duration.ofSeconds(15));
        assertThat(simulation.streams).allMatch(other -> other.getLeader().usesSpools());
        simulation.streams.forEach(other -> other.directCursorCount = 0);
    }

    @Test
    void opensNoFurtherCursorWhileSourceDeliversSlowly() {
        writeWithSlowDelivery();

        assertThat(readers).containsExactlyInAnyOrder(spools.get(0), spools.get(1));
        assertThat(simulation.streams).allMatch(other -> other.directCursorCount == 0);
        assertAppliedEveryWriteOnce();
    }

    @Test
    void waitsForSlowReaderThatIsBehindStreams() {
        spools.forEach(spool -> spool.refusesCopies = true);
        spools.get(2).crashSpool();
        spools.get(1).pauseSpool(Duration.ofSeconds(2));
        writeFor(Duration.ofMillis(1900));
        spools.get(0).crashSpool();

        writeWithSlowDelivery();

        assertThat(simulation.streams).allMatch(other -> other.directCursorCount == 0);
        assertAppliedEveryWriteOnce();
    }

    @Test
    void readersPassSlowEventAlthoughEachCursorRepeatsSentinelEvent() {
        writeSlowEvent(Duration.ofSeconds(5));
        long counter = ((SentinelDocument) SentinelDocument.parse(source.getLastCommit().sentinel)).counter();
        writeFor(Duration.ofSeconds(30));

        assertThat(spools).allMatch(spool -> spool.getStatus().lastCounter() > counter);
        assertAppliedEveryWriteOnce();
    }

    /** The silence has raised the streams' timeouts to 24 s. */
    @Test
    void reopensFailedOwnCursorWithoutAwaitingRaisedTimeoutOnSpools() {
        spools.forEach(spool -> spool.setLag(Duration.ofHours(1)));
        source.holdsCursors = true;
        writeFor(Duration.ofSeconds(35));
        source.holdsCursors = false;
        source.closeCursors();
        long nonce = stream.requestCheckpoint();
        writeFor(Duration.ofSeconds(12));

        assertThat(stream.checker.isAnswered(nonce)).isTrue();
    }

    @Test
    void replacesReadersThatDeliverNothing() {
        source.holdsCursors = true;
        writeFor(Duration.ofSeconds(13));

        assertThat(readers).contains(spools.get(2));
        assertThat(simulation.streams).allMatch(other -> other.directCursorCount > 0);
        source.holdsCursors = false;
        assertAppliedEveryWriteOnce();
    }

    @Test
    void readsSourceWhileNoReaderCanReachIt() {
        spools.forEach(spool -> spool.isCutOffFromSource = true);
        source.closeCursors();
        writeFor(Duration.ofSeconds(3));

        assertThat(simulation.streams).allMatch(other -> other.directCursorCount > 0);
        assertAppliedEveryWriteOnce();
    }

    @Test
    void detectsRestoreAlthoughLiveReadersAreBehindStreams() {
        ModelSource.Commit backup = source.getLastCommit();
        writeFor(Duration.ofSeconds(50));
        source.restoreBackup(backup);
        writeFor(Duration.ofSeconds(6));

        assertThat(simulation.streams).allMatch(other -> other.getProgress().resnapshotCount() == 1);
        simulation.awaitConvergence();
    }

    /** The source delivers events in bursts, with pauses that are longer than a stream waits for its barrier. */
    private void writeWithSlowDelivery() {
        for (int count = 0; count < 15; count++) {
            source.holdsCursors = true;
            writeFor(Duration.ofMillis(2500));
            source.holdsCursors = false;
            // A round trip of the model network takes up to 800 ms, and a reader must not miss a whole burst.
            writeFor(Duration.ofSeconds(1));
        }
    }

    private void writeSlowEvent(Duration deliveryTime) {
        source.putDocument(ORDERS, writeCount++ % DOCUMENT_COUNT, FIRST_OWNER, false);
        source.getLastCommit().deliveryTime = deliveryTime;
    }

    private void writeFor(Duration duration) {
        for (long count = duration.dividedBy(WRITE_INTERVAL); count > 0; count--) {
            source.putDocument(ORDERS, writeCount++ % DOCUMENT_COUNT, FIRST_OWNER, false);
            simulation.streams.forEach(ModelStream::requestCheckpoint);
            loop.runFor(WRITE_INTERVAL);
            spools.stream()
                    .filter(spool ->
                            spool.getCursor() != null && spool.getCursor().isOpen())
                    .forEach(readers::add);
        }
    }

    private void assertAppliedEveryWriteOnce() {
        assertConvergesWithoutResnapshot();
        assertThat(listNewOperations()).hasSize(writeCount);
    }
}
