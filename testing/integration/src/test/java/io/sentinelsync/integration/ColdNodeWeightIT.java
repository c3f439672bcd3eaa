package io.sentinelsync.integration;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import com.sun.net.httpserver.HttpServer;
import io.sentinelsync.admin.ClusterDescriptor.ServiceNode;
import io.sentinelsync.bench.balancer.LoadBalancer;
import io.sentinelsync.core.NodeId;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Runs the shipped HAProxy before four mock nodes, one of which has lost its clients, as it does in a restart. */
class ColdNodeWeightIT {
    private static final String COLD_NODE = "node-0";
    private static final int BURST_SIZE = 200;

    /** Of a burst, the cold node gets 15% with its lowest weight and 44% with its full weight. */
    private static final int THRESHOLD_COUNT = 58;

    private final Closer resources = Closer.create();

    @AfterEach
    void closeResources() throws IOException {
        resources.close();
    }

    @Test
    void sendsSmallShareOfBurstToNodeWithoutClientsUntilItHasServedSome() throws Exception {
        List<ServiceNode> nodes = new ArrayList<>();
        for (int index = 0; index < 4; index++) {
            nodes.add(startMockNode("node-" + index));
        }
        var loadBalancer = new LoadBalancer(nodes);
        resources.register(loadBalancer::close);
        for (Socket socket : openStreams(loadBalancer, 2_400)) {
            socket.close();
        }
        // The script updates the weights once a second.
        Thread.sleep(3_000);

        assertThat(openStreams(loadBalancer, BURST_SIZE).size()).isBetween(1, THRESHOLD_COUNT);

        await().atMost(Duration.ofMinutes(1))
                .pollInterval(Duration.ofSeconds(3))
                .until(() -> openStreams(loadBalancer, BURST_SIZE).size() > THRESHOLD_COUNT);
    }

    /** Returns the sockets of those streams that went to the cold node. */
    private List<Socket> openStreams(LoadBalancer loadBalancer, int streamCount) throws IOException {
        List<Socket> coldSockets = new ArrayList<>();
        for (int index = 0; index < streamCount; index++) {
            Socket socket = resources.register(new Socket(
                    InetAddress.getLoopbackAddress(), loadBalancer.getUrl().getPort()));
            socket.getOutputStream().write("GET /sync/stream HTTP/1.1\r\nHost: sync\r\n\r\n".getBytes(US_ASCII));
            if (new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII))
                    .lines()
                    .takeWhile(line -> !line.isEmpty())
                    .toList()
                    .contains(LoadBalancer.NODE_HEADER + ": " + COLD_NODE)) {
                coldSockets.add(socket);
            }
        }
        return coldSockets;
    }

    /** The mock answers probes, and keeps each sync stream open. */
    private ServiceNode startMockNode(String id) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/probes", exchange -> {
            exchange.sendResponseHeaders(200, -1);
            exchange.close();
        });
        server.createContext("/sync", exchange -> {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().flush();
        });
        server.start();
        resources.register(() -> server.stop(0));
        String url = "http://127.0.0.1:" + server.getAddress().getPort();
        return new ServiceNode(new NodeId(id), 0, "", url, url);
    }
}
