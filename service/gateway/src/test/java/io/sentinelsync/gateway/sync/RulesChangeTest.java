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

/** {@link SimulatedTablet} requires that each checkpoint has exactly the rows of that checkpoint's rules. */
class RulesChangeTest {
    private static final List<String> USERS = List.of("ana", "ben");

    @Test
    void servesNoCheckpointOfRulesThatItsMetadataLacks() {
        var simulation = new Simulation(1);
        simulation.source.writeDocument("notices", "for-ben", "ben", "text");
        simulation.publishCheckpoint();
        SimulatedTablet tablet = simulation.connectTablet("ana");
        long oldCheckpointId = tablet.client.getCheckpointId();

        simulation.cluster.dropMetadataListeners();
        simulation.firstStream.changeRules();
        simulation.firstStream.finishResnapshot();
        long newCheckpointId = simulation.publishCheckpoint();
        assertThat(tablet.client.getCheckpointId()).isEqualTo(oldCheckpointId);
        assertThat(tablet.client.getRows()).containsKey("notices/for-ben");

        simulation.hubs.get(0).updateRouting(simulation.cluster.getSnapshot());
        simulation.deliverMessages();
        assertThat(tablet.client.getCheckpointId()).isEqualTo(newCheckpointId);
        assertThat(tablet.client.getRows()).isEmpty();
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
        var simulation = new Simulation(seed);
        Random random = simulation.random;
        ModelStream stream = simulation.firstStream;
        List<SimulatedTablet> tablets =
                USERS.stream().map(simulation::connectTablet).toList();
        SimulatedTablet offline = simulation.connectTablet("ana");
        offline.disconnect();

        simulation.cluster.setFaultProbability(0.02);
        for (int step = 0; step < 300; step++) {
            SimulatedTablet tablet = tablets.get(random.nextInt(tablets.size()));
            switch (random.nextInt(20)) {
                case 0 -> stream.changeRules();
                case 1, 2, 3 -> stream.finishResnapshot();
                case 4 -> tablet.connectTo(simulation.hubs.get(random.nextInt(2)));
                case 5 -> tablet.setPaused(random.nextInt(3) == 0);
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

        for (SimulatedTablet tablet : Iterables.concat(tablets, List.of(offline))) {
            tablet.setPaused(false);
            if (!tablet.isConnected()) {
                tablet.connectTo(simulation.hubs.get(1));
            }
            simulation.advanceTime(20_000);
            assertThat(tablet.client.getRows())
                    .isEqualTo(simulation.source.computeExpectedRows(tablet.userId, checkpointId));
        }
    }

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, 100);
    }
}
