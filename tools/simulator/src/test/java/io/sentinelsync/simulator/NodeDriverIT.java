package io.sentinelsync.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class NodeDriverIT {
    @RegisterExtension
    static final SimulatorExtension simulator = new SimulatorExtension(BaseData.EMPTY);

    @Test
    void passesTheTestsWrittenForTheNodeDriver(@TempDir Path directory) throws Exception {
        Path outputFile = directory.resolve("output.txt");
        var builder = new ProcessBuilder("node", "driver.test.js")
                .directory(Path.of("src/test/node").toFile())
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile());
        builder.environment().put("SOURCE_URI", simulator.getCluster().getUri());
        Process process = builder.start();
        if (!process.waitFor(SimulatorExtension.TIMEOUT.toSeconds(), TimeUnit.SECONDS)) {
            process.destroyForcibly();
        }

        assertThat(process.waitFor()).as(Files.readString(outputFile)).isZero();
    }
}
