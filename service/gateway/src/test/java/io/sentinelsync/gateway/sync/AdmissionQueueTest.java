package io.sentinelsync.gateway.sync;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.core.ServiceException;
import io.sentinelsync.gateway.GatewayError;
import io.sentinelsync.gateway.GatewayLimits;
import io.sentinelsync.gateway.model.ModelStream;
import io.sentinelsync.rpc.RpcError;
import io.sentinelsync.stream.ObservedRequest;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The clients of a failed node connect at once. The clock is virtual. */
class AdmissionQueueTest {
    private static final int CORE_COUNT = 2;
    private static final int MIN_SLOT_COUNT = AdmissionSlots.MIN_SLOT_COUNT;
    private static final int MAX_SLOT_COUNT = CORE_COUNT * AdmissionSlots.MAX_SLOTS_PER_CORE;
    private static final long TICK_MILLIS = RuleSetActor.TICK_INTERVAL.toMillis();

    /** The queue then needs several seconds, which exceeds the model's message delays. */
    private static final int CLIENT_COUNT = 20 * MAX_SLOT_COUNT;

    private final Simulation simulation = new Simulation(1, GatewayLimits.createDefault(), CORE_COUNT);

    @Test
    void startsNoMoreSessionsThanSlotsWhileStorageIsSlow() {
        delayTicks();
        CompletableFuture<Void> storageReplies = simulation.cluster.holdStorageReplies();
        List<SimulatedClient> clients = connectClients("user", 10 * MIN_SLOT_COUNT, 0);

        simulation.deliverMessages();
        assertThat(countAdmittedSessions(0)).isEqualTo(MIN_SLOT_COUNT);

        storageReplies.complete(null);
        simulation.advanceTime(15_000);
        assertThat(clients).allMatch(AdmissionQueueTest::hasCheckpoint);
    }

    @Test
    void sharesSlotsBetweenActorsOfNode() {
        delayTicks();
        simulation.cluster.holdStorageReplies();
        connectClients("first", 10 * MIN_SLOT_COUNT, 0);
        connectClients("second", 10 * MIN_SLOT_COUNT, 1);

        simulation.deliverMessages();

        assertThat(List.of(countAdmittedSessions(0), countAdmittedSessions(1))).containsOnly(MIN_SLOT_COUNT / 2);
    }

    @Test
    void startsLargeBatchesAfterFastConnects() {
        delayTicks();
        simulation.deliverMessages();
        // Other rule sets leave each actor four slots.
        IntStream.range(0, 15).forEach(count -> simulation.admissionSlots.recordWaiting(true));
        connectClients("user", 10 * MIN_SLOT_COUNT, 0);

        int largestBatchSize = 0;
        for (int count = 0; count < 100; count++) {
            int previousCount = countAdmittedSessions(0);
            simulation.advanceTime(TICK_MILLIS);
            largestBatchSize = Math.max(largestBatchSize, countAdmittedSessions(0) - previousCount);
        }

        assertThat(largestBatchSize).isBetween(SlotAccount.BATCH_SIZE / 2, SlotAccount.BATCH_SIZE);
        assertThat(countAdmittedSessions(0)).isLessThanOrEqualTo(100 * 4 + SlotAccount.BATCH_SIZE);
    }

    @Test
    void freesSlotsOfSessionsWhoseBucketsStayUnavailable() {
        delayTicks();
        simulation.cluster.holdStorageReplies();
        connectClients("user", 10 * MIN_SLOT_COUNT, 0);

        simulation.advanceTime(NANOSECONDS.toMillis(AdmissionQueue.SLOT_TIMEOUT_NANOS));
        simulation.deliverMessages();

        assertThat(countAdmittedSessions(0)).isEqualTo(2 * MIN_SLOT_COUNT);
    }

    @Test
    void freesSlotsOfClientsThatDoNotRead() {
        delayTicks();
        List<SimulatedClient> clients = connectClients("user", 3 * MIN_SLOT_COUNT, 0);
        clients.forEach(client -> client.remainingLineCount = 0);

        simulation.advanceTime(NANOSECONDS.toMillis(AdmissionQueue.SLOT_TIMEOUT_NANOS) - TICK_MILLIS);

        assertThat(countAdmittedSessions(0)).isEqualTo(clients.size());
    }

