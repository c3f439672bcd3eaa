package io.sentinelsync.core;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import javax.net.ssl.SSLContext;
import okhttp3.Call;
import okhttp3.ConnectionPool;
import okhttp3.MediaType;
import okhttp3.OkHttpClient;
import okhttp3.Protocol;
import okhttp3.Request;
import okhttp3.RequestBody;
import okio.BufferedSink;
import org.jspecify.annotations.Nullable;

/**
 * Sends HTTP requests that state the media types which they send and accept. It uses OkHttp, because the JDK's clients
 * refuse a host name with an underscore: one in every URL, and the other in https URLs. Immutable and thread-safe.
 */
public final class HttpCaller {
    private static final String JSON = "application/json";
    private static final Executor CALL_THREADS = Executors.newCachedThreadPool(new ThreadFactoryBuilder()
            .setNameFormat("http-call-%d")
            .setDaemon(true)
            .build());

    /** The timeout of each call covers all of its phases, so the phases have none of their own. */
    private static final OkHttpClient BASE_CLIENT = new OkHttpClient.Builder()
            .protocols(List.of(Protocol.HTTP_1_1))
            .followRedirects(false)
            .followSslRedirects(false)
            .connectTimeout(Duration.ZERO)
            .readTimeout(Duration.ZERO)
            .writeTimeout(Duration.ZERO)
            .build();

    /** Accepts JSON of any size, trusts the JVM's certificate authorities, and follows no redirect. */
    public static final HttpCaller DEFAULT = new HttpCaller(BASE_CLIENT, JSON, null, Integer.MAX_VALUE);

    public record Response(int status, Bytes body) {}

    private final OkHttpClient client;
    private final String acceptedTypes;
    private final @Nullable String bearerToken;
    private final int maxResponseBytes;

    private HttpCaller(OkHttpClient client, String acceptedTypes, @Nullable String bearerToken, int maxResponseBytes) {
        this.client = client;
        this.acceptedTypes = acceptedTypes;
        this.bearerToken = bearerToken;
        this.maxResponseBytes = maxResponseBytes;
    }

    /** Verifies servers' certificates with {@code tls}, unless it is null. */
    public HttpCaller withTls(@Nullable SSLContext tls) {
        if (tls == null) {
            return this;
        }
        // The socket factory decides which certificates are trusted. OkHttp uses the trust manager only for pinning.
        return withClient(client.newBuilder()
                .sslSocketFactory(tls.getSocketFactory(), Objects.requireNonNull(client.x509TrustManager())));
    }

    /** Follows the redirects that keep the scheme. */
    public HttpCaller withRedirects(boolean followsRedirects) {
        return withClient(client.newBuilder().followRedirects(followsRedirects));
    }

    /** {@code mediaTypes} is the value of the header Accept. */
    public HttpCaller withAcceptedTypes(String mediaTypes) {
        return new HttpCaller(client, mediaTypes, bearerToken, maxResponseBytes);
    }

    public HttpCaller withBearerToken(String token) {
        return new HttpCaller(client, acceptedTypes, token, maxResponseBytes);
    }

    /** Fails a call whose body exceeds {@code byteCount} after decompression. */
    public HttpCaller withMaxResponseBytes(int byteCount) {
        return new HttpCaller(client, acceptedTypes, bearerToken, byteCount);
    }

    /** Sends a GET request, and blocks for at most {@code timeout} until its whole response has arrived. */
    public Response fetchUrl(URI url, Duration timeout) throws IOException {
        return executeCall(createCall("GET", url, Bytes.EMPTY, timeout));
    }

    /**
     * Sends a request on a thread of its own, with {@code json} as its body unless the method is GET. Only a GET request
     * can be sent more than once. The result fails with an {@link IOException} if no whole response arrives in time.
     */
    public CompletableFuture<Response> sendRequest(String method, URI url, Bytes json, Duration timeout) {
        Call call = createCall(method, url, json, timeout);
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return executeCall(call);
                    } catch (IOException e) {
                        throw new CompletionException(e);
                    }
                },
                CALL_THREADS);
    }

    private HttpCaller withClient(OkHttpClient.Builder builder) {
        return new HttpCaller(builder.build(), acceptedTypes, bearerToken, maxResponseBytes);
    }

    private Call createCall(String method, URI url, Bytes json, Duration timeout) {
        Request.Builder request = new Request.Builder()
                .url(Urls.parseUrl(url))
                .header("Accept", acceptedTypes)
                .header("User-Agent", "sentinel-sync");
        if (bearerToken != null) {
            request.header("Authorization", "Bearer " + bearerToken);
        }
        OkHttpClient.Builder callClient = client.newBuilder().callTimeout(timeout);
        if (!method.equals("GET")) {
            // The server may have closed a pooled connection, and this request cannot be repeated on another one.
            callClient.connectionPool(new ConnectionPool());
            request.header("Connection", "close").method(method, new OneShotBody(json));
        }
        return callClient.build().newCall(request.build());
    }

    private Response executeCall(Call call) throws IOException {
        try (okhttp3.Response response = call.execute()) {
            if (response.body().source().request(maxResponseBytes + 1L)) {
                throw new IOException("The response exceeds %d bytes.".formatted(maxResponseBytes));
            }
            return new Response(
                    response.code(), Bytes.wrap(response.body().source().readByteArray()));
        }
    }

    /** OkHttp never repeats a request with such a body once it has started to send it. */
    private static final class OneShotBody extends RequestBody {
        private final Bytes json;

        OneShotBody(Bytes json) {
            this.json = json;
        }

        @Override
        public MediaType contentType() {
            return MediaType.get(JSON);
        }

        @Override
        public long contentLength() {
            return json.length();
        }

        @Override
        public void writeTo(BufferedSink sink) throws IOException {
            sink.write(json.array(), json.offset(), json.length());
        }

        @Override
        public boolean isOneShot() {
            return true;
        }
    }
}
