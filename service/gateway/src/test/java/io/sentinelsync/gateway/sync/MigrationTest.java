package io.sentinelsync.gateway.sync;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.gateway.model.ModelCluster;
import io.sentinelsync.gateway.model.ModelStream;
import io.sentinelsync.stream.ObservedRequest;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MigrationTest {
    private final Simulation simulation = new Simulation(2);
    private final ModelCluster cluster = simulation.cluster;
    private final ModelStream oldStream = simulation.firstStream;
    private final ModelStream newStream = cluster.createStream();

    @BeforeEach
    void publishFirstRow() {
        simulation.source.writeDocument("jobs", "1", "ana", "inspect");
        simulation.publishCheckpoint();
    }

    @Test
    void movesAndRollsBackOnlyAtCutoverRequestsSentAfterEachRoutingChange() {
        SimulatedClient ana = simulation.connectClient("ana");

        routeToNewStream(1000);
        assertThat(ana.client.getStreamId()).isEqualTo(oldStream.getId());
        simulation.publishCheckpoint();
        assertThat(ana.client.getStreamId()).isEqualTo(newStream.getId());

        routeToNewStream(0);
        assertThat(ana.client.getStreamId()).isEqualTo(newStream.getId());
        simulation.publishCheckpoint();
        assertThat(ana.client.getStreamId()).isEqualTo(oldStream.getId());
    }

    @Test
    void completesAnswerOnTheClientsStreamWhenTheOtherCommitsItFirstAndNoBucketChanges() {
        routeToNewStream(1000);
        routeToNewStream(0);
        SimulatedClient ana = simulation.connectClient("ana");
        CompletableFuture<Long> answer = simulation.requestCheckpoint("ana");
        long expectedId = cluster.bumpSentinel();

        commitEvents(newStream);
        assertThat(answer).isNotDone();
        commitEvents(oldStream);

        assertThat(answer).isCompletedWithValue(expectedId);
        assertThat(ana.client.getWriteCheckpointId()).isEqualTo(expectedId);
        assertThat(ana.client.getStreamId()).isEqualTo(oldStream.getId());
    }

    @Test
    void answersPendingRequestOnceTheOldStreamIsSealedBelowIt() {
        SimulatedClient ana = simulation.connectClient("ana");
        CompletableFuture<Long> answer = simulation.requestCheckpoint("ana");
        routeToNewStream(1000);
        long expectedId = cluster.bumpSentinel();
        oldStream.sealLog();
        simulation.deliverMessages();
        assertThat(answer).isNotDone();

        commitEvents(newStream);

        assertThat(answer).isCompletedWithValue(expectedId);
        assertThat(ana.client.getWriteCheckpointId()).isEqualTo(expectedId);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void servesUnmovedUsersWhileTheNewStreamHasNoQuorumOrResnapshots(boolean hasQuorum) {
        routeToNewStream(Math.floorMod(ObservedRequest.computeUserKey("ana"), 1000));
        assertThat(cluster.getRouting().highestPermille()).isPositive();
        if (hasQuorum) {
            newStream.startResnapshot();
        } else {
            cluster.removeQuorum(newStream);
        }

        SimulatedClient ana = simulation.connectClient("ana");
        CompletableFuture<Long> answer = simulation.requestCheckpoint("ana");
        long expectedId = simulation.publishCheckpoint();

        assertThat(answer).isCompletedWithValue(expectedId);
        assertThat(ana.client.getWriteCheckpointId()).isEqualTo(expectedId);
    }

    @Test
    void withholdsOldStreamFromMovedUserWhileTheNewOneResnapshots() {
        routeToNewStream(1000);
        newStream.startResnapshot();
        simulation.publishCheckpoint();

        SimulatedClient ana = simulation.connectClient("ana");
        assertThat(ana.receivedWrites).isEmpty();
        newStream.finishResnapshot();
        simulation.publishCheckpoint();
        simulation.publishCheckpoint();

        assertThat(ana.client.getStreamId()).isEqualTo(newStream.getId());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void withholdsNewStreamFromReconnectingClientUntilItPassesTheOldHeadOrLowerBound(boolean isOldStreamDeleted) {
        long oldCheckpointId = cluster.bumpSentinel();
        commitEvents(oldStream);
        SimulatedClient ana = simulation.connectClient("ana");
        ana.disconnect();
        routeToNewStream(1000);
        if (isOldStreamDeleted) {
            cluster.routeToStream(newStream, oldCheckpointId);
            cluster.removeQuorum(oldStream);
        }

        ana.connectTo(simulation.actors.get(1));
        simulation.deliverMessages();
        assertThat(ana.receivedWrites).hasSize(1);
        commitEvents(newStream);
        assertThat(ana.receivedWrites)
                .as("writes before the cutover request is committed")
                .hasSize(1);
        cluster.bumpSentinel();
        commitEvents(newStream);

        assertThat(ana.client.getStreamId()).isEqualTo(newStream.getId());
    }

    @Test
    void movesConnectedClientWhoseStreamWasDeleted() {
        SimulatedClient ana = simulation.connectClient("ana");
        oldStream.sealLog();
        cluster.routeToStream(newStream, oldStream.getHead().checkpointId());
        simulation.deliverMessages();

        simulation.publishCheckpoint();

        assertThat(ana.client.getStreamId()).isEqualTo(newStream.getId());
    }

    @Test
    void withholdsRolledBackStreamFromNewClientWhileTheOldOneResnapshots() {
        routeToNewStream(1000);
        routeToNewStream(0);
        oldStream.startResnapshot();
        simulation.publishCheckpoint();

        SimulatedClient ana = simulation.connectClient("ana");
        assertThat(ana.receivedWrites).isEmpty();
        oldStream.finishResnapshot();
        simulation.publishCheckpoint();

        assertThat(ana.client.getStreamId()).isEqualTo(oldStream.getId());
    }

    @Test
    void sendsNoRowOfRolledBackStreamWhileTheCutoverIsPending() {
        routeToNewStream(1000);
        SimulatedClient ana = simulation.connectClient("ana");
        cluster.removeQuorum(oldStream);
        routeToNewStream(0);

        simulation.source.writeDocument("jobs", "2", "ana", "repair");
        simulation.publishCheckpoint();
        assertThat(ana.client.getRows()).containsOnlyKeys("jobs/1");
        cluster.restoreQuorum(oldStream);
        simulation.publishCheckpoint();

        assertThat(ana.client.getStreamId()).isEqualTo(oldStream.getId());
        assertThat(ana.client.getRows()).containsKey("jobs/2");
    }

    @Test
    void resumesClientWhoseMoveIsUndoneBeforeItsCutover() {
        SimulatedClient ana = simulation.connectClient("ana");
        cluster.removeQuorum(newStream);
        routeToNewStream(1000);
        simulation.source.writeDocument("jobs", "2", "ana", "repair");
        simulation.publishCheckpoint();

        routeToNewStream(0);

        assertThat(ana.client.getRows()).containsKey("jobs/2");
    }

    @Test
    void movesOnlyTheClientsOfACutoverRequestThatIsCommittedAfterTheNextRoutingStep() {
        List<SimulatedClient> clients = Stream.of("ana", "ben")
                .sorted(Comparator.comparingInt(MigrationTest::computeLowestPermille))
                .map(simulation::connectClient)
                .toList();
        routeToNewStream(computeLowestPermille(clients.get(0).userId));
        cluster.bumpSentinel();
        routeToNewStream(1000);

        commitEvents(newStream);

        assertThat(clients)
                .map(syncClient -> syncClient.client.getStreamId())
                .containsExactly(newStream.getId(), oldStream.getId());
    }

    private static int computeLowestPermille(String userId) {
        return Math.floorMod(ObservedRequest.computeUserKey(userId), 1000) + 1;
    }

    private void routeToNewStream(int permille) {
        cluster.routeToCandidate(newStream, permille);
        simulation.deliverMessages();
    }

    private void commitEvents(ModelStream stream) {
        stream.consumeEvents(Integer.MAX_VALUE);
        simulation.deliverMessages();
    }
}
