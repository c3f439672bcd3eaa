package io.sentinelsync.integration.fault;

import static org.awaitility.Awaitility.await;

import io.sentinelsync.core.NodeId;
import java.time.Duration;
import java.util.List;

/** The streams have no ready leader, because the only running follower lacks entries and refuses them. */
class LeaderlessFullDiskMigrationIT extends FullDiskMigrationIT {
    @Override
    void stallStreams(SmallDisks nodeDisks) {
        nodeDisks.fillDisk(0, 8 << 20);
        // Node 0 refuses the entries that follow its next sample of the free space.
        await().atMost(TIMEOUT).during(Duration.ofSeconds(3)).untilAsserted(this::confirmEdit);
        List<NodeId> nodeIds = listNodes();
        cluster.killNode(nodeIds.get(2));
        cluster.killNode(nodeIds.get(1));
        startNodes(List.of(nodeIds.get(1)));
        waitForStream(stream -> stream.path("leader").isNull()
                && stream.path("reasonCode").asText().equals("DISK_FULL")
                && stream.path("reason").asText().contains("nodes=[%s]".formatted(nodeIds.get(0))));
    }
}
