package io.sentinelsync.gateway.auth;

import io.sentinelsync.core.ObservedRequest;
import io.sentinelsync.gateway.GatewayError;
import java.util.List;

/** The content of a token whose signature and validity period are verified. */
public record AuthenticatedUser(String userId, List<String> audiences, long expiresAtMillis, String claimsJson) {
    public long computeUserKey() {
        return ObservedRequest.computeUserKey(userId);
    }

    public void checkAudience(String ruleSet, String expectedAudience) {
        if (!audiences.contains(expectedAudience)) {
            throw GatewayError.TOKEN_AUDIENCE_MISMATCH.createException(
                    "The token's aud=%s does not include the audience of ruleSet=%s.".formatted(audiences, ruleSet));
        }
    }
}
