package io.sentinelsync.gateway.sync;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.core.Json;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.gateway.LimitOverrides;
import io.sentinelsync.gateway.auth.AuthenticatedUser;
import io.sentinelsync.gateway.model.ModelCluster;
import io.sentinelsync.gateway.protocol.StreamRequest;
import io.sentinelsync.gateway.protocol.SyncLine;
import io.sentinelsync.rules.RequestContext;
import io.sentinelsync.rules.Subscription;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Connects clients whose short request resolves to the product of two lists. The clock is virtual. */
class BucketBudgetTest {
    private static final String SYNCED = "synced";
    private static final String WAITING = "waiting";

    private Simulation simulation;

    @Test
    void limitsBucketsOfOneUserByDefault() {
        startSimulation(Map.of());
        List<Client> clients = IntStream.range(0, 7)
                .mapToObj(index -> new Client("ben", 99, ""))
                .toList();
        simulation.advanceTime(10_000);

        assertThat(countOutcomes(clients, SYNCED)).isEqualTo(5);
        assertThat(countOutcomes(clients, "maxBucketsPerUser")).isEqualTo(2);
        assertThat(connectClient("ana", 99, "").outcome).isEqualTo(SYNCED);
    }

    @Test
    void keepsPartOfNodeLimitForSmallConnectionsAndReleasesReservations() {
        startSimulation(Map.of("maxBuckets", 4_100));
        List<Client> clients = IntStream.range(0, 4)
                .mapToObj(index -> connectClient("user" + index, 10, ""))
                .toList();
        Client small = connectClient("ana", 1, "");

        assertThat(countOutcomes(clients, SYNCED)).isEqualTo(3);
        assertThat(countOutcomes(clients, "maxBuckets=4100")).isEqualTo(1);
        assertThat(small.outcome).isEqualTo(SYNCED);
        clients.forEach(client -> client.session.close());
        small.session.close();
        simulation.deliverMessages();
        assertThat(simulation.bucketBudget.getReservedCount()).isZero();
    }

    @Test
    void countsLongBucketNameAsSeveralBuckets() {
        startSimulation(Map.of("maxBucketsPerUser", 300));

        assertThat(connectClient("ben", 1, "x".repeat(1_000)).outcome).contains("maxBucketsPerUser");
        assertThat(connectClient("ben", 1, "").outcome).isEqualTo(SYNCED);
    }

    @Test
    void throttlesUserWhoCausesTooMuchWorkAndNoOther() {
        startSimulation(Map.of("maxWorkPerUserPerSecond", 1_000));
        List<Client> clients = IntStream.range(0, 3)
                .mapToObj(index -> new Client("ben", 10, ""))
                .toList();

        assertThat(connectClient("ana", 1, "").outcome).isEqualTo(SYNCED);
        assertThat(countOutcomes(clients, SYNCED)).isEqualTo(1);
        simulation.advanceTime(60_000);
        assertThat(countOutcomes(clients, SYNCED)).isEqualTo(3);
    }

    @Test
    void throttlesLargeResolutionsOfAllUsersAndNoSmallOne() {
        startSimulation(Map.of("maxWorkPerSecond", 1_000));
        List<Client> clients = IntStream.range(0, 3)
                .mapToObj(index -> new Client("user" + index, 10, ""))
                .toList();

        assertThat(connectClient("ana", 1, "").outcome).isEqualTo(SYNCED);
        assertThat(countOutcomes(clients, SYNCED)).isEqualTo(1);
        simulation.advanceTime(60_000);
        assertThat(countOutcomes(clients, SYNCED)).isEqualTo(3);
    }

    @Test
    void admitsDeviceWhoseEarlierConnectionsWereNeverClosed() {
        startSimulation(Map.of("maxBucketsPerUser", 2_500));
        for (int count = 0; count < 2; count++) {
            var halfOpen = new Client("ben", "tablet", 10, "");
            simulation.deliverMessages();
            checkState(halfOpen.outcome.equals(SYNCED), "outcome=%s", halfOpen.outcome);
        }

        var reconnected = new Client("ben", "tablet", 10, "");
        simulation.advanceTime(60_000);

        assertThat(reconnected.outcome).isEqualTo(SYNCED);
    }

    @Test
    void replacesOnlyTheOldestConnectionOfTheSameDeviceAtTheConnectionLimit() {
        startSimulation(Map.of("maxConnectionsPerUser", 3));
        List<Client> clients = new ArrayList<>();
        for (String clientId : List.of("phone", "tablet", "tablet", "tablet", "laptop")) {
            clients.add(new Client("ben", clientId, 1, ""));
            simulation.deliverMessages();
        }

        assertThat(clients)
                .extracting(client -> client.outcome.equals(SYNCED))
                .containsExactly(true, false, true, true, false);
    }

    private void startSimulation(Map<String, ?> limitOverrides) {
        simulation = new Simulation(1, LimitOverrides.createLimits(limitOverrides));
    }

    private Client connectClient(String userId, int ownerCount, String contentPrefix) {
        var client = new Client(userId, ownerCount, contentPrefix);
        simulation.deliverMessages();
        return client;
    }

    private static long countOutcomes(List<Client> clients, String text) {
        return clients.stream().filter(client -> client.outcome.contains(text)).count();
    }

    /** Subscribes to 100 buckets for each owner. */
    private final class Client implements SessionOutput {
        final Session session;
        String outcome = WAITING;

        Client(String userId, int ownerCount, String contentPrefix) {
            this(userId, "", ownerCount, contentPrefix);
        }

        Client(String userId, String clientId, int ownerCount, String contentPrefix) {
            String parameters = Json.encode(Map.of(
                            "owners", IntStream.range(0, ownerCount).boxed().toList(),
                            "contents",
                                    IntStream.range(0, 100)
                                            .mapToObj(index -> contentPrefix + index)
                                            .toList()))
                    .toUtf8();
            var context = new RequestContext("{}", "{}", false, List.of(new Subscription("grid", parameters, null)));
            session = simulation
                    .actors
                    .get(0)
                    .openSession(
                            new AuthenticatedUser(userId, List.of(ModelCluster.AUDIENCE), Long.MAX_VALUE, "{}"),
                            new StreamRequest(clientId, Map.of(), context),
                            this);
        }

        @Override
        public void startResponse() {}

        @Override
        public void scheduleResponseStart() {}

        @Override
        public void sendLines(List<SyncLine> lines, Priority priority) {
            if (lines.stream().anyMatch(SyncLine.Complete.class::isInstance)) {
                outcome = SYNCED;
            }
        }

        @Override
        public boolean isWritable() {
            return true;
        }

        @Override
        public void failResponse(ServiceException failure) {
            outcome = failure.getMessage();
        }

        @Override
        public String describeTransport() {
            return "test";
        }
    }
}
