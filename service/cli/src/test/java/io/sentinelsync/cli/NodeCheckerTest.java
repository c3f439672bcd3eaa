package io.sentinelsync.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.sun.net.httpserver.HttpServer;
import io.sentinelsync.admin.CertificateAuthority;
import io.sentinelsync.server.config.NodeConfig;
import io.sentinelsync.source.Finding;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeCheckerTest {
    private static final String CONFIG = """
            node: {id: a, data_directory: "${DIR}/data"}
            cluster:
              listen: localhost:0
              tls: {certificate: "${DIR}/node.crt", key: "${DIR}/node.key", authority: "${DIR}/ca.crt"}
            source: {uri: "mongodb://localhost", database: app}
            gateway: {listen: "127.0.0.1:0", jwks_urls: ["http://127.0.0.1:${PORT}/keys"]}
            admin:
              listen: localhost:0
              token: admin-token-of-this-test
              tls: {certificate: "${DIR}/admin.crt", key: "${DIR}/admin.key"}
            """;

    @TempDir
    Path directory;

    private HttpServer keyServer;

    @BeforeEach
    void createKeys() throws Exception {
        var authority = new CertificateAuthority(directory);
        authority.issueCertificate("node", List.of("localhost"), Duration.ofDays(90));
        authority.issueCertificate("admin", List.of("admin.invalid"), Duration.ofDays(90));
        authority.issueCertificate("expired", List.of("localhost"), Duration.ofHours(-1));
        new CertificateAuthority(directory.resolve("other"))
                .issueCertificate("node", List.of("localhost"), Duration.ofDays(90));
        keyServer = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        Map.of("/keys", new JWKSet(new ECKeyGenerator(Curve.P_256).generate()), "/empty", new JWKSet())
                .forEach((path, keys) -> keyServer.createContext(path, exchange -> {
                    exchange.sendResponseHeaders(200, 0);
                    exchange.getResponseBody().write(keys.toString().getBytes(UTF_8));
                    exchange.close();
                }));
        keyServer.start();
    }

    @AfterEach
    void stopKeyServer() {
        keyServer.stop(0);
    }

    @Test
    void acceptsWorkingConfiguration() throws IOException {
        assertThat(checkNode(CONFIG))
                .noneMatch(finding -> finding.severity() == Finding.Severity.ERROR)
                .map(Finding::check)
                .contains("jwks", "cluster.tls", "admin.tls", "cluster.tls.authority", "memory");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            /keys       | /missing           | ERROR   | jwks                  | Cannot fetch
            /keys       | /empty             | ERROR   | jwks                  | no supported public signature key
            /node.key   | /admin.key         | ERROR   | cluster.tls           | handshake
            /node.      | /admin.            | ERROR   | cluster.tls           | matching localhost
            /node.      | /expired.          | ERROR   | cluster.tls           | NotAfter
            /ca.crt     | /other/ca.crt      | ERROR   | cluster.tls           | certification path
            /admin.key  | /node.key          | ERROR   | admin.tls             | handshake
            /admin.key  | /ca.crt            | ERROR   | admin.tls             | Cannot load
            /admin.     | /expired.          | ERROR   | admin.tls.certificate | expires at
            /data       | /ca.crt/data       | ERROR   | data-directory        | ca.crt
            127.0.0.1:0 | 127.0.0.1:${PORT}  | WARNING | gateway.listen        | Cannot listen
            """)
    void reportsFault(String original, String replacement, Finding.Severity severity, String check, String message)
            throws IOException {
        assertThat(checkNode(CONFIG.replace(original, replacement)))
                .filteredOn(finding -> finding.check().equals(check))
                .singleElement()
                .returns(severity, Finding::severity)
                .satisfies(finding -> assertThat(finding.message()).contains(message));
    }

    private List<Finding> checkNode(String text) throws IOException {
        return new NodeChecker(NodeConfig.readFile(
                        Files.writeString(directory.resolve("config.yaml"), text),
                        Map.of(
                                "DIR",
                                directory.toString(),
                                "PORT",
                                Integer.toString(keyServer.getAddress().getPort()))))
                .checkNode();
    }
}
