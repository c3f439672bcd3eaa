package io.sentinelsync.integration;

import static io.sentinelsync.integration.CommandResult.runProcess;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.sentinelsync.cli.CertificatesCommand;
import io.sentinelsync.core.FreePorts;
import io.sentinelsync.core.Json;
import io.sentinelsync.server.ServiceNode;
import io.sentinelsync.server.config.ConfigValues;
import io.sentinelsync.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Follows the rotation of docs/installation.md on three nodes in this process, with curl as the operator's client. */
@Timeout(600)
class RotationIT {
    private static final int NODE_COUNT = 3;
    private static final String OLD_TOKEN = "old-admin-token-of-this-test";
    private static final String NEW_TOKEN = "new-admin-token-of-this-test";
    private static final String CONFIG = """
            node: {id: "${NAME}", data_directory: "${DIR}/${NAME}", roles: [storage], cache_bytes: 8MiB}
            cluster:
              listen: localhost:${CLUSTER_PORT}
              founders: [{id: node-0, address: "localhost:${FOUNDER_PORT}"}]
              settle_time: 0s
              tls: {certificate: "${CERTIFICATE}.crt", key: "${CERTIFICATE}.key", authority: "${AUTHORITY}"}
            source: {uri: "mongodb://localhost:${SOURCE_PORT}", database: app}
            admin:
              listen: localhost:${ADMIN_PORT}
              token: ${TOKEN}
              previous_token: ${PREVIOUS_TOKEN}
              tls: {certificate: "${CERTIFICATE}.crt", key: "${CERTIFICATE}.key"}
            """;

    private record Credentials(String issuer, String authorityFile, String token, String previousToken) {}

    @TempDir
    Path directory;

    private final List<Integer> clusterPorts = allocatePorts();
    private final List<Integer> adminPorts = allocatePorts();
    private final int sourcePort = FreePorts.allocatePort();
    private final ServiceNode[] nodes = new ServiceNode[NODE_COUNT];
    private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();

    @AfterEach
    void stopNodes() {
        CompletableFuture.allOf(Stream.of(nodes)
                        .filter(node -> node != null)
                        .map(node -> CompletableFuture.runAsync(node::close))
                        .toArray(CompletableFuture<?>[]::new))
                .join();
    }

    @Test
    void replacesAuthorityCertificatesAndTokenWhileNodesReachEachOther() throws IOException {
        for (int index = 0; index < NODE_COUNT; index++) {
            assertThat(issueCertificate("old", index)).isZero();
            assertThat(issueCertificate("new", index)).isZero();
            startNode(index, new Credentials("old", "old/ca.crt", OLD_TOKEN, ""));
        }
        Files.writeString(
                directory.resolve("bundle.crt"),
                Files.readString(directory.resolve("old/ca.crt")) + Files.readString(directory.resolve("new/ca.crt")));
        waitUntilConnected("old/ca.crt", OLD_TOKEN);

        restartEachNode(new Credentials("old", "bundle.crt", NEW_TOKEN, OLD_TOKEN), "old/ca.crt", OLD_TOKEN);
        restartEachNode(new Credentials("new", "bundle.crt", NEW_TOKEN, ""), "bundle.crt", NEW_TOKEN);
        // The last round also renews one certificate, which needs no change on the other nodes.
        String replacedCertificate = Files.readString(directory.resolve("new/node-0.crt"));
        assertThat(issueCertificate("new", 0)).isNotZero();
        assertThat(issueCertificate("new", 0, "--renew")).isZero();
        assertThat(Files.readString(directory.resolve("new/node-0.crt"))).isNotEqualTo(replacedCertificate);
        restartEachNode(new Credentials("new", "new/ca.crt", NEW_TOKEN, ""), "new/ca.crt", NEW_TOKEN);

        assertThat(requestStatus(0, "new/ca.crt", OLD_TOKEN).output()).contains("UNAUTHORIZED");
        assertThat(requestStatus(0, "old/ca.crt", NEW_TOKEN).output()).contains("certificate");
        assertThat(fatalErrors).isEmpty();
    }

    private void restartEachNode(Credentials credentials, String clientAuthorityFile, String clientToken)
            throws IOException {
        for (int index = 0; index < NODE_COUNT; index++) {
            nodes[index].close();
            startNode(index, credentials);
            waitUntilConnected(clientAuthorityFile, clientToken);
        }
    }

    /** A node's status shows a peer's heap only if the peer has answered it over mutual TLS. */
    private void waitUntilConnected(String authorityFile, String token) {
        await().atMost(Duration.ofMinutes(1)).pollDelay(Duration.ZERO).untilAsserted(() -> {
            for (int index = 0; index < NODE_COUNT; index++) {
                JsonNode status = Json.MAPPER.readTree(
                        requestStatus(index, authorityFile, token).getOutput(0));
                assertThat(status.path("nodes"))
                        .hasSize(NODE_COUNT)
                        .allMatch(node -> node.path("heapBytes").asLong() > 0
                                && node.path("state").asText().equals("ready"));
            }
        });
    }

    private CommandResult requestStatus(int index, String authorityFile, String token) throws IOException {
        return runProcess(new ProcessBuilder(
                        "curl",
                        "--silent",
                        "--show-error",
                        "--noproxy",
                        "localhost",
                        "--cacert",
                        directory.resolve(authorityFile).toString(),
                        "--oauth2-bearer",
                        token,
                        "https://localhost:%d/admin/status".formatted(adminPorts.get(index)))
                .redirectErrorStream(true));
    }

    private int issueCertificate(String issuer, int index, String... options) {
        Stream<String> arguments = Stream.of(
                "--output-directory=" + directory.resolve(issuer), "--name=node-" + index, "--hosts=localhost");
        return new CommandLine(new CertificatesCommand())
                .registerConverter(Duration.class, ConfigValues::parseDuration)
                .execute(Stream.concat(arguments, Stream.of(options)).toArray(String[]::new));
    }

    private void startNode(int index, Credentials credentials) throws IOException {
        String name = "node-" + index;
        Map<String, String> environment = Map.of(
                "NAME", name,
                "DIR", directory.toString(),
                "CLUSTER_PORT", clusterPorts.get(index).toString(),
                "FOUNDER_PORT", clusterPorts.get(0).toString(),
                "ADMIN_PORT", adminPorts.get(index).toString(),
                "SOURCE_PORT", Integer.toString(sourcePort),
                "CERTIFICATE",
                        directory.resolve(credentials.issuer()).resolve(name).toString(),
                "AUTHORITY", directory.resolve(credentials.authorityFile()).toString(),
                "TOKEN", credentials.token(),
                "PREVIOUS_TOKEN", credentials.previousToken());
        nodes[index] = ServiceNode.start(
                NodeConfig.readFile(Files.writeString(directory.resolve("config.yaml"), CONFIG), environment),
                fatalErrors::add);
    }

    private static List<Integer> allocatePorts() {
        return Stream.generate(FreePorts::allocatePort).limit(NODE_COUNT).toList();
    }
}