    @Test
    void reachesAllSlotsWhileTicksArePunctual() {
        simulation.cluster.holdStorageReplies();
        connectClients("user", CLIENT_COUNT, 0);

        simulation.deliverMessages();

        assertThat(countAdmittedSessions(0)).isEqualTo(MAX_SLOT_COUNT);
    }

    @Test
    void halvesSlotsAtLateTick() {
        var slots = new AdmissionSlots(CORE_COUNT);
        for (int count = 0; count < 30; count++) {
            slots.recordExhaustion();
            slots.onTimer(0);
        }
        assertThat(slots.getShare()).isEqualTo(MAX_SLOT_COUNT);

        slots.onTimer(2 * AdmissionSlots.MAX_TICK_DELAY_NANOS);

        assertThat(slots.getShare()).isEqualTo(MAX_SLOT_COUNT / 2);
    }

    @Test
    void holdsClientsAndProbesOncePerSecondWhileStreamHasNoLeader() {
        simulation.cluster.removeQuorum(simulation.firstStream);
        List<SimulatedClient> clients = connectClients("user", 10 * MIN_SLOT_COUNT, 0);
        simulation.deliverMessages();
        int readCount = simulation.cluster.getHeadReadCount();

        simulation.advanceTime(10_000);
        assertThat(simulation.cluster.getHeadReadCount() - readCount).isBetween(5, 11);
        assertThat(clients).allMatch(SimulatedClient::isConnected).noneMatch(AdmissionQueueTest::hasCheckpoint);

        // The first checkpoint must not be below one that was published during the wait.
        simulation.cluster.restoreQuorum(simulation.firstStream);
        long expectedId = simulation.cluster.publishCheckpoint();
        simulation.advanceTime(8_000);
        assertThat(clients).allMatch(client -> client.client.getCheckpointId() == expectedId);
    }

    /** In a full queue the oldest session, which is the probe, always expires during its read. */
    @Test
    void endsOutageAtSuccessfulReadOfProbeThatHasExpired() {
        simulation.cluster.removeQuorum(simulation.firstStream);
        SimulatedClient probe = connectClients("first", 1, 0).get(0);
        simulation.advanceTime(17_000);
        connectClients("later", MIN_SLOT_COUNT, 0);
        simulation.cluster.areMetadataReadsHung = true;
        simulation.advanceTime(8_000);
        assertThat(probe.isConnected()).isFalse();
        assertThat(simulation.cluster.hungMetadataReads).hasSize(1);

        simulation.cluster.restoreQuorum(simulation.firstStream);
        simulation.cluster.hungMetadataReads.remove(0).complete(simulation.cluster.getView());
        simulation.advanceTime(2_000);

        assertThat(simulation.cluster.hungMetadataReads).hasSizeGreaterThan(1);
    }

    @Test
    void refusesWaitingClientsAtDifferentTimesBeforeTheirTimeout() {
        simulation.cluster.removeQuorum(simulation.firstStream);
        List<SimulatedClient> clients = connectClients("user", MIN_SLOT_COUNT, 0);

        simulation.advanceTime(19_900);
        assertThat(clients).allMatch(SimulatedClient::isConnected);
        simulation.advanceTime(2_000);
        assertThat(clients).anyMatch(SimulatedClient::isConnected).anyMatch(client -> !client.isConnected());
        simulation.deliverMessages();
        assertThat(clients).noneMatch(SimulatedClient::isConnected);
    }

    /** A long failure timeout makes the first read fail only after the SDK's own timeout. */
    @Test
    void refusesClientWhoseFirstReadHangsBeforeItsTimeout() {
        simulation.cluster.areMetadataReadsHung = true;
        SimulatedClient client = connectClient("ana", 0);
        client.expectedError = GatewayError.GATEWAY_UNAVAILABLE;

        simulation.advanceTime(20_000);
        assertThat(client.isConnected()).isTrue();
        simulation.advanceTime(7_000);

        assertThat(client.isConnected()).isFalse();
    }

