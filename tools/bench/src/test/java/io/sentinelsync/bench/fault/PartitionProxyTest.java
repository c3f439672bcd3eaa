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
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PartitionProxyTest {
    @ParameterizedTest
    @CsvSource({"1, 2, 0", "2, 0, 2"})
    void deliversSourceBytesIntactAndNoFasterThanLimit(
            int connectionCount, double connectionMbPerSecond, double nodeMbPerSecond) throws IOException {
        // The last buffer of each connection, of up to 64 KiB, is delivered before its time is charged.
        var payload = new byte[935_000 / connectionCount + 65_000];
        new Random(1).nextBytes(payload);
        try (var source = new ServerSocket(0, connectionCount, InetAddress.getLoopbackAddress());
                var proxy = new PartitionProxy()) {
            ObjectNode config = Json.MAPPER.createObjectNode();
            config.withObjectProperty("node").put("id", "node-1");
            config.withObjectProperty("source").put("uri", "mongodb://127.0.0.1:" + source.getLocalPort() + "/");
            proxy.interposeSource(config, connectionMbPerSecond, nodeMbPerSecond);
            Address relay =
                    Address.parse(new ConnectionString(config.at("/source/uri").asText())
                            .getHosts()
                            .get(0));
            Executor threads = task -> new Thread(task).start();
            List<CompletableFuture<?>> transfers = new ArrayList<>();

            long startNanos = System.nanoTime();
            for (int index = 0; index < connectionCount; index++) {
                transfers.add(CompletableFuture.runAsync(() -> sendPayload(source, payload), threads));
                transfers.add(CompletableFuture.runAsync(() -> receivePayload(relay, payload), threads));
            }
            transfers.forEach(CompletableFuture::join);

            assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofMillis(440));
        }
    }

    private static void receivePayload(Address relay, byte[] expected) {
        try (var client = new Socket(relay.host(), relay.port())) {
            client.setSoTimeout(60_000);
            assertThat(client.getInputStream().readNBytes(expected.length)).isEqualTo(expected);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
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
