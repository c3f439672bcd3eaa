package io.sentinelsync.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sentinelsync.core.Json;
import io.sentinelsync.core.StreamId;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TokenPolicyTest {
    private static final TokenPolicy NORTH = new TokenPolicy(List.of("web", "mobile"), "region=north");

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            region=north                      | {"region": "north"}                       | true
            region=north                      | {"region": ["south", "north"]}            | true
            region=north                      | {"region": "northeast"}                   | false
            region=north                      | {"region": {"name": "north"}}             | false
            region=north                      | {}                                        | false
            region=null                       | {"region": null}                          | false
            staff=true                        | {"staff": true}                           | true
            key=a=b                           | {"key": "a=b"}                            | true
            app_metadata.tier=2               | {"app_metadata": {"tier": 2}}             | true
            app_metadata.tier=2               | {"app_metadata.tier": 2}                  | false
            https://app.example/region=north  | {"https://app.example/region": "north"}   | true
            """)
    void matchesRequiredClaim(String requiredClaim, String claims, boolean expected) throws IOException {
        assertThat(new TokenPolicy(List.of("web"), requiredClaim).acceptsClaims(Json.MAPPER.readTree(claims)))
                .isEqualTo(expected);
    }

    @Test
    void storesSingleAudienceAsStringAndOtherPoliciesWhole() {
        assertThat(Json.encode(createRecord(TokenPolicy.ofAudience("web"))).toUtf8())
                .contains("\"audience\":\"web\"")
                .doesNotContain("tokenPolicy");
        for (TokenPolicy policy : List.of(TokenPolicy.ofAudience("web"), NORTH)) {
            assertThat(Json.decode(Json.encode(createRecord(policy)), RuleSetRecord.class))
                    .isEqualTo(createRecord(policy));
        }
    }

    @Test
    void sharesAudienceOnlyIfBothRuleSetsHaveOwnClaim() {
        var south = new TokenPolicy(List.of("mobile"), "region=south");

        south.checkAssignable(createView(NORTH), "south");
        NORTH.checkAssignable(createView(NORTH), "north");
        assertThatThrownBy(() -> NORTH.checkAssignable(createView(NORTH), "south"))
                .hasMessageContaining("belongs to ruleSet=north");
        assertThatThrownBy(() -> TokenPolicy.ofAudience("mobile").checkAssignable(createView(NORTH), "south"))
                .hasMessageContaining("audience=mobile belongs to ruleSet=north");
        assertThatThrownBy(() -> south.checkAssignable(createView(TokenPolicy.ofAudience("mobile")), "south"))
                .hasMessageContaining("audience=mobile belongs to ruleSet=north");
    }

    private static RuleSetRecord createRecord(TokenPolicy policy) {
        return new RuleSetRecord("north", policy, new StreamId(1), null, 0, 0, 0);
    }

    private static MetadataView createView(TokenPolicy northPolicy) {
        var changes = new MetadataChanges();

        changes.put(RuleSetRecord.TABLE.getKey("north"), createRecord(northPolicy));
        return MetadataView.EMPTY.applyChanges(1, changes);
    }
}
