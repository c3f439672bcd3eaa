package io.sentinelsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.replicator.ReplicatorError;
import io.sentinelsync.replicator.log.Reason;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import io.sentinelsync.stream.StreamState;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stream whose change stream works while its polls of the collections, or the scans that they cause, do not. */
class CollectionPollTest extends ScenarioTestBase {
    private static final Duration STALL_TIME = Duration.ofSeconds(6);

    @ParameterizedTest
    @ValueSource(strings = {"failedPoll", "stalePoll", "failedScan", "newLeader"})
    void stopsAnsweringWhileSilentRenameCannotBeDetected(String fault) {
        switch (fault) {
            case "stalePoll" -> source.frozenReadState = source.getLastCommit().parent;
            case "failedScan" -> source.beforeChunkRead = CollectionPollTest::failCommand;
            default -> source.beforePoll = CollectionPollTest::failCommand;
        }
        if (fault.equals("newLeader")) {
            stream.getLeader().crashLeader();
            stream.electLeader();
        }
        source.renameIntoRules("parts", FIRST_OWNER);
        stream.checker.exemptCollection("parts");
        loop.runFor(STALL_TIME);
        long checkpointId = stream.getProgress().checkpointId();

        assertThat(isRequestAnswered()).isFalse();
        assertThat(stream.getProgress().checkpointId()).isEqualTo(checkpointId);
        assertThat(findStall()).isNotNull();

        source.frozenReadState = null;
        source.beforeChunkRead = () -> {};
        source.beforePoll = () -> {};
        stream.checker.unreportedChanges.recordEndOfFault(loop.getNanos());
        assertResnapshotsOnce(ReplicatorError.COLLECTION_REPLACED);
    }

    @Test
    void answersWithheldRequestWithoutResnapshotOncePollSucceeds() {
        source.beforePoll = CollectionPollTest::failCommand;
        loop.runFor(STALL_TIME);
        source.putDocument(ORDERS, 1, SECOND_OWNER, false);
        assertThat(isRequestAnswered()).isFalse();

        source.beforePoll = () -> {};

        assertConvergesWithoutResnapshot();
    }

    @Test
    void keepsAnsweringIfSourceReportsDrops() {
        source.hasSilentChanges = false;
        loop.runFor(STALL_TIME);
        source.beforePoll = CollectionPollTest::failCommand;
        loop.runFor(STALL_TIME);

        assertThat(isRequestAnswered()).isTrue();
    }

    @Test
    void answersWithoutPostImagesUntilUpdateLacksOneAndScansOnceTheyAreEnabled() {
        source.hasSilentChanges = false;
        source.postImageTimeout = new SourceException(SourceError.POST_IMAGES_PENDING, "The collection is locked.");
        assertThat(isRequestAnswered()).isTrue();
        assertThat(findStall()).isNull();
        source.scannedCollections.clear();

        for (int id = 0; id < 20; id++) {
            source.putWithoutPostImage(ORDERS, id, SECOND_OWNER);
            loop.runFor(Duration.ofMillis(500));
        }

        assertThat(stream.getProgress().state()).isEqualTo(StreamState.RESNAPSHOTTING);
        assertThat(findStall().code()).isEqualTo(SourceError.POST_IMAGES_PENDING.name());
        assertThat(source.scannedCollections).isEmpty();
        source.postImageTimeout = null;
        assertResnapshotsOnce(ReplicatorError.CHANGE_STREAM_INVALIDATED);
    }

    /** Only a poll enables post-images, or reports why it cannot. */
    @Test
    void pollsWhileUpdatesWithoutPostImagesAreMoreFrequentThanBarriers() {
        simulation.fetchBytes = 1 << 20;
        source.hasSilentChanges = false;
        source.postImageTimeout = new SourceException(SourceError.POST_IMAGES_PENDING, "The collection is locked.");

        for (int count = 0; count < STALL_TIME.toMillis(); count++) {
            source.putWithoutPostImage(ORDERS, count % DOCUMENT_COUNT, SECOND_OWNER);
            loop.runFor(Duration.ofMillis(1));
        }

        assertThat(findStall()).extracting(Reason::code).isEqualTo(SourceError.POST_IMAGES_PENDING.name());
        source.postImageTimeout = null;
        simulation.awaitConvergence();
    }

    @Test
    void completesNoSnapshotWithListingThatPrecedesRename() {
        source.hasSilentChanges = false;
        source.moveCollection(ORDERS, null, true);
        simulation.runUntil(() -> stream.getProgress().state() == StreamState.RESNAPSHOTTING);
        // Each listing lacks a collection whose event can reach the stream before that listing does.
        var renameCount = new AtomicInteger();
        source.beforePoll = () -> loop.scheduleTask(Duration.ZERO, () -> {
            if (renameCount.incrementAndGet() < 100 && renameCount.get() % 2 == 0) {
                source.putWithoutPostImage("parts" + renameCount, 0, FIRST_OWNER);
            }
        });

        simulation.runUntil(() -> renameCount.get() >= 100);
        simulation.awaitConvergence();
    }

    private boolean isRequestAnswered() {
        long nonce = stream.requestCheckpoint();
        loop.runFor(Duration.ofSeconds(30));
        return stream.checker.isAnswered(nonce);
    }

    private static void failCommand() {
        throw new SourceException(SourceError.SOURCE_UNAVAILABLE, "The command failed.");
    }

    private Reason findStall() {
        return stream.getLeader().protocol.getHealth(loop.getNanos()).stall();
    }
}
