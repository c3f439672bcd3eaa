package io.sentinelsync.integration.sdk;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.core.Json;
import io.sentinelsync.localcluster.LocalCluster;
import io.sentinelsync.localcluster.LocalClusterSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs unmodified SDKs against one node with every encoding and compression. */
class SdkTransportIT {
    @TempDir
    private static Path directory;

    private static LocalCluster cluster;
    private static FieldOpsExample example;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = LocalCluster.start(
                new LocalClusterSettings(directory).setNodeCount(1).setSourceNodes(1, 1));
        example = new FieldOpsExample(cluster, directory);
        cluster.deployAndWait(FieldOpsExample.readRules());
    }

    @AfterAll
    static void stopCluster() {
        if (example != null) {
            example.close();
        }
        if (cluster != null) {
            cluster.close();
        }
    }

    @ParameterizedTest
    @CsvSource({
        "application/x-ndjson,identity,legacy",
        "application/x-ndjson,gzip,requests",
        "application/x-ndjson,zstd,legacy",
        "application/vnd.powersync.bson-stream,identity,requests",
        "application/vnd.powersync.bson-stream,gzip,legacy",
        "application/vnd.powersync.bson-stream,zstd,requests"
    })
    void confirmsEditsAndDownloadsWithNodeSdk(String mediaType, String compression, String checkpointMode)
            throws IOException {
        String userId = UUID.randomUUID().toString();
        String notes = "\"quoted\" \\ \n é 🔧 ".repeat(6_000);
        var options = new SdkClient.Options("http", checkpointMode);
        try (var proxy = new NegotiationProxy(example.getSyncUrl(0), mediaType, compression);
                SdkClient editor = connectThroughProxy(proxy, userId, options)) {
            for (int index = 0; index < 10; index++) {
                editor.executeSql(
                        "INSERT INTO work_orders (id, notes) VALUES (uuid(), ?)", index % 2 == 0 ? notes : "short");
                editor.waitForCheckpoint();
            }
            // Only the backend sets this column.
            assertThat(editor.queryValues("SELECT technician_id FROM work_orders"))
                    .hasSize(10)
                    .containsOnly(userId);

            try (SdkClient downloader = connectThroughProxy(proxy, userId, options)) {
                assertThat(downloader.queryValues("SELECT count(*) FROM work_orders WHERE notes = ?", notes))
                        .containsExactly("5");
                assertThat(downloader.getWarnings()).isEmpty();
            }
            assertThat(proxy.getStreamFormats())
                    .as("one stream per client, with no reconnect")
                    .hasSize(2)
                    .containsOnly(mediaType + " " + compression);
        }
    }

    @ParameterizedTest
    @CsvSource({"http,legacy", "http,requests", "web-socket,legacy"})
    void confirmsEditsWithWebSdkAcrossOrigins(String connectionMethod, String checkpointMode) throws IOException {
        String userId = UUID.randomUUID().toString();
        String settings = Json.encode(Map.of(
                        "syncUrl",
                        example.getSyncUrl(0),
                        "backendUrl",
                        example.getBackendUrl(),
                        "token",
                        example.issueToken(userId),
                        "connectionMethod",
                        connectionMethod,
                        "checkpointMode",
                        checkpointMode))
                .toUtf8();
        Path script = Path.of(System.getProperty("project.root"), "testing/integration/src/test/web-sdk/driver.ts");

        try (var browser = new NodeScript(directory.resolve(userId + ".log"), Map.of(), script.toString(), settings)) {
            assertThat(browser.readLineContaining("technicianIds"))
                    .isEqualTo("{\"technicianIds\":[\"%s\"],\"warnings\":[]}".formatted(userId));
            browser.waitForSuccess();
        }
    }

    private static SdkClient connectThroughProxy(NegotiationProxy proxy, String userId, SdkClient.Options options)
            throws IOException {
        return SdkClient.start(
                Files.createTempDirectory(directory, "client"),
                proxy.getUrl(),
                example.issueToken(userId),
                example.getBackendUrl(),
                options);
    }
}
