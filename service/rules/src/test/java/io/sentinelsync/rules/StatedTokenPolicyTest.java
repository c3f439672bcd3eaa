package io.sentinelsync.rules;

import static io.sentinelsync.rules.RulesFixture.compileRules;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sentinelsync.rules.compiler.RulesCompiler;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StatedTokenPolicyTest {
    private static final String RULES = "config:\n  edition: 3\n  %s\nstreams: {s: {query: SELECT * FROM jobs}}";

    @Test
    void readsSettingsWithoutChangingTheCompiledRules() {
        String rules = RULES.formatted("audience: [north, 'https://api.example.com']\n  required_claim: org.id=7");

        assertThat(RulesCompiler.readStatedPolicy(rules, "rules"))
                .isEqualTo(new StatedTokenPolicy(List.of("north", "https://api.example.com"), "org.id=7"));
        assertThat(RulesCompiler.readStatedPolicy(RULES.formatted(""), "rules")).isEqualTo(StatedTokenPolicy.OMITTED);
        assertThat(compileRules(rules).getFingerprint())
                .isEqualTo(compileRules(RULES.formatted("")).getFingerprint());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "audience:",
                "audience: []",
                "audience: [north, ' ']",
                "audience: {name: north}",
                "required_claim:",
                "required_claim: ''",
                "required_claim: role",
                "required_claim: role=",
                "required_claim: [role=staff]"
            })
    void refusesValueWithItsLine(String setting) {
        assertThatThrownBy(() -> compileRules(RULES.formatted(setting)))
                .isInstanceOf(RulesException.class)
                .hasMessageContainingAll("rules.yaml:3", setting.substring(0, setting.indexOf(':')));
    }
}
