package io.sentinelsync.gateway.sync;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.cluster.metadata.RuleSetRecord;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.cluster.metadata.TokenPolicy;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.gateway.GatewayError;
import io.sentinelsync.gateway.GatewayStatistics.ClientsAhead;
import io.sentinelsync.gateway.model.ModelCluster;
import io.sentinelsync.gateway.model.ModelStream;
import io.sentinelsync.rules.RequestContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Which rules a token opens, and at which checkpoint a connecting client starts. */
class AdmissionTest {
    private static final TokenPolicy OTHER_POLICY = TokenPolicy.ofAudience("payroll");

    private final Simulation simulation = new Simulation(3);
    private final ModelCluster cluster = simulation.cluster;
    private final ModelStream firstStream = simulation.firstStream;
    private final SimulatedClient ana = new SimulatedClient(simulation, "ana");

    @BeforeEach
    void publishFirstRow() {
        simulation.source.writeDocument("jobs", "1", "ana", "inspect");
        simulation.publishCheckpoint();
        ana.expectedError = GatewayError.TOKEN_AUDIENCE_MISMATCH;
    }

    @Test
    void refusesTokenThatOnlyAStaleCopyOfTheMetadataAccepts() {
        cluster.dropMetadataListeners();
        routeWithOtherPolicy(firstStream);

        connectClient();

        assertThat(ana.isConnected()).isFalse();
        assertThat(ana.receivedWrites).isEmpty();
    }

    @Test
    void refusesTokenForWhichThePublishedRevisionWasNotDeployed() {
        firstStream.changeRules();
        restrictFirstRevision(firstStream);

        connectClient();
        assertThat(ana.isConnected()).isFalse();
        assertThat(ana.receivedWrites).isEmpty();

        firstStream.finishResnapshot();
        simulation.publishCheckpoint();
        connectClient();
        assertThat(ana.client.getRows()).containsKey("jobs/1");
    }

    @Test
    void endsSessionAtRollbackToRulesThatWereNotDeployedForItsToken() {
        ModelStream candidate = cluster.createStream();
        cluster.routeToCandidate(candidate, 1000);
        restrictFirstRevision(firstStream);
        simulation.publishCheckpoint();
        connectClient();

        cluster.routeToCandidate(candidate, 0);
        restrictFirstRevision(firstStream);
        simulation.deliverMessages();
        simulation.publishCheckpoint();

        assertThat(ana.isConnected()).isFalse();
        assertThat(ana.client.getStreamId()).isEqualTo(candidate.getId());
    }

    @Test
    void endsSessionInsteadOfMovingItToAStreamOfAnotherAudience() {
        connectClient();

        routeWithOtherPolicy(cluster.createStream());
        simulation.publishCheckpoint();

        assertThat(ana.isConnected()).isFalse();
        assertThat(ana.client.getStreamId()).isEqualTo(firstStream.getId());
    }

    @Test
    void endsSessionOfRemovedAudienceBeforeTheNextRow() {
        connectClient();

        routeWithOtherPolicy(firstStream);
        simulation.deliverMessages();
        simulation.source.writeDocument("jobs", "2", "ana", "repair");
        simulation.publishCheckpoint();

        assertThat(ana.isConnected()).isFalse();
        assertThat(ana.client.getRows()).containsOnlyKeys("jobs/1");
    }

