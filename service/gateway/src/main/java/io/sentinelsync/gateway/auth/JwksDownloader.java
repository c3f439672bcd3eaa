package io.sentinelsync.gateway.auth;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sentinelsync.core.Futures;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.time.InstantSource;
import java.util.concurrent.CompletableFuture;

/** Downloads one JWKS URL. A read timeout alone would never end a response that keeps sending single bytes. */
record JwksDownloader(URI url, boolean allowsPlainText, InstantSource clock) {
    private static final int TIMEOUT_MILLIS = 30_000;
    private static final int MAX_RESPONSE_BYTES = 1 << 20;

    /** Returns the body of a successful response. Blocks. */
    String downloadBody() throws IOException {
        var connection = (HttpURLConnection) url.toURL().openConnection();
        connection.setConnectTimeout(TIMEOUT_MILLIS);
        connection.setReadTimeout(TIMEOUT_MILLIS);
        // The JDK follows only redirects that keep the scheme, but one from loopback can name any host.
        connection.setInstanceFollowRedirects(allowsPlainText || url.getScheme().equals("https"));
        try {
            int status = readStatus(connection);
            if (status / 100 != 2) {
                throw new IOException("The server returned HTTP status=%d.".formatted(status));
            }
            return readBody(connection.getInputStream());
        } finally {
            connection.disconnect();
        }
    }

    private static int readStatus(HttpURLConnection connection) throws IOException {
        CompletableFuture<Boolean> timeout =
                new CompletableFuture<Boolean>().completeOnTimeout(true, TIMEOUT_MILLIS, MILLISECONDS);
        Futures.ignoreResult(timeout.thenRunAsync(connection::disconnect));
        try {
            return connection.getResponseCode();
        } finally {
            timeout.cancel(false);
        }
    }

    private String readBody(InputStream input) throws IOException {
        long startMillis = clock.millis();
        var body = new ByteArrayOutputStream();
        var buffer = new byte[8192];
        for (int count = input.read(buffer); count >= 0; count = input.read(buffer)) {
            body.write(buffer, 0, count);
            if (body.size() > MAX_RESPONSE_BYTES) {
                throw new IOException("The response exceeds %d bytes.".formatted(MAX_RESPONSE_BYTES));
            }
            if (Math.abs(clock.millis() - startMillis) > TIMEOUT_MILLIS) {
                throw new SocketTimeoutException("The response did not end within %d ms.".formatted(TIMEOUT_MILLIS));
            }
        }
        return body.toString(UTF_8);
    }
}
