package io.sentinelsync.control.status;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskProbeTest {
    /** A write to a named pipe blocks until the pipe has a reader. */
    @Test
    @SuppressWarnings("try")
    void reportsWriteUntilItCompletes(@TempDir Path directory) throws Exception {
        Path pipe = directory.resolve("disk-probe");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();

        try (var probe = new DiskProbe(directory)) {
            await().atMost(Duration.ofSeconds(30)).until(() -> probe.getBlockedSeconds() > 0);
            try (var unused = FileChannel.open(pipe, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
                await().atMost(Duration.ofSeconds(30)).until(() -> probe.getBlockedSeconds() == 0);
            }
        }
    }
}
