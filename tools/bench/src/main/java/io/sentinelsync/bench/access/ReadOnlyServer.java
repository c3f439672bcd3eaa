package io.sentinelsync.bench.access;

import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.DaemonThreads;
import io.sentinelsync.core.HttpCaller;
import io.sentinelsync.rpc.HttpEndpoint;
import io.sentinelsync.rpc.Transports;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** Answers every HTTP request with the bytes of one function of its query string. It has no authentication. */
public final class ReadOnlyServer implements AutoCloseable {
    private static final int THREAD_COUNT = 64;
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);
    private static final HttpCaller CALLER = HttpCaller.DEFAULT.withAcceptedTypes("application/octet-stream");

    /** Computes a response. An exception becomes status 503 with its message. */
    public interface Handler {
        byte[] createResponse(String query) throws Exception;
    }

    private final EventLoopGroup eventLoops = Transports.createEventLoops("bench-http-io", 1);

    /** The queue holds one request per connection at most. */
    private final ExecutorService threads =
            Executors.newFixedThreadPool(THREAD_COUNT, DaemonThreads.createFactory("bench-http-%d"));

    public ReadOnlyServer(Address address, Handler handler) {
        Transports.bindServer(
                eventLoops,
                address,
                channel -> HttpEndpoint.attachTo(channel, 0, request -> {
                    String query = new QueryStringDecoder(request.uri()).rawQuery();
                    return CompletableFuture.supplyAsync(() -> createResponse(handler, query), threads);
                }));
    }

    private static FullHttpResponse createResponse(Handler handler, String query) {
        try {
            return HttpEndpoint.createResponse(HttpResponseStatus.OK, Bytes.wrap(handler.createResponse(query)));
        } catch (Exception e) {
            throw new CompletionException(e);
        }
    }

    /** Returns the response of the server at {@code address}, or throws with the message of its failure. */
    public static byte[] fetchResponse(Address address, String query) throws IOException {
        URI url = URI.create("http://%s/?%s".formatted(address, query));
        try {
            HttpCaller.Response response =
                    CALLER.sendRequest("GET", url, Bytes.EMPTY, REQUEST_TIMEOUT).get();
            if (response.status() != HttpURLConnection.HTTP_OK) {
                throw new IOException(response.body().toUtf8());
            }
            return response.body().toArray();
        } catch (ExecutionException e) {
            throw new IOException(e.toString(), e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("Interrupted while reading " + url);
        }
    }

    @Override
    public void close() {
        eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
        threads.shutdownNow();
    }
}