    @Test
    void keepsSessionWhoseAudienceRemainsWhenAnotherIsRemoved() {
        var widePolicy = new TokenPolicy(List.of(ModelCluster.AUDIENCE, "payroll"), null);
        cluster.putRuleSet(
                new RuleSetRecord(cluster.getRouting().name(), widePolicy, firstStream.getId(), null, 0, 0, 0));
        connectClient();

        cluster.routeToStream(firstStream, 0);
        cluster.routeToCandidate(cluster.createStream(), 1000);
        simulation.deliverMessages();
        simulation.source.writeDocument("jobs", "2", "ana", "repair");
        simulation.publishCheckpoint();

        assertThat(ana.isConnected()).isTrue();
        assertThat(ana.client.getRows()).containsOnlyKeys("jobs/1", "jobs/2");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void withholdsLowerCheckpointFromClientOfAnotherRuleSet(boolean isItsStreamDeleted) {
        var previousStream = new StreamId(1L << 45);
        long seenCheckpointId = cluster.bumpSentinel();
        cluster.putRuleSet(
                isItsStreamDeleted
                        ? new RuleSetRecord("south", OTHER_POLICY, new StreamId(1L << 46), null, 0, 0, seenCheckpointId)
                        : new RuleSetRecord("south", OTHER_POLICY, previousStream, null, 0, 0, 0));
        ana.client.addForeignBucket(previousStream + "#jobs");

        connectClient();
        assertThat(ana.receivedWrites).isEmpty();
        simulation.publishCheckpoint();

        assertThat(ana.client.getWriteCheckpointId()).isGreaterThan(seenCheckpointId);
    }

    @Test
    void confirmsNoEditOfClientWithoutBucketsBeforeACheckpointFromAfterItsConnect() {
        simulation.source.writeDocument("jobs", "2", "ana", "precedes the edit");
        cluster.bumpSentinel();
        simulation.source.writeDocument("jobs", "3", "ana", "confirmed by another service");

        connectClient();
        firstStream.consumeEvents(Integer.MAX_VALUE);
        simulation.deliverMessages();
        assertThat(ana.client.getRows()).containsOnlyKeys("jobs/1", "jobs/2");
        assertThat(ana.client.getWriteCheckpointId()).isZero();

        long expectedId = simulation.publishCheckpoint();
        assertThat(ana.client.getWriteCheckpointId()).isEqualTo(expectedId);
    }

    @Test
    void repeatsCheckpointAsWriteCheckpointIfRequestIsCommittedLater() {
        connectClient();
        simulation.source.writeDocument("jobs", "2", "ana", "makes the gateway send the checkpoint");
        long expectedId = cluster.bumpSentinel();

        firstStream.consumeEventsBeforeRequests(simulation::deliverMessages);
        assertThat(ana.client.getRows()).containsKey("jobs/2");
        simulation.deliverMessages();

        assertThat(ana.client.getWriteCheckpointId()).isEqualTo(expectedId);
    }

    @Test
    void sendsFirstWriteCheckpointEvenIfNoBucketChanges() {
        connectClient();

        long expectedId = simulation.publishCheckpoint();

        assertThat(ana.client.getWriteCheckpointId()).isEqualTo(expectedId);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 40_000})
    void samplesUserWithManyBucketsOrLargeClaims(int claimLength) {
        ana.noteClaim = "x".repeat(claimLength);
        for (int index = 0; index < 500; index++) {
            ana.client.addForeignBucket(firstStream.getId() + "#bucket" + index);
        }
        connectClient();

        CompletableFuture<List<RequestContext>> sample =
                simulation.actors.get(0).sampleUsers(10);
        simulation.deliverMessages();

        assertThat(sample.join()).hasSize(1);
    }

    /** The limit of P4: the request equals that of a new client, which must get the last checkpoint of a stalled stream. */
    @Test
    void servesClientOfAnotherRuleSetThatReportsNoBucketAsNewClient() {
        long seenCheckpointId = cluster.bumpSentinel();
        cluster.putRuleSet(
                new RuleSetRecord("south", OTHER_POLICY, new StreamId(1L << 46), null, 0, 0, seenCheckpointId));

        connectClient();
        assertThat(ana.client.getCheckpointId()).isEqualTo(firstStream.getHead().checkpointId());
        assertThat(ana.client.getWriteCheckpointId()).isZero();

        simulation.publishCheckpoint();
        assertThat(ana.client.getWriteCheckpointId()).isGreaterThan(seenCheckpointId);
    }

    /** Without a bucket, the client would look new to another rule set, and could get a lower checkpoint. */
    @Test
    @ExpectedToFail(
            value =
                    "The announcement deletes the old buckets; see journal/bugs/gateway/bug-lower-checkpoint-in-other-rule-set.md",
            withExceptions = AssertionError.class)
    void leavesClientABucketWhereverItsMoveToAnotherStreamEnds() {
        connectClient();
        simulation.publishCheckpoint();
        ana.disconnect();
        cluster.replaceStream(1);
        ana.remainingLineCount = 1;

        connectClient();
        simulation.publishCheckpoint();

        assertThat(ana.client.getStoredBucketNames()).isNotEmpty();
    }

    @Test
    void confirmsNoEditOfMovedClientThatReconnectsAfterItsFirstRows() {
        simulation.source.writeDocument("jobs", "2", "ana", "confirmed by another service");
        connectClient();

        connectClient();

        assertThat(ana.client.getWriteCheckpointId()).isZero();
    }

