package io.sentinelsync.cli;

import static io.sentinelsync.cli.CommandResult.runProcess;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReleaseIT {
    @TempDir
    Path directory;

    @Test
    void runsDemoFromUnpackedArchiveAndLeavesNothingBehind() throws IOException {
        Path temporaryDirectory = Files.createDirectory(directory.resolve("tmp"));
        var shell = new ProcessBuilder(
                "bash",
                "-c",
                "tar -xzf \"$(\"$0/bin/release\" .)\" --strip-components 1 && bin/sentinel-sync demo --duration 10s",
                System.getProperty("project.root"));
        shell.environment().put("JAVA_OPTS", "-Djava.io.tmpdir=" + temporaryDirectory);

        String output = runProcess(shell.directory(directory.toFile()).redirectErrorStream(true))
                .getOutput(0);

        assertThat(output).containsSubsequence("Dashboard on node-1", "Killed the stream's leader", "edit confirmed");
        assertThat(ProcessHandle.allProcesses()
                        .map(process -> process.info().commandLine().orElse("")))
                .noneMatch(command -> command.contains(temporaryDirectory.toString()));
        assertThat(temporaryDirectory).isEmptyDirectory();
    }
}
