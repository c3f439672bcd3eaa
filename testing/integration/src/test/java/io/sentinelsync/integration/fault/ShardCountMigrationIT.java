package io.sentinelsync.integration.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.core.NodeId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Migrations that change only the number of shards. */
class ShardCountMigrationIT extends ShardedClusterFixture {
    ShardCountMigrationIT() {
        super(1);
    }

    @Test
    void migratesFromOneShardToFourAndBackWhileANodeIsDown(@TempDir Path directory) throws IOException {
        Path rulesFile = Files.writeString(directory.resolve("rules.yaml"), SHARDED_RULES);
        runDuringTransactions(() -> {
            migrateWithoutNode(rulesFile, 4, listNodes().get(0));
            migrateWithoutNode(rulesFile, 1, listNodes().get(1));
        });
    }

    private void migrateWithoutNode(Path rulesFile, int shardCount, NodeId nodeId) {
        assertThat(runOnCluster("rules deploy %s --shards %d --manual --no-wait".formatted(rulesFile, shardCount)))
                .contains("Plan: migration", "Clients download all their buckets again");
        cluster.getAdmin()
                .waitForStatus(TIMEOUT, status -> status.path("streams").size() == 2 && cluster.isServing(status));
        cluster.killNode(nodeId);
        confirmNewNote("before-" + shardCount);
        cluster.getAdmin().controlMigration(RULE_SET, Map.of("action", "finish", "migrationSeconds", 1));
        confirmNewNote("during-" + shardCount);
        waitForOnlyStream(shardCount);
        confirmNewNote("after-" + shardCount);
        startNodes(List.of(nodeId));
        cluster.waitUntilServing(TIMEOUT);
    }
}