    @Test
    void admitsUsersOfWorkingStreamWhileOthersWaitForBrokenCandidate() {
        ModelStream candidate = simulation.cluster.createStream();
        simulation.cluster.routeToCandidate(candidate, 500);
        simulation.publishCheckpoint();
        simulation.cluster.removeQuorum(candidate);

        List<SimulatedClient> clients = connectClients("user", 4 * MIN_SLOT_COUNT, 0);
        simulation.advanceTime(10_000);

        assertThat(clients)
                .anyMatch(AdmissionQueueTest::hasCheckpoint)
                .allMatch(client -> client.isConnected()
                        && hasCheckpoint(client)
                                != simulation
                                        .cluster
                                        .getRouting()
                                        .getRoutedStream(ObservedRequest.computeUserKey(client.userId))
                                        .equals(candidate.getId()));
    }

    @Test
    void admitsWaitingUsersOnceTheyAreRoutedToWorkingStream() {
        simulation.deliverMessages();
        simulation.cluster.removeQuorum(simulation.firstStream);
        List<SimulatedClient> clients = connectClients("user", 4 * MIN_SLOT_COUNT, 0);
        simulation.deliverMessages();

        simulation.cluster.replaceStream(1);
        simulation.deliverMessages();
        simulation.publishCheckpoint();

        assertThat(clients).allMatch(AdmissionQueueTest::hasCheckpoint);
    }

    @Test
    void admitsFewClientsAtRisingRateWhileStreamWorksOffBacklog() {
        simulation.deliverMessages();
        for (int count = 0; count < 200; count++) {
            simulation.cluster.bumpSentinel();
        }
        simulation.actors.get(0).requestCheckpoint(1);
        replayBacklog(2);
        List<SimulatedClient> clients = connectClients("user", 4 * MIN_SLOT_COUNT, 0);

        replayBacklog(5);
        int firstCount = countAdmittedSessions(0);
        replayBacklog(5);
        assertThat(firstCount).isBetween(1, MIN_SLOT_COUNT);
        assertThat(countAdmittedSessions(0) - firstCount).isBetween(firstCount + 1, 2 * MIN_SLOT_COUNT);

        simulation.publishCheckpoint();
        simulation.deliverMessages();
        assertThat(clients).allMatch(AdmissionQueueTest::hasCheckpoint);
    }

    @Test
    void admitsClientsAtFullRateWhileStreamIsStalled() {
        simulation.actors.get(0).requestCheckpoint(1);
        simulation.deliverMessages();

        List<SimulatedClient> clients = connectClients("user", 4 * MIN_SLOT_COUNT, 0);
        simulation.deliverMessages();

        assertThat(countAdmittedSessions(0)).isEqualTo(clients.size());
    }

    @Test
    void repeatsFailedStorageReadsOncePerSecond() {
        CompletableFuture<Void> storageReplies = simulation.cluster.holdStorageReplies();
        storageReplies.completeExceptionally(new ServiceException(RpcError.RPC_UNAVAILABLE, "Storage is overloaded."));
        SimulatedClient ana = simulation.connectClient("ana");
        int readCount = simulation.cluster.getStorageReadCount();

        simulation.advanceTime(10_000);
        // Each retry reads the summaries and the lookups.
        assertThat(simulation.cluster.getStorageReadCount() - readCount).isBetween(5, 22);

        simulation.cluster.holdStorageReplies().complete(null);
        simulation.deliverMessages();
        assertThat(hasCheckpoint(ana)).isTrue();
    }

    @Test
    void startsOtherClientWhileUrgentOnesWait() {
        delayTicks();
        requestAndCommit("kiosk");
        simulation.cluster.holdStorageReplies();
        IntStream.range(0, 900).forEach(index -> connectClient("kiosk", 0));
        connectClient("ana", 0);

        simulation.deliverMessages();

        assertThat(getSessions(0))
                .hasSize(MIN_SLOT_COUNT + 1)
                .anyMatch(session -> session.getUser().userId().equals("ana"));
    }

