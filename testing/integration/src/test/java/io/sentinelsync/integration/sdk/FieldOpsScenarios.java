package io.sentinelsync.integration.sdk;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import io.sentinelsync.admin.ClusterDescriptor;
import io.sentinelsync.localcluster.LocalCluster;
import io.sentinelsync.localcluster.LocalClusterSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.bson.BsonDocument;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The example application on three nodes, driven through the real SDK. Subclasses choose the source. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class FieldOpsScenarios {
    private static final String WORK_ORDERS = "SELECT id || '=' || status FROM work_orders ORDER BY id";
    private static final String NOTES_HISTORY = "SELECT notes FROM notes_history ORDER BY rowid";
    private static final int EDIT_COUNT = 40;

    private LocalCluster cluster;
    private FieldOpsExample example;

    abstract void configureSource(LocalClusterSettings settings, Path directory) throws IOException;

    Map<String, ?> getDeployOptions() {
        return Map.of();
    }

    @BeforeAll
    void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
        Path clusterDirectory = directory.resolve("cluster");
        var settings = new LocalClusterSettings(clusterDirectory);
        configureSource(settings, directory.resolve("source"));
        cluster = LocalCluster.start(settings);
        example = new FieldOpsExample(cluster, clusterDirectory);
        example.seedSource();
        cluster.deployAndWait(FieldOpsExample.readRules(), getDeployOptions());
    }

    @AfterEach
    void resetSource() throws IOException {
        example.seedSource();
        assertThat(cluster.getAdmin()
                        .getActiveStream("default")
                        .required("resnapshotCount")
                        .asInt())
                .isZero();
    }

    @AfterAll
    void stopCluster() {
        Optional.ofNullable(example).ifPresent(FieldOpsExample::close);
        Optional.ofNullable(cluster).ifPresent(LocalCluster::close);
    }

    @ParameterizedTest
    @CsvSource({"http,legacy", "http,requests", "web-socket,legacy", "web-socket,requests"})
    void syncsEditsReassignmentDeleteAndReconnect(String connectionMethod, String checkpointMode) throws IOException {
        var options = new SdkClient.Options(connectionMethod, checkpointMode);
        try (SdkClient ana = example.connectClient("ana", 0, options);
                SdkClient ben = example.connectClient("ben", 1, options)) {
            ana.waitForValues(WORK_ORDERS, "wo-1=open", "wo-2=open");
            ana.waitForValues("SELECT id FROM sites", "site-1");
            ben.waitForValues(WORK_ORDERS, "wo-3=open");
            assertThat(ben.queryValues("SELECT stock_count FROM parts ORDER BY id"))
                    .containsExactly("12", "40");

            recordNotesHistory(ana);
            for (int version = 1; version <= EDIT_COUNT; version++) {
                ana.executeSql("UPDATE work_orders SET notes = ? WHERE id = 'wo-1'", String.valueOf(version));
                // In the second half, edits overlap the uploads and checkpoint requests of earlier ones.
                if (version <= EDIT_COUNT / 2 || version % 4 == 0) {
                    ana.waitForCheckpoint();
                }
            }

            confirmEdit(ana, "UPDATE work_orders SET technician_id = 'ben' WHERE id = 'wo-2'", "wo-1=open");
            ben.waitForValues(WORK_ORDERS, "wo-2=open", "wo-3=open");
            confirmEdit(ben, "DELETE FROM work_orders WHERE id = 'wo-3'", "wo-2=open");

            ana.disconnect();
            ana.executeSql("UPDATE work_orders SET status = 'done' WHERE id = 'wo-1'");
            confirmEdit(
                    ben,
                    "INSERT INTO work_orders (id, status, technician_id) VALUES ('wo-3', 'new', 'ana')",
                    "wo-2=open");
            ana.connect(example.getSyncUrl(2));
            ana.waitForCheckpoint();

            assertThat(ana.queryValues(WORK_ORDERS)).containsExactly("wo-1=done", "wo-3=new");
            assertThat(ana.queryValues(NOTES_HISTORY))
                    .map(Integer::parseInt)
                    .hasSizeGreaterThan(EDIT_COUNT)
                    .isSorted()
                    .endsWith(EDIT_COUNT);
        }
    }

    @Test
    void revertsRejectedEditAlthoughSourceDidNotChange() throws IOException {
        try (SdkClient ana = example.connectClient("ana", 0, SdkClient.Options.HTTP)) {
            confirmEdit(ana, "UPDATE parts SET stock_count = 0", "wo-1=open", "wo-2=open");

            assertThat(ana.queryValues("SELECT stock_count FROM parts ORDER BY id"))
                    .containsExactly("12", "40");
        }
    }

    @Test
    void replacesSitesWhenTechnicianChangesCrew() throws IOException {
        ClusterDescriptor descriptor = cluster.getDescriptor();
        try (SdkClient ana = example.connectClient("ana", 0, SdkClient.Options.HTTP);
                MongoClient client = MongoClients.create(descriptor.sourceUri())) {
            ana.waitForValues("SELECT id FROM sites", "site-1");

            client.getDatabase(descriptor.database())
                    .getCollection("crew_members")
                    .updateOne(
                            BsonDocument.parse("{_id: 'member-ana'}"),
                            BsonDocument.parse("{$set: {crew_id: 'south'}}"));

            ana.waitForValues("SELECT id FROM sites", "site-2");
        }
    }

    @Test
    void interactiveClientConfirmsEdit(@TempDir Path directory) throws IOException {
        try (var syncClient = new NodeScript(
                directory.resolve("client.log"),
                Map.of("TOKEN", example.issueToken("ana")),
                "src/tablet.ts",
                "--file=" + directory.resolve("ana.db"),
                "--sync-url=" + example.getSyncUrl(0),
                "--backend-url=" + example.getBackendUrl())) {
            assertThat(syncClient.readLineContaining("wo-1")).contains("Replace pump seal");

            syncClient.writeLine("note wo-1 seal ordered");

            assertThat(syncClient.readLineContaining("Confirmed")).contains("note wo-1 seal ordered");
        }
    }

    /** Checks the work orders without waiting for them, so an early confirmation fails. */
    private static void confirmEdit(SdkClient syncClient, String sql, String... expectedWorkOrders) {
        syncClient.executeSql(sql);
        syncClient.waitForCheckpoint();
        assertThat(syncClient.queryValues(WORK_ORDERS)).containsExactly(expectedWorkOrders);
    }

    /** Records every value of the notes of wo-1, from edits and checkpoints, so even a brief revert is seen. */
    private static void recordNotesHistory(SdkClient syncClient) {
        syncClient.executeSql("CREATE TABLE notes_history (notes INTEGER)");
        for (String event : List.of("INSERT", "UPDATE")) {
            syncClient.executeSql("""
                    CREATE TRIGGER record_%s AFTER %s ON ps_data__work_orders WHEN NEW.id = 'wo-1'
                    BEGIN INSERT INTO notes_history VALUES (CAST(NEW.data ->> 'notes' AS INTEGER)); END
                    """.formatted(event, event));
        }
    }
}
