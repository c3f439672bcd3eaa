package io.sentinelsync.integration.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.bench.fault.DiskFaults;
import io.sentinelsync.core.Directories;
import io.sentinelsync.integration.fault.RecordingClient.Checkpoint;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The only node returns with a disk from a time at which its stream was paused. */
class OldDisksIT extends FaultClusterFixture {
    OldDisksIT() {
        super(1);
    }

    @Test
    @ExpectedToFail(
            value =
                    "The state equals that after a power loss during the pause; see journal/bug-old-disks-lower-checkpoints.md",
            withExceptions = AssertionError.class)
    void servesNoCheckpointBelowConfirmedEditWhilePaused(@TempDir Path backup) throws IOException {
        Path dataDirectory = cluster.getDataDirectory(listNodes().get(0));
        runStreamCommand("pause");
        waitForStream(stream -> stream.path("reasonCode").asText().equals("STREAM_PAUSED"));
        listNodes().forEach(cluster::killNode);
        DiskFaults.copyDirectory(dataDirectory, backup.resolve("node"));
        startNodes(listNodes());
        runStreamCommand("resume");
        Checkpoint confirmed = confirmEdit();
        syncClient.close();
        listNodes().forEach(cluster::killNode);
        Directories.deleteIfExists(dataDirectory);
        DiskFaults.copyDirectory(backup.resolve("node"), dataDirectory);

        startNodes(listNodes());

        try (RecordingClient emptyClient = connectClient()) {
            assertThat(emptyClient.waitForCheckpoint(0).id()).isGreaterThanOrEqualTo(confirmed.id());
        }
    }
}
