package io.sentinelsync.integration.fault;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.util.concurrent.Uninterruptibles;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.localcluster.JsonAdminClient;
import io.sentinelsync.localcluster.LocalClusterSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class StreamLagIT extends FaultClusterFixture {
    private static final long RETENTION_SECONDS = 3600;

    StreamLagIT() {
        super(3);
    }

    @Override
    LocalClusterSettings createSettings(Path directory) throws IOException {
        return super.createSettings(directory)
                .addConfigEditor((index, config) ->
                        config.withObjectProperty("source").put("retention", RETENTION_SECONDS + "s"));
    }

    @Test
    void lagOfPausedStreamGrowsAndSurvivesRestartOfAllNodes() {
        runStreamCommand("pause");
        long lagMillis = waitForStream(stream -> stream.path("lagMillis").asLong() > 8000)
                .path("lagMillis")
                .asLong();

        listNodes().forEach(cluster::killNode);
        startNodes(listNodes());

        JsonNode restarted =
                waitForStream(stream -> stream.path("reasonCode").asText().equals("STREAM_PAUSED"));
        assertThat(restarted.required("lagMillis").asLong()).isGreaterThan(lagMillis);
        assertThat(restarted.required("tokenExpiresInSeconds").asLong())
                .isBetween(1L, RETENTION_SECONDS - lagMillis / 1000);

        runStreamCommand("resume");
        confirmEdit();
        waitForStream(stream -> stream.path("lagMillis").asLong(Long.MAX_VALUE) < lagMillis);
    }

    /** The second attempt pauses all nodes, so that the leader can still lead when it sees storage's old reports. */
    @Test
    void recordsNoStorageStallAfterLeaderWasPaused() {
        for (int attempt = 0; attempt < 2; attempt++) {
            cluster.getAdmin().waitForStatus(TIMEOUT, JsonAdminClient::hasRecovered);
            List<NodeId> pausedNodes = attempt == 0
                    ? List.of(
                            new NodeId(waitForState("streaming").path("leader").asText()))
                    : listNodes();
            confirmEdit();
            pausedNodes.forEach(cluster::pauseNode);
            Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(5));
            pausedNodes.forEach(cluster::resumeNode);
            confirmEdit();
        }

        Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(3));
        assertThat(cluster.getAdmin().sendRequest("GET", "/admin/events", null).toString())
                .contains("SNAPSHOT_COMPLETED")
                .doesNotContain("STORAGE_LAGGING");
    }
}
