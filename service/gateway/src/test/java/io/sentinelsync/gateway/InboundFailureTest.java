package io.sentinelsync.gateway;

import static org.awaitility.Awaitility.await;

import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.cluster.metadata.Role;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.NodeId;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.EnumSet;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A gateway receives no feed, although its own heartbeats and reads succeed. */
class InboundFailureTest {
    @AutoClose
    private final GatewayFixture gateway = new GatewayFixture();

    @AutoClose
    private final GatewayFixture peer = new GatewayFixture();

    @AutoClose
    private ServerSocket silentSocket;

    @BeforeEach
    void blockCallsFromPeer() throws IOException {
        silentSocket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        putGatewayRecord(gateway, "node-2", peer.getRpcAddress());
        putGatewayRecord(peer, "node-1", new Address("127.0.0.1", silentSocket.getLocalPort()));
        gateway.waitForProbeStatus(200);
    }

    @Test
    void failsProbeUntilFeedIsLiveAgain() {
        gateway.cluster.setFeedsLive(false);
        gateway.waitForProbeStatus(503);

        gateway.cluster.setFeedsLive(true);
        gateway.waitForProbeStatus(200);
    }

    @Test
    void failsProbeIfOnePeerCannotCallItAndAnotherHasTheFeed() throws Exception {
        try (var healthyPeer = new GatewayFixture()) {
            putGatewayRecord(gateway, "node-3", healthyPeer.getRpcAddress());
            putGatewayRecord(healthyPeer, "node-1", gateway.getRpcAddress());
            peer.cluster.setFeedsLive(false);
            gateway.cluster.setFeedsLive(false);

            gateway.waitForProbeStatus(503);
        }
    }

    @Test
    void staysReadyIfPeerCanCallIt() {
        putGatewayRecord(peer, "node-1", gateway.getRpcAddress());
        gateway.cluster.setFeedsLive(false);

        assertStaysReady();
    }

    @Test
    void staysReadyIfPeerLacksFeedToo() {
        peer.cluster.setFeedsLive(false);
        gateway.cluster.setFeedsLive(false);

        assertStaysReady();
    }

    private void assertStaysReady() {
        await().atMost(GatewayFixture.TIMEOUT)
                .during(Duration.ofSeconds(4))
                .until(() -> gateway.readProbeStatus() == 200);
    }

    private static void putGatewayRecord(GatewayFixture fixture, String name, Address address) {
        var id = new NodeId(name);
        fixture.cluster.update((metadata, changes) -> changes.put(
                NodeRecord.TABLE.getKey(id), NodeRecord.createActive(id, address, "zone", EnumSet.of(Role.GATEWAY))));
    }
}
