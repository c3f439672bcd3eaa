package io.sentinelsync.integration;

import static io.sentinelsync.integration.CommandResult.runCommand;

import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoDatabase;
import io.sentinelsync.integration.sdk.FieldOpsExample;
import io.sentinelsync.integration.sdk.SdkClient;
import io.sentinelsync.localcluster.LocalCluster;
import io.sentinelsync.localcluster.LocalClusterSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a cluster that serves the field-ops example, and a real SDK client of the user ana on node-1. */
@Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class ExampleClusterFixture {
    static final Duration TIMEOUT = Duration.ofMinutes(2);
    static final String TITLES = "SELECT title FROM work_orders ORDER BY id";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    LocalCluster cluster;
    FieldOpsExample example;
    SdkClient syncClient;

    private final int nodeCount;

    ExampleClusterFixture() {
        this(3);
    }

    ExampleClusterFixture(int nodeCount) {
        this.nodeCount = nodeCount;
    }

    @BeforeEach
    void startCluster() throws IOException {
        cluster = LocalCluster.start(
                new LocalClusterSettings(directory).setNodeCount(nodeCount).setSourceNodes(1, 1));
        example = new FieldOpsExample(cluster, directory);
        example.seedSource();
        cluster.deployAndWait(FieldOpsExample.readRules());
        syncClient = example.connectClient("ana", 0, SdkClient.Options.HTTP);
    }

    @AfterEach
    void stopCluster() {
        try (var unusedCluster = cluster;
                var unusedExample = example) {
            if (syncClient != null) {
                syncClient.close();
            }
        }
    }

    String runOnCluster(String arguments) throws IOException {
        return runCommand(arguments + " --directory " + directory);
    }

    void confirmEdit(String notes) {
        FieldOpsExample.confirmNotesEdit(syncClient, notes);
    }

    void writeToSource(Consumer<MongoDatabase> write) {
        try (MongoClient client = MongoClients.create(cluster.getDescriptor().sourceUri())) {
            write.accept(client.getDatabase(cluster.getDescriptor().database()));
        }
    }

    long readClientCheckpoint() {
        return Long.parseLong(syncClient
                .queryValues("SELECT CAST(max(last_applied_op) AS TEXT) FROM ps_buckets WHERE name != '$local'")
                .get(0));
    }
}