    @Test
    void withholdsLowerCheckpointFromClientWithoutRowsOfAnotherRuleSet() {
        ModelStream otherStream = cluster.createStream();
        cluster.routeToStream(otherStream, 0);
        long seenCheckpointId = cluster.bumpSentinel();
        otherStream.consumeEvents(Integer.MAX_VALUE);
        SimulatedClient ben = simulation.connectClient("ben");
        assertThat(ben.client.getCheckpointId()).isEqualTo(seenCheckpointId);
        assertThat(ben.client.getOperationCount()).isZero();
        ben.disconnect();
        ben.receivedWrites.clear();
        // The gateways serve one rule set, so the metadata changes instead of the client's token.
        cluster.routeToStream(firstStream, 0);
        cluster.update((metadata, changes) -> changes.remove(StreamRecord.TABLE.getKey(otherStream.getId())));
        cluster.putRuleSet(
                new RuleSetRecord("south", OTHER_POLICY, new StreamId(1L << 46), null, 0, 0, seenCheckpointId));

        ben.connectTo(simulation.actors.get(1));
        simulation.deliverMessages();
        assertThat(ben.receivedWrites).isEmpty();
        simulation.publishCheckpoint();

        assertThat(ben.client.getWriteCheckpointId()).isGreaterThan(seenCheckpointId);
        assertThat(ben.client.getStoredBucketNames()).containsExactly(firstStream.getId() + "#~empty");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4})
    void keepsEmptyMarkerUntilClientHasStoredItsFirstRow(int readLineCount) {
        SimulatedClient ben = simulation.connectClient("ben");
        simulation.publishCheckpoint();
        ben.remainingLineCount = readLineCount;
        simulation.source.writeDocument("jobs", "2", "ben", "repair");
        simulation.publishCheckpoint();
        assertThat(ben.client.getStoredBucketNames()).isNotEmpty();

        ben.remainingLineCount = Integer.MAX_VALUE;
        ben.connectTo(simulation.actors.get(1));
        simulation.deliverMessages();
        simulation.publishCheckpoint();

        assertThat(ben.client.getRows()).containsOnlyKeys("jobs/2");
        assertThat(ben.client.getStoredBucketNames()).noneMatch(OriginMarkers::isMarker);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void confirmsNoEditOfMovedClientWhereverItsConnectionsEnd(int readLineCount) {
        simulation.source.writeDocument("jobs", "2", "ana", "confirmed by another service");
        for (int lineCount : List.of(readLineCount, 1, Integer.MAX_VALUE)) {
            ana.remainingLineCount = lineCount;
            connectClient();
        }
        assertThat(ana.client.getRows()).containsOnlyKeys("jobs/1");
        assertThat(ana.client.getWriteCheckpointId()).isZero();
        ana.disconnect();
        long expectedId = simulation.publishCheckpoint();

        ana.connectTo(simulation.actors.get(1));
        simulation.deliverMessages();

        assertThat(ana.client.getWriteCheckpointId()).isEqualTo(expectedId);
    }

    @Test
    void sendsAnsweredWriteCheckpointAfterReconnectWhileStreamPublishesNothing() {
        connectClient();
        ana.disconnect();
        simulation.source.writeDocument("jobs", "2", "ana", "repair");
        long expectedId = simulation.publishCheckpoint();

        connectClient();

        assertThat(ana.client.getWriteCheckpointId()).isEqualTo(expectedId);
    }

    /** A limit: a client that has completed a later checkpoint of the deleted stream can send the same request (P4). */
    @Test
    void withholdsLastCheckpointFromClientOfDeletedStreamUntilStreamPassesLowerBound() {
        ana.client.addForeignBucket(new StreamId(1L << 45) + "#jobs");
        cluster.putRuleSet(
                new RuleSetRecord("south", OTHER_POLICY, new StreamId(1L << 46), null, 0, 0, cluster.bumpSentinel()));

        connectClient();

        assertThat(ana.client.getRows()).isEmpty();

        simulation.publishCheckpoint();

        assertThat(ana.client.getRows()).containsKey("jobs/1");
    }

    @Test
    void releasesClosedSessionWhoseCutoverRequestIsNotCommitted() {
        connectClient();

        ana.disconnect();
        simulation.deliverMessages();

        List<Session> waiters = new ArrayList<>();
        simulation
                .actors
                .get(0)
                .getRouter()
                .getCutoverRequests()
                .forEachWaiter((view, session) -> waiters.add(session));
        assertThat(waiters).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void reportsClientAheadUntilHeadReachesItsPosition(boolean isItsStreamLost) {
        long opId = cluster.bumpSentinel();
        ana.client.addForeignBucket((isItsStreamLost ? new StreamId(1L << 45) : firstStream.getId()) + "#jobs", opId);

        connectClient();
        assertThat(readClientsAhead()).contains(new ClientsAhead("default", 1, "ana", opId));

        simulation.publishCheckpoint();
        assertThat(readClientsAhead()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"#~empty", "#~unconfirmed-0000000000000001"})
    void withholdsCheckpointBelowPositionOfOriginMarker(String markerSuffix) {
        long seenCheckpointId = cluster.bumpSentinel();
        ana.client.addForeignBucket(firstStream.getId() + markerSuffix, seenCheckpointId);

        connectClient();
        assertThat(ana.receivedWrites).isEmpty();
        assertThat(readClientsAhead()).contains(new ClientsAhead("default", 1, "ana", seenCheckpointId));

        long expectedId = simulation.publishCheckpoint();
        assertThat(ana.client.getCheckpointId()).isEqualTo(expectedId);
        assertThat(readClientsAhead()).isEmpty();
    }

    @Test
    void ignoresPositionOfOriginMarkerOfAnotherCluster() {
        ana.client.addForeignBucket(new StreamId(1L << 45) + "#~empty", 1L << 60);

        connectClient();
        simulation.publishCheckpoint();

        assertThat(ana.client.getRows()).containsKey("jobs/1");
    }

    @Test
    void withholdsLowerCheckpointFromClientOfStreamThatRestoredMetadataLacks() {
        long opId = cluster.bumpSentinel();
        ana.client.addForeignBucket(new StreamId(1L << 45) + "#jobs", opId);

        connectClient();
        assertThat(ana.client.getRows()).isEmpty();

        simulation.publishCheckpoint();
        assertThat(ana.client.getCheckpointId()).isGreaterThanOrEqualTo(opId);
    }

    @Test
    void reportsClientAheadUntilItDisconnects() {
        ana.client.addForeignBucket(firstStream.getId() + "#jobs", 1L << 60);
        connectClient();
        assertThat(readClientsAhead()).isPresent();

        ana.disconnect();

        assertThat(readClientsAhead()).isEmpty();
    }

    @Test
    void doesNotReportPositionOfAnotherServiceAsAhead() {
        ana.client.addForeignBucket("1#jobs", 1L << 60);
        connectClient();
        simulation.publishCheckpoint();

        assertThat(ana.client.getRows()).containsKey("jobs/1");
        assertThat(readClientsAhead()).isEmpty();
    }

    @Test
    void samplesDisconnectedUserOnceAsRecentUser() {
        connectClient();
        connectClient();
        ana.disconnect();
        simulation.deliverMessages();

        var connectedUsers = simulation.actors.get(0).sampleUsers(10);
        var recentUsers = simulation.actors.get(0).sampleRecentUsers();
        simulation.deliverMessages();

        assertThat(connectedUsers.join()).isEmpty();
        assertThat(recentUsers.join()).hasSize(1);
    }

    private Optional<ClientsAhead> readClientsAhead() {
        simulation.advanceTime(2 * RuleSetActor.TICK_INTERVAL.toMillis());
        return simulation.actors.get(0).getStatus().clientsAhead();
    }

    private void connectClient() {
        ana.connectTo(simulation.actors.get(0));
        simulation.deliverMessages();
    }

    private void routeWithOtherPolicy(ModelStream stream) {
        cluster.putRuleSet(new RuleSetRecord("default", OTHER_POLICY, stream.getId(), null, 0, 0, 0));
        simulation.deliverMessages();
    }

    private void restrictFirstRevision(ModelStream stream) {
        var key = StreamRecord.TABLE.getKey(stream.getId());
        cluster.update((metadata, changes) -> changes.put(
                key,
                metadata.get(key)
                        .orElseThrow()
                        .withTokenPolicies(revision -> revision == 0 ? Optional.of(OTHER_POLICY) : Optional.empty())));
    }
}
