package io.sentinelsync.integration.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

final class BoundedMemoryIT {
    /** The benchmark fails if the node exits, or if the operation count or a stored row is wrong. */
    @ParameterizedTest(name = "hasBacklogInSpool={0}")
    @ValueSource(booleans = {false, true})
    void snapshotsAndCatchesUpTwelveStreamsWhoseDataExceedsTheHeap(boolean hasBacklogInSpool, @TempDir Path directory) {
        int exitCode = new CommandLine(new ReplicationBenchmark())
                .execute(
                        "--directory=" + directory.resolve("cluster"),
                        "--nodes=1",
                        "--streams=12",
                        "--documents=24000",
                        "--document-bytes=10000",
                        "--updates=24000",
                        "--rounds=1",
                        "--pause-streams=" + hasBacklogInSpool,
                        "--jvm-options=-Xmx192m -XX:+UseG1GC -XX:ActiveProcessorCount=2");

        assertThat(exitCode).isZero();
    }
}
