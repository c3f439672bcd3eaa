package io.sentinelsync.cluster.metadata;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.databind.JsonNode;
import io.sentinelsync.core.Json;
import io.sentinelsync.rules.StatedTokenPolicy;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Selects the tokens that open a rule set.
 *
 * @param audiences a token's {@code aud} must include one of these
 * @param requiredClaim {@code NAME=VALUE}, which a token must have too
 */
public record TokenPolicy(List<String> audiences, @Nullable String requiredClaim) {
    /** The stored form of a policy with several audiences or a required claim. Any other is stored as its audience. */
    private record StoredPolicy(
            List<String> audiences, @Nullable String requiredClaim) {}

    public TokenPolicy {
        checkArgument(
                !audiences.isEmpty()
                        && audiences.stream().allMatch(audience -> audience != null && !audience.isBlank()),
                "audience is blank.");
        checkArgument(
                requiredClaim == null
                        || StatedTokenPolicy.CLAIM_FORMAT.matcher(requiredClaim).matches(),
                "requiredClaim=\"%s\" must have the form NAME=VALUE.",
                requiredClaim);
        audiences = audiences.stream().distinct().toList();
    }

    public static TokenPolicy ofAudience(String audience) {
        return new TokenPolicy(List.of(audience), null);
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static TokenPolicy fromJson(JsonNode json) {
        if (json.isTextual()) {
            return ofAudience(json.asText());
        }
        StoredPolicy stored = Json.MAPPER.convertValue(json, StoredPolicy.class);
        return new TokenPolicy(stored.audiences(), stored.requiredClaim());
    }

    @JsonValue
    Object toJson() {
        return audiences.size() > 1 || requiredClaim != null
                ? new StoredPolicy(audiences, requiredClaim)
                : audiences.get(0);
    }

    public String formatSettings() {
        return "audiences=" + audiences + (requiredClaim == null ? "" : " and requiredClaim=\"" + requiredClaim + "\"");
    }

    /** Returns the policy of the tokens that satisfy both, or empty if they share no audience or require different claims. */
    public Optional<TokenPolicy> intersectWith(TokenPolicy other) {
        List<String> common =
                audiences.stream().filter(other.audiences::contains).toList();
        String claim = requiredClaim == null ? other.requiredClaim : requiredClaim;
        return common.isEmpty() || (other.requiredClaim != null && !other.requiredClaim.equals(claim))
                ? Optional.empty()
                : Optional.of(new TokenPolicy(common, claim));
    }

    /** Returns whether every token that satisfies {@code other} satisfies this policy. */
    public boolean includesPolicy(TokenPolicy other) {
        return audiences.containsAll(other.audiences)
                && (requiredClaim == null || requiredClaim.equals(other.requiredClaim));
    }

    public boolean acceptsAudience(List<String> tokenAudiences) {
        return !Collections.disjoint(audiences, tokenAudiences);
    }

    /**
     * Returns whether the required claim equals its value or is an array that contains it. Dots in the name select
     * nested members, unless the name is a URI, as in Auth0's namespaced claims.
     */
    public boolean acceptsClaims(JsonNode claims) {
        if (requiredClaim == null) {
            return true;
        }
        String[] nameAndValue = requiredClaim.split("=", 2);
        JsonNode claim = claims;
        for (String member :
                nameAndValue[0].contains(":") ? new String[] {nameAndValue[0]} : nameAndValue[0].split("\\.", -1)) {
            claim = claim.path(member);
        }
        return (claim.isArray() ? claim.valueStream() : Stream.of(claim))
                .anyMatch(value ->
                        value.isValueNode() && !value.isNull() && value.asText().equals(nameAndValue[1]));
    }

    /** Throws if a token for another rule set could satisfy this policy too. */
    public void checkAssignable(MetadataView metadata, String ruleSet) {

        for (RuleSetRecord other : metadata.list(RuleSetRecord.TABLE)) {
            TokenPolicy otherPolicy = other.tokenPolicy();
            boolean hasOwnClaim = requiredClaim != null
                    && otherPolicy.requiredClaim != null
                    && !requiredClaim.equals(otherPolicy.requiredClaim);
            for (String audience : audiences) {
                checkArgument(
                        other.name().equals(ruleSet) || hasOwnClaim || !otherPolicy.audiences.contains(audience),
                        "audience=%s belongs to ruleSet=%s; one token must not open two rule sets. Remedy: use another audience, or give each rule set its own required claim.",
                        audience,
                        other.name());
            }
        }
    }
}
