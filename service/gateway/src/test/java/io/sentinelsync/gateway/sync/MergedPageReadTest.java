package io.sentinelsync.gateway.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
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
    void readsRowsOf60ClientsInTwoCalls() {
        int previousCount = connectClientsTogether();

        assertThat(clients).allMatch(MergedPageReadTest::hasNewRow);
        assertThat(simulation.cluster.getPageCallCount() - previousCount).isEqualTo(2);
    }

    @Test
    void readsAgainAloneIfOtherClientsUseUpTheBytes() {
        simulation.cluster.maxAdvancedRangeCount = 1;
        int previousCount = simulation.cluster.countPageReads("jobs");

        connectClientsTogether();
        simulation.advanceTime(10_000);

        assertThat(clients).allMatch(MergedPageReadTest::hasNewRow);
        assertThat(simulation.cluster.countPageReads("jobs") - previousCount).isLessThanOrEqualTo(2 * CLIENT_COUNT);
    }

    @Test
    void servesOtherClientsWhileOneBucketIsUnavailable() {
        simulation.cluster.hasUnavailablePages = bucket -> bucket.contains("jobs") && bucket.contains("user30");

        connectClientsTogether();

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

    /** Loads all data buckets at one instant, whatever the model's delays. Returns the number of page calls before it. */
    private int connectClientsTogether() {
        CompletableFuture<Void> lookupReplies = simulation.cluster.holdStorageReplies();
        connectClients();
        CompletableFuture<Void> summaryReplies = simulation.cluster.holdStorageReplies();
        lookupReplies.complete(null);
        simulation.deliverMessages();
        int pageCallCount = simulation.cluster.getPageCallCount();
        simulation.cluster.holdStorageReplies().complete(null);
        summaryReplies.complete(null);
        simulation.deliverMessages();
        return pageCallCount;
    }

    private static boolean hasNewRow(SimulatedClient client) {
        return "new".equals(client.client.getRows().get("jobs/" + client.userId));
    }
}
