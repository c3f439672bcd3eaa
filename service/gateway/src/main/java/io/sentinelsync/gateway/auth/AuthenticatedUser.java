package io.sentinelsync.gateway.auth;

import com.fasterxml.jackson.databind.JsonNode;
import com.nimbusds.jose.JWSAlgorithm;
import io.sentinelsync.cluster.metadata.TokenPolicy;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Json;
import io.sentinelsync.gateway.GatewayError;
import io.sentinelsync.stream.ObservedRequest;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The content of a token whose signature and validity period are verified.
 *
 * @param signer null if the key cannot be removed while the node runs
 */
public record AuthenticatedUser(
        String userId,
        List<String> audiences,
        long expiresAtMillis,
        String claimsJson,
        @Nullable Signer signer) {
    /**
     * What {@link TokenVerifier#findRevocation} needs of a token's header and key.
     *
     * @param keySetVersion the result of {@link TokenVerifier#getKeySetVersion} before the verification
     */
    public record Signer(@Nullable String keyId, JWSAlgorithm algorithm, String thumbprint, long keySetVersion) {}

    public AuthenticatedUser(String userId, List<String> audiences, long expiresAtMillis, String claimsJson) {
        this(userId, audiences, expiresAtMillis, claimsJson, null);
    }

    public long computeUserKey() {
        return ObservedRequest.computeUserKey(userId);
    }

    public boolean satisfiesPolicy(TokenPolicy policy) {
        return policy.acceptsAudience(audiences) && hasRequiredClaim(policy);
    }

    public void checkPolicy(String ruleSet, TokenPolicy policy) {
        if (!policy.acceptsAudience(audiences)) {
            throw GatewayError.TOKEN_AUDIENCE_MISMATCH.createException(
                    "The token's aud=%s does not include the audience of ruleSet=%s.".formatted(audiences, ruleSet));
        }
        if (!hasRequiredClaim(policy)) {
            throw GatewayError.TOKEN_AUDIENCE_MISMATCH.createException(
                    "The token lacks the claim %s, which ruleSet=%s requires."
                            .formatted(policy.requiredClaim(), ruleSet));
        }
    }

    /** Parses the claims only for a policy that reads them. */
    private boolean hasRequiredClaim(TokenPolicy policy) {
        return policy.requiredClaim() == null
                || policy.acceptsClaims(
                        Json.decode(Bytes.wrap(claimsJson.getBytes(StandardCharsets.UTF_8)), JsonNode.class));
    }
}
