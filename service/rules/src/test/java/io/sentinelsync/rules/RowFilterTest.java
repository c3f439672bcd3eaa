package io.sentinelsync.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sentinelsync.core.Buckets;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.rules.explain.JsonDocuments;
import io.sentinelsync.rules.runtime.CompiledRules;
import java.util.List;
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
        assertThat(((CompiledRules) rules).computeShardMask("jobs", document, 4))
                .isEqualTo(CompiledRules.ALL_SHARDS);
    }

    @Test
    void masksShardsOfDataAndLookupRows() {
        var sharded = (CompiledRules) RulesFixture.compileRules(RulesFixture.formatStream(
                "SELECT _id AS id FROM jobs WHERE crew IN (SELECT crew FROM jobs WHERE owner = auth.user_id())"));
        for (int index = 0; index < 200; index++) {
            Bytes document =
                    JsonDocuments.encodeDocument("{_id: 1, owner: 'user%d', crew: %d}".formatted(index, index));
            List<BucketRow> rows = sharded.evaluateDocument("jobs", document);
            long expectedMask = 0;
            for (BucketRow row : rows) {
                expectedMask |= 1L << Buckets.getShardIndex(Buckets.getPartition(row.bucket()), 64);
            }

            assertThat(rows)
                    .anyMatch(row -> Buckets.isLookup(row.bucket()))
                    .anyMatch(row -> !Buckets.isLookup(row.bucket()));
            assertThat(sharded.computeShardMask("jobs", document, 64)).isEqualTo(expectedMask);
            assertThat(sharded.computeShardMask("parts", document, 64)).isZero();
        }
    }
}
