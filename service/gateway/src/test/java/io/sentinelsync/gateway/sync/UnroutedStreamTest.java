package io.sentinelsync.gateway.sync;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.gateway.model.ModelCluster;
import io.sentinelsync.gateway.model.ModelStream;
import io.sentinelsync.sentinel.SentinelEpoch;
import io.sentinelsync.sentinel.StreamFence;
import io.sentinelsync.stream.ObservedRequest;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All users are routed to the new stream, and the old one is kept for a rollback. */
class UnroutedStreamTest {
    enum Fault {
        STALL,
        RESNAPSHOT,
        NO_QUORUM
    }

    private final Simulation simulation = new Simulation(3);
    private final ModelCluster cluster = simulation.cluster;
    private final ModelStream oldStream = simulation.firstStream;
    private final ModelStream newStream = cluster.createStream();

    @BeforeEach
    void routeToNewStream() {
        simulation.source.writeDocument("jobs", "1", "ana", "open");
        cluster.routeToCandidate(newStream, 1000);
        simulation.publishCheckpoint();
    }

    @ParameterizedTest
    @EnumSource
    void admitsAndConfirmsWithoutTheOldStreamAndKeepsTheEditAcrossRollback(Fault fault) {
        injectFault(oldStream, fault);
        SimulatedClient ana = simulation.connectClient("ana");
        publishOn(newStream);
        publishOn(newStream);
        assertThat(ana.client.getStreamId()).isEqualTo(newStream.getId());
        long answerId = confirmEdit(ana, newStream);
        assertThat(ana.client.getWriteCheckpointId()).isEqualTo(answerId);

        cluster.restoreQuorum(oldStream);
        cluster.routeToCandidate(newStream, 0);
        ana.connectTo(simulation.actors.get(1));
        simulation.deliverMessages();
        assertThat(ana.client.getCheckpointId()).isEqualTo(answerId);
        assertThat(ana.client.getRows()).containsEntry("jobs/1", "closed");

        oldStream.finishResnapshot();
        simulation.publishCheckpoint();
        simulation.publishCheckpoint();
        assertThat(ana.client.getStreamId()).isEqualTo(oldStream.getId());
        assertThat(ana.client.getRows()).containsEntry("jobs/1", "closed");
    }

    @ParameterizedTest
    @EnumSource
    void admitsAndConfirmsWithoutTheCandidateAfterRollback(Fault fault) {
        cluster.routeToCandidate(newStream, 0);
        injectFault(newStream, fault);
        SimulatedClient ana = simulation.connectClient("ana");
        publishOn(oldStream);

        long answerId = confirmEdit(ana, oldStream);

        long expectedId = fault == Fault.NO_QUORUM ? commitCutoverRequest(oldStream) : answerId;
        assertThat(ana.client.getWriteCheckpointId()).isEqualTo(expectedId);
    }

    @Test
    void startsAboveTheCheckpointsOfAStreamWhoseHeadIsUnreadable() {
        cluster.routeToCandidate(newStream, 0);
        long seenId = publishOn(oldStream);
        cluster.routeToCandidate(newStream, 1000);
        cluster.removeQuorum(oldStream);

        SimulatedClient ana = simulation.connectClient("ana");
        publishOn(newStream);
        assertThat(ana.receivedWrites).isEmpty();
        publishOn(newStream);

        assertThat(ana.client.getCheckpointId()).isGreaterThan(seenId);
    }

    @Test
    void answersOnlyAboveTheHeadOfAnOldStreamThatIsAheadOfTheRestoredSource() {
        long discardedId = simulation.source.getLastCheckpointId() + (2 << 16);
        oldStream.publishDiscardedCheckpoint(discardedId);
        oldStream.startResnapshot();
        simulation.deliverMessages();
        CompletableFuture<Long> answer = simulation.requestCheckpoint("ana");

        publishOn(newStream);
        assertThat(answer).isNotDone();
        assertThat(publishOn(newStream)).isGreaterThan(discardedId).isEqualTo(answer.getNow(0L));
    }

    @Test
    void staysAboveADiscardedCheckpointThatNoGatewayHasSeen() {
        long discardedId = simulation.source.getLastCheckpointId() + (100 << 16);
        cluster.removeQuorum(oldStream);
        SimulatedClient ana = simulation.connectClient("ana");
        CompletableFuture<Long> answer = simulation.requestCheckpoint("ana");

        publishOn(newStream);
        publishOn(newStream);

        assertThat(answer.getNow(0L)).isGreaterThan(discardedId);
        assertThat(ana.client.getCheckpointId()).isGreaterThan(discardedId);
        long expectedId = commitCutoverRequest(newStream);
        assertThat(ana.client.getWriteCheckpointId()).isEqualTo(expectedId);
    }

