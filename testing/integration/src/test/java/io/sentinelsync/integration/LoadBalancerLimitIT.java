package io.sentinelsync.integration;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import com.sun.net.httpserver.HttpServer;
import io.sentinelsync.admin.ClusterDescriptor.ServiceNode;
import io.sentinelsync.bench.balancer.LoadBalancerConfig;
import io.sentinelsync.core.FreePorts;
import io.sentinelsync.core.NodeId;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the shipped HAProxy with few file descriptors before two mock nodes, neither of which fails. */
class LoadBalancerLimitIT {
    private static final int DESCRIPTOR_LIMIT = 400;
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    /** The probes of one node in 5 s, which is four times the silence after which a node has failed. */
    private static final int OBSERVED_PROBE_COUNT = 20;

    @AutoClose
    private final Closer resources = Closer.create();

    private final int port = FreePorts.allocatePort();
    private final AtomicInteger firstProbeCount = new AtomicInteger();
    private final AtomicInteger heldCount = new AtomicInteger();

    @TempDir
    Path directory;

    @Test
    void refusesExcessStreamsAndKeepsConnectionsForRequestsAndProbes() throws Exception {
        startLoadBalancer(UnaryOperator.identity());

        List<String> statusLines = new ArrayList<>();
        for (int index = 0; index < DESCRIPTOR_LIMIT / 2; index++) {
            statusLines.add(sendRequest("/sync/stream"));
        }
        assertThat(statusLines).startsWith("HTTP/1.1 200 OK").endsWith("HTTP/1.1 503 Service Unavailable");
        // No client closes its connection, and the requests outnumber their share.
        for (int index = 0; index < DESCRIPTOR_LIMIT / 4; index++) {
            assertThat(sendRequest("/write-checkpoint2.json")).isEqualTo("HTTP/1.1 200 OK");
        }

        for (int index = 0; index < DESCRIPTOR_LIMIT / 4; index++) {
            openSocket();
        }
        waitForProbes(OBSERVED_PROBE_COUNT);
        assertThat(readLog()).doesNotContain("is DOWN");
    }

    /** The mock nodes hold the requests of the rule set {@code held}, as a node does during a snapshot. */
    @Test
    void keepsConnectionsForOtherRuleSetWhileOneHoldsItsRequests() throws Exception {
        startLoadBalancer(UnaryOperator.identity());

        for (int index = 0; index < DESCRIPTOR_LIMIT / 2; index++) {
            int expectedCount = heldCount.get() + 1;
            Socket socket = writeRequest("/rule-sets/held/write-checkpoint2.json");
            await().atMost(TIMEOUT)
                    .pollDelay(Duration.ZERO)
                    .pollInterval(Duration.ofMillis(1))
                    .until(() -> heldCount.get() == expectedCount
                            || socket.getInputStream().available() > 0);
        }

        assertThat(sendRequest("/write-checkpoint2.json")).isEqualTo("HTTP/1.1 200 OK");
    }

    /** The probes of the second node cannot bind to their source address, which is the port of the clients. */
    @Test
    void keepsNodeWhoseProbesFailInsideLoadBalancer() throws Exception {
        startLoadBalancer(config -> config.stripTrailing() + " source 127.0.0.1:" + port + "\n");

        waitForProbes(OBSERVED_PROBE_COUNT);

        assertThat(readLog()).contains("Cannot bind to source address").doesNotContain("is DOWN");
    }

    private void startLoadBalancer(UnaryOperator<String> configEditor) throws IOException {
        List<ServiceNode> nodes =
                List.of(startMockNode("node-0", firstProbeCount), startMockNode("node-1", new AtomicInteger()));
        Files.writeString(directory.resolve(LoadBalancerConfig.SCRIPT_NAME), LoadBalancerConfig.readScript());
        String config = new LoadBalancerConfig("127.0.0.1:" + port, directory.toString(), directory.toString(), false)
                .formatConfig(nodes);
        Path configFile = Files.writeString(directory.resolve("haproxy.cfg"), configEditor.apply(config));
        Process process = new ProcessBuilder(
                        "prlimit", "--nofile=" + DESCRIPTOR_LIMIT, "haproxy", "-db", "-f", configFile.toString())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("haproxy.log").toFile())
                .start();
        resources.register(() -> process.destroyForcibly().onExit().join());
        waitForProbes(1);
    }

    private void waitForProbes(int probeCount) {
        int expectedCount = firstProbeCount.get() + probeCount;
        await().atMost(TIMEOUT).until(() -> firstProbeCount.get() >= expectedCount);
    }

    private String readLog() throws IOException {
        return Files.readString(directory.resolve("haproxy.log"));
    }

    /** Returns the status line, and leaves the connection open. */
    private String sendRequest(String path) throws IOException {
        return new BufferedReader(new InputStreamReader(writeRequest(path).getInputStream(), US_ASCII)).readLine();
    }

    private Socket writeRequest(String path) throws IOException {
        Socket socket = openSocket();
        socket.getOutputStream()
                .write("GET %s HTTP/1.1\r\nHost: sync\r\n\r\n".formatted(path).getBytes(US_ASCII));
        return socket;
    }

    private Socket openSocket() throws IOException {
        Socket socket = resources.register(new Socket(InetAddress.getLoopbackAddress(), port));
        socket.setSoTimeout((int) TIMEOUT.toMillis());
        return socket;
    }

    private ServiceNode startMockNode(String id, AtomicInteger probeCount) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            probeCount.addAndGet(exchange.getRequestURI().getPath().startsWith("/probes") ? 1 : 0);
            exchange.sendResponseHeaders(200, -1);
            exchange.close();
        });
        server.createContext("/sync", exchange -> {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().flush();
        });
        server.createContext("/rule-sets/held", exchange -> heldCount.incrementAndGet());
        server.start();
        resources.register(() -> server.stop(0));
        String url = "http://127.0.0.1:" + server.getAddress().getPort();
        return new ServiceNode(new NodeId(id), 0, "", url, url);
    }
}
