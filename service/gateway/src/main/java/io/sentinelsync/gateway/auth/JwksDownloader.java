package io.sentinelsync.gateway.auth;

import io.sentinelsync.core.HttpCaller;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;

/** Downloads one JWKS URL. {@code timeout} covers the whole response, so it also ends one that keeps sending single bytes. */
record JwksDownloader(URI url, boolean allowsPlainText, Duration timeout) {
    private static final int MAX_RESPONSE_BYTES = 1 << 20;

    /** Returns the body of a successful response. Blocks. */
    String downloadBody() throws IOException {
        HttpCaller.Response response = HttpCaller.DEFAULT
                .withAcceptedTypes("application/json, application/jwk-set+json")
                .withMaxResponseBytes(MAX_RESPONSE_BYTES)
                // A redirect from a plain-text URL on loopback can name any host.
                .withRedirects(allowsPlainText || url.getScheme().equalsIgnoreCase("https"))
                .fetchUrl(url, timeout);
        if (response.status() / 100 != 2) {
            throw new IOException("The server returned HTTP status=%d.".formatted(response.status()));
        }
        return response.body().toUtf8();
    }
}
