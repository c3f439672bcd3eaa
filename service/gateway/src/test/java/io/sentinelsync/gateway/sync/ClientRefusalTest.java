package io.sentinelsync.gateway.sync;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.core.ServiceException;
import io.sentinelsync.sentinel.SentinelError;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A gateway serves nobody while the metadata of a rule set may be outdated (I12). */
class ClientRefusalTest {
    private final ServiceException hold = new ServiceException(SentinelError.RULES_OUTDATED, "Held.");

    private final Simulation simulation = new Simulation(3);
    private final SimulatedClient ana = new SimulatedClient(simulation, "ana");

    @BeforeEach
    void publishFirstRow() {
        simulation.source.writeDocument("jobs", "1", "ana", "inspect");
        simulation.publishCheckpoint();
        ana.expectedError = SentinelError.RULES_OUTDATED;
    }

    @Test
    void sendsNoRowAndAnswersNoRequestUntilHoldEnds() {
        simulation.cluster.setClientRefusal(hold);
        var answer = simulation.actors.get(0).requestCheckpoint(1);

        connectClient();

        assertThat(answer).isCompletedExceptionally();
        assertThat(ana.isConnected()).isFalse();
        assertThat(ana.receivedWrites).isEmpty();

        simulation.cluster.setClientRefusal(null);
        connectClient();
        assertThat(ana.client.getRows()).containsKey("jobs/1");
    }

    @Test
    void samplesUserWhomTheHoldRefuses() {
        simulation.cluster.setClientRefusal(hold);
        connectClient();

        var recentUsers = simulation.actors.get(0).sampleRecentUsers();
        simulation.deliverMessages();

        assertThat(recentUsers.join()).hasSize(1);
    }

    @Test
    void endsConnectedSessionWhenHoldBegins() {
        connectClient();

        simulation.cluster.setClientRefusal(hold);
        simulation.advanceTime(2 * RuleSetActor.TICK_INTERVAL.toMillis());

        assertThat(ana.isConnected()).isFalse();
    }

    private void connectClient() {
        ana.connectTo(simulation.actors.get(0));
        simulation.deliverMessages();
    }
}
