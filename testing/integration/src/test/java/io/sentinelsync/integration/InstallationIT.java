package io.sentinelsync.integration;

import static io.sentinelsync.integration.InstalledCluster.ALL_NODES;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Maps;
import com.google.common.io.Closer;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.ChangeStreamPreAndPostImagesOptions;
import com.mongodb.client.model.CreateCollectionOptions;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.HttpServer;
import io.sentinelsync.admin.ClusterDescriptor;
import io.sentinelsync.admin.ClusterDescriptor.ServiceNode;
import io.sentinelsync.bench.balancer.LoadBalancer;
import io.sentinelsync.integration.fault.PrometheusServer;
import io.sentinelsync.integration.sdk.SdkClient;
import io.sentinelsync.localcluster.JsonAdminClient;
import io.sentinelsync.rpc.TlsFiles;
import io.sentinelsync.source.MongoServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.bson.Document;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the nodes, HAProxy and Prometheus from the files in deploy/, with TLS on each of their connections. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class InstallationIT {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final String RULES = """
            config: {edition: 3}
            streams:
              parts: {auto_subscribe: true, query: "SELECT _id AS id, name FROM parts"}
            """;

    /** Lets the script forget the delays of its first probes, during which it tolerates a longer silence. */
    private static final long SCRIPT_WARMUP_MILLIS = 2500;

    private static final long PROBE_INTERVAL_MILLIS = 250;

    /** A sync stream that never reconnects. */
    private record SyncStream(String node, List<String> lines, CompletableFuture<Void> end, Stream<String> body) {}

    private final Closer resources = Closer.create();
    private final List<SyncStream> streams = new ArrayList<>();
    private final List<ServiceNode> relayedNodes = new ArrayList<>();
    private final List<DelayRelay> adminRelays = new ArrayList<>();
    private final List<Duration> adminDelays =
            new CopyOnWriteArrayList<>(Collections.nCopies(ALL_NODES.size(), Duration.ZERO));
    private volatile boolean isJwksAvailable = true;
    private Path directory;
    private ECKey signingKey;
    private MongoCollection<Document> parts;
    private InstalledCluster cluster;
    private JsonAdminClient admin;
    private HttpClient client;
    private LoadBalancer loadBalancer;

    @BeforeAll
    void installCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path root) throws Exception {
        directory = root;
        MongoServer source = MongoServer.startReplicaSet(root.resolve("source"));
        resources.register(source::close);
        cluster = new InstalledCluster(root, source.getUri(), startJwksServer());
        resources.register(cluster::close);
        ClusterDescriptor descriptor = cluster.getDescriptor();
        MongoDatabase database = source.getClient().getDatabase(descriptor.database());
        database.createCollection(
                "parts",
                new CreateCollectionOptions()
                        .changeStreamPreAndPostImagesOptions(new ChangeStreamPreAndPostImagesOptions(true)));
        parts = database.getCollection("parts");
        for (int index : ALL_NODES) {
            cluster.startNode(index);
            ServiceNode node = descriptor.nodes().get(index);
            var relay = new DelayRelay(URI.create(node.adminUrl()).getPort(), () -> adminDelays.get(index));
            resources.register(relay::close);
            adminRelays.add(relay);
            relayedNodes.add(new ServiceNode(node.id(), 0, "", node.syncUrl(), "https://127.0.0.1:" + relay.getPort()));
        }
        admin = new JsonAdminClient(descriptor);
        client = HttpClient.newBuilder()
                .sslContext(descriptor.createAdminTlsContext())
                .build();
        waitUntilNodesAreReady();
        admin.deployRules("default", RULES);
        admin.waitForStatus(
                TIMEOUT, status -> status.at("/streams/0/state").asText().equals("streaming"));
    }

    /** A new load balancer has no node in its slow start, so it spreads the streams over all nodes. */
    @BeforeEach
    void connectToEveryNode() {
        waitUntilNodesAreReady();
        loadBalancer = startLoadBalancer(relayedNodes);
        await().atMost(TIMEOUT).until(() -> {
            openStream();
            return streams.stream().map(SyncStream::node).distinct().count() == ALL_NODES.size();
        });
    }

    @AfterEach
    void stopLoadBalancer() {
        streams.forEach(stream -> stream.body().close());
        streams.clear();
        loadBalancer.close();
    }

    @AfterAll
    void stopCluster() throws IOException {
        resources.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"http", "web-socket"})
    void servesSdk(String connectionMethod) throws Exception {
        try (SdkClient syncClient = SdkClient.start(
                directory.resolve(connectionMethod),
                loadBalancer.getUrl().toString(),
                issueToken(0),
                "",
                new SdkClient.Options(connectionMethod, "legacy"),
                Map.of("NODE_EXTRA_CA_CERTS", directory.resolve("tls/ca.crt").toString()))) {
            String name = insertPart();

            syncClient.waitForValues("SELECT count(*) FROM parts WHERE name = '%s'".formatted(name), "1");
        }
    }

    @Test
    void acceptsLargestToken() throws Exception {
        int paddingLength = 24_350;
        assertThat("Token " + issueToken(paddingLength)).hasSizeBetween(32_600, 32 << 10);

        openStream(paddingLength, HttpClient.Version.HTTP_1_1);
        openStream(paddingLength, HttpClient.Version.HTTP_2);

        checkStreamsContinue(streams);
    }

    @Test
    void keepsClientsWhileAllNodesPause() throws Exception {
        waitForProbes(SCRIPT_WARMUP_MILLIS);
        cluster.signalNodes("STOP", ALL_NODES);
        waitForProbes(1500);
        cluster.signalNodes("CONT", ALL_NODES);
        waitUntilNodesAreReady();

        checkStreamsContinue(streams);
    }

    /** The remaining node cannot tell this from its own partition. */
    @Test
    void keepsClientsOfNodeThatHasLostItsClusterWhileNoOtherNodeIsReady() throws Exception {
        waitForProbes(SCRIPT_WARMUP_MILLIS);
        cluster.signalNodes("STOP", List.of(0, 1));
        try {
            await().atMost(TIMEOUT).until(() -> getReadinessStatus(2) == 503);
            waitForProbes(4000);
        } finally {
            cluster.signalNodes("CONT", List.of(0, 1));
        }
        waitUntilNodesAreReady();

        checkStreamsContinue(streams);
    }

    @Test
    void keepsAndAcceptsClientsWhileAllAdminPortsAreSlow() throws Exception {
        waitForProbes(SCRIPT_WARMUP_MILLIS);
        Collections.fill(adminDelays, Duration.ofMillis(260));
        try {
            waitForProbes(3000);
            openStream();

            checkStreamsContinue(streams);
        } finally {
            Collections.fill(adminDelays, Duration.ZERO);
        }
    }

    /** Each of these happens to a healthy node while a failed node's clients reconnect and congest the network. */
    @ParameterizedTest
    @ValueSource(strings = {"queueing delay", "loss on new connections", "loss on open connections"})
    void keepsClientsOfNodeWithCongestedNetwork(String congestion) throws Exception {
        waitForProbes(SCRIPT_WARMUP_MILLIS);
        if (congestion.equals("queueing delay")) {
            adminDelays.set(0, Duration.ofMillis(400));
        } else {
            adminRelays.get(0).stallConnections(congestion.equals("loss on open connections"));
        }
        try {
            waitForProbes(3000);

            checkStreamsContinue(streams);
        } finally {
            adminDelays.set(0, Duration.ZERO);
            adminRelays.get(0).resumeConnections();
        }
    }

    /** A TLS handshake waits behind those of a failed node's other clients, at every node. */
    @Test
    void acceptsClientWhileAllHandshakesAreSlow() throws Exception {
        List<ServiceNode> slowNodes = new ArrayList<>();
        for (ServiceNode node : relayedNodes) {
            var relay = new DelayRelay(URI.create(node.syncUrl()).getPort(), () -> Duration.ofMillis(400));
            resources.register(relay::close);
            slowNodes.add(new ServiceNode(node.id(), 0, "", "https://127.0.0.1:" + relay.getPort(), node.adminUrl()));
        }
        stopLoadBalancer();
        loadBalancer = startLoadBalancer(slowNodes);

        checkStreamsContinue(List.of(openStream()));
    }

    /** A node has no clients after its restart, and would be overloaded by all clients of the next node that fails. */
    @Test
    void spreadsReconnectingClientsWhileOneNodeHasNone() throws Exception {
        while (streams.size() < 90) {
            openStream();
        }
        streams.stream()
                .filter(stream -> stream.node().equals("sync-0"))
                .forEach(stream -> stream.body().close());
        checkStreamsContinue(streams.stream()
                .filter(stream -> !stream.node().equals("sync-0"))
                .toList());

        List<String> nodes = new ArrayList<>();
        while (nodes.size() < 25) {
            nodes.add(openStream().node());
        }

        assertThat(nodes).containsAnyOf("sync-1", "sync-2");
        // With its lowest weight the node gets a fifth of the streams, so 25 of them miss it in 0.3% of the runs.
        while (nodes.size() < 75) {
            nodes.add(openStream().node());
        }
        assertThat(nodes).contains("sync-0");
    }

    @Test
    void closesConnectionsOfSilentNodeAfterReload() throws Exception {
        ProcessHandle master = loadBalancer.getProcess();
        long childCount = master.children().count();
        InstalledCluster.sendSignal("USR2", List.of(master));
        await().atMost(TIMEOUT).until(() -> master.children().count() > childCount);

        cluster.signalNodes("STOP", List.of(0));
        try {
            // Without a working check, the connections would stay open until `timeout server` of 60 s.
            await().atMost(Duration.ofSeconds(30))
                    .until(() -> streams.stream()
                            .filter(stream -> stream.node().equals("sync-0"))
                            .allMatch(stream -> stream.end().isDone()));

            checkStreamsContinue(streams.stream()
                    .filter(stream -> !stream.node().equals("sync-0"))
                    .toList());
        } finally {
            cluster.signalNodes("CONT", List.of(0));
        }
    }

    @Test
    void sendsNoClientToNodeThatRestartsDuringJwksOutageAndAlertsWithoutScrapingLowestNode() throws Exception {
        isJwksAvailable = false;
        // A scrape of sync-0 takes longer than its timeout.
        adminDelays.set(0, Duration.ofSeconds(10));
        ClusterDescriptor descriptor = cluster.getDescriptor();
        var scrapedCluster =
                new ClusterDescriptor("", "", "", "", relayedNodes, List.of(), descriptor.adminAuthority());
        try (var prometheus = new PrometheusServer(directory, scrapedCluster, InstalledCluster.READ_ONLY_TOKEN)) {
            cluster.killNode(2);
            cluster.startNode(2);
            await().atMost(TIMEOUT)
                    .ignoreExceptionsInstanceOf(IOException.class)
                    .untilAsserted(() -> assertThat(prometheus.listActiveAlerts())
                            .map(labels -> labels.path("alertname").asText() + " "
                                    + labels.path("code").asText())
                            .contains("ScrapeFailing ", "ClientsAffected JWKS_UNAVAILABLE")
                            .doesNotContain("NoCoordinator ", "StreamWithoutLeader ", "NoNodeScraped "));
            adminDelays.set(0, Duration.ZERO);
            admin.waitForStatus(
                    TIMEOUT, status -> status.at("/nodes/2/recoveringLogCount").asInt(-1) == 0);

            assertThat(getReadinessStatus(2)).isEqualTo(503);
            assertThat(getReadinessStatus(descriptor.nodes().get(2).syncUrl())).isEqualTo(503);
            for (int index = 0; index < 10; index++) {
                assertThat(openStream().node()).isNotEqualTo("sync-2");
            }
        } finally {
            adminDelays.set(0, Duration.ZERO);
            isJwksAvailable = true;
        }
        waitUntilNodesAreReady();
    }

    @Test
    void refusesCommandWithReadOnlyToken() {
        ClusterDescriptor descriptor = cluster.getDescriptor();
        var viewer = new JsonAdminClient(
                List.of(URI.create(descriptor.nodes().get(0).adminUrl())),
                InstalledCluster.READ_ONLY_TOKEN,
                descriptor.createAdminTlsContext());

        assertThatThrownBy(() -> viewer.deleteRuleSet("default")).hasMessageContaining("allows only GET");
        assertThat(viewer.getStatus().path("streams")).hasSize(1);
    }

    private LoadBalancer startLoadBalancer(List<ServiceNode> nodes) {
        return new LoadBalancer(
                nodes,
                new TlsFiles(
                        directory.resolve("tls/sync-0.crt"),
                        directory.resolve("tls/sync-0.key"),
                        directory.resolve("tls/ca.crt")));
    }

    private String startJwksServer() throws IOException, JOSEException {
        signingKey = new ECKeyGenerator(Curve.P_256).generate();
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            exchange.sendResponseHeaders(isJwksAvailable ? 200 : 503, 0);
            exchange.getResponseBody().write(new JWKSet(signingKey).toString().getBytes(UTF_8));
            exchange.close();
        });
        server.start();
        resources.register(() -> server.stop(0));
        return "http://127.0.0.1:%d/keys".formatted(server.getAddress().getPort());
    }

    private String issueToken(int paddingLength) throws JOSEException {
        long nowSeconds = Instant.now().getEpochSecond();
        var token = new SignedJWT(
                new JWSHeader(JWSAlgorithm.ES256),
                new JWTClaimsSet.Builder()
                        .subject(UUID.randomUUID().toString())
                        .audience("default")
                        .claim("iat", nowSeconds)
                        .claim("exp", nowSeconds + 3600)
                        .claim("padding", "x".repeat(paddingLength))
                        .build());
        token.sign(new ECDSASigner(signingKey));
        return token.serialize();
    }

    /** Uses HTTP/1.1, because the HTTP/2 client of JDK 17 fails its open streams on the GOAWAY of a reload. */
    private SyncStream openStream() throws Exception {
        return openStream(0, HttpClient.Version.HTTP_1_1);
    }

    private SyncStream openStream(int tokenPaddingLength, HttpClient.Version version) throws Exception {
        HttpResponse<Stream<String>> response = client.send(
                HttpRequest.newBuilder(loadBalancer.getUrl().resolve("/sync/stream"))
                        .header("Authorization", "Token " + issueToken(tokenPaddingLength))
                        .version(version)
                        .POST(HttpRequest.BodyPublishers.ofString("{}"))
                        .build(),
                HttpResponse.BodyHandlers.ofLines());
        assertThat(response.statusCode()).isEqualTo(200);
        List<String> lines = new CopyOnWriteArrayList<>();
        var stream = new SyncStream(
                response.headers().firstValue(LoadBalancer.NODE_HEADER).orElseThrow(),
                lines,
                CompletableFuture.runAsync(() -> response.body().forEach(lines::add), task -> new Thread(task).start()),
                response.body());
        streams.add(stream);
        return stream;
    }

    /** Requires that each stream delivers a new write, and was never asked to reconnect. */
    private void checkStreamsContinue(List<SyncStream> expectedStreams) {
        String name = insertPart();
        for (SyncStream stream : expectedStreams) {
            await().atMost(TIMEOUT)
                    .until(() ->
                            stream.end().isDone() || stream.lines().toString().contains(name));
            assertThat(stream.end())
                    .as("the end of a stream of %s", stream.node())
                    .isNotDone();
            assertThat(stream.lines()).doesNotContain("{\"token_expires_in\":1}");
        }
    }

    /** Waits for {@code durationMillis}, and until the load balancer has sent each node a message per probe interval in that duration. */
    private void waitForProbes(long durationMillis) {
        Map<DelayRelay, Long> targetCounts = Maps.toMap(
                adminRelays, relay -> relay.getClientMessageCount() + durationMillis / PROBE_INTERVAL_MILLIS);
        await().pollDelay(Duration.ofMillis(durationMillis))
                .pollInterval(Duration.ofMillis(20))
                .atMost(TIMEOUT)
                .until(() -> adminRelays.stream()
                        .allMatch(relay -> relay.getClientMessageCount() >= targetCounts.get(relay)));
    }

    private String insertPart() {
        String name = UUID.randomUUID().toString();
        parts.insertOne(new Document("name", name));
        return name;
    }

    private void waitUntilNodesAreReady() {
        for (int index : ALL_NODES) {
            await().atMost(TIMEOUT)
                    .ignoreExceptionsInstanceOf(IOException.class)
                    .until(() -> getReadinessStatus(index) == 200);
        }
    }

    private int getReadinessStatus(int index) throws IOException, InterruptedException {
        return getReadinessStatus(cluster.getDescriptor().nodes().get(index).adminUrl());
    }

    private int getReadinessStatus(String baseUrl) throws IOException, InterruptedException {
        URI url = URI.create(baseUrl + "/probes/readiness");
        return client.send(HttpRequest.newBuilder(url).build(), HttpResponse.BodyHandlers.discarding())
                .statusCode();
    }
}
