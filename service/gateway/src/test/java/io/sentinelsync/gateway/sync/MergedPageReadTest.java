package io.sentinelsync.gateway.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Clients return at once, and each lacks one row. */
class MergedPageReadTest {
    private static final int CLIENT_COUNT = 60;

    private final Simulation simulation = new Simulation(1);
    private final List<SimulatedClient> clients = IntStream.range(0, CLIENT_COUNT)
            .mapToObj(index -> new SimulatedClient(simulation, "user" + index))
            .toList();

    @BeforeEach
    void changeRowsOfDisconnectedClients() {
        writeRows("old");
        connectClients();
        simulation.publishCheckpoint();
        clients.forEach(SimulatedClient::disconnect);
        simulation.deliverMessages();
        writeRows("new");
    }

    @Test
    void readsRowsOfManyClientsInFewCalls() {
        int previousCount = simulation.cluster.getPageCallCount();

        connectClients();

        assertThat(clients).allMatch(MergedPageReadTest::hasNewRow);
        assertThat(simulation.cluster.getPageCallCount() - previousCount).isLessThan(CLIENT_COUNT / 3);
    }

    @Test
    void readsAgainAloneIfOtherClientsUseUpTheBytes() {
        simulation.cluster.maxAdvancedRangeCount = 1;
        int previousCount = simulation.cluster.countPageReads("jobs");

        connectClients();
        simulation.advanceTime(10_000);

        assertThat(clients).allMatch(MergedPageReadTest::hasNewRow);
        assertThat(simulation.cluster.countPageReads("jobs") - previousCount).isLessThanOrEqualTo(2 * CLIENT_COUNT);
    }

    @Test
    void servesOtherClientsWhileOneBucketIsUnavailable() {
        simulation.cluster.hasUnavailablePages = bucket -> bucket.contains("jobs") && bucket.contains("user30");

        connectClients();

        assertThat(clients).allMatch(client -> hasNewRow(client) != client.userId.equals("user30"));
    }

    private void writeRows(String content) {
        clients.forEach(client -> simulation.source.writeDocument("jobs", client.userId, client.userId, content));
        simulation.publishCheckpoint();
    }

    private void connectClients() {
        clients.forEach(client -> client.connectTo(simulation.actors.get(0)));
        simulation.deliverMessages();
    }

    private static boolean hasNewRow(SimulatedClient client) {
        return "new".equals(client.client.getRows().get("jobs/" + client.userId));
    }
}
