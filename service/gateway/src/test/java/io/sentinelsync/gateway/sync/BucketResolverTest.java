package io.sentinelsync.gateway.sync;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.StreamId;
import java.util.List;
import java.util.stream.Stream;
import org.bson.RawBsonDocument;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class BucketResolverTest {
    /** No partial checkpoint may separate two buckets of such a query; see {@link PartialCheckpoints}. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            _id AS id, price         | false
            *, _id AS id             | false
            part_number AS id, price | true
            lower(_id) AS id, price  | true
            _id AS id, *             | true
            *                        | true
            """)
    void pairsQueryWithItselfIfTwoDocumentsCanHaveOneRowId(String columns, boolean isOrderDependent) {
        var stream = new StreamRecord(new StreamId(1), "default", 1, """
                config: {edition: 3}
                streams:
                  prices:
                    accept_potentially_dangerous_queries: true
                    query: SELECT %s FROM prices WHERE site = subscription.parameter('site')
                """.formatted(columns), false);

        assertThat(BucketResolver.fromRules(stream.compileRules(stream.getLatestRules(), "app"))
                        .listOrderDependentPrefixes())
                .hasSize(isOrderDependent ? 1 : 0);
    }

    @Test
    @ExpectedToFail(
            value = "The keys 1 and \"1\" give one row ID, but `_id AS id` counts as unique.",
            withExceptions = AssertionError.class)
    void pairsQueryWithItselfIfKeysOfTwoTypesHaveOneRowId() {
        var stream = new StreamRecord(new StreamId(1), "default", 1, """
                config: {edition: 3}
                streams:
                  prices:
                    accept_potentially_dangerous_queries: true
                    query: SELECT _id AS id, price FROM prices WHERE site = subscription.parameter('site')
                """, false);
        var rules = stream.compileRules(stream.getLatestRules(), "app");
        List<String> rowIds = Stream.of("{_id: 1, site: 'north', price: 10}", "{_id: '1', site: 'south', price: 20}")
                .map(json -> RawBsonDocument.parse(json).getByteBuffer())
                .map(bson -> rules.evaluateDocument("prices", Bytes.wrap(bson.array(), 0, bson.remaining()))
                        .get(0)
                        .id())
                .toList();

        assertThat(BucketResolver.fromRules(rules).listOrderDependentPrefixes())
                .as("order-dependent prefixes for rowIds=%s", rowIds)
                .hasSize(rowIds.get(0).equals(rowIds.get(1)) ? 1 : 0);
    }
}
