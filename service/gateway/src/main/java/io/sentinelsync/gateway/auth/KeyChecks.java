package io.sentinelsync.gateway.auth;

import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.Urls;
import io.sentinelsync.gateway.GatewayError;
import java.net.URI;
import java.time.InstantSource;

/** Checks configured keys with the gateway's own code, without starting it. Failures are {@link ServiceException}s. */
public final class KeyChecks {
    private KeyChecks() {}

    public static void checkInlineKey(String json) {
        VerificationKey.parseInlineKeys(json);
    }

    public static void checkJwksUrl(URI url) {
        Urls.getHost(url);
    }

    /** Fetches {@code url} and returns the number of its keys that can verify tokens, which is positive. */
    public static int fetchKeyCount(URI url, boolean allowsPlainText) {
        var cache = new JwksCache(url, allowsPlainText, InstantSource.system(), Runnable::run);
        cache.refreshKeys().join();
        cache.findFailure(true).ifPresent(failure -> {
            throw GatewayError.JWKS_UNAVAILABLE.createException(
                    "Cannot fetch the JWKS of host=%s: %s".formatted(Urls.getHost(url), failure.cause()));
        });
        return cache.getKeys().size();
    }
}
