package io.sentinelsync.control.migration;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import io.sentinelsync.cluster.metadata.MetadataTable;
import io.sentinelsync.cluster.metadata.TokenPolicy;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.rules.RequestContext;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The last change of a rule set's audiences or required claim, kept so that the operator can confirm or undo it.
 *
 * @param streamId the stream that was deployed with the change; it receives no users while the change is held
 * @param holdReason why {@code previous} is still in effect; null once {@code requested} is
 * @param previousStreamId while the change is held, the stream that was deployed with {@code previous}, if
 *     {@code abort} can still undo that policy
 */
public record TokenPolicyChange(
        TokenPolicy previous,
        TokenPolicy requested,
        @Nullable StreamId streamId,
        @Nullable String holdReason,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable StreamId previousStreamId) {
    public static final MetadataTable<TokenPolicyChange> TABLE =
            new MetadataTable<>("token-policy-changes", TokenPolicyChange.class);

    public TokenPolicyChange(
            TokenPolicy previous, TokenPolicy requested, @Nullable StreamId streamId, @Nullable String holdReason) {
        this(previous, requested, streamId, holdReason, null);
    }

    /** Returns the change from {@code previous} to {@code requested}, which is held if it locks out any of {@code users}. */
    static TokenPolicyChange checkChange(
            String ruleSet,
            TokenPolicy previous,
            TokenPolicy requested,
            @Nullable StreamId streamId,
            List<RequestContext> users) {
        // A sync stream outlives a change of policy, so a connected user's token can already be refused.
        List<JsonNode> accepted = users.stream()
                .map(user -> Json.decode(Bytes.fromUtf8(user.claimsJson()), JsonNode.class))
                .filter(claims -> acceptsToken(previous, claims))
                .toList();
        List<JsonNode> refused = accepted.stream()
                .filter(claims -> !acceptsToken(requested, claims))
                .toList();
        if (refused.isEmpty()) {
            return new TokenPolicyChange(previous, requested, streamId, null);
        }
        List<String> audiences = readAudiences(refused.get(0));
        String reason = "The change to %s would refuse %d of %d sampled users, such as one whose token %s."
                .formatted(
                        requested.formatSettings(),
                        refused.size(),
                        accepted.size(),
                        requested.acceptsAudience(audiences) ? "lacks that claim" : "has aud=" + audiences);
        return new TokenPolicyChange(
                previous, requested, streamId, RuleSetMessages.formatHold(ruleSet, List.of(reason)));
    }

    TokenPolicy getEffectivePolicy() {
        return holdReason == null ? requested : previous;
    }

    TokenPolicyChange withConfirmation() {
        return new TokenPolicyChange(previous, requested, streamId, null);
    }

    TokenPolicyChange withPreviousStream(@Nullable StreamId newStreamId) {
        return new TokenPolicyChange(previous, requested, streamId, holdReason, newStreamId);
    }

    private static boolean acceptsToken(TokenPolicy policy, JsonNode claims) {
        return policy.acceptsAudience(readAudiences(claims)) && policy.acceptsClaims(claims);
    }

    private static List<String> readAudiences(JsonNode claims) {
        JsonNode audience = claims.path("aud");
        return (audience.isArray() ? audience.valueStream() : Stream.of(audience))
                .map(JsonNode::asText)
                .toList();
    }
}
