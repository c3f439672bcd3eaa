package io.sentinelsync.localcluster;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import io.sentinelsync.core.CoreError;
import io.sentinelsync.core.ServiceException;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Map;

/** Signs clients' tokens with a local cluster's key. Thread-safe. */
public final class TokenIssuer {
    public static final Duration DEFAULT_LIFETIME = Duration.ofHours(12);

    private final byte[] secret;

    public TokenIssuer(String signingKey) {
        secret = Base64.getUrlDecoder().decode(signingKey);
    }

    /** Returns the JWK that verifies the tokens of {@code signingKey}. */
    public static Map<String, String> createJwk(String signingKey) {
        return Map.of("kty", "oct", "alg", "HS256", "k", signingKey);
    }

    /** Returns a token for the rule set {@code default}. */
    public String issueToken(String userId) {
        return issueToken(userId, "default", Map.of(), DEFAULT_LIFETIME);
    }

    /** A rule set's {@code audience} is its name, unless its deployment gave another. */
    public String issueToken(String userId, String audience, Map<String, ?> extraClaims, Duration lifetime) {
        long nowSeconds = Instant.now().getEpochSecond();
        var claims = new JWTClaimsSet.Builder()
                .subject(userId)
                .audience(audience)
                .claim("iat", nowSeconds)
                .claim("exp", nowSeconds + lifetime.toSeconds());
        extraClaims.forEach(claims::claim);
        var token = new SignedJWT(new JWSHeader(JWSAlgorithm.HS256), claims.build());
        try {
            token.sign(new MACSigner(secret));
        } catch (JOSEException e) {
            throw new ServiceException(CoreError.INVALID_ARGUMENT, "signingKey is unusable: " + e.getMessage(), e);
        }
        return token.serialize();
    }
}
