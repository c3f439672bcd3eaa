package io.sentinelsync.integration.sdk;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** An HTTP proxy that replaces the negotiation headers, which SDKs do not let an application set. Bodies pass unchanged. */
final class NegotiationProxy implements AutoCloseable {
    private final HttpClient client =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final ExecutorService executor = Executors.newCachedThreadPool();
    private final List<String> streamFormats = new CopyOnWriteArrayList<>();
    private final HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);

    NegotiationProxy(String syncUrl, String mediaType, String compression) throws IOException {
        server.setExecutor(executor);
        server.createContext(
                "/",
                exchange -> forwardRequest(
                        exchange,
                        HttpRequest.newBuilder(URI.create(syncUrl + exchange.getRequestURI()))
                                .header("Accept", mediaType)
                                .header("Accept-Encoding", compression)));
        server.start();
    }

    String getUrl() {
        return "http://127.0.0.1:" + server.getAddress().getPort();
    }

    /** Returns the media type and content coding of each sync stream so far, separated by a space. */
    List<String> getStreamFormats() {
        return streamFormats;
    }

    @Override
    public void close() {
        server.stop(0);
        executor.shutdownNow();
    }

    private void forwardRequest(HttpExchange exchange, HttpRequest.Builder request) throws IOException {
        request.header("Authorization", exchange.getRequestHeaders().getFirst("Authorization"))
                .method(
                        exchange.getRequestMethod(),
                        HttpRequest.BodyPublishers.ofByteArray(
                                exchange.getRequestBody().readAllBytes()));
        HttpResponse<InputStream> response = client.sendAsync(
                        request.build(), HttpResponse.BodyHandlers.ofInputStream())
                .join();
        List<String> format = new ArrayList<>();
        for (String name : List.of("Content-Type", "Content-Encoding")) {
            response.headers()
                    .firstValue(name)
                    .ifPresent(value -> exchange.getResponseHeaders().set(name, value));
            format.add(response.headers().firstValue(name).orElse("identity"));
        }
        if (exchange.getRequestURI().getPath().equals("/sync/stream")) {
            streamFormats.add(String.join(" ", format));
        }
        exchange.sendResponseHeaders(response.statusCode(), 0);
        try (exchange;
                InputStream body = response.body()) {
            byte[] buffer = new byte[65_536];
            for (int count = body.read(buffer); count >= 0; count = body.read(buffer)) {
                exchange.getResponseBody().write(buffer, 0, count);
                exchange.getResponseBody().flush();
            }
        }
    }
}
