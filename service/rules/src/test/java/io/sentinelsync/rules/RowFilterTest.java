package io.sentinelsync.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.rules.explain.JsonDocuments;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RowFilterTest {
    private final SyncRules rules = RulesFixture.compileRules(RulesFixture.formatStream(
            "SELECT _id AS id FROM jobs WHERE region < 10 AND owner = auth.user_id()",
            "SELECT _id AS id FROM jobs WHERE details ->> 'urgent' = 1"));

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
                    jobs  | {_id: 1, region: 5, owner: 'ana'}                         | true
                    jobs  | {_id: 1, region: 50, owner: 'ana', details: {urgent: 1}}  | true
                    jobs  | {_id: 1, region: 50, owner: 'ana', details: {urgent: 0}}  | false
                    parts | {_id: 1, region: 5, owner: 'ana'}                         | false
                    """)
    void agreesWithEvaluation(String collection, String json, boolean hasRows) {
        Bytes document = JsonDocuments.encodeDocument(json);

        assertThat(rules.mayYieldRows(collection, document)).isEqualTo(hasRows);
        assertThat(rules.evaluateDocument(collection, document)).hasSize(hasRows ? 1 : 0);
    }

    @Test
    void passesDocumentWhoseConditionFails() {
        Bytes document = JsonDocuments.encodeDocument("{_id: 1, region: 50, details: 'not JSON'}");

        assertThatThrownBy(() -> rules.evaluateDocument("jobs", document))
                .isInstanceOf(DocumentRejectedException.class);
        assertThat(rules.mayYieldRows("jobs", document)).isTrue();
    }
}
