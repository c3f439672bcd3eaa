package io.sentinelsync.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.CaseFormat;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.raft.Member;
import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.snakeyaml.engine.v2.api.Load;
import org.snakeyaml.engine.v2.api.LoadSettings;

class NodeConfigTest {
    private static final String SECRET = "secret-${not-a-variable}";
    private static final String MINIMAL = """
            node:
              id: a
              data_directory: data
            cluster:
              listen: 127.0.0.1:7002
            source:
              uri: ${SOURCE_URI:-mongodb://localhost}
              database: app
            admin:
              listen: 127.0.0.1:7001
              token: ${TOKEN}
            gateway:
              listen: 127.0.0.1:7000
              jwks_urls: ["https://localhost/keys"]
            """;

    @TempDir
    Path directory;

    @Test
    void substitutesEnvironmentVariablesAndDefaults() throws IOException {
        NodeConfig config = readConfig(MINIMAL);

        assertThat(config.admin().tokens()).containsExactly(SECRET);
        assertThat(config.source().uri()).isEqualTo("mongodb://localhost");
        assertThat(config.cluster().founders())
                .containsExactly(new Member(new NodeId("a"), new Address("127.0.0.1", 7002)));
        assertThat(config.toString()).doesNotContain(SECRET, "mongodb://");
    }

    @Test
    void omitsUnquotedSecretFromSyntaxError() {
        for (String token : List.of("*hunter2hunter2", "!hunter2hunter2", "!hunter2!hunter2", "!!hunter2hunter2")) {
            assertThatThrownBy(() -> readConfig(MINIMAL.replace("${TOKEN}", token)))
                    .hasMessageContaining("config.yaml:11")
                    .hasMessageNotContaining("hunter2")
                    .hasNoCause();
        }
    }

    @Test
    void overridesNestedSettingsWithUnits() throws IOException {
        NodeConfig config =
                readConfig(MINIMAL + "  limits: {max_request_bytes: 1.5 MiB}\nstorage: {resume_window: 2d}\n");

        assertThat(config.gateway().limits().maxRequestBytes()).isEqualTo(1_572_864);
        assertThat(config.storage().resumeWindow()).isEqualTo(Duration.ofDays(2));
    }

    @Test
    void refusesTinyCacheAndShortPreviousToken() {
        assertThatThrownBy(() -> readConfig(MINIMAL.replace("id: a", "id: a\n  cache_bytes: 512")))
                .hasMessageContaining("node.cache_bytes: Expected at least 1MiB.");
        assertThatThrownBy(() -> readConfig(MINIMAL.replace("admin:", "admin:\n  previous_token: short")))
                .hasMessageContaining("admin.previous_token: Expected at least 16 characters.");
    }

    @Test
    void treatsEmptyZoneAsDefault() throws IOException {
        assertThat(readConfig(MINIMAL.replace("id: a", "id: a\n  zone: ''"))).isEqualTo(readConfig(MINIMAL));
    }