    @Test
    void waitsForTheOldStreamAgainOnceItHasLiftedItsFence() {
        confirmEdit(simulation.connectClient("ana"), newStream);

        // The gateway's copy of the metadata still shows the fence.
        oldStream.consumeEvents(Integer.MAX_VALUE);
        CompletableFuture<Long> answer =
                simulation.actors.get(1).requestCheckpoint(ObservedRequest.computeUserKey("ana"));
        simulation.advanceTime(0);
        cluster.bumpSentinel();
        newStream.consumeEvents(Integer.MAX_VALUE);
        simulation.advanceTime(400);

        assertThat(answer).isNotDone();
    }

    @Test
    void startsAboveALowerBoundThatWasRaisedBetweenTheReadsOfTheRoutingAndTheSealedHead() {
        long lostId = cluster.bumpSentinel();
        var ana = new SimulatedClient(simulation, "ana");
        cluster.runBeforeNextHeadRead(() -> {
            cluster.putRuleSet(cluster.getRouting().withLowerBoundAtLeast(lostId));
            oldStream.sealLog();
        });

        ana.connectTo(simulation.actors.get(0));
        simulation.deliverMessages();
        assertThat(ana.receivedWrites).isEmpty();
        publishOn(newStream);

        assertThat(ana.client.getCheckpointId()).isGreaterThan(lostId);
    }

    /** On DocumentDB, a checkpoint can lack confirmed rows until the catalog check that precedes the commit of a request. */
    @Test
    void withholdsOtherStreamFromReconnectingClientUntilItCommitsRequest() {
        assertRollbackAwaitsCommittedRequest(true);
    }

    @Test
    void withholdsOtherStreamFromConnectedClientUntilItCommitsRequest() {
        assertRollbackAwaitsCommittedRequest(false);
    }

    @Test
    void withholdsRemainingStreamFromClientOfDeletedStreamUntilItCommitsRequest() {
        SimulatedClient ana = confirmEditAndDeleteNewStream();
        ana.connectTo(simulation.actors.get(1));
        simulation.deliverMessages();
        cluster.bumpSentinel();

        oldStream.consumeEventsBeforeRequests(() -> {
            simulation.deliverMessages();
            assertThat(ana.client.getStreamId()).isEqualTo(newStream.getId());
        });

        publishOn(oldStream);
        assertThat(ana.client.getStreamId()).isEqualTo(oldStream.getId());
    }

    @Test
    void servesClientOfDeletedStreamDuringResnapshotIfRequestWasCommittedAboveLowerBound() {
        SimulatedClient ana = confirmEditAndDeleteNewStream();
        simulation.requestCheckpoint("ben");
        publishOn(oldStream);
        injectFault(oldStream, Fault.RESNAPSHOT);

        ana.connectTo(simulation.actors.get(0));
        simulation.deliverMessages();

        assertThat(ana.client.getStreamId()).isEqualTo(oldStream.getId());
    }

