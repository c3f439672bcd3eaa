package io.sentinelsync.integration;

import static io.sentinelsync.integration.CommandResult.runFailingCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sentinelsync.core.NodeId;
import io.sentinelsync.integration.sdk.FieldOpsExample;
import io.sentinelsync.integration.sdk.SdkClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MigrationIT extends ExampleClusterFixture {
    @Test
    void movesClientsToNewRulesAndFreesOldStream() throws IOException {
        String oldStreamId =
                cluster.getAdmin().getActiveStream("default").path("id").asText();
        assertThat(runOnCluster("rules deploy " + writeRules("streams:", "# A comment.\nstreams:")))
                .contains("Unchanged");
        assertThat(runFailingCommand(
                        "rules deploy %s --directory %s".formatted(writeRules("title,", "nope(title),"), directory)))
                .contains("rules.yaml:", "nope");

        try (SdkClient offlineClient = example.connectClient("ben", 1, SdkClient.Options.HTTP)) {
            offlineClient.disconnect();
            runOnCluster("rules deploy --no-wait --retire-after 1s " + writeRules("title,", "upper(title) AS title,"));
            for (int editIndex = 0;
                    cluster.getAdmin().getStatus().path("streams").size() > 1;
                    editIndex++) {
                long previousCheckpoint = readClientCheckpoint();
                confirmEdit("edit " + editIndex);
                assertThat(readClientCheckpoint()).isGreaterThan(previousCheckpoint);
                assertThat(syncClient.queryValues(TITLES))
                        .isIn(
                                List.of("Replace pump seal", "Inspect pressure valve"),
                                List.of("REPLACE PUMP SEAL", "INSPECT PRESSURE VALVE"));
            }
            syncClient.waitForValues(TITLES, "REPLACE PUMP SEAL", "INSPECT PRESSURE VALVE");
            offlineClient.connect(example.getSyncUrl(2));
            offlineClient.waitForValues(TITLES, "TEST BACKUP GENERATOR");
        }
        await().atMost(TIMEOUT)
                .ignoreExceptionsInstanceOf(UncheckedIOException.class)
                .untilAsserted(() -> {
                    try (Stream<Path> files = Files.walk(directory)) {
                        assertThat(files).noneMatch(file -> file.toString().contains(oldStreamId));
                    }
                });
    }

    @Test
    void rollsBackManualMigrationWhileNodeIsDown() throws IOException {
        runOnCluster("rules deploy --manual --migrate-over 1s " + writeRules("title,", "upper(title) AS title,"));
        confirmEdit("before the cutover");
        assertThat(syncClient.queryValues(TITLES)).contains("Replace pump seal");

        runOnCluster("rules migrate set --percent 100");
        syncClient.waitForValues(TITLES, "REPLACE PUMP SEAL", "INSPECT PRESSURE VALVE");
        cluster.killNode(new NodeId("node-2"));
        confirmEdit("on the new stream");

        runOnCluster("rules migrate rollback");
        syncClient.waitForValues(TITLES, "Replace pump seal", "Inspect pressure valve");
        runOnCluster("rules migrate abort");
        cluster.getAdmin()
                .waitForStatus(TIMEOUT, status -> status.path("streams").size() == 1);
        confirmEdit("after the abort");
        assertThat(cluster.getAdmin().getActiveStream("default").path("version").asInt())
                .isEqualTo(1);
    }

    private Path writeRules(String original, String replacement) throws IOException {
        return Files.writeString(
                directory.resolve("rules.yaml"), FieldOpsExample.readRules().replace(original, replacement));
    }
}
