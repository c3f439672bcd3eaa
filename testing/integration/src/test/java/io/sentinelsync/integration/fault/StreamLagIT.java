package io.sentinelsync.integration.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.localcluster.JsonAdminClient;
import io.sentinelsync.localcluster.LocalClusterSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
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

        // The leader reports no stall for a short time after a pause, so it must make progress beyond that time.
        Stopwatch stopwatch = Stopwatch.createStarted();
        while (stopwatch.elapsed(TimeUnit.SECONDS) < 3) {
            confirmEdit();
        }
        // The leader's stall check records the stream's pause, and a node stores its events in order.
        int pauseCount = countStalls("STREAM_PAUSED");
        runStreamCommand("pause");
        await().atMost(TIMEOUT).until(() -> countStalls("STREAM_PAUSED") > pauseCount);
        runStreamCommand("resume");

        assertThat(readEvents()).contains("SNAPSHOT_COMPLETED").doesNotContain("STORAGE_LAGGING");
    }

    /** Counts the stalls that leaders have recorded with {@code reasonCode}. */
    private int countStalls(String reasonCode) {
        return Splitter.on(reasonCode + ": ").splitToList(readEvents()).size() - 1;
    }

    private String readEvents() {
        return cluster.getAdmin().sendRequest("GET", "/admin/events", null).toString();
    }
}