    /** From feature level 6 on, a stream's checkpoint above its fence follows a catalog check, as FencedStreamTest shows. */
    @Test
    void servesBypassedStreamToItsReconnectingClientOnceItHasPublishedAboveFence() {
        setFeatureLevel(FeatureLevel.LEVEL_6);
        SimulatedClient ana = connectToOldStream();
        ana.disconnect();
        cluster.routeToCandidate(newStream, 1000);
        long answerId = requestBypassingAnswer();
        cluster.routeToCandidate(newStream, 0);
        publishOn(oldStream);
        publishOn(oldStream);
        injectFault(oldStream, Fault.RESNAPSHOT);

        ana.connectTo(simulation.actors.get(0));
        simulation.deliverMessages();

        assertThat(ana.client.getWriteCheckpointId()).isGreaterThan(answerId);
        assertThat(ana.client.getRows()).containsEntry("jobs/1", "closed");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void withholdsBypassedStreamFromItsReconnectingClientUntilItCommitsRequest(boolean deletesNewStream) {
        setFeatureLevel(FeatureLevel.LEVEL_5);
        SimulatedClient ana = connectToOldStream();
        ana.disconnect();
        cluster.routeToCandidate(newStream, 1000);
        long answerId = requestBypassingAnswer();
        if (deletesNewStream) {
            newStream.sealLog();
            cluster.routeToStream(oldStream, answerId);
        } else {
            cluster.routeToCandidate(newStream, 0);
        }
        // The old stream lifts its fence, and publishes at the next bump.
        publishOn(oldStream);
        ana.connectTo(simulation.actors.get(0));
        simulation.deliverMessages();

        assertConfirmationAwaitsCommittedRequest(ana, answerId);
    }

    @Test
    void withholdsBypassedStreamFromSessionThatNeverLeftItUntilItCommitsRequest() {
        setFeatureLevel(FeatureLevel.LEVEL_5);
        SimulatedClient ana = connectToOldStream();
        cluster.dropMetadataListeners();
        cluster.subscribe(simulation.actors.get(1)::updateRouting);
        cluster.routeToCandidate(newStream, 1000);
        long answerId = requestBypassingAnswer();
        // The client's gateway applies the routing late, so the new stream commits no cutover request.
        cluster.subscribe(simulation.actors.get(0)::updateRouting);
        simulation.actors.get(0).updateRouting(cluster.getView());
        simulation.deliverMessages();
        cluster.routeToCandidate(newStream, 0);
        simulation.deliverMessages();
        publishOn(oldStream);

        assertConfirmationAwaitsCommittedRequest(ana, answerId);
    }

    @Test
    void servesHeadThatIsAboveCeilingOfLatestMetadata() {
        cluster.reserveCounters();
        long headId = simulation.source.getLastCheckpointId() + (1L << 32);
        newStream.publishDiscardedCheckpoint(headId);
        newStream.startResnapshot();

        SimulatedClient ana = simulation.connectClient("ana");
        simulation.deliverMessages();

        assertThat(ana.client.getCheckpointId()).isEqualTo(headId);
    }

    @Test
    void confirmsAboveCeilingOfStaleMetadataCopy() {
        cluster.reserveCounters();
        SimulatedClient ana = simulation.connectClient("ana");
        simulation.publishCheckpoint();
        cluster.dropMetadataListeners();
        cluster.subscribe(simulation.actors.get(1)::updateRouting);

        long answerId = requestBypassingAnswer();

        assertThat(ana.client.getWriteCheckpointId()).isEqualTo(answerId);
    }

    @Test
    void doesNotBypassRoutedStreamAtGatewayThatMissesRollback() {
        requestBypassingAnswer();
        cluster.dropMetadataListeners();
        cluster.routeToCandidate(newStream, 0);

        CompletableFuture<Long> answer = simulation.requestCheckpoint("ana");
        publishOn(newStream);
        assertThat(answer).isNotDone();

        oldStream.consumeEvents(Integer.MAX_VALUE);
        simulation.publishCheckpoint();
        assertThat(answer).isCompleted();
    }

    /** After a partial rollback, the requests of the other stream's users fence a stream whose catalog checks are slower. */
    @Test
    void confirmsEditOnStreamThatLiftsFenceDuringEachCatalogCheck() {
        SimulatedClient ana = connectToOldStream();
        setAndLiftFence(oldStream);
        simulation.source.writeDocument("jobs", "1", "ana", "closed");
        CompletableFuture<Long> answer = simulation.requestCheckpoint("ana");

        for (int checkIndex = 0; checkIndex < 5; checkIndex++) {
            simulation.advanceTime(200);
            publishOn(newStream);
            oldStream.consumeEventsBeforeRequests(() -> setAndLiftFence(oldStream));
            simulation.deliverMessages();
        }

        assertThat(answer).isCompleted();
        assertThat(ana.client.getWriteCheckpointId())
                .as("writeCheckpointId after 5 catalog checks")
                .isGreaterThanOrEqualTo(answer.join());
        assertThat(ana.client.getRows()).containsEntry("jobs/1", "closed");
    }

    private void setFeatureLevel(FeatureLevel level) {
        cluster.update((metadata, changes) -> changes.put(FeatureLevel.KEY, level));
    }

    private void setAndLiftFence(ModelStream stream) {
        CompletableFuture<?> fenceUpdate = cluster.fenceStream(stream.getId());
        simulation.deliverMessages();
        assertThat(fenceUpdate).isCompleted();
        publishOn(stream);
        assertThat(SentinelEpoch.readFrom(cluster.getView())
                        .findFence(stream.getId().getOnlyShard()))
                .map(StreamFence::lifted)
                .contains(true);
    }

    private SimulatedClient connectToOldStream() {
        cluster.routeToCandidate(newStream, 0);
        SimulatedClient ana = simulation.connectClient("ana");
        simulation.publishCheckpoint();
        assertThat(ana.client.getStreamId()).isEqualTo(oldStream.getId());
        assertThat(ana.client.getWriteCheckpointId()).isPositive();
        return ana;
    }

    private long requestBypassingAnswer() {
        simulation.deliverMessages();
        simulation.source.writeDocument("jobs", "1", "ana", "closed");
        CompletableFuture<Long> answer = simulation.requestCheckpoint("ana");
        publishOn(newStream);
        long answerId = publishOn(newStream);
        assertThat(answer).isCompletedWithValue(answerId);
        return answerId;
    }

    private void assertConfirmationAwaitsCommittedRequest(SimulatedClient ana, long answerId) {
        cluster.bumpSentinel();
        oldStream.consumeEventsBeforeRequests(() -> {
            simulation.deliverMessages();
            assertThat(oldStream.getHead().checkpointId()).isGreaterThan(answerId);
            assertThat(ana.client.getWriteCheckpointId())
                    .as("writeCheckpointId before the old stream commits a request")
                    .isLessThan(answerId);
        });

        publishOn(oldStream);
        assertThat(ana.client.getWriteCheckpointId()).isGreaterThan(answerId);
    }

    private SimulatedClient confirmEditAndDeleteNewStream() {
        SimulatedClient ana = simulation.connectClient("ana");
        simulation.source.writeDocument("jobs", "1", "ana", "closed");
        simulation.requestCheckpoint("ana");
        simulation.publishCheckpoint();
        long finalCheckpointId = publishOn(newStream);
        ana.disconnect();
        newStream.sealLog();
        cluster.routeToStream(oldStream, finalCheckpointId);
        simulation.deliverMessages();
        return ana;
    }

    private void assertRollbackAwaitsCommittedRequest(boolean isReconnecting) {
        SimulatedClient ana = simulation.connectClient("ana");
        publishOn(newStream);
        confirmEdit(ana, newStream);
        cluster.routeToCandidate(newStream, 0);
        simulation.deliverMessages();
        if (isReconnecting) {
            ana.connectTo(simulation.actors.get(1));
            simulation.deliverMessages();
        }
        // The old stream lifts its fence, and publishes at the next bump.
        publishOn(oldStream);
        cluster.bumpSentinel();

        oldStream.consumeEventsBeforeRequests(() -> {
            simulation.deliverMessages();
            assertThat(ana.client.getStreamId())
                    .as("streamId before the old stream commits a request")
                    .isEqualTo(newStream.getId());
        });

        simulation.publishCheckpoint();
        assertThat(ana.client.getStreamId()).isEqualTo(oldStream.getId());
    }

    /** A stream stalls by itself, because the tests pass it no events. */
    private void injectFault(ModelStream stream, Fault fault) {
        switch (fault) {
            case STALL -> {}
            case RESNAPSHOT -> stream.startResnapshot();
            case NO_QUORUM -> cluster.removeQuorum(stream);
        }
        simulation.deliverMessages();
    }

    private long confirmEdit(SimulatedClient ana, ModelStream routedStream) {
        simulation.source.writeDocument("jobs", "1", "ana", "closed");
        CompletableFuture<Long> answer = simulation.requestCheckpoint("ana");
        simulation.deliverMessages();
        assertThat(answer).isNotDone();

        long expectedId = publishOn(routedStream);
        if (!answer.isDone()) {
            // The first bypass sets the fence, and needs a bump above it.
            expectedId = publishOn(routedStream);
        }

        assertThat(answer).isCompletedWithValue(expectedId);
        assertThat(ana.client.getCheckpointId()).isEqualTo(expectedId);
        assertThat(ana.client.getRows()).containsEntry("jobs/1", "closed");
        return expectedId;
    }

    /** A new client sends its cutover request only once it is admitted, and gets no write checkpoint before that is committed. */
    private long commitCutoverRequest(ModelStream routedStream) {
        return publishOn(routedStream);
    }

    private long publishOn(ModelStream stream) {
        long checkpointId = cluster.bumpSentinel();
        stream.consumeEvents(Integer.MAX_VALUE);
        simulation.deliverMessages();
        return checkpointId;
    }
}
