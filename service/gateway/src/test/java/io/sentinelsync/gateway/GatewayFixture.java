package io.sentinelsync.gateway;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.awaitility.Awaitility.await;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSObject;
import com.nimbusds.jose.Payload;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.jwk.OctetSequenceKey;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.Liveness;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.trace.TraceLog;
import io.sentinelsync.gateway.model.ModelCluster;
import io.sentinelsync.gateway.service.GatewayService;
import io.sentinelsync.rpc.Rpc;
import io.sentinelsync.rpc.RpcSettings;
import io.sentinelsync.rpc.TlsFiles;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** A real gateway on a loopback port, in front of a {@link ModelCluster}. */
final class GatewayFixture implements AutoCloseable {
    static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final OctetSequenceKey KEY =
            new OctetSequenceKey.Builder(new SecureRandom().generateSeed(32)).build();

    final ModelCluster cluster = new ModelCluster(Runnable::run, new Random(1));
    final MeterRegistry registry = new SimpleMeterRegistry();
    final HttpClient httpClient =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    final Set<NodeId> unreachableNodes = ConcurrentHashMap.newKeySet();
    final GatewayService service;
    private final Rpc rpc = Rpc.start(RpcSettings.forLoopback(0));

    GatewayFixture() {
        this(Map.of(), null);
    }

    /** {@code limitOverrides} has values by component name of {@link GatewayLimits}. */
    GatewayFixture(Map<String, ?> limitOverrides, @Nullable TlsFiles tls) {
        this(limitOverrides, tls, List.of());
    }

    GatewayFixture(Map<String, ?> limitOverrides, @Nullable TlsFiles tls, List<URI> jwksUrls) {
        cluster.routeToStream(cluster.createStream(), 0);
        cluster.publishCheckpoint();
        cluster.setMaxPageOperations(20);
        GatewaySettings settings = GatewaySettings.createDefault(
                        new Address("127.0.0.1", 0),
                        tls,
                        "app",
                        new TokenSettings(List.of(KEY.toJSONString()), jwksUrls, List.of(), false))
                .withLimits(LimitOverrides.createLimits(limitOverrides));
        Liveness liveness = nodeId -> !unreachableNodes.contains(nodeId);
        var client = new ClusterClient(new NodeId("node-1"), rpc, cluster, liveness);
        service = GatewayService.start(client, registry, new TraceLog(), cluster, cluster, cluster, settings);
    }

    static String createAuthorization(String userId) throws JOSEException {
        return createAuthorization(userId, ModelCluster.AUDIENCE, Duration.ofHours(1));
    }

    static String createAuthorization(String userId, String audience, Duration lifetime) throws JOSEException {
        long now = Instant.now().getEpochSecond();
        var token = new JWSObject(
                new JWSHeader(JWSAlgorithm.HS256),
                new Payload(Map.of("sub", userId, "aud", audience, "iat", now, "exp", now + lifetime.toSeconds())));
        token.sign(new MACSigner(KEY));
        return "Token " + token.serialize();
    }

    void publishDocument(String collection, String id, String owner, @Nullable String content) {
        cluster.getSource().writeDocument(collection, id, owner, content);
        cluster.publishCheckpoint();
    }

    /** Returns a POST request, or a GET request if {@code body} is null. */
    HttpRequest.Builder createRequest(String path, String userId, @Nullable String body) throws JOSEException {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create("http://" + service.getAddress() + path))
                .timeout(TIMEOUT)
                .header("Authorization", createAuthorization(userId))
                .header("Content-Type", "application/json");
        return body == null ? request : request.POST(HttpRequest.BodyPublishers.ofString(body));
    }

    CompletableFuture<HttpResponse<String>> sendRequest(HttpRequest.Builder request) {
        return httpClient
                .sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
                .orTimeout(TIMEOUT.toSeconds(), SECONDS);
    }

    HttpResponse<String> publishUntilAnswered(CompletableFuture<HttpResponse<String>> response) {
        await().atMost(TIMEOUT).pollInterval(Duration.ofMillis(10)).until(() -> {
            cluster.publishCheckpoint();
            return response.isDone();
        });
        return response.join();
    }

    Address getRpcAddress() {
        return rpc.getAddress();
    }

    int readProbeStatus() throws Exception {
        return sendRequest(createRequest("/probes/readiness", "ana", null))
                .get()
                .statusCode();
    }

    void waitForProbeStatus(int expectedStatus) {
        await().atMost(TIMEOUT).until(() -> readProbeStatus() == expectedStatus);
    }

    HttpSyncStream openStream(HttpRequest.Builder request) throws Exception {
        return new HttpSyncStream(httpClient.send(request.build(), HttpResponse.BodyHandlers.ofInputStream()));
    }

    HttpSyncStream openStream(String userId, String body) throws Exception {
        return openStream(createRequest("/sync/stream", userId, body));
    }

    @Override
    public void close() {
        service.close();
        rpc.close();
    }
}
