package io.sentinelsync.integration.sdk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sentinelsync.localcluster.Descriptors;
import io.sentinelsync.localcluster.LocalCluster;
import io.sentinelsync.localcluster.LocalClusterSettings;
import io.sentinelsync.simulator.Fault;
import io.sentinelsync.simulator.SimulatorControl;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** In the checkpoint mode {@code requests}, a new client posts the request ID 1 while it opens its stream. */
class SdkFirstRequestIT {
    private static final SdkClient.Options OPTIONS = new SdkClient.Options("http", "requests");
    private static final Duration UNTIL_CLEARED = Duration.ofHours(1);

    @Test
    void downloadsLastCheckpointWhileNoRequestCanBeAnswered(@TempDir Path directory) throws IOException {
        try (var cluster = LocalCluster.start(
                        new LocalClusterSettings(directory).setNodeCount(1).setSourceNodes(1, 1));
                var example = new FieldOpsExample(cluster, directory)) {
            example.seedSource();
            cluster.deployAndWait(FieldOpsExample.readRules());
            SimulatorControl simulator = Descriptors.createSimulatorControl(cluster.getDescriptor());

            simulator.injectFault(new Fault.HoldStream(List.of(), UNTIL_CLEARED));
            downloadWorkOrders(example).close();
            simulator.clearFaults();

            // A snapshot begins by counting documents, so it cannot end before this fault does.
            simulator.injectFault(new Fault.FailCommands(List.of("count"), 262, 1, UNTIL_CLEARED));
            simulator.injectFault(new Fault.InvalidateStream(List.of()));
            await().atMost(NodeScript.TIMEOUT)
                    .until(() -> cluster.getAdmin()
                                    .getActiveStream("default")
                                    .path("resnapshotCount")
                                    .asInt()
                            > 0);
            try (SdkClient client = downloadWorkOrders(example)) {
                simulator.clearFaults();
                FieldOpsExample.confirmNotesEdit(client, "edited after the snapshot");
            }
        }
    }

    private static SdkClient downloadWorkOrders(FieldOpsExample example) throws IOException {
        SdkClient client = example.connectClient("ana", 0, OPTIONS);
        assertThat(client.queryValues("SELECT id FROM work_orders ORDER BY id")).containsExactly("wo-1", "wo-2");
        assertThat(client.getWarnings())
                .as("a failed request, which closes the stream")
                .isEmpty();
        return client;
    }
}
