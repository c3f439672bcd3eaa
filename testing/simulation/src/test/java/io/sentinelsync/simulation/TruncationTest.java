package io.sentinelsync.simulation;

import static io.sentinelsync.replicator.ReplicatorError.COLLECTION_REPLACED;
import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.replicator.ReplicatorError;
import io.sentinelsync.replicator.log.Reason;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A source that truncates a collection with no event and keeps its identity. The collection takes several probes. */
class TruncationTest extends ScenarioTestBase {
    @ParameterizedTest
    @ValueSource(ints = {0, DOCUMENT_COUNT / 2, DOCUMENT_COUNT - 1})
    void removesSingleDocumentThatOutOmitted(int omittedId) {
        source.putDocument("parts", 0, FIRST_OWNER, false);
        assertConvergesWithoutResnapshot();
        source.scannedCollections.clear();

        rewriteOrdersWithout(omittedId);

        simulation.awaitConvergenceWithoutRequest();

        assertResnapshotsOnce(COLLECTION_REPLACED);
        assertThat(source.scannedCollections.elementSet()).containsExactly(ORDERS);
    }

    /** The checker does not exempt the collection, so no checkpoint may show the omitted document. */
    @Test
    void removesDocumentThatOutOmittedBeforeNextCheckpoint() {
        source.truncateCollection(ORDERS);
        IntStream.range(1, DOCUMENT_COUNT).forEach(id -> source.putDocument(ORDERS, id, FIRST_OWNER, false));

        assertResnapshotsOnce(COLLECTION_REPLACED);
    }

    /** No probe succeeds, as none reaches the omitted document in time if the collection is large. */
    @Test
    void removesDocumentThatOutOmittedBeforeNextCheckpointWithoutProbe() {
        source.beforeProbe = () -> {
            throw new SourceException(SourceError.SOURCE_TIMEOUT, "The probe has timed out.");
        };
        source.truncateCollection(ORDERS);
        IntStream.range(1, DOCUMENT_COUNT).forEach(id -> source.putDocument(ORDERS, id, FIRST_OWNER, false));

        simulation.awaitConvergence();
        loop.runFor(Duration.ofSeconds(20));

        assertThat(stream.getProgress().resnapshotCount()).isOne();
        assertThat(stream.events)
                .map(Reason::code)
                .containsExactly(
                        COLLECTION_REPLACED.name(),
                        ReplicatorError.SNAPSHOT_COMPLETED.name(),
                        ReplicatorError.KEY_PROBE_FAILING.name());
    }

    @Test
    void continuesSearchAfterEachChangeOfLeader() {
        rewriteOrdersWithout(DOCUMENT_COUNT - 1);

        // No leader lasts for more than two probes.
        for (int count = 0; count < 60 && stream.getProgress().resnapshotCount() == 0; count++) {
            stream.getLeader().crashLeader();
            stream.electLeader();
            loop.runFor(Duration.ofMillis(1500));
        }

        assertThat(stream.getProgress().resnapshotCount()).isEqualTo(1);
        simulation.awaitConvergence();
    }

    @Test
    void mistakesNeitherUnappliedDeleteNorLaggingServerForTruncation() {
        source.maxReadLagCommits = 20;
        var probeCount = new AtomicInteger();
        source.beforeProbe = () -> {
            // The keys return after each probe, so that both probes of a page miss them and a scan has to decide.
            int remainder = probeCount.incrementAndGet() / 4 % 3;
            IntStream.range(0, DOCUMENT_COUNT).filter(id -> id % 3 == remainder).forEach(id -> {
                source.deleteDocument(ORDERS, id);
                loop.scheduleTask(Duration.ZERO, () -> source.putDocument(ORDERS, id, FIRST_OWNER, false));
            });
        };
        source.scannedCollections.clear();
        simulation.runUntil(() -> probeCount.get() == 30);
        source.beforeProbe = () -> {};

        assertConvergesWithoutResnapshot();
        assertThat(source.scannedCollections).isNotEmpty();
    }

    @Test
    void scansNoDocumentBecauseOfUnappliedDelete() {
        var deletedCount = new AtomicInteger();
        source.beforeProbe = () -> source.deleteDocument(ORDERS, deletedCount.getAndIncrement());
        source.scannedCollections.clear();
        simulation.runUntil(() -> deletedCount.get() == 30);
        source.beforeProbe = () -> {};

        assertConvergesWithoutResnapshot();
        assertThat(source.scannedCollections).isEmpty();
    }

    @Test
    void scansNoDocumentWithoutDifference() {
        source.scannedCollections.clear();

        assertConvergesWithoutResnapshot();

        assertThat(source.scannedCollections).isEmpty();
    }

    @Test
    void keepsAnsweringAndRecordsOneEventWhileProbesFail() {
        source.beforeProbe = () -> {
            throw new SourceException(SourceError.SOURCE_TIMEOUT, "The command timed out.");
        };
        loop.runFor(Duration.ofMinutes(1));

        assertConvergesWithoutResnapshot();
        assertThat(stream.events).map(Reason::code).containsExactly(ReplicatorError.KEY_PROBE_FAILING.name());
    }

    @Test
    void probesNoSourceThatReportsEveryChange() {
        source.hasSilentChanges = false;
        loop.runFor(Duration.ofSeconds(2));
        var probeCount = new AtomicInteger();
        source.beforeProbe = probeCount::incrementAndGet;

        loop.runFor(Duration.ofSeconds(10));

        assertThat(probeCount).hasValue(0);
    }

    /** The inserts are not marked, so only a probe can find the omitted document. */
    private void rewriteOrdersWithout(int omittedId) {
        source.reportsInserts = false;
        stream.checker.unreportedChanges.exemptsAllChanges = true;
        simulation.truncateCollection(ORDERS);
        IntStream.range(0, DOCUMENT_COUNT)
                .filter(id -> id != omittedId)
                .forEach(id -> source.putDocument(ORDERS, id, FIRST_OWNER, false));
    }
}
