package io.sentinelsync.integration;

import static io.sentinelsync.integration.CommandResult.runProcess;
import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.localcluster.LocalCluster;
import io.sentinelsync.localcluster.LocalClusterSettings;
import io.sentinelsync.localcluster.LocalClusterSettings.ProcessOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReleaseIT {
    @TempDir
    Path directory;

    @Test
    void serviceArchiveRunsNodesWithoutTools() throws IOException {
        unpackArchive("");
        assertThat(directory.resolve("lib"))
                .isDirectoryNotContaining("regex:.*sentinel-sync-(simulator|bench|local-cluster|commands).*");
        assertThat(runProcess(createShell("bin/sentinel-sync --version")).getOutput(0))
                .matches("sentinel-sync \\d+\\.\\d+\\.\\d+\ncommit [0-9a-f]{7}");

        var options = new ProcessOptions(
                List.of(), List.of("-Xmx512m"), Map.of("CLASSPATH", directory.resolve("lib") + "/*"));
        Path clusterDirectory = directory.resolve("cluster");
        try (var cluster = LocalCluster.start(new LocalClusterSettings(clusterDirectory)
                .setNodeCount(1)
                .setSourceNodes(1, 1)
                .setNodeOptions(index -> options))) {
            runProcess(createShell(
                            "bin/sentinel-sync rules deploy examples/field-ops/sync-rules.yaml --directory cluster"))
                    .getOutput(0);
            cluster.waitUntilServing(Duration.ofMinutes(2));
            assertThat(runProcess(createShell("bin/sentinel-sync status --directory cluster"))
                            .getOutput(0))
                    .contains("streaming");
        }
    }

    @Test
    void toolsArchiveAddsDemoThatLeavesNothingBehind() throws IOException {
        unpackArchive("");
        unpackArchive("--tools");
        Path temporaryDirectory = Files.createDirectory(directory.resolve("tmp"));
        ProcessBuilder shell = createShell("bin/sentinel-sync demo --duration 10s");
        shell.environment().put("JAVA_OPTS", "-Djava.io.tmpdir=" + temporaryDirectory);

        String output = runProcess(shell).getOutput(0);

        assertThat(output).containsSubsequence("Dashboard on node-1", "Killed the stream's leader", "edit confirmed");
        assertThat(ProcessHandle.allProcesses()
                        .map(process -> process.info().commandLine().orElse("")))
                .noneMatch(command -> command.contains(temporaryDirectory.toString()));
        assertThat(temporaryDirectory).isEmptyDirectory();
    }

    private void unpackArchive(String releaseOption) throws IOException {
        runProcess(createShell("tar -xzf \"$(\"$0/bin/release\" %s .)\" --strip-components 1".formatted(releaseOption)))
                .getOutput(0);
    }

    /** In {@code command}, $0 is the project's root. */
    private ProcessBuilder createShell(String command) {
        return new ProcessBuilder("bash", "-c", command, System.getProperty("project.root"))
                .directory(directory.toFile())
                .redirectErrorStream(true);
    }
}
