package io.sentinelsync.rules;

import static io.sentinelsync.rules.RulesFixture.compileRules;
import static io.sentinelsync.rules.RulesFixture.createRequest;
import static io.sentinelsync.rules.RulesFixture.formatStream;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.sentinelsync.core.Json;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Forms that PowerSync accepts and that have no effect on the rows. */
class PowerSyncSyntaxTest {
    private static final String RULES = """
            config: {edition: 3}
            with:
              crews: SELECT crew FROM members WHERE user = auth.user_id()
            streams:
              jobs:
                query: SELECT * FROM jobs WHERE crew IN crews AND site IN (SELECT site FROM sites WHERE open)
            """;

    @ParameterizedTest
    @ValueSource(strings = {"DISTINCT", "distinct", "ALL", "DISTINCT ON (upper(a), b)"})
    void ignoresSetQuantifierInQueriesSubqueriesAndCommonTables(String quantifier) {
        SyncRules rules = compileRules(RULES.replace("SELECT", "SELECT " + quantifier));

        assertThat(rules.getFingerprint()).isEqualTo(compileRules(RULES).getFingerprint());
        assertThat(rules.getWarnings().toString().contains("DISTINCT ON has no effect"))
                .isEqualTo(quantifier.contains("ON"));
    }

    @Test
    void refusesUnclosedDistinctOn() {
        assertThatThrownBy(() -> compileRules(formatStream("SELECT DISTINCT ON (a id FROM t")))
                .hasMessageContaining("closing parenthesis");
    }

    @ParameterizedTest
    @ValueSource(ints = {0xa0, 0x0b, 0x0c, 0x1680, 0x2003, 0x2007, 0x2028, 0x202f, 0x3000, 0xfeff})
    void readsUnicodeSpaceAsSpaceExceptInLiteralsAndNames(int codePoint) {
        String space = Character.toString(codePoint);
        var fixture = new RulesFixture(
                formatStream(" SELECT /* it's */ _id AS id, -- don't\n 'a b' AS \"c d\" FROM t ".replace(" ", space)));
        fixture.insertDocuments("t", "{_id: 1}");

        BucketRow row = fixture.getVisibleRows(createRequest("{}")).get(0);

        assertThat(Json.decode(row.data(), JsonNode.class)
                        .path("c" + space + "d")
                        .asText())
                .isEqualTo("a" + space + "b");
    }

    @ParameterizedTest
    @ValueSource(strings = {"  jobs:\u00a0x", "\u00a0 jobs: x", "  -\u202fjobs: x"})
    void namesUnicodeSpaceThatBreaksTheYaml(String line) {
        assertThatThrownBy(() -> compileRules(RULES.replace("  jobs:", line)))
                .hasMessageContaining("line 5 has a non-breaking");
    }

    @Test
    void resolvesStreamWithEmptyQueriesToNoBuckets() {
        BucketResolution resolution = new RulesFixture(formatStream()).resolveBuckets(createRequest("{}"));

        assertThat(resolution.buckets()).isEmpty();
        assertThat(resolution.streams()).extracting(ResolvedStream::name).containsExactly("s");
    }
}
