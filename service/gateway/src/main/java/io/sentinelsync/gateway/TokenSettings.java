package io.sentinelsync.gateway;

import io.sentinelsync.core.CoreError;
import io.sentinelsync.core.ServiceException;
import java.net.URI;
import java.util.List;

/**
 * The keys and issuers of the tokens that a gateway accepts.
 *
 * @param inlineKeys JSON texts, each one JWK or a JWK set
 * @param jwksUrls locations of public JWK sets, which are fetched periodically
 * @param issuers the accepted values of {@code iss}; if empty, only a key's own issuer restricts that claim
 * @param allowsPlainTextJwks whether an http URL may redirect, which can take a fetch beyond loopback
 */
public record TokenSettings(
        List<String> inlineKeys, List<URI> jwksUrls, List<String> issuers, boolean allowsPlainTextJwks) {
    public TokenSettings {
        inlineKeys = List.copyOf(inlineKeys);
        jwksUrls = List.copyOf(jwksUrls);
        issuers = List.copyOf(issuers);
        if (inlineKeys.isEmpty() && jwksUrls.isEmpty()) {
            throw new ServiceException(
                    CoreError.INVALID_ARGUMENT,
                    "The gateway has no key to verify clients' tokens. Remedy: configure an inline JWK or a JWKS URL.");
        }
    }

    /** Omits keys and URLs, which can hold secrets. */
    @Override
    public String toString() {
        return "TokenSettings[issuers=%s]".formatted(issuers);
    }
}