    @Test
    void confirmsEditThatWasAnsweredBeforeConnectAheadOfQueue() {
        long answer = requestAndCommit("ana");
        List<SimulatedClient> others = connectClients("user", CLIENT_COUNT, 0);
        SimulatedClient ana = connectClient("ana", 0);

        advanceUntilConfirmed(ana, answer);

        assertThat(others.get(CLIENT_COUNT - 1).receivedWrites).isEmpty();
    }

    @Test
    void confirmsEditThatIsAnsweredAfterConnectAheadOfQueue() {
        simulation.deliverMessages();
        CompletableFuture<Long> answer = simulation.requestCheckpoint("ana");
        simulation.deliverMessages();
        List<SimulatedClient> others = connectClients("user", CLIENT_COUNT, 0);
        SimulatedClient ana = connectClient("ana", 0);
        simulation.advanceTime(2 * TICK_MILLIS);
        assertThat(answer).isNotDone();

        advanceUntilConfirmed(ana, simulation.cluster.publishCheckpoint());

        assertThat(others.get(CLIENT_COUNT - 1).receivedWrites).isEmpty();
    }

    @Test
    void forgetsAnswersByAgeAndByCount() {
        var answers = new RecentAnswers();
        answers.addRequest(new ObservedRequest(1, 0, 10));
        IntStream.range(1, 2 * RecentAnswers.TICKS_PER_GENERATION).forEach(count -> answers.onTick());
        assertThat(answers.getCheckpointId(1)).isEqualTo(10);
        answers.onTick();
        assertThat(answers.getCheckpointId(1)).isZero();

        int userCount = 2 * RecentAnswers.MAX_USERS_PER_GENERATION + 1;
        IntStream.rangeClosed(1, userCount).forEach(userKey -> answers.addRequest(new ObservedRequest(userKey, 0, 20)));
        assertThat(answers.getCheckpointId(1)).isZero();
        assertThat(answers.getCheckpointId(userCount - 1)).isEqualTo(20);
    }

    private long requestAndCommit(String userId) {
        simulation.deliverMessages();
        CompletableFuture<Long> answer = simulation.requestCheckpoint(userId);
        simulation.deliverMessages();
        simulation.publishCheckpoint();
        assertThat(answer).isCompleted();
        return answer.join();
    }

    private void advanceUntilConfirmed(SimulatedClient client, long checkpointId) {
        for (int count = 0; count < 100 && client.client.getCheckpointId() < checkpointId; count++) {
            simulation.advanceTime(TICK_MILLIS);
        }
        assertThat(client.client.getCheckpointId()).isGreaterThanOrEqualTo(checkpointId);
    }

    private void delayTicks() {
        simulation.tickDelayNanos = 2 * AdmissionSlots.MAX_TICK_DELAY_NANOS;
    }

    /** Publishes five of the stream's pending checkpoints in each second. */
    private void replayBacklog(int seconds) {
        for (int count = 0; count < 5 * seconds; count++) {
            simulation.firstStream.consumeEvents(1);
            simulation.advanceTime(200);
        }
    }

    private static boolean hasCheckpoint(SimulatedClient client) {
        return client.client.getCheckpointId() > 0;
    }

    private int countAdmittedSessions(int actorIndex) {
        return getSessions(actorIndex).size();
    }

    private Set<Session> getSessions(int actorIndex) {
        return simulation
                .actors
                .get(actorIndex)
                .getRouter()
                .getView(simulation.firstStream.getId())
                .getSessions();
    }

    private List<SimulatedClient> connectClients(String userPrefix, int count, int actorIndex) {
        return IntStream.range(0, count)
                .mapToObj(index -> connectClient(userPrefix + index, actorIndex))
                .toList();
    }

    private SimulatedClient connectClient(String userId, int actorIndex) {
        var client = new SimulatedClient(simulation, userId);
        client.connectTo(simulation.actors.get(actorIndex));
        return client;
    }
}
