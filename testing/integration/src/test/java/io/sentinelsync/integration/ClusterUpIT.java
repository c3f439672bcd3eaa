package io.sentinelsync.integration;

import static io.sentinelsync.integration.CommandResult.runFailingCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.core.FreePorts;
import io.sentinelsync.localcluster.LocalCluster;
import io.sentinelsync.localcluster.LocalClusterSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterUpIT {
    @TempDir
    private Path directory;

    @Test
    void createsNoFileWhenPortIsInUse() throws IOException {
        try (var socket = new ServerSocket(FreePorts.allocatePort(), 1, InetAddress.getLoopbackAddress())) {
            assertThat(runFailingCommand(
                            "cluster up --directory %s --base-port %d".formatted(directory, socket.getLocalPort())))
                    .contains("Cannot listen on port=" + socket.getLocalPort());
        }
        assertThat(directory).isEmptyDirectory();
    }

    @ParameterizedTest
    @CsvSource({"--nodes, 2", "--database, other", "--source-nodes, 7"})
    void refusesOptionThatDiffersFromExistingCluster(String option, String value) throws IOException {
        try (LocalCluster cluster = LocalCluster.create(new LocalClusterSettings(directory).setNodeCount(1))) {
            assertThat(runFailingCommand("cluster up --directory %s %s %s".formatted(directory, option, value)))
                    .contains("another value of " + option);
            assertThat(cluster.getDescriptor().listPids().values()).containsOnly(0L);
        }
    }
}
