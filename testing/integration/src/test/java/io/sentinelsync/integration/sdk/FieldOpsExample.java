package io.sentinelsync.integration.sdk;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.localcluster.LocalCluster;
import io.sentinelsync.localcluster.TokenIssuer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/** The application of examples/field-ops on a local cluster: its seed data, rules and upload backend. */
public final class FieldOpsExample implements AutoCloseable {
    private final LocalCluster cluster;
    private final Path directory;
    private final NodeScript backend;
    private final String backendUrl;

    /** Starts the backend for the cluster in {@code clusterDirectory}. It seeds and deploys nothing. */
    public FieldOpsExample(LocalCluster cluster, Path clusterDirectory) throws IOException {
        this.cluster = cluster;
        directory = clusterDirectory.toAbsolutePath();
        backend =
                new NodeScript(directory.resolve("backend.log"), Map.of(), "src/backend.ts", directory.toString(), "0");
        try {
            backendUrl = backend.readLineContaining("Listening on ").replace("Listening on ", "");
        } catch (RuntimeException e) {
            backend.close();
            throw e;
        }
    }

    public static String readRules() throws IOException {
        return Files.readString(NodeScript.EXAMPLE_DIRECTORY.resolve("sync-rules.yaml"));
    }

    /** Writes or resets the seed data: the work orders wo-1 and wo-2 of the user ana, and wo-3 of ben. */
    public void seedSource() throws IOException {
        try (var seed = new NodeScript(directory.resolve("seed.log"), Map.of(), "src/seed.ts", directory.toString())) {
            seed.waitForSuccess();
        }
    }

    /** Starts an empty client for the rule set {@code default} and returns after its first checkpoint. */
    public SdkClient connectClient(String userId, int nodeIndex, SdkClient.Options options) throws IOException {
        Path clientDirectory = Files.createTempDirectory(directory, "client-" + userId);
        return SdkClient.start(clientDirectory, getSyncUrl(nodeIndex), issueToken(userId), backendUrl, options);
    }

    /** Edits a work order on {@code syncClient} and requires that its confirmation keeps the edit. */
    public static void confirmNotesEdit(SdkClient syncClient, String notes) {
        syncClient.executeSql("UPDATE work_orders SET notes = ? WHERE id = 'wo-1'", notes);
        syncClient.waitForCheckpoint();
        assertThat(syncClient.queryValues("SELECT notes FROM work_orders WHERE id = 'wo-1'"))
                .containsExactly(notes);
    }

    public String issueToken(String userId) {
        return new TokenIssuer(cluster.getDescriptor().signingKey()).issueToken(userId);
    }

    public String getSyncUrl(int nodeIndex) {
        return cluster.getDescriptor().nodes().get(nodeIndex).syncUrl();
    }

    public String getBackendUrl() {
        return backendUrl;
    }

    @Override
    public void close() {
        backend.close();
    }
}
