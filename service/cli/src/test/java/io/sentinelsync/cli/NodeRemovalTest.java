package io.sentinelsync.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.sentinelsync.admin.AdminClient;
import io.sentinelsync.admin.ClusterDescriptor;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.NodeId;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** The node "leaving" stops answering once it has accepted its removal. */
@Timeout(value = 45, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NodeRemovalTest {
    private final HttpServer staying = startServer(false);
    private final HttpServer leaving = startServer(true);
    private volatile boolean isRemoved;

    NodeRemovalTest() throws IOException {}

    @AfterEach
    void stopServers() {
        staying.stop(0);
        leaving.stop(0);
    }

    @Test
    void returnsAlthoughTheOnlyGivenUrlBelongsToTheRemovedNode(@TempDir Path directory) throws IOException {
        var node = new ClusterDescriptor.ServiceNode(new NodeId("leaving"), 0, "", "", getUrl(leaving));
        Files.write(
                directory.resolve(ClusterDescriptor.FILE_NAME),
                Json.encode(new ClusterDescriptor("", "", "token", "", List.of(node), List.of(), null))
                        .toArray());

        assertThat(new CommandLine(new NodeCommand()).execute("remove", "--node=leaving", "--directory=" + directory))
                .isZero();
        assertThat(isRemoved).isTrue();
    }

    @Test
    void failsIfNoNodeAnswers() {
        isRemoved = true;
        var client = new AdminClient(List.of(URI.create(getUrl(leaving))), "token", null);

        assertThatThrownBy(() -> client.waitForRemoval("leaving", Duration.ofSeconds(1)))
                .hasMessageContaining("unknown whether nodeId=leaving has left");
    }

    private HttpServer startServer(boolean isLeaving) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            if (!isLeaving || !isRemoved) {
                String path = exchange.getRequestURI().getPath();
                isRemoved |= path.endsWith("/remove");
                byte[] body = (path.endsWith("/status") ? formatStatus() : "{}").getBytes(UTF_8);
                exchange.sendResponseHeaders(200, body.length);
                exchange.getResponseBody().write(body);
            }
            exchange.close();
        });
        server.start();
        return server;
    }

    private String formatStatus() {
        return "{\"nodes\": [{\"id\": \"staying\", \"adminUrl\": \"%s\"}%s]}"
                .formatted(getUrl(staying), isRemoved ? "" : ", {\"id\": \"leaving\"}");
    }

    private static String getUrl(HttpServer server) {
        return "http://127.0.0.1:" + server.getAddress().getPort();
    }
}
