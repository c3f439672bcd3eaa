package io.sentinelsync.gateway.sync;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.sentinelsync.core.Futures;
import io.sentinelsync.gateway.GatewayError;
import io.sentinelsync.gateway.LimitOverrides;
import io.sentinelsync.storage.BucketReader;
import io.sentinelsync.storage.ReadPoint;
import io.sentinelsync.stream.StreamHead;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The budget has room for one lookup of ROW_COUNT rows, and not for two. */
class LookupBudgetTest {
    private static final int ROW_COUNT = 1_000;

    private final Simulation simulation = new Simulation(1, LimitOverrides.createLimits(Map.of("maxBuckets", 400)));

    @BeforeEach
    void writeShift() {
        simulation.cluster.setMaxPageOperations(500);
        simulation.source.writeDocument("shifts", "1", "crew", "early");
        writeMemberships("ana", ROW_COUNT);
    }

    @Test
    void refusesLookupBeyondTheBudgetAndServesSharedAndSmallOnes() {
        writeMemberships("ben", ROW_COUNT);
        writeMemberships("cleo", 1);
        SimulatedClient ana = connectClient("ana");

        assertThat(connectClient("ben").isConnected()).isFalse();
        assertThat(connectClient("ana").client.getRows()).containsKey("shifts/1");
        assertThat(connectClient("cleo").client.getRows()).containsKey("shifts/1");
        assertThat(ana.isConnected()).isTrue();
    }

    @Test
    void endsConnectionWhoseLookupOutgrowsTheBudgetAndReleasesAllRows() {
        SimulatedClient ana = connectClient("ana");
        SimulatedClient ben = connectClient("ben");

        writeMemberships("ben", ROW_COUNT);
        simulation.publishCheckpoint();

        assertThat(ben.isConnected()).isFalse();
        assertThat(ana.isConnected()).isTrue();
        ana.disconnect();
        simulation.deliverMessages();
        assertThat(simulation.bucketBudget.getReservedCount()).isZero();
        assertThat(connectClient("ben").client.getRows()).containsKey("shifts/1");
    }

    /** The read stops before the new rows, so its last operation does not show that the lookup has changed. */
    @Test
    void completesNoCheckpointWithThePreviousBucketsAfterARefusedReload() {
        SimulatedClient ana = connectClient("ana");
        simulation.firstStream.startResnapshot();
        simulation.source.writeDocument("shifts", "2", "night-crew", "late");
        simulation.source.writeDocument("memberships", "night", "ana", "night-crew");
        simulation.publishCheckpoint();
        simulation.bucketBudget.resizeReservation(0, 100);
        simulation.bucketBudget.resizeReservation(0, 100);

        simulation.firstStream.finishResnapshot();
        simulation.publishCheckpoint();

        assertThat(ana.isConnected()).isFalse();
    }

    @Test
    void limitsPagesInTransitToBudget() {
        var requestedBytes = new AtomicLong();
        BucketReader storage = Reflection.newProxy(BucketReader.class, (proxy, method, arguments) -> {
            requestedBytes.addAndGet((int) arguments[2]);
            return new CompletableFuture<>();
        });
        ReadPoint point = ReadPoint.atCheckpoint(simulation.firstStream.getId().getOnlyShard(), StreamHead.INITIAL);

        for (int index = 0; index < 100; index++) {
            Futures.ignoreResult(
                    LookupRows.readBuckets(storage, point, List.of("lookup-" + index), simulation.bucketBudget));
        }

        assertThat(requestedBytes.get()).isLessThanOrEqualTo(400L * BucketBudget.BYTES_PER_BUCKET);
    }

    private void writeMemberships(String userId, int count) {
        IntStream.range(0, count)
                .forEach(index -> simulation.source.writeDocument("memberships", userId + index, userId, "crew"));
        simulation.publishCheckpoint();
    }

    private SimulatedClient connectClient(String userId) {
        var client = new SimulatedClient(simulation, userId);
        client.expectedError = GatewayError.LIMIT_EXCEEDED;
        client.connectTo(simulation.actors.get(0));
        simulation.deliverMessages();
        return client;
    }
}
