package io.sentinelsync.gateway.sync;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.gateway.GatewayLimits;
import io.sentinelsync.stream.ObservedRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The clients of a failed node connect at once. The clock is virtual. */
class ConnectPacingTest {
    private static final int CORE_COUNT = 2;
    private static final int CONNECTS_PER_TICK = CORE_COUNT * ConnectBudget.MAX_CONNECTS_PER_CORE_AND_TICK;
    private static final long TICK_MILLIS = RuleSetActor.TICK_INTERVAL.toMillis();
    /** The queue then needs 5 s, which exceeds the model's message delays. */
    private static final int CLIENT_COUNT = 50 * CONNECTS_PER_TICK;

    private final Simulation simulation = new Simulation(1, GatewayLimits.createDefault(), CORE_COUNT);

    @Test
    void sharesBudgetBetweenActorsOfNode() {
        connectClients("first", CLIENT_COUNT / 5, 0);
        connectClients("second", CLIENT_COUNT / 5, 1);

        simulation.advanceTime(5 * TICK_MILLIS + 90);

        // The actor that gets no budget still starts a fraction of its queue.
        int minBatchSize = CLIENT_COUNT / 5 / ConnectPacer.MAX_WAIT_TICKS + 1;
        assertThat(countAdmittedSessions(0) + countAdmittedSessions(1))
                .isBetween(2 * minBatchSize, 5 * 2 * (minBatchSize + 1) + 4);
    }

    @Test
    void reachesFullBudgetWhileTicksArePunctual() {
        connectClients("user", CLIENT_COUNT, 0);
        simulation.advanceTime(20 * TICK_MILLIS);
        int admittedCount = countAdmittedSessions(0);

        simulation.advanceTime(10 * TICK_MILLIS);

        assertThat(countAdmittedSessions(0) - admittedCount).isBetween(8 * CONNECTS_PER_TICK, 12 * CONNECTS_PER_TICK);
    }

    @Test
    void spreadsConnectsOverMaxWaitWhileTicksAreLate() {
        simulation.tickDelayNanos = 2 * ConnectBudget.MAX_TICK_DELAY_NANOS;
        connectClients("user", CLIENT_COUNT, 0);

        simulation.advanceTime(ConnectPacer.MAX_WAIT_TICKS / 2 * TICK_MILLIS);
        assertThat(countAdmittedSessions(0)).isBetween(CLIENT_COUNT * 4 / 10, CLIENT_COUNT * 6 / 10);

        simulation.advanceTime((ConnectPacer.MAX_WAIT_TICKS / 2 + 10) * TICK_MILLIS);
        assertThat(countAdmittedSessions(0)).isEqualTo(CLIENT_COUNT);
    }

    @Test
    void halvesBudgetAtLateTick() {
        var budget = new ConnectBudget(CORE_COUNT);
        for (int count = 0; count < 30; count++) {
            budget.takeConnects(CLIENT_COUNT);
            budget.onTimer(0);
        }
        assertThat(budget.takeConnects(CLIENT_COUNT)).isEqualTo(CONNECTS_PER_TICK);

        budget.onTimer(2 * ConnectBudget.MAX_TICK_DELAY_NANOS);

        assertThat(budget.takeConnects(CLIENT_COUNT)).isEqualTo(CONNECTS_PER_TICK / 2);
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
    void pacesConnectsIfAllAreUrgent() {
        simulation.deliverMessages();
        int clientCount = 10 * CONNECTS_PER_TICK;
        IntStream.range(0, clientCount).forEach(index -> simulation.requestCheckpoint("user" + index));
        simulation.deliverMessages();
        simulation.publishCheckpoint();
        List<SimulatedClient> clients = connectClients("user", clientCount, 0);

        simulation.advanceTime(5 * TICK_MILLIS);
        assertThat(countAdmittedSessions(0))
                .isLessThanOrEqualTo(6 * (CONNECTS_PER_TICK + ConnectPacer.MAX_UNBATCHED_URGENT_CONNECTS_PER_TICK));

        simulation.deliverMessages();
        simulation.deliverMessages();
        assertThat(clients).allMatch(client -> client.client.getCheckpointId() > 0);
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

    private int countAdmittedSessions(int actorIndex) {
        return simulation
                .actors
                .get(actorIndex)
                .getRouter()
                .getView(simulation.firstStream.getId())
                .getSessions()
                .size();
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
