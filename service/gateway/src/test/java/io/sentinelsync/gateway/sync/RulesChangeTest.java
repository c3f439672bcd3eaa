package io.sentinelsync.gateway.sync;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.sentinelsync.gateway.model.ModelStream;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** {@link SimulatedClient} requires that each checkpoint has exactly the rows of that checkpoint's rules. */
class RulesChangeTest {
    private static final List<String> USERS = List.of("ana", "ben");

    @Test
    void servesNoCheckpointOfRulesThatItsMetadataLacks() {
        var simulation = new Simulation(1);
        simulation.source.writeDocument("notices", "for-ben", "ben", "text");
        simulation.publishCheckpoint();
        SimulatedClient syncClient = simulation.connectClient("ana");
        long oldCheckpointId = syncClient.client.getCheckpointId();

        simulation.cluster.dropMetadataListeners();
        simulation.firstStream.changeRules();
        simulation.firstStream.finishResnapshot();
        long newCheckpointId = simulation.publishCheckpoint();
        assertThat(syncClient.client.getCheckpointId()).isEqualTo(oldCheckpointId);
        assertThat(syncClient.client.getRows()).containsKey("notices/for-ben");

        simulation.actors.get(0).updateRouting(simulation.cluster.getView());
        simulation.deliverMessages();
        assertThat(syncClient.client.getCheckpointId()).isEqualTo(newCheckpointId);
        assertThat(syncClient.client.getRows()).isEmpty();
    }

    @Test
    void answersCheckpointRequestAfterChangeInsteadOfRefusingIt() {
        var simulation = new Simulation(1);
        simulation.firstStream.changeRules();
        simulation.deliverMessages();

        CompletableFuture<Long> answer = simulation.requestCheckpoint("ana");
        assertThat(answer).isNotDone();

        simulation.firstStream.finishResnapshot();
        simulation.publishCheckpoint();
        simulation.publishCheckpoint();
        assertThat(answer).isCompleted();
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void givesEveryCheckpointTheBucketsOfItsRules(long seed) {
        changeRulesUnderFaults(new Simulation(seed));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void mixesNoRulesInPartialCheckpoints(long seed) {
        var simulation = new Simulation(seed);
        simulation.enablePartialCheckpoints();
        for (int index = 0; index < 20; index++) {
            simulation.source.writeDocument("notices", "bulk-" + index, USERS.get(index % 2), "text");
        }
        simulation.publishCheckpoint();
        changeRulesUnderFaults(simulation);
    }

    private static void changeRulesUnderFaults(Simulation simulation) {
        Random random = simulation.random;
        ModelStream stream = simulation.firstStream;
        List<SimulatedClient> clients =
                USERS.stream().map(simulation::connectClient).toList();
        SimulatedClient offline = simulation.connectClient("ana");
        offline.disconnect();

        simulation.cluster.setFaultProbability(0.02);
        for (int step = 0; step < 300; step++) {
            SimulatedClient syncClient = clients.get(random.nextInt(clients.size()));
            switch (random.nextInt(20)) {
                case 0 -> stream.changeRules();
                case 1, 2, 3 -> stream.finishResnapshot();
                case 4 -> syncClient.connectTo(simulation.actors.get(random.nextInt(2)));
                case 5 -> syncClient.setPaused(random.nextInt(3) == 0);
                case 6 -> stream.compactStorage();
                case 7, 8, 9, 10, 11 -> simulation.cluster.publishCheckpoint();
                default ->
                    simulation.source.writeDocument(
                            List.of("jobs", "shifts", "memberships", "notices").get(random.nextInt(4)),
                            "id-" + random.nextInt(6),
                            USERS.get(random.nextInt(2)),
                            random.nextInt(5) == 0 ? null : USERS.get(random.nextInt(2)));
            }
            simulation.advanceTime(random.nextInt(60));
        }
        simulation.cluster.setFaultProbability(0);
        stream.finishResnapshot();
        simulation.deliverMessages();
        long checkpointId = simulation.publishCheckpoint();

        for (SimulatedClient syncClient : Iterables.concat(clients, List.of(offline))) {
            syncClient.setPaused(false);
            if (!syncClient.isConnected()) {
                syncClient.connectTo(simulation.actors.get(1));
            }
            simulation.advanceTime(20_000);
            assertThat(syncClient.client.getRows())
                    .isEqualTo(simulation.source.computeExpectedRows(syncClient.userId, checkpointId));
        }
    }

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, 100);
    }
}