    @Test
    void readsByteOrderMarkAndCrlfLikeCleanFile() throws IOException {
        assertThat(readConfig("\uFEFF" + MINIMAL.replace("\n", " \r\n"))).isEqualTo(readConfig(MINIMAL));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            gateway:        | gatway:                | gatway: Unknown key. Did you mean "gateway"?
            data_directory: | data_dir:              | node.data_dir: Unknown key. Did you mean "data_directory"?
            jwks_urls:      | jwks_url:              | gateway.jwks_url: Unknown key. Did you mean "jwks_urls"?
            database: app   | retention: 1h          | source.database: This key is required.
            ${TOKEN}        | ${MISSING}             | admin.token: The environment variable MISSING is not set.
            ${TOKEN}        | hunter2                | admin.token: Expected at least 16 characters.
            ${TOKEN}        | hunter2: x             | config.yaml:11:
            127.0.0.1:7002  | 192.0.2.1:7002         | cluster.tls: Mutual TLS is required
            127.0.0.1:7001  | 0.0.0.0:7001           | admin.tls: TLS is required
            https://localhost | http://keys.invalid  | gateway.jwks_urls: A URL beyond loopback has the scheme http
            127.0.0.1:7000  | 127.0.0.1:7001         | gateway.listen: admin.listen has the same port 7001.
            127.0.0.1:7000  | 0.0.0.0:7002           | gateway.listen: cluster.listen has the same port 7002.
            https://localhost | ftp://localhost      | gateway.jwks_urls[0]: A URL with scheme=ftp is invalid
            jwks_urls: ["https://localhost/keys"] | inline_keys: [{kty: oct, k: hunter22}] | gateway.inline_keys[0]: An inline JWK is invalid
            127.0.0.1:7000  | 7000                   | gateway.listen: Expected host:port
            """)
    void namesKeyAndCauseOfError(String original, String replacement, String expectedMessage) {
        assertThatThrownBy(() -> readConfig(MINIMAL.replace(original, replacement)))
                .hasMessageContaining(expectedMessage)
                .hasMessageNotContaining("hunter2");
    }

    @Test
    void allowsPlainTextBeyondLoopbackIfConfigured() throws IOException {
        NodeConfig config = readConfig(MINIMAL.replace("127.0.0.1:7001", "0.0.0.0:7001\n  allow_plain_text: true")
                        .replace("https://localhost", "http://keys.invalid")
                + "  allow_plain_text_jwks: true\n  issuers: [tenant-a]\n");

        assertThat(config.admin().listen().host()).isEqualTo("0.0.0.0");
        assertThat(config.gateway().tokens().jwksUrls()).hasToString("[http://keys.invalid/keys]");
        assertThat(config.gateway().tokens().issuers()).containsExactly("tenant-a");
    }

    @ParameterizedTest
    @ValueSource(strings = {"http://localhost", "http://127.0.0.1:1", "http://[::1]"})
    void allowsPlainTextJwksOnLoopback(String origin) throws IOException {
        assertThat(readConfig(MINIMAL.replace("https://localhost", origin))
                        .gateway()
                        .tokens()
                        .jwksUrls())
                .hasSize(1);
    }

    /** The settings are constructed positionally, so two keys of one type could be swapped. */
    @Test
    void assignsEachKeyToComponentOfSameName() throws Exception {
        Map<String, Function<NodeConfig, Record>> sections = Map.of(
                "sentinel", NodeConfig::sentinel,
                "replicator", NodeConfig::replicator,
                "storage", NodeConfig::storage,
                "gateway.limits", config -> config.gateway().limits());
        for (String path : listKeys(readMinimalSections())) {
            String section = path.substring(0, path.lastIndexOf('.'));
            if (sections.containsKey(section)) {
                String key = path.substring(section.length() + 1);
                Record defaults = sections.get(section).apply(readConfig(MINIMAL));
                Method accessor =
                        defaults.getClass().getMethod(CaseFormat.LOWER_UNDERSCORE.to(CaseFormat.LOWER_CAMEL, key));
                boolean isDuration = accessor.getReturnType() == Duration.class;
                String value = accessor.getReturnType() == List.class ? "[a7]" : "7";
                String line =
                        "%s: {%s: %s}\n".formatted(section.replace("gateway.", "  "), key, isDuration ? "7s" : value);

                assertThat(accessor.invoke(sections.get(section).apply(readConfig(MINIMAL + line))))
                        .as(path)
                        .hasToString(isDuration ? "PT7S" : value);
            }
        }
    }

    @Test
    void namesSectionOfRefusedValue() {
        assertThatThrownBy(() -> readConfig(MINIMAL + "storage: {copy_count: 0}"))
                .hasMessageEndingWith("config.yaml: storage: copyCount=0 must be at least 1");
        assertThatThrownBy(() -> readConfig(MINIMAL + "  limits: {max_buckets: many}"))
                .hasMessageMatching("[^ ]*config.yaml: gateway.limits.max_buckets: Expected a whole number.*");
    }

    @Test
    void derivesSentinelTimeoutFromFailureTimeout() throws IOException {
        String slow = MINIMAL.replace("cluster:", "cluster:\n  failure_timeout: 1800ms");

        assertThat(readConfig(MINIMAL).sentinel().heartbeatTimeout()).hasMillis(300);
        assertThat(readConfig(slow).sentinel().heartbeatTimeout()).hasMillis(1200);
        assertThat(readConfig(slow + "sentinel: {heartbeat_timeout: 1s}")
                        .sentinel()
                        .heartbeatTimeout())
                .hasMillis(1000);
        assertThatThrownBy(() -> readConfig(slow.replace("1800ms", "100ms")))
                .hasMessageContaining("cluster.failure_timeout: Expected a duration from 450ms to 5s.");
    }

    static ConfigSection readMinimalSections() {
        ConfigSection root = ConfigSection.createRoot(
                "config.yaml",
                new Load(LoadSettings.builder().build()).loadFromString(MINIMAL),
                Map.of("TOKEN", SECRET));
        NodeConfig.readRoot(root);
        return root;
    }

    static List<String> listKeys(ConfigSection root) {
        return root.listKnownPaths()
                .filter(path -> path.contains(".") && !path.equals("gateway.limits"))
                .toList();
    }

    private NodeConfig readConfig(String text) throws IOException {
        return NodeConfig.readFile(Files.writeString(directory.resolve("config.yaml"), text), Map.of("TOKEN", SECRET));
    }
}
