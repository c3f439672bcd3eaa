package io.sentinelsync.bench.fault;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.mongodb.ConnectionString;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PartitionProxyTest {
    @Test
    void deliversSourceBytesIntactAndNoFasterThanLimit() throws IOException {
        var payload = new byte[1_000_000];
        new Random(1).nextBytes(payload);
        try (var source = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                var proxy = new PartitionProxy()) {
            ObjectNode config = Json.MAPPER.createObjectNode();
            config.withObjectProperty("node").put("id", "node-1");
            config.withObjectProperty("source").put("uri", "mongodb://127.0.0.1:" + source.getLocalPort() + "/");
            proxy.interposeSource(config, 2);
            Address relay =
                    Address.parse(new ConnectionString(config.at("/source/uri").asText())
                            .getHosts()
                            .get(0));
            CompletableFuture<Void> sending = CompletableFuture.runAsync(() -> sendPayload(source, payload));

            long startNanos = System.nanoTime();
            try (var client = new Socket(relay.host(), relay.port())) {
                client.setSoTimeout(60_000);
                assertThat(client.getInputStream().readNBytes(payload.length)).isEqualTo(payload);
            }

            // The last buffer, of up to 64 KiB, is delivered before its time is charged.
            assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofMillis(440));
            sending.join();
        }
    }

    private static void sendPayload(ServerSocket source, byte[] payload) {
        try (Socket connection = source.accept()) {
            connection.getOutputStream().write(payload);
            // Like a database, the source keeps the connection open until the client closes it.
            connection.getInputStream().readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
