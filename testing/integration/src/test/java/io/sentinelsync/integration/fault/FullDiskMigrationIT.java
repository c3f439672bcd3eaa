package io.sentinelsync.integration.fault;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.awaitility.Awaitility.await;

import io.sentinelsync.localcluster.LocalClusterSettings;
import io.sentinelsync.localcluster.LocalClusterSettings.ProcessOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;

/** Three nodes, each with a file system of 256 MiB, of which 32 MiB are the reserve. */
class FullDiskMigrationIT extends FaultClusterFixture {
    private static final int NODE_COUNT = 3;

    private SmallDisks disks;

    FullDiskMigrationIT() {
        super(NODE_COUNT);
    }

    @Override
    LocalClusterSettings createSettings(Path directory) throws IOException {
        disks = new SmallDisks(directory.resolve("disks"), NODE_COUNT, 256 << 20);
        var options = new ProcessOptions(
                disks.getCommandPrefix(), List.of("-Xmx512m", "-XX:ActiveProcessorCount=2"), Map.of());
        return super.createSettings(directory.resolve("cluster"))
                .setNodeOptions(index -> options)
                .addConfigEditor((index, config) -> config.withObjectProperty("node")
                        .put("data_directory", disks.getMountPoint(index).toString()));
    }

    @AfterAll
    void removeDisks() {
        Optional.ofNullable(disks).ifPresent(SmallDisks::close);
    }

    /** Leaves no majority of the nodes with disk space. */
    void stallStreams(SmallDisks nodeDisks) {
        for (int index = 0; index < NODE_COUNT; index++) {
            nodeDisks.fillDisk(index, 8 << 20);
        }
    }

    @Test
    void deletesAbortedCandidateWithLessThanHalfOfReserveFree() {
        cluster.getAdmin()
                .deployRules(
                        RULE_SET,
                        RULES.replace("content FROM", "content, owner FROM"),
                        Map.of("manual", true, "migrationSeconds", 1));
        cluster.getAdmin().controlMigration(RULE_SET, Map.of("action", "set", "percent", 50));
        await().atMost(TIMEOUT)
                .until(() -> cluster.getAdmin()
                                .exportMetadata()
                                .findValue("candidatePermille")
                                .asInt()
                        == 500);
        stallStreams(disks);
        // The members sample their free space periodically.
        await().atMost(TIMEOUT)
                .during(Duration.ofSeconds(3))
                .until(() -> cluster.getAdmin()
                        .getStatus()
                        .path("streams")
                        .valueStream()
                        .allMatch(stream -> stream.path("state").asText().equals("stalled")));

        cluster.getAdmin().controlMigration(RULE_SET, Map.of("action", "abort"));

        assertThatCode(() -> await().atMost(Duration.ofSeconds(15))
                        .until(() ->
                                cluster.getAdmin().getStatus().path("streams").size() == 1))
                .doesNotThrowAnyException();
    }
}
