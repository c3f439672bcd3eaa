package io.sentinelsync.integration;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import com.sun.net.httpserver.HttpServer;
import io.sentinelsync.admin.ClusterDescriptor.ServiceNode;
import io.sentinelsync.bench.balancer.LoadBalancerConfig;
import io.sentinelsync.core.FreePorts;
import io.sentinelsync.core.NodeId;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the shipped HAProxy before a mock node, which records the token of a probe. */
class ProbeTokenIT {
    @AutoClose
    private final Closer resources = Closer.create();

    @Test
    void sendsTokenWithFormatCharactersUnchanged(@TempDir Path directory) throws Exception {
        String token = "abcdefgh%xij%[src]$HOME\\k#l";
        var authorization = new CompletableFuture<String>();
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/probes", exchange -> {
            authorization.complete(exchange.getRequestHeaders().getFirst("Authorization"));
            exchange.sendResponseHeaders(200, -1);
            exchange.close();
        });
        server.start();
        resources.register(() -> server.stop(0));
        Path configFile =
                writeConfig(directory, "http://127.0.0.1:" + server.getAddress().getPort());
        var builder = new ProcessBuilder(
                        System.getenv().getOrDefault("HAPROXY", "haproxy"), "-db", "-f", configFile.toString())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("haproxy.log").toFile());
        builder.environment().put("SENTINEL_SYNC_READ_ONLY_TOKEN", token);

        Process process = builder.start();
        try {
            CompletableFuture.anyOf(authorization, process.onExit()).get(60, SECONDS);

            assertThat(authorization)
                    .as("HAProxy's log: %s", Files.readString(directory.resolve("haproxy.log")))
                    .isCompletedWithValue("Bearer " + token);
        } finally {
            process.destroyForcibly().waitFor();
        }
    }

    private static Path writeConfig(Path directory, String nodeUrl) throws IOException {
        Files.writeString(directory.resolve(LoadBalancerConfig.SCRIPT_NAME), LoadBalancerConfig.readScript());
        String config = new LoadBalancerConfig(
                        "127.0.0.1:" + FreePorts.allocatePort(), directory.toString(), directory.toString(), false)
                .formatConfig(List.of(new ServiceNode(new NodeId("node-0"), 0, "", nodeUrl, nodeUrl)));
        // The configuration without TLS omits the token. Its last section is that of the probes.
        String tokenLine =
                Files.readAllLines(Path.of(System.getProperty("project.root"), "deploy/haproxy.cfg")).stream()
                        .filter(line -> line.contains("set-header Authorization"))
                        .findFirst()
                        .orElseThrow();
        return Files.writeString(directory.resolve("haproxy.cfg"), config + tokenLine + "\n");
    }
}
