package io.sentinelsync.gateway.auth;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.nimbusds.jose.jwk.KeyType;
import com.nimbusds.jose.util.JSONObjectUtils;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.Urls;
import io.sentinelsync.gateway.GatewayError;
import io.sentinelsync.gateway.GatewayStatistics.JwksFailure;
import java.io.IOException;
import java.net.URI;
import java.text.ParseException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The public keys of one JWKS URL. Requests read the cached keys; fetches run in the background. Thread-safe. */
final class JwksCache {
    private static final Logger LOG = LoggerFactory.getLogger(JwksCache.class);
    private static final long REFRESH_AFTER_MILLIS = Duration.ofMinutes(5).toMillis();
    private static final long EXPIRE_AFTER_MILLIS = Duration.ofHours(1).toMillis();
    static final long MIN_FETCH_INTERVAL_MILLIS = 2_000;

    private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(30);

    private final URI url;
    private final String host;
    private final JwksDownloader downloader;
    private final InstantSource clock;
    private final Executor fetchExecutor;
    private final long createdAtMillis;

    @GuardedBy("this")
    private List<VerificationKey> keys = List.of();

    /** The last set that had a key. A failed fetch or an empty set is an outage of the provider, and removes no key from it. */
    private volatile List<VerificationKey> lastKnownKeys = List.of();

    /** Incremented after each change of {@link #lastKnownKeys}. */
    private final AtomicLong changeCount = new AtomicLong();

    @GuardedBy("this")
    private long fetchedAtMillis;

    @GuardedBy("this")
    private long attemptedAtMillis;

    private volatile @Nullable String failureCause;

    @GuardedBy("this")
    private CompletableFuture<Void> fetch = CompletableFuture.completedFuture(null);

    /** Completes at the end of the next fetch that starts. Null while nobody waits for one. */
    @GuardedBy("this")
    private @Nullable CompletableFuture<Void> nextFetch;

    JwksCache(URI url, boolean allowsPlainText, InstantSource clock, Executor fetchExecutor) {
        this.host = Urls.getHost(url);
        this.url = url;
        this.downloader = new JwksDownloader(url, allowsPlainText, FETCH_TIMEOUT);
        this.clock = clock;
        this.createdAtMillis = clock.millis();
        this.fetchExecutor = fetchExecutor;
    }

    synchronized List<VerificationKey> getKeys() {
        return isExpired() ? List.of() : keys;
    }

    List<VerificationKey> getLastKnownKeys() {
        return lastKnownKeys;
    }

    long getChangeCount() {
        return changeCount.get();
    }

    /** Returns whether the URL may have keys that this cache lacks, because its last fetch failed or its keys have expired. */
    boolean isUnavailable() {
        return failureCause != null || isExpired();
    }

    /** Returns true before the first successful fetch too. */
    synchronized boolean isExpired() {
        return clock.millis() - fetchedAtMillis > EXPIRE_AFTER_MILLIS;
    }

    /** Returns true before the first successful fetch, for as long as keys that other nodes fetched earlier can be valid. */
    synchronized boolean awaitsFirstFetch() {
        return fetchedAtMillis == 0 && clock.millis() - createdAtMillis <= EXPIRE_AFTER_MILLIS;
    }

    /** With {@code requiresKeys}, a fetched set without a usable key counts as a failure too. */
    Optional<JwksFailure> findFailure(boolean requiresKeys) {
        boolean hasKeys = !getKeys().isEmpty();
        return Optional.ofNullable(failureCause)
                .or(() -> requiresKeys && !hasKeys && !isExpired()
                        ? Optional.of("the set has no supported public signature key")
                        : Optional.empty())
                .map(cause -> new JwksFailure(host, cause, hasKeys));
    }

    synchronized void refreshIfDue(boolean requiresKeys) {
        if (nextFetch != null
                || findFailure(requiresKeys).isPresent()
                || Math.abs(clock.millis() - fetchedAtMillis) > REFRESH_AFTER_MILLIS) {
            Futures.logFailure(refreshKeys());
        }
    }

    /** Starts a fetch unless one is running or ran recently. The result completes normally when that fetch ends. */
    synchronized CompletableFuture<Void> refreshKeys() {
        if (fetch.isDone() && Math.abs(clock.millis() - attemptedAtMillis) >= MIN_FETCH_INTERVAL_MILLIS) {
            attemptedAtMillis = clock.millis();
            CompletableFuture<Void> waiters = Objects.requireNonNullElseGet(nextFetch, CompletableFuture::new);
            nextFetch = null;
            fetch = CompletableFuture.runAsync(
                    () -> {
                        fetchKeys();
                        waiters.complete(null);
                    },
                    fetchExecutor);
        }
        return fetch;
    }

    /** Completes at the end of a fetch that starts after this call, through {@link #refreshKeys} or {@link #refreshIfDue}. */
    synchronized CompletableFuture<Void> requestNextFetch() {
        if (nextFetch == null) {
            nextFetch = new CompletableFuture<>();
        }
        return nextFetch;
    }

    private void fetchKeys() {
        try {
            List<VerificationKey> fetchedKeys = VerificationKey.parseKeySet(
                    JSONObjectUtils.parse(downloader.downloadBody()),
                    JwksCache::isPublicSignatureKey,
                    "the JWKS of host=" + host);
            synchronized (this) {
                keys = fetchedKeys;
                fetchedAtMillis = clock.millis();
                if (!fetchedKeys.isEmpty()
                        && !(includesKeys(fetchedKeys, lastKnownKeys) && includesKeys(lastKnownKeys, fetchedKeys))) {
                    lastKnownKeys = fetchedKeys;
                    changeCount.incrementAndGet();
                }
            }
            failureCause = null;
        } catch (IOException | ParseException | RuntimeException e) {
            // The URL's path and query can hold a secret, and some exceptions repeat the URL.
            String cause = e.toString().replace(url.toString(), "(URL)");
            failureCause = cause;
            LOG.warn(
                    "{}: Cannot fetch the JWKS of host={}: {}. Its previous keys stay valid for an hour after their fetch.",
                    GatewayError.JWKS_UNAVAILABLE,
                    host,
                    cause);
        }
    }

    private static boolean includesKeys(List<VerificationKey> keySet, List<VerificationKey> subset) {
        return subset.stream().allMatch(key -> keySet.stream().anyMatch(key::isEquivalentTo));
    }

    /** Excludes symmetric keys, with which any reader of the URL could sign, and keys for another purpose. */
    private static boolean isPublicSignatureKey(Map<String, Object> members) {
        Object use = members.get("use");
        Object operations = members.get("key_ops");
        return !KeyType.OCT.getValue().equals(members.get("kty"))
                && (use == null || use.equals("") || use.equals("sig"))
                && (operations instanceof List<?> list
                        ? list.contains("verify")
                        : operations == null || operations.equals("verify"));
    }
}
