package io.sentinelsync.integration.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.mongodb.client.model.Filters;
import io.sentinelsync.bench.fault.DiskFaults;
import io.sentinelsync.core.Directories;
import io.sentinelsync.integration.fault.RecordingClient.Checkpoint;
import io.sentinelsync.simulator.Fault;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The only node returns with an old disk, and its stream cannot publish. A client that has cleared its data then connects. */
class OldDisksIT extends FaultClusterFixture {
    OldDisksIT() {
        super(1);
    }

    @Test
    void servesNoCheckpointBelowConfirmedEditWhilePaused(@TempDir Path backup) throws IOException {
        runStreamCommand("pause");
        waitForStream(stream -> stream.path("reasonCode").asText().equals("STREAM_PAUSED"));
        backUpNode(backup);
        runStreamCommand("resume");
        Checkpoint confirmed = confirmEdit();
        restoreDisk(backup);

        startNodes(listNodes());

        assertFirstCheckpointIsNotBelow(confirmed, () -> runStreamCommand("resume"));
    }

    /** The backup is from a running node, so the sentinel's counter stays within the range that the old metadata has reserved. */
    @Test
    void servesNoCheckpointBelowConfirmedEditWhileResnapshotting(@TempDir Path backup) throws IOException {
        confirmEdit();
        cluster.pauseNode(listNodes().get(0));
        DiskFaults.copyDirectory(getDataDirectory(), backup.resolve("node"));
        long generation = readProgressGeneration();
        cluster.resumeNode(listNodes().get(0));
        // The backup can have one generation that no bump had carried yet.
        await().atMost(TIMEOUT).until(() -> confirmEdit().id() > 0 && readProgressGeneration() > generation + 1);
        Checkpoint confirmed = confirmEdit();
        restoreDisk(backup);
        // A snapshot begins by counting documents, so it cannot end before this fault does.
        simulator.injectFault(new Fault.FailCommands(List.of("count"), 262, 1, UNTIL_CLEARED));
        simulator.injectFault(new Fault.InvalidateStream(ALL_STREAMS));

        startNodes(listNodes());
        waitForStream(stream -> countResnapshots(stream) > 0);

        assertFirstCheckpointIsNotBelow(confirmed, simulator::clearFaults);
    }

    private void assertFirstCheckpointIsNotBelow(Checkpoint confirmed, Runnable allowPublication) throws IOException {
        try (RecordingClient emptyClient = connectClient()) {
            waitForStream(stream -> stream.path("connectionCount").asInt() > 0);
            allowPublication.run();

            emptyClient.waitForCheckpoint(0);
            assertThat(emptyClient.getCheckpoints().get(0).id()).isGreaterThanOrEqualTo(confirmed.id());
        }
    }

    private void backUpNode(Path backup) throws IOException {
        listNodes().forEach(cluster::killNode);
        DiskFaults.copyDirectory(getDataDirectory(), backup.resolve("node"));
        startNodes(listNodes());
    }

    private void restoreDisk(Path backup) throws IOException {
        syncClient.close();
        listNodes().forEach(cluster::killNode);
        Directories.deleteIfExists(getDataDirectory());
        DiskFaults.copyDirectory(backup.resolve("node"), getDataDirectory());
    }

    private Path getDataDirectory() {
        return cluster.getDataDirectory(listNodes().get(0));
    }

    private long readProgressGeneration() {
        return database.getCollection("_sentinel_sync")
                .find(Filters.eq("sentinel"))
                .first()
                .get("progressGeneration", 0L);
    }
}
