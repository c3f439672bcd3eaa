package io.sentinelsync.gateway.auth;

import com.fasterxml.jackson.databind.JsonNode;
import io.sentinelsync.cluster.metadata.TokenPolicy;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Json;
import io.sentinelsync.gateway.GatewayError;
import io.sentinelsync.stream.ObservedRequest;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** The content of a token whose signature and validity period are verified. */
public record AuthenticatedUser(String userId, List<String> audiences, long expiresAtMillis, String claimsJson) {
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
