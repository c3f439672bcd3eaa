package io.sentinelsync.cli.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

final class BoundedMemoryIT {
    /** The benchmark fails if the node exits, or if the operation count or a stored row is wrong. */
    @Test
    void snapshotsAndCatchesUpTwelveStreamsWhoseDataExceedsTheHeap(@TempDir Path directory) {
        int exitCode = new CommandLine(new ReplicationBenchmark())
                .execute(
                        "--directory=" + directory.resolve("cluster"),
                        "--nodes=1",
                        "--streams=12",
                        "--documents=24000",
                        "--document-bytes=10000",
                        "--updates=24000",
                        "--rounds=1",
                        "--jvm-options=-Xmx192m -XX:+UseG1GC -XX:ActiveProcessorCount=2");

        assertThat(exitCode).isZero();
    }
}
