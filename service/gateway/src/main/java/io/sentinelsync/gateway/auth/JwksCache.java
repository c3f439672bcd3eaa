package io.sentinelsync.gateway.auth;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.KeyOperation;
import com.nimbusds.jose.jwk.KeyUse;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.jose.util.JSONObjectUtils;
import com.nimbusds.jose.util.ResourceRetriever;
import io.sentinelsync.core.CoreError;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.gateway.GatewayError;
import io.sentinelsync.gateway.GatewayStatistics.JwksFailure;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URL;
import java.text.ParseException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The public keys of one JWKS URL. Requests read the cached keys; fetches run in the background. Thread-safe. */
final class JwksCache {
    private static final Logger LOG = LoggerFactory.getLogger(JwksCache.class);
    private static final long REFRESH_AFTER_MILLIS = Duration.ofMinutes(5).toMillis();
    private static final long EXPIRE_AFTER_MILLIS = Duration.ofHours(1).toMillis();
    private static final long MIN_FETCH_INTERVAL_MILLIS = 2_000;
    private static final int FETCH_TIMEOUT_MILLIS = 30_000;
    private static final int MAX_RESPONSE_BYTES = 1 << 20;

    private final URI url;
    private final ResourceRetriever retriever;
    private final InstantSource clock;
    private final Executor fetchExecutor;
    private final long createdAtMillis;

    @GuardedBy("this")
    private List<VerificationKey> keys = List.of();

    @GuardedBy("this")
    private long fetchedAtMillis;

    @GuardedBy("this")
    private long attemptedAtMillis;

    private volatile @Nullable String failureCause;

    @GuardedBy("this")
    private CompletableFuture<Void> fetch = CompletableFuture.completedFuture(null);

    JwksCache(URI url, boolean allowsPlainText, InstantSource clock, Executor fetchExecutor) {
        checkUrl(url);
        this.url = url;
        this.retriever = new DefaultResourceRetriever(FETCH_TIMEOUT_MILLIS, FETCH_TIMEOUT_MILLIS, MAX_RESPONSE_BYTES) {
            @Override
            protected HttpURLConnection openHTTPConnection(URL location) throws IOException {
                HttpURLConnection connection = super.openHTTPConnection(location);
                // The JDK follows only redirects that keep the scheme, but one from loopback can name any host.
                connection.setInstanceFollowRedirects(
                        allowsPlainText || url.getScheme().equals("https"));
                return connection;
            }
        };
        this.clock = clock;
        this.createdAtMillis = clock.millis();
        this.fetchExecutor = fetchExecutor;
    }

    static void checkUrl(URI url) {
        if (!"https".equals(url.getScheme()) && !"http".equals(url.getScheme())) {
            throw new ServiceException(
                    CoreError.INVALID_ARGUMENT,
                    "A JWKS URL has scheme=%s; expected https or http.".formatted(url.getScheme()));
        }
    }

    synchronized List<VerificationKey> getKeys() {
        return isExpired() ? List.of() : keys;
    }

    /** Returns true before the first successful fetch too. */
    synchronized boolean isExpired() {
        return clock.millis() - fetchedAtMillis > EXPIRE_AFTER_MILLIS;
    }

    /** Returns true before the first successful fetch, for as long as keys that other nodes fetched earlier can be valid. */
    synchronized boolean awaitsFirstFetch() {
        return fetchedAtMillis == 0 && clock.millis() - createdAtMillis <= EXPIRE_AFTER_MILLIS;
    }

    Optional<JwksFailure> findFailure() {
        return Optional.ofNullable(failureCause).map(cause -> new JwksFailure(url.getHost(), cause, !isExpired()));
    }

    synchronized void refreshIfDue() {
        if (failureCause != null || Math.abs(clock.millis() - fetchedAtMillis) > REFRESH_AFTER_MILLIS) {
            Futures.logFailure(refreshKeys());
        }
    }

    /** Starts a fetch unless one is running or ran recently. The result completes normally when that fetch ends. */
    synchronized CompletableFuture<Void> refreshKeys() {
        if (fetch.isDone() && Math.abs(clock.millis() - attemptedAtMillis) >= MIN_FETCH_INTERVAL_MILLIS) {
            attemptedAtMillis = clock.millis();
            fetch = CompletableFuture.runAsync(this::fetchKeys, fetchExecutor);
        }
        return fetch;
    }

    private void fetchKeys() {
        try {
            List<VerificationKey> fetchedKeys = VerificationKey.parseKeySet(
                    JSONObjectUtils.parse(
                            retriever.retrieveResource(url.toURL()).getContent()),
                    JwksCache::isPublicSignatureKey,
                    "the JWKS of host=" + url.getHost());
            synchronized (this) {
                keys = fetchedKeys;
                fetchedAtMillis = clock.millis();
            }
            failureCause = null;
        } catch (IOException | ParseException | RuntimeException e) {
            // The URL's path and query can hold a secret, and some exceptions repeat the URL.
            String cause = e.toString().replace(url.toString(), "(URL)");
            failureCause = cause;
            LOG.warn(
                    "{}: Cannot fetch the JWKS of host={}: {}. Its previous keys stay valid for an hour after their fetch.",
                    GatewayError.JWKS_UNAVAILABLE,
                    url.getHost(),
                    cause);
        }
    }

    /** Excludes symmetric keys, with which any reader of the URL could sign. */
    private static boolean isPublicSignatureKey(JWK key) {
        return key.toPublicJWK() != null
                && (key.getKeyUse() == null || key.getKeyUse().equals(KeyUse.SIGNATURE))
                && (key.getKeyOperations() == null || key.getKeyOperations().contains(KeyOperation.VERIFY));
    }
}
