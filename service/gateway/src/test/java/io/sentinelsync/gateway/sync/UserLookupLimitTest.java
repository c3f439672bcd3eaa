package io.sentinelsync.gateway.sync;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.gateway.GatewayError;
import io.sentinelsync.gateway.LimitOverrides;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UserLookupLimitTest {
    /** These rows take between 100 and 300 KiB. */
    private static final int ROW_COUNT = 1_000;

    @ParameterizedTest
    @CsvSource({"100, false", "300, true"})
    void countsEachLookupOnceAgainstLimitOfUser(int maxBucketsPerUser, boolean isExpectedToConnect) {
        var simulation = new Simulation(1, LimitOverrides.createLimits(Map.of("maxBucketsPerUser", maxBucketsPerUser)));
        simulation.cluster.setMaxPageOperations(500);
        IntStream.range(0, ROW_COUNT)
                .forEach(index -> simulation.source.writeDocument("memberships", "ana" + index, "ana", "crew"));
        simulation.publishCheckpoint();

        for (int index = 0; index < 3; index++) {
            var client = new SimulatedClient(simulation, "ana");
            client.expectedError = GatewayError.LIMIT_EXCEEDED;
            client.connectTo(simulation.actors.get(0));
            simulation.deliverMessages();

            assertThat(client.isConnected()).isEqualTo(isExpectedToConnect);
            assertThat(simulation.bucketBudget.getReservedCount()).isLessThanOrEqualTo(maxBucketsPerUser);
        }
    }
}
