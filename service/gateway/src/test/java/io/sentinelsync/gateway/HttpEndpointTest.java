package io.sentinelsync.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import io.sentinelsync.cluster.metadata.NodeLifecycle;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.cluster.metadata.Role;
import io.sentinelsync.cluster.metadata.RuleSetRecord;
import io.sentinelsync.cluster.metadata.TokenPolicy;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.gateway.model.ModelCluster;
import io.sentinelsync.gateway.model.ModelStream;
import io.sentinelsync.rpc.TlsFiles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HttpEndpointTest {
    @AutoClose
    private final GatewayFixture gateway = new GatewayFixture();

    @ParameterizedTest
    @CsvSource(textBlock = """
            HEAD /probes/liveness,                     200, false
            HEAD /probes/readiness,                    200, false
            OPTIONS /probes/readiness,                 200, true
            GET http://node_1:8080/probes/startup?a=b, 200, true
            GET ///probes/%6civeness/,                 200, true
            HEAD /write-checkpoint2.json,              401, false
            POST HTTP://node_1/sync/stream,            401, true
            OPTIONS /sync/stream,                      204, false
            GET /%zz,                                  400, true
            """)
    void routesEveryFormOfRequest(String requestLine, int expectedStatus, boolean expectsBody) throws Exception {
        gateway.waitForProbeStatus(200);
        try (var socket = new Socket(
                InetAddress.getLoopbackAddress(), gateway.service.getAddress().port())) {
            socket.getOutputStream()
                    .write((requestLine + " HTTP/1.1\r\nConnection: close\r\n\r\n").getBytes(StandardCharsets.UTF_8));

            String response = new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

            assertThat(response).startsWith("HTTP/1.1 " + expectedStatus);
            assertThat(!response.endsWith("\r\n\r\n")).isEqualTo(expectsBody);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "application/x-ndjson,''",
        "application/x-ndjson,gzip",
        "application/x-ndjson,zstd",
        "application/vnd.powersync.bson-stream,''",
        "application/vnd.powersync.bson-stream,gzip",
        "application/vnd.powersync.bson-stream,zstd"
    })
    void streamsDownloadAndLiveChanges(String mediaType, String compression) throws Exception {
        for (int index = 0; index < 100; index++) {
            gateway.publishDocument("jobs", "id\"" + index, "ana", "\"quoted\" \\ \n é 🔧 ".repeat(index * 5));
        }
        HttpSyncStream stream = gateway.openStream(gateway.createRequest("/sync/stream", "ana", "{}")
                .header("Accept", mediaType)
                .header("Accept-Encoding", compression));

        assertThat(stream.getHeader("Content-Type")).isEqualTo(mediaType);
        assertThat(stream.getHeader("Content-Encoding")).isEqualTo(compression);
        assertThat(stream.readCheckpoint())
                .hasSize(100)
                .isEqualTo(gateway.cluster.getSource().computeExpectedRows("ana", stream.client.getCheckpointId()));
        for (int length : List.of(1, 70_000, 300_000, 2)) {
            gateway.publishDocument("jobs", "live", "ana", "x".repeat(length));
            assertThat(stream.readCheckpoint().get("jobs/live")).hasSize(length);
        }
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "/write-checkpoint2.json?client_id=c||write_checkpoint",
                "/sync/checkpoint-request|{\"checkpoint_request_id\":\"7\"}|checkpoint_request_id",
                "/sync/checkpoint-request|{\"checkpoint_request_id\":1}|checkpoint_request_id"
            })
    void answersRequestWithACheckpointThatTheStreamCompletes(String path, String body, String field) throws Exception {
        HttpSyncStream stream = gateway.openStream("ana", "{\"client_id\":\"c\"}");
        stream.readCheckpoint();
        var response = gateway.sendRequest(gateway.createRequest(path, "ana", body));
        UserInspection inspection = await().until(
                        () -> gateway.service.inspectUser("ana").get(),
                        result -> !result.pendingRequests().isEmpty());
        assertThat(inspection.connections()).singleElement().satisfies(connection -> {
            assertThat(connection.clientId()).isEqualTo("c");
            assertThat(connection.state()).isEqualTo("current");
            assertThat(connection.checkpointId()).isEqualTo(stream.client.getCheckpointId());
            assertThat(connection.buckets()).hasSize(2);
        });

        long expectedId = gateway.cluster.publishCheckpoint();
        stream.readCheckpoint();

        assertThat(response.get().body()).isEqualTo("{\"data\":{\"%s\":\"%d\"}}".formatted(field, expectedId));
        assertThat(stream.client.getWriteCheckpointId()).isEqualTo(expectedId);
        assertThat(gateway.registry
                        .get("sentinelsync.gateway.confirmation")
                        .timer()
                        .count())
                .isEqualTo(1);
    }

    @Test
    void listsSubscriptionsAndDownloadsInPriorityOrder() throws Exception {
        List.of("notices", "jobs", "archive")
                .forEach(collection -> gateway.publishDocument(collection, "1", "ana", "2026"));
        HttpSyncStream stream = gateway.openStream("ana", """
                {"streams": {"subscriptions": [
                  {"stream": "unknown"}, {"stream": "archive", "parameters": {"content": "2026"}, "override_priority": 0}]}}
                """);

        JsonNode checkpoint = stream.readLine().required("checkpoint");
        assertThat(checkpoint.at("/buckets/0/subscriptions").toString()).isEqualTo("[{\"sub\":1}]");
        assertThat(checkpoint.at("/buckets/0/priority").intValue()).isEqualTo(1);
        assertThat(checkpoint.required("streams").findValuesAsText("name"))
                .containsExactlyInAnyOrder("jobs", "shifts", "notices", "archive");
        assertThat(stream.readLine().at("/data/bucket").asText()).contains("#~unconfirmed-");
        for (String expectedTable : List.of("archive", "jobs", "notices")) {
            assertThat(stream.readLine().at("/data/data/0/object_type").asText())
                    .isEqualTo(expectedTable);
        }
    }

    @Test
    void grantsNoAccessByBucketNameOrParameter() throws Exception {
        gateway.publishDocument("jobs", "1", "ana", "private");
        gateway.publishDocument("archive", "1", "ana", "private");
        String bucket = gateway.openStream("ana", "{}")
                .readLine()
                .at("/checkpoint/buckets/0/bucket")
                .toString();
        assertThat(bucket).contains("ana");

        HttpSyncStream stream = gateway.openStream("ben", """
                {"buckets": [{"name": %s, "after": "0"}], "parameters": {"sub": "ana", "user_id": "ana"},
                 "streams": {"subscriptions": [{"stream": "archive", "parameters": {"content": "private", "sub": "ana"}}]}}
                """.formatted(bucket));

        assertThat(stream.readCheckpoint()).isEmpty();
    }

    @Test
    void requiresEachRuleSetsOwnAudience() throws Exception {
        ModelStream otherStream = gateway.cluster.createStream();
        gateway.cluster.publishCheckpoint();
        gateway.cluster.putRuleSet(new RuleSetRecord(
                "north", TokenPolicy.ofAudience("north-audience"), otherStream.getId(), null, 0, 0, 0));
        String authorization = GatewayFixture.createAuthorization("ana", "north-audience", Duration.ofHours(1));

        assertError(gateway.createRequest("/rule-sets/north/sync/stream", "ana", "{}"), 401, "PSYNC_S2105");
        assertError(gateway.createRequest("/rule-sets/north/write-checkpoint2.json", "ana", null), 401, "PSYNC_S2105");
        assertError(
                gateway.createRequest("/sync/stream", "ana", "{}").setHeader("Authorization", authorization),
                401,
                "PSYNC_S2105");
        HttpSyncStream stream = gateway.openStream(gateway.createRequest("/rule-sets/north/sync/stream", "ana", "{}")
                .setHeader("Authorization", authorization));
        stream.readCheckpoint();
        assertThat(stream.client.getStreamId()).isEqualTo(otherStream.getId());
    }

    @ParameterizedTest
    @ValueSource(strings = {"/rule-sets/north", "/rule-sets/north/"})
    void servesNamedEndpointWhetherSdkAppendsOrResolvesRoutes(String endpoint) throws Exception {
        ModelStream northStream = gateway.cluster.createStream();
        gateway.cluster.publishCheckpoint();
        gateway.cluster.putRuleSet(new RuleSetRecord(
                "north", TokenPolicy.ofAudience("north-audience"), northStream.getId(), null, 0, 0, 0));
        String authorization = GatewayFixture.createAuthorization("ana", "north-audience", Duration.ofHours(1));

        for (String prefix :
                List.of(endpoint + "/", URI.create(endpoint).resolve(".").toString())) {
            HttpSyncStream stream = gateway.openStream(gateway.createRequest(prefix + "sync/stream", "ana", "{}")
                    .setHeader("Authorization", authorization));
            stream.readCheckpoint();
            assertThat(stream.client.getStreamId()).isEqualTo(northStream.getId());
            var response = gateway.sendRequest(
                    gateway.createRequest(prefix + "write-checkpoint2.json?client_id=c", "ana", null)
                            .setHeader("Authorization", authorization));
            assertThat(gateway.publishUntilAnswered(response).statusCode()).isEqualTo(200);
        }
    }

    @Test
    void refusesPathWithoutRuleSetIfAudienceIsAmbiguous() throws Exception {
        gateway.cluster.putRuleSet(new RuleSetRecord(
                "north",
                TokenPolicy.ofAudience(ModelCluster.AUDIENCE),
                gateway.cluster.createStream().getId(),
                null,
                0,
                0,
                0));

        assertError(gateway.createRequest("/rule-sets/sync/stream", "ana", "{}"), 404, "end the endpoint with a slash");
    }

    @Test
    void reportsRuleSetAsMissingOnlyAfterReadingLatestMetadata() throws Exception {
        gateway.cluster.dropMetadataListeners();
        gateway.cluster.putRuleSet(new RuleSetRecord(
                "north",
                TokenPolicy.ofAudience(ModelCluster.AUDIENCE),
                gateway.cluster.createStream().getId(),
                null,
                0,
                0,
                0));
        gateway.cluster.publishCheckpoint();
        HttpRequest.Builder request = gateway.createRequest("/rule-sets/north/write-checkpoint2.json", "ana", null);

        gateway.cluster.setReachable(false);
        assertError(request, 503, "Retry");
        gateway.cluster.setReachable(true);

        assertThat(gateway.publishUntilAnswered(gateway.sendRequest(request)).statusCode())
                .isEqualTo(200);
    }

    @Test
    void namesTheCauseOfBadRequests() throws Exception {
        assertError(gateway.createRequest("/sync/stream", "ana", "{"), 400, "not valid JSON");
        assertError(gateway.createRequest("/sync/stream", "ana", "[".repeat(10_000)), 400, "nesting depth");
        assertError(
                gateway.createRequest("/sync/stream", "ana", "{\"buckets\":[{\"name\":\"b\",\"after\":\"x\"}]}"),
                400,
                "after");
        assertError(gateway.createRequest("/sync/stream", "ana", null), 400, "WebSocket");
        assertError(
                gateway.createRequest("/sync/checkpoint-request", "ana", "{\"checkpoint_request_id\":0}"),
                400,
                "checkpoint_request_id");
        assertError(
                gateway.createRequest("/sync/stream", "ana", "{}").setHeader("Authorization", ""), 401, "PSYNC_S2106");
        assertError(gateway.createRequest("/unknown", "ana", null), 404, "PSYNC_S2002");
        assertError(gateway.createRequest("/rule-sets/unknown/sync/stream", "ana", "{}"), 404, "ruleSet=unknown");
        assertError(gateway.createRequest("/sync/stream", "ana", " ".repeat(5 << 20)), 413, "maxRequestBytes");
        assertError(
                gateway.createRequest("/sync/stream", "ana", "{}").setHeader("Content-Type", "text/xml"),
                415,
                "text/xml");
    }

    @Test
    void refusesTlsKeyOfAnotherCertificate(@TempDir Path directory) throws Exception {
        CertificateBuilder builder =
                new CertificateBuilder().subject("CN=gateway").setIsCertificateAuthority(true);
        Path certificate = Files.writeString(
                directory.resolve("certificate.pem"), builder.buildSelfSigned().getCertificatePEM());
        Path key = Files.writeString(
                directory.resolve("key.pem"), builder.buildSelfSigned().getPrivateKeyPEM());

        for (TlsFiles files :
                List.of(new TlsFiles(certificate, key, null), new TlsFiles(certificate, key, certificate))) {
            assertThatThrownBy(files::createServerContext).hasMessageContaining("A TLS handshake with certificate=");
        }
    }

    @Test
    void acceptsTlsKeyOnCurveP521(@TempDir Path directory) throws Exception {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(521);
        KeyPair keyPair = generator.generateKeyPair();
        X509Bundle authority = new CertificateBuilder()
                .subject("CN=authority")
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
        X509Bundle bundle = new CertificateBuilder()
                .subject("CN=gateway")
                .publicKey(keyPair.getPublic())
                .buildIssuedBy(authority);
        Path certificate = Files.writeString(directory.resolve("certificate.pem"), bundle.getCertificatePEM());
        Path key = Files.writeString(
                directory.resolve("key.pem"),
                "-----BEGIN PRIVATE KEY-----\n%s\n-----END PRIVATE KEY-----\n"
                        .formatted(Base64.getEncoder()
                                .encodeToString(keyPair.getPrivate().getEncoded())));

        assertThat(new TlsFiles(certificate, key, null).createServerContext().isServer())
                .isTrue();
    }

    @Test
    void streamsOverTls(@TempDir Path directory) throws Exception {
        X509Bundle bundle = new CertificateBuilder()
                .subject("CN=gateway")
                .addSanIpAddress("127.0.0.1")
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
        var files = new TlsFiles(
                Files.writeString(directory.resolve("certificate.pem"), bundle.getCertificatePEM()),
                Files.writeString(directory.resolve("key.pem"), bundle.getPrivateKeyPEM()),
                null);
        SSLContext trust = SSLContext.getInstance("TLS");
        trust.init(null, bundle.toTrustManagerFactory().getTrustManagers(), null);
        try (var tlsGateway = new GatewayFixture(Map.of(), files)) {
            tlsGateway.publishDocument("jobs", "1", "ana", "x".repeat(100_000));
            HttpRequest.Builder request = tlsGateway.createRequest("/sync/stream", "ana", "{}");
            assertThatThrownBy(tlsGateway.sendRequest(request)::join).hasCauseInstanceOf(IOException.class);

            request.uri(URI.create("https://%s/sync/stream".formatted(tlsGateway.service.getAddress())));
            var stream = new HttpSyncStream(HttpClient.newBuilder()
                    .sslContext(trust)
                    .build()
                    .send(request.build(), HttpResponse.BodyHandlers.ofInputStream()));

            assertThat(stream.readCheckpoint().get("jobs/1")).hasSize(100_000);
        }
    }

    @Test
    void drainsWhileTheNodeIsOutOfService() throws Exception {
        NodeRecord node = NodeRecord.createActive(
                new NodeId("node-1"), gateway.service.getAddress(), "zone", Set.of(Role.GATEWAY));
        HttpSyncStream stream = gateway.openStream("ana", "{}");
        stream.readCheckpoint();

        gateway.cluster.update((metadata, changes) ->
                changes.put(NodeRecord.TABLE.getKey(node.id()), node.withLifecycle(NodeLifecycle.DRAINING)));
        assertThat(gateway.service.isReady()).isFalse();
        assertThat(stream.readLine().required("token_expires_in").intValue()).isEqualTo(1);
        gateway.cluster.update((metadata, changes) -> changes.put(NodeRecord.TABLE.getKey(node.id()), node));

        assertThat(gateway.openStream("ana", "{}").readCheckpoint()).isEmpty();
    }

    @Test
    void allowsCrossOriginRequests() throws Exception {
        var preflight = gateway.sendRequest(gateway.createRequest("/sync/stream", "ana", null)
                        .method("OPTIONS", HttpRequest.BodyPublishers.noBody()))
                .get();

        assertThat(preflight.statusCode()).isEqualTo(204);
        assertThat(preflight
                        .headers()
                        .firstValue("Access-Control-Allow-Headers")
                        .orElseThrow())
                .contains("Authorization", "X-User-Agent");
        assertThat(gateway.openStream("ana", "{}").getHeader("Access-Control-Allow-Origin"))
                .isEqualTo("*");
    }

    @Test
    void endsStreamWithValidGzipTrailerAtTokenExpiry() throws Exception {
        HttpSyncStream stream = gateway.openStream(gateway.createRequest("/sync/stream", "ana", "{}")
                .header("Accept-Encoding", "gzip")
                .setHeader(
                        "Authorization",
                        GatewayFixture.createAuthorization("ana", ModelCluster.AUDIENCE, Duration.ofSeconds(2))));

        List<String> lines = new ArrayList<>();
        for (JsonNode line = stream.readLine(); line != null; line = stream.readLine()) {
            lines.add(line.toString());
        }

        assertThat(lines).last().isEqualTo("{\"token_expires_in\":0}");
    }

    @Test
    void sendsClientsElsewhereWhileTheClusterIsUnreachableAndOtherNodesAreReady() throws Exception {
        HttpSyncStream stream = gateway.openStream("ana", "{}");
        stream.readCheckpoint();

        gateway.cluster.setReachable(false);
        await().atMost(GatewayFixture.TIMEOUT.multipliedBy(4)).until(() -> {
            gateway.service.recordReadyNodeCount(2, true);
            return gateway.sendRequest(gateway.createRequest("/probes/readiness", "ana", null))
                    .get()
                    .body()
                    .contains("Retry at another node");
        });

        assertError(gateway.createRequest("/write-checkpoint2.json", "ana", null), 503, "cannot reach");
        assertThat(stream.readLine().required("token_expires_in").intValue()).isEqualTo(1);
        assertThat(gateway.service.isReady()).isFalse();
        gateway.cluster.setReachable(true);
        await().until(gateway.service::isReady);
    }

    private void assertError(HttpRequest.Builder request, int expectedStatus, String expectedText) {
        HttpResponse<String> response = gateway.sendRequest(request).join();
        assertThat(response.body()).contains(expectedText);
        assertThat(response.statusCode()).isEqualTo(expectedStatus);
    }
}
