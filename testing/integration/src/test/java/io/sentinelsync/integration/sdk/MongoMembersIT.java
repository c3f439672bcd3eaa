package io.sentinelsync.integration.sdk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sentinelsync.ingest.protocol.SourceReader;
import io.sentinelsync.localcluster.LocalCluster;
import io.sentinelsync.localcluster.LocalClusterSettings;
import io.sentinelsync.source.MongoServer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Two readers on a replica set whose secondaries stop replicating, while the primary keeps acknowledging writes. */
class MongoMembersIT {
    private static final String DATABASE = "app";
    private static final Duration TIMEOUT = Duration.ofSeconds(90);

    @Test
    void confirmsEditsWhileSecondariesStall(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
            throws IOException {
        Path clusterDirectory = directory.resolve("cluster");
        try (MongoServer primary = MongoServer.startReplicaSet(directory.resolve("primary"));
                MongoServer first = primary.startSecondary(directory.resolve("first"));
                MongoServer second = primary.startSecondary(directory.resolve("second"));
                LocalCluster cluster = LocalCluster.start(new LocalClusterSettings(clusterDirectory)
                        .setNodeCount(2)
                        .setSourceUri(primary.getUri())
                        .setDatabase(DATABASE));
                var example = new FieldOpsExample(cluster, clusterDirectory)) {
            List<MongoServer> secondaries = List.of(first, second);
            example.seedSource();
            cluster.deployAndWait(FieldOpsExample.readRules());
            try (SdkClient syncClient = example.connectClient("ana", 0, SdkClient.Options.HTTP)) {
                waitForReaderOnEach(secondaries);

                for (MongoServer secondary : secondaries) {
                    secondary.setReplicationPaused(true);
                    confirmEdits(syncClient, secondary.getAddress());
                    await().atMost(TIMEOUT)
                            .untilAsserted(() -> assertThat(
                                            cluster.getAdmin().getStatus().path("conditions"))
                                    .filteredOn(condition ->
                                            condition.path("code").asText().equals("SOURCE_MEMBER_LAGGING"))
                                    .anyMatch(condition ->
                                            condition.path("message").asText().contains(secondary.getAddress())));
                }
                assertThat(primary.hasCursor(DATABASE, SourceReader.READER_ID)).isTrue();

                secondaries.forEach(secondary -> secondary.setReplicationPaused(false));
                waitForReaderOnEach(secondaries);
                confirmEdits(syncClient, "resumed");
            }
            assertThat(cluster.getAdmin()
                            .getActiveStream("default")
                            .required("resnapshotCount")
                            .asLong())
                    .isZero();
        }
    }

    private static void confirmEdits(SdkClient syncClient, String label) {
        for (int index = 0; index < 3; index++) {
            FieldOpsExample.confirmNotesEdit(syncClient, label + " " + index);
        }
    }

    private static void waitForReaderOnEach(List<MongoServer> members) {
        await().atMost(TIMEOUT)
                .until(() -> members.stream().allMatch(member -> member.hasCursor(DATABASE, SourceReader.READER_ID)));
    }
}
