package io.sentinelsync.integration.sdk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sentinelsync.core.NodeId;
import io.sentinelsync.localcluster.LocalCluster;
import io.sentinelsync.localcluster.LocalClusterSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Unmodified SDKs, which retry after 200 ms, connect to a node whose cluster has no quorum. */
class SdkAdmissionIT {
    @Test
    void holdsClientsOfBothTransportsUntilQuorumReturns(@TempDir Path directory) throws IOException {
        try (var cluster = LocalCluster.start(
                        new LocalClusterSettings(directory).setNodeCount(3).setSourceNodes(1, 1));
                var example = new FieldOpsExample(cluster, directory)) {
            example.seedSource();
            cluster.deployAndWait(FieldOpsExample.readRules());
            try (SdkClient httpClient = example.connectClient("ana", 0, SdkClient.Options.HTTP);
                    SdkClient webSocketClient =
                            example.connectClient("ana", 0, new SdkClient.Options("web-socket", "legacy"))) {
                List<SdkClient> clients = List.of(httpClient, webSocketClient);
                clients.forEach(SdkClient::disconnect);
                List<NodeId> otherNodes = List.of(
                        cluster.getDescriptor().nodes().get(1).id(),
                        cluster.getDescriptor().nodes().get(2).id());
                otherNodes.forEach(cluster::pauseNode);

                long startNanos = System.nanoTime();
                clients.forEach(client -> client.connect(example.getSyncUrl(0)));
                waitUntil(() -> clients.stream().anyMatch(SdkAdmissionIT::wasRefused));
                assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofSeconds(20));
                waitUntil(() -> clients.stream().allMatch(SdkAdmissionIT::wasRefused));

                otherNodes.forEach(cluster::resumeNode);
                for (SdkClient client : clients) {
                    client.waitForCheckpoint();
                    FieldOpsExample.confirmNotesEdit(client, "edited after the outage");
                }
            }
        }
    }

    private static boolean wasRefused(SdkClient client) {
        return client.getWarnings().stream()
                .anyMatch(warning -> warning.contains("PSYNC_S2003") || warning.contains("Service Unavailable"));
    }

    private static void waitUntil(Callable<Boolean> condition) {
        await().atMost(NodeScript.TIMEOUT).pollInSameThread().until(condition);
    }
}
