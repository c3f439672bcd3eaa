package io.sentinelsync.simulation;

import static io.sentinelsync.replicator.ReplicatorError.CHANGE_STREAM_INVALIDATED;
import static io.sentinelsync.replicator.ReplicatorError.COLLECTION_REPLACED;
import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.source.ChangeEvent;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import io.sentinelsync.stream.StreamState;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Snapshots of some collections of a stream whose other collection, {@link #ORDERS}, is large and slow to scan. */
class ScopedSnapshotTest extends ScenarioTestBase {
    private static final String PARTS = "parts";
    private static final String VANS = "vans";

    @BeforeEach
    void addSmallCollections() {
        for (int id = 0; id < 3; id++) {
            source.putDocument(PARTS, id, FIRST_OWNER, false);
            source.putDocument(VANS, id, SECOND_OWNER, false);
        }
        assertConvergesWithoutResnapshot();
        source.scannedCollections.clear();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void scansOnlyRenamedCollectionsAndKeepsCursor(boolean hasSpools) {
        if (hasSpools) {
            simulation.startSpools();
            assertConvergesWithoutResnapshot();
        }
        int entryCount = stream.entries.size();

        // A poll that precedes the rename's event would be reported as the cause.
        source.beforePoll = () -> {
            throw new SourceException(SourceError.SOURCE_TIMEOUT, "The poll has timed out.");
        };
        source.moveCollection(VANS, PARTS, true);
        simulation.runUntil(() -> !stream.events.isEmpty());
        source.beforePoll = () -> {};

        assertResnapshotsOnce(CHANGE_STREAM_INVALIDATED);
        assertThat(source.scannedCollections.elementSet()).containsExactly(PARTS);
        assertThat(stream.entries.subList(entryCount, stream.entries.size()))
                .allMatch(entry -> entry.progress().position() != null);
    }

    /** Only the repair of an epoch checks whether the restore has brought back the documents too. */
    @Test
    void endsEpochWhenSentinelIsDroppedAndRestoredWithSameCounter() {
        source.reportSentinelDrop();

        assertResnapshotsOnce(CHANGE_STREAM_INVALIDATED);
        assertThat(simulation.metadata.getLatestEpoch().epoch()).isEqualTo(2);
    }

    @Test
    void scansOnlyCollectionThatPollFindsReplaced() {
        simulation.moveCollectionSilently(VANS, PARTS);

        assertResnapshotsOnce(COLLECTION_REPLACED);
        assertThat(source.scannedCollections.elementSet()).containsExactly(PARTS);
    }

    @Test
    void findsTargetOfUnreportedRenameWhenSourceReportsNoIdentities() {
        source.reportsIdentities = false;
        simulation.runUntil(() -> stream.getProgress().resnapshotCount() == 1);
        simulation.awaitConvergence();

        simulation.moveCollectionSilently(VANS, PARTS);

        simulation.awaitConvergence();
        assertThat(stream.getProgress().resnapshotCount()).isEqualTo(2);
    }

    @Test
    void resumesAfterDiscontinuityWithoutRepeatingIt() {
        source.putDocument(ORDERS, 1, SECOND_OWNER, false);
        source.moveCollection(VANS, null, true);
        source.putDocument(ORDERS, 2, SECOND_OWNER, false);
        simulation.runUntil(() -> stream.getProgress().state() == StreamState.RESNAPSHOTTING);
        assertThat(stream.getProgress().position().eventCount()).isEqualTo(2);

        replaceLeader();

        simulation.awaitConvergence();
        assertThat(stream.getProgress().resnapshotCount()).isEqualTo(1);
        assertThat(stream.getScanPlan().reason().code()).isEqualTo(CHANGE_STREAM_INVALIDATED.name());
        assertThat(source.scannedCollections).isEmpty();
    }

    @Test
    void scansEverythingWhenResumedCursorReportsAnotherDiscontinuity() {
        source.moveCollection(VANS, null, true);
        ModelSource.Commit drop = source.getLastCommit();
        simulation.runUntil(() -> stream.getProgress().state() == StreamState.RESNAPSHOTTING);
        drop.dataEvent = new ChangeEvent.Discontinuity("A collection was dropped.", List.of(PARTS));

        replaceLeader();

        simulation.awaitConvergence();
        assertThat(stream.getScanPlan().reason().code()).isEqualTo("RESUME_MISMATCH");
        assertThat(source.scannedCollections.elementSet()).contains(ORDERS);
    }

    @Test
    void keepsProgressWhenSecondCauseConcernsAnotherCollection() {
        simulation.chunkDelay = Duration.ofMillis(500);
        source.putWithoutPostImage(ORDERS, 0, SECOND_OWNER);
        simulation.runUntil(() -> stream.getProgress().state() == StreamState.RESNAPSHOTTING
                && stream.getScanPlan().scannedDocumentCount() >= DOCUMENT_COUNT / 2);

        source.moveCollection(VANS, PARTS, true);

        assertResnapshotsOnce(CHANGE_STREAM_INVALIDATED, CHANGE_STREAM_INVALIDATED);
        assertThat(source.scannedCollections.count(ORDERS)).isEqualTo(DOCUMENT_COUNT);
        assertThat(source.scannedCollections.count(PARTS)).isEqualTo(3);
    }

    @Test
    void rescansFinishedRangesWhenSecondCauseConcernsSameCollection() {
        simulation.chunkDelay = Duration.ofMillis(500);
        source.putWithoutPostImage(ORDERS, 1, SECOND_OWNER);
        simulation.runUntil(() -> stream.getProgress().state() == StreamState.RESNAPSHOTTING
                && stream.getScanPlan().scannedDocumentCount() >= DOCUMENT_COUNT / 2);

        source.putWithoutPostImage(ORDERS, 0, SECOND_OWNER);

        assertResnapshotsOnce(CHANGE_STREAM_INVALIDATED, CHANGE_STREAM_INVALIDATED);
        assertThat(listNewOperations()).contains("PUT owner1 0", "REMOVE owner0 0");
    }

    @Test
    void reportsRunOfMissingPostImagesOnce() {
        for (int id = 0; id < 50; id++) {
            source.putWithoutPostImage(PARTS, id, SECOND_OWNER);
        }

        assertResnapshotsOnce(CHANGE_STREAM_INVALIDATED);
        assertThat(source.scannedCollections.size()).isEqualTo(50);
    }

    @Test
    void scansEverythingAfterInvalidation() {
        source.invalidateStreams();

        assertResnapshotsOnce(CHANGE_STREAM_INVALIDATED);
        assertThat(source.scannedCollections.elementSet()).containsExactlyInAnyOrder(ORDERS, PARTS, VANS);
    }

    private void replaceLeader() {
        stream.getLeader().crashLeader();
        stream.electLeader();
    }
}
