package io.sentinelsync.bench.fault;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class FaultShimTest {
    /** Writes a synced and an unsynced part of a preallocated file, and stores the fsync time and the wall clock. */
    public static final class ShimmedProgram {
        public static void main(String[] arguments) throws IOException {
            try (var file = new RandomAccessFile(arguments[0], "rw")) {
                file.write("synced\0\0".getBytes(UTF_8));
                long startNanos = System.nanoTime();
                file.getChannel().force(false);
                long syncMillis = (System.nanoTime() - startNanos) / 1_000_000;
                file.seek("synced".length());
                file.write("unsynced".getBytes(UTF_8));
                Files.write(
                        Path.of(arguments[1]),
                        List.of(Long.toString(syncMillis), Instant.now().toString()));
            }
        }
    }

    @Test
    void delaysFsyncShiftsClockAndDropsUnsyncedWrites(@TempDir Path directory) throws Exception {
        var shim = new FaultShim(
                FaultShim.compileLibrary(directory, "-Wall", "-Wextra", "-Werror"), directory.resolve("control"), true);
        shim.addSyncDelay(300_000);
        shim.addClockOffset(Duration.ofHours(2).toSeconds());
        Path dataFile = Files.createDirectory(directory.resolve("data")).resolve("log");
        Path outputFile = directory.resolve("output");
        var builder = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                ShimmedProgram.class.getName(),
                dataFile.toString(),
                outputFile.toString());
        builder.environment().putAll(shim.getEnvironment());

        assertThat(builder.start().waitFor()).isZero();

        assertThat(Long.parseLong(Files.readAllLines(outputFile).get(0))).isGreaterThanOrEqualTo(300);
        assertThat(Instant.parse(Files.readAllLines(outputFile).get(1)))
                .isAfter(Instant.now().plus(Duration.ofHours(1)));
        assertThat(dataFile).hasContent("syncedunsynced");
        assertThat(shim.dropUnsyncedWrites(dataFile.getParent())).isEqualTo("unsynced".length());
        assertThat(dataFile).hasContent("synced\0\0");
    }
}
