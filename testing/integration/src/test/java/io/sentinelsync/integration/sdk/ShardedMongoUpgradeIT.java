package io.sentinelsync.integration.sdk;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.integration.NodeReleases;
import io.sentinelsync.integration.NodeReleases.Release;
import io.sentinelsync.localcluster.LocalCluster;
import io.sentinelsync.localcluster.LocalClusterSettings;
import io.sentinelsync.source.ShardedMongo;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Release 0.5 would bump without a round, so no node may use a sharded source while one runs that release. */
class ShardedMongoUpgradeIT {
    private static final String DATABASE = "app";
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    @Test
    void refusesShardedSourceUntilLastNodeIsUpgraded(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
            throws IOException {
        var releases = new NodeReleases(directory, Release.VERSION_0_5);
        try (ShardedMongo source = ShardedMongo.start(directory.resolve("source"), 1, 1);
                LocalCluster cluster =
                        LocalCluster.start(releases.applyTo(new LocalClusterSettings(directory.resolve("cluster"))
                                .setNodeCount(3)
                                .setSourceUri(source.createServiceUser(DATABASE))
                                .setDatabase(DATABASE)))) {
            cluster.getAdmin().deployRules("default", FieldOpsExample.readRules());
            upgradeNode(cluster, releases, 0);
            upgradeNode(cluster, releases, 1);
            // Without the third node, an upgraded one leads the stream and is the sentinel writer.
            cluster.stopNode(cluster.getDescriptor().nodes().get(2).id());

            cluster.getAdmin()
                    .waitForStatus(
                            TIMEOUT,
                            status -> status.at("/streams/0/reason").asText().contains("needs feature level 6"));
            assertThat(source.getApplication().getDatabase(DATABASE).listCollectionNames())
                    .isEmpty();

            releases.selectCurrent(2);
            cluster.startNode(cluster.getDescriptor().nodes().get(2).id());
            cluster.getAdmin()
                    .waitForStatus(
                            TIMEOUT,
                            status -> status.at("/streams/0/checkpointId").asLong() > 0);
        }
    }

    private static void upgradeNode(LocalCluster cluster, NodeReleases releases, int nodeIndex) {
        var nodeId = cluster.getDescriptor().nodes().get(nodeIndex).id();
        cluster.stopNode(nodeId);
        releases.selectCurrent(nodeIndex);
        cluster.startNode(nodeId);
        cluster.waitUntilJoined(List.of(nodeId));
    }
}
