package io.sentinelsync.gateway;

import static org.awaitility.Awaitility.await;

import io.sentinelsync.cluster.metadata.MetadataRoute;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.cluster.metadata.Role;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.NodeId;
import java.time.Duration;
import java.util.EnumSet;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class MetadataReadinessTest {
    @AutoClose
    private final GatewayFixture gateway = new GatewayFixture();

    @BeforeEach
    void loseOneOfThreeNodes() throws Exception {
        gateway.cluster.update((metadata, changes) -> {
            for (int number = 1; number <= 3; number++) {
                var id = new NodeId("node-" + number);
                changes.put(
                        NodeRecord.TABLE.getKey(id),
                        NodeRecord.createActive(
                                id, new Address("127.0.0.1", number), "zone", EnumSet.of(Role.STORAGE)));
            }
        });
        gateway.openStream("ana", "{}").readCheckpoint();
        gateway.unreachableNodes.add(new NodeId("node-2"));
    }

    @Test
    void failsProbeWithoutMetadataAlthoughMostNodesAnswer() {
        gateway.cluster.setRoute(MetadataRoute.UNKNOWN);
        gateway.waitForProbeStatus(503);

        gateway.cluster.setRoute(MetadataRoute.DIRECT);
        gateway.waitForProbeStatus(200);
    }

    @Test
    void relayedReadsKeepNodeReadyOnlyWhileItReachesMostNodes() {
        gateway.cluster.setRoute(MetadataRoute.RELAYED);
        await().atMost(GatewayFixture.TIMEOUT)
                .during(Duration.ofSeconds(2))
                .until(() -> gateway.readProbeStatus() == 200);

        gateway.unreachableNodes.add(new NodeId("node-3"));
        gateway.waitForProbeStatus(503);
    }
}
