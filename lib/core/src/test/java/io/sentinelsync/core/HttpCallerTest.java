package io.sentinelsync.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HttpCallerTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private final List<Headers> requests = new CopyOnWriteArrayList<>();
    private HttpServer server;
    private URI url;

    @BeforeEach
    void startServer() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            requests.add(exchange.getRequestHeaders());
            if (!exchange.getRequestURI().getPath().equals("/unanswered")) {
                exchange.sendResponseHeaders(200, 10);
                exchange.getResponseBody().write(new byte[10]);
            }
            exchange.close();
        });
        server.start();
        url = URI.create("http://127.0.0.1:" + server.getAddress().getPort() + "/");
    }

    @AfterEach
    void stopServer() {
        server.stop(0);
    }

    @Test
    void statesMediaTypesAndProduct() {
        HttpCaller.DEFAULT
                .withBearerToken("token")
                .sendRequest("PUT", url, Bytes.fromUtf8("{}"), TIMEOUT)
                .join();

        assertThat(List.of("Accept", "Content-Type", "User-Agent", "Authorization"))
                .map(requests.get(0)::getFirst)
                .containsExactly("application/json", "application/json", "sentinel-sync", "Bearer token");
    }

    @Test
    void sendsUnansweredCommandOnce() throws IOException {
        HttpCaller.DEFAULT.fetchUrl(url, TIMEOUT);

        assertThatThrownBy(
                        HttpCaller.DEFAULT.sendRequest("POST", url.resolve("/unanswered"), Bytes.EMPTY, TIMEOUT)::join)
                .hasCauseInstanceOf(IOException.class);
        assertThat(requests).hasSize(2);
    }

    @Test
    void refusesResponseBeyondLimit() throws IOException {
        assertThat(HttpCaller.DEFAULT
                        .withMaxResponseBytes(10)
                        .fetchUrl(url, TIMEOUT)
                        .body()
                        .length())
                .isEqualTo(10);
        assertThatThrownBy(() -> HttpCaller.DEFAULT.withMaxResponseBytes(9).fetchUrl(url, TIMEOUT))
                .hasMessageContaining("exceeds 9 bytes");
    }
}
