package io.sentinelsync.integration.fault;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.Closer;
import io.sentinelsync.admin.CertificateAuthority;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.localcluster.LocalClusterSettings;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Has storage only on node-3, so that reads can fail while the cluster keeps its quorums. */
class StorageNodeHealthIT extends FaultClusterFixture {
    private static final int STORAGE_NODE = 2;

    /** A read fails after 5 s, and the condition needs one failure a second. */
    private static final int CLIENT_COUNT = 30;

    StorageNodeHealthIT() {
        super(3);
        requestNodeIndexes = List.of(0);
    }

    @Override
    LocalClusterSettings createSettings(Path directory) throws IOException {
        Map<String, Path> files = new CertificateAuthority(directory.resolve("tls"))
                .issueCertificate("expiring", List.of("127.0.0.1"), Duration.ofDays(1));
        return super.createSettings(directory).addConfigEditor((index, config) -> {
            if (index == STORAGE_NODE) {
                config.withObject("/gateway/tls")
                        .put("certificate", files.get("certificate").toString())
                        .put("key", files.get("key").toString());
            } else {
                config.withObjectProperty("node")
                        .putArray("roles")
                        .add("replicator")
                        .add("gateway");
            }
        });
    }

    @Test
    void reportsCertificateThatExpiresSoon() {
        cluster.getAdmin().waitForStatus(TIMEOUT, status -> hasCondition(status, "CERTIFICATE_EXPIRING"));
    }

    @Test
    void reportsFailingReadsUntilStorageReturns() throws IOException {
        NodeId storageNode = listNodes().get(STORAGE_NODE);
        cluster.killNode(storageNode);
        try (Closer clients = Closer.create()) {
            HttpClient httpClient = HttpClient.newHttpClient();
            for (int index = 0; index < CLIENT_COUNT; index++) {
                String userId = "user-" + index;
                clients.register(
                        new RecordingClient(httpClient, () -> createRequest(RULE_SET, userId, "sync/stream"))::close);
            }
            cluster.getAdmin().waitForStatus(TIMEOUT, status -> hasCondition(status, "STORAGE_READS_FAILING"));

            startNodes(List.of(storageNode));

            cluster.getAdmin().waitForStatus(TIMEOUT, status -> !hasCondition(status, "STORAGE_READS_FAILING"));
        }
    }

    private static boolean hasCondition(JsonNode status, String code) {
        return status.path("conditions").findValuesAsText("code").contains(code);
    }
}
