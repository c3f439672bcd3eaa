package io.sentinelsync.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sentinelsync.cluster.metadata.MetadataRoute;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.cluster.metadata.Role;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.NodeId;
import java.io.IOException;
import java.time.Duration;
import java.util.EnumSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three of seven nodes are down. They are a majority of the metadata's five voters, and the stream has all its members. */
class MetadataMajorityLossTest {
    private static final Duration BEYOND_UNSERVED_TIMEOUT = Duration.ofSeconds(36);

    @AutoClose
    private final GatewayFixture gateway = new GatewayFixture();

    @AutoClose
    private final GatewayFixture peer = new GatewayFixture();

    @AutoClose("shutdownNow")
    private final ExecutorService executor = Executors.newSingleThreadExecutor();

    private HttpSyncStream stream;

    @BeforeEach
    void connectClientAndStopThreeNodes() throws Exception {
        gateway.cluster.update((metadata, changes) -> {
            for (int number = 1; number <= 7; number++) {
                var id = new NodeId("node-" + number);
                changes.put(
                        NodeRecord.TABLE.getKey(id),
                        NodeRecord.createActive(
                                id, new Address("127.0.0.1", number), "zone", EnumSet.of(Role.STORAGE)));
            }
        });
        stream = gateway.openStream("ana", "{}");
        stream.readCheckpoint();
        for (int number = 5; number <= 7; number++) {
            gateway.unreachableNodes.add(new NodeId("node-" + number));
        }
    }

    @Test
    void servesConnectedClientWhileLoadBalancerReportsNoReadyNode() throws Exception {
        gateway.service.recordReadyNodeCount(0, true);
        gateway.cluster.setRoute(MetadataRoute.UNKNOWN);
        await().atMost(GatewayFixture.TIMEOUT).during(Duration.ofSeconds(4)).until(() -> {
            gateway.service.recordReadyNodeCount(0, true);
            return gateway.readProbeStatus() == 503;
        });

        gateway.publishDocument("jobs", "1", "ana", "edited");

        assertThat(stream.readCheckpoint()).containsKey("jobs/1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsConnectedClientWithoutReportOfLoadBalancer(boolean hasPeerGateway) {
        Future<?> streamEnd = readUntilStreamEnd();
        if (hasPeerGateway) {
            addPeerGateway(MetadataRoute.UNKNOWN);
        }

        gateway.cluster.setRoute(MetadataRoute.UNKNOWN);

        assertThat(streamEnd).failsWithin(GatewayFixture.TIMEOUT).withThrowableOfType(TimeoutException.class);
    }

    @Test
    void keepsConnectedClientWhileStreamIsDownAndOtherGatewayIsNotReady() {
        Future<?> streamEnd = readUntilStreamEnd();
        addPeerGateway(MetadataRoute.UNKNOWN);

        gateway.cluster.setRoute(MetadataRoute.UNKNOWN);
        gateway.cluster.setFeedsLive(false);

        assertThat(streamEnd).failsWithin(BEYOND_UNSERVED_TIMEOUT).withThrowableOfType(TimeoutException.class);
    }

    @Test
    void keepsClientOfRunningStreamWhileMostNodesAreDown() {
        Future<?> streamEnd = readUntilStreamEnd();

        silenceOtherGateway();

        assertThat(streamEnd).failsWithin(BEYOND_UNSERVED_TIMEOUT).withThrowableOfType(TimeoutException.class);
    }

    @Test
    void closesStreamThatReceivesNothingWhileOtherGatewayIsSilent() {
        Future<?> streamEnd = readUntilStreamEnd();

        silenceOtherGateway();
        gateway.cluster.setFeedsLive(false);

        assertThat(streamEnd).succeedsWithin(GatewayFixture.TIMEOUT.multipliedBy(6));
    }

    @Test
    void evictsConnectedClientIfAnotherGatewayIsReady() {
        Future<?> streamEnd = readUntilStreamEnd();
        addPeerGateway(MetadataRoute.DIRECT);

        gateway.cluster.setRoute(MetadataRoute.UNKNOWN);

        assertThat(streamEnd).succeedsWithin(GatewayFixture.TIMEOUT.multipliedBy(6));
    }

    private void silenceOtherGateway() {
        addPeerGateway(MetadataRoute.DIRECT);
        gateway.unreachableNodes.add(new NodeId("node-2"));
        gateway.cluster.setRoute(MetadataRoute.UNKNOWN);
    }

    private void addPeerGateway(MetadataRoute route) {
        peer.cluster.setRoute(route);
        peer.waitForProbeStatus(route == MetadataRoute.DIRECT ? 200 : 503);
        var id = new NodeId("node-2");
        gateway.cluster.update((metadata, changes) -> changes.put(
                NodeRecord.TABLE.getKey(id),
                NodeRecord.createActive(id, peer.getRpcAddress(), "zone", EnumSet.of(Role.STORAGE, Role.GATEWAY))));
    }

    private Future<?> readUntilStreamEnd() {
        return executor.submit(() -> {
            try {
                while (stream.readLine() != null) {
                    // Skips the keepalives.
                }
            } catch (IOException expected) {
                // An eviction closes the socket before the response has ended.
            }
            return null;
        });
    }
}
