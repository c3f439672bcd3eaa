package io.sentinelsync.gateway.sync;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.core.StreamId;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
}
