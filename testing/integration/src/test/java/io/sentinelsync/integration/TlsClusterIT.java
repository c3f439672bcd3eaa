package io.sentinelsync.integration;

import static io.sentinelsync.integration.CommandResult.createCommand;
import static io.sentinelsync.integration.CommandResult.runCommand;
import static io.sentinelsync.integration.CommandResult.runProcess;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Codec;
import io.sentinelsync.core.FreePorts;
import io.sentinelsync.rpc.Rpc;
import io.sentinelsync.rpc.RpcMethod;
import io.sentinelsync.rpc.RpcSettings;
import io.sentinelsync.rpc.TlsFiles;
import io.sentinelsync.rpc.TrafficClass;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TlsClusterIT {
    private static final String ADMIN_TOKEN = "admin-token-of-this-test";
    private static final String CONFIG = """
            node: {id: "${NAME}", data_directory: "${NAME}"}
            cluster:
              listen: localhost:${CLUSTER_PORT}
              founders: [{id: first, address: "localhost:${FOUNDER_PORT}"}]
              tls: {certificate: "tls/${NAME}.crt", key: "tls/${NAME}.key", authority: tls/ca.crt}
            source: {uri: "mongodb://reader:source-password@localhost:${SOURCE_PORT}", database: app}
            gateway:
              listen: localhost:0
              inline_keys: [{kty: oct, alg: HS256, k: c2lnbmluZy1rZXktb2YtdGhpcy10ZXN0LTAxMjM0NTY3ODk}]
            admin:
              listen: localhost:${ADMIN_PORT}
              token: ${ADMIN_TOKEN}
              tls: {certificate: "tls/${NAME}.crt", key: "tls/${NAME}.key"}
            log: {json: true}
            """;

    @TempDir
    Path directory;

    private final int founderPort = FreePorts.allocatePort();
    private final List<Process> nodes = new ArrayList<>();

    @AfterEach
    void stopNodes() {
        nodes.forEach(node -> node.destroyForcibly().onExit().join());
    }

    @Test
    void admitsOnlyPeersWithCertificateOfItsAuthority() throws IOException {
        startNode("first", founderPort);
        int adminPort = startNode("second", FreePorts.allocatePort());
        ProcessBuilder status = createCommand("status --url https://localhost:%d --authority %s"
                .formatted(adminPort, directory.resolve("tls/ca.crt")));
        status.environment().put("SENTINEL_SYNC_ADMIN_TOKEN", ADMIN_TOKEN);
        await().atMost(Duration.ofMinutes(2))
                .untilAsserted(() -> assertThat(runProcess(status).getOutput(0))
                        .containsPattern("first .* ready")
                        .containsPattern("second .* ready"));

        status.environment().put("SENTINEL_SYNC_ADMIN_TOKEN", "another-token");
        assertThat(runProcess(status).getOutput(1)).contains("UNAUTHORIZED");

        runCommand("certificates --name first --hosts localhost --output-directory " + directory.resolve("other"));
        assertThat(callFounder(createTlsFiles("tls"))).isTrue();
        assertThat(callFounder(createTlsFiles("other"))).isFalse();
        assertThat(callFounder(null)).isFalse();
        assertThat(Files.readString(directory.resolve("first.log")))
                .contains("{\"code\":\"NODE_STARTED\"}")
                .doesNotContain(ADMIN_TOKEN, "source-password");
    }

    @Test
    void refusesPeerWhoseCertificateNamesAnotherHost() throws IOException {
        runCommand("certificates --name first --hosts localhost --output-directory " + directory.resolve("tls"));
        var local = new Address("127.0.0.1", 0);
        var settings = new RpcSettings(local, local, createTlsFiles("tls"), 1);
        var echo = new RpcMethod<>("test.echo", TrafficClass.CONTROL, Codec.BYTES, Codec.BYTES);
        try (Rpc server = Rpc.start(settings);
                Rpc client = Rpc.start(settings)) {
            server.register(echo, CompletableFuture::completedFuture);
            Function<String, Bytes> caller = host -> client.call(
                            new Address(host, server.getAddress().port()), echo, Bytes.EMPTY, Duration.ofSeconds(30))
                    .join();

            assertThat(caller.apply("localhost")).isEqualTo(Bytes.EMPTY);
            assertThatThrownBy(() -> caller.apply("127.0.0.1")).hasStackTraceContaining("subject alternative name");
        }
    }

    private int startNode(String name, int clusterPort) throws IOException {
        runCommand("certificates --name %s --hosts localhost,127.0.0.1 --output-directory %s"
                .formatted(name, directory.resolve("tls")));
        int adminPort = FreePorts.allocatePort();
        ProcessBuilder node =
                createCommand("node --config " + Files.writeString(directory.resolve(name + ".yaml"), CONFIG));
        Map.of(
                        "NAME",
                        name,
                        "CLUSTER_PORT",
                        clusterPort,
                        "FOUNDER_PORT",
                        founderPort,
                        "ADMIN_PORT",
                        adminPort,
                        "SOURCE_PORT",
                        FreePorts.allocatePort(),
                        "ADMIN_TOKEN",
                        ADMIN_TOKEN)
                .forEach((variable, value) -> node.environment().put(variable, value.toString()));
        nodes.add(node.directory(directory.toFile())
                .redirectOutput(directory.resolve(name + ".log").toFile())
                .start());
        return adminPort;
    }

    private TlsFiles createTlsFiles(String issuer) {
        return new TlsFiles(
                directory.resolve(issuer + "/first.crt"),
                directory.resolve(issuer + "/first.key"),
                directory.resolve("tls/ca.crt"));
    }

    /** Returns whether the founder answers a peer that uses {@code tls}. */
    private boolean callFounder(TlsFiles tls) {
        var local = new Address("localhost", 0);
        var method = new RpcMethod<>(
                "status.getReport", TrafficClass.CONTROL, RpcMethod.ACKNOWLEDGEMENT, Codec.ofJson(JsonNode.class));
        try (Rpc rpc = Rpc.start(new RpcSettings(local, local, tls, 1))) {
            return rpc.call(new Address("localhost", founderPort), method, true, Duration.ofSeconds(30))
                    .handle((report, failure) -> failure == null)
                    .join();
        }
    }
}
