package io.sentinelsync.integration;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import com.sun.net.httpserver.HttpServer;
import io.sentinelsync.admin.ClusterDescriptor.ServiceNode;
import io.sentinelsync.bench.balancer.LoadBalancer;
import io.sentinelsync.core.NodeId;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Runs the shipped HAProxy before mock nodes whose client ports answer nothing after the start of one sync stream. */
class SilentClientPortIT {
    private static final int START_TIMEOUT_MILLIS = 60_000;
    private static final int CLOSE_TIMEOUT_MILLIS = 3_000;

    @AutoClose
    private final Closer resources = Closer.create();

    @Test
    @ExpectedToFail(
            value = "The script probes only the admin port; see journal/bugs/gateway/bug-silent-client-port.md",
            withExceptions = SocketTimeoutException.class)
    void closesStreamOfNodeWhoseClientPortIsSilent() throws Exception {
        HttpServer adminServer = startServer();
        adminServer.createContext("/probes", exchange -> {
            exchange.sendResponseHeaders(200, -1);
            exchange.close();
        });
        var loadBalancer =
                new LoadBalancer(List.of(startMockNode("node-0", adminServer), startMockNode("node-1", adminServer)));
        resources.register(loadBalancer::close);
        Socket socket = resources.register(new Socket(
                InetAddress.getLoopbackAddress(), loadBalancer.getUrl().getPort()));
        socket.setSoTimeout(START_TIMEOUT_MILLIS);
        socket.getOutputStream().write("GET /sync/stream HTTP/1.1\r\nHost: sync\r\n\r\n".getBytes(US_ASCII));
        String statusLine = new String(socket.getInputStream().readNBytes(12), US_ASCII);
        checkState(statusLine.equals("HTTP/1.1 200"), "statusLine=%s", statusLine);

        socket.setSoTimeout(CLOSE_TIMEOUT_MILLIS);
        socket.getInputStream().readAllBytes();

        assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }

    private ServiceNode startMockNode(String id, HttpServer adminServer) throws IOException {
        var isSilent = new AtomicBoolean();
        HttpServer clientServer = startServer();
        clientServer.createContext("/", exchange -> {
            if (!isSilent.get()) {
                boolean isStream = exchange.getRequestURI().getPath().equals("/sync/stream");
                isSilent.set(isStream);
                exchange.sendResponseHeaders(200, isStream ? 0 : -1);
                exchange.getResponseBody().flush();
            }
        });
        return new ServiceNode(new NodeId(id), 0, "", formatUrl(clientServer), formatUrl(adminServer));
    }

    private HttpServer startServer() throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.start();
        resources.register(() -> server.stop(0));
        return server;
    }

    private static String formatUrl(HttpServer server) {
        return "http://127.0.0.1:" + server.getAddress().getPort();
    }
}
