package io.sentinelsync.rules;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Compares random equality joins, including cyclic and multi-column ones, with a nested-loop evaluation. */
class JoinSemanticsTest {
    /** Operand i is element i of a combined row: two columns of each table, an array element and a claim. */
    private static final List<String> OPERANDS =
            List.of("t0.a", "t0.b", "t1.a", "t1.b", "t2.a", "t2.b", "t3.a", "t3.b", "e.value", "auth.parameter('k')");

    private record Equality(int leftIndex, int rightIndex) {}

    @Test
    void selectsSameRowsAsNestedLoops() {
        int partialResultCount = 0;
        for (int seed = 0; seed < 500; seed++) {
            var random = new SplittableRandom(seed);
            List<Equality> equalities = Stream.generate(
                            () -> new Equality(random.nextInt(OPERANDS.size()), random.nextInt(OPERANDS.size())))
                    .limit(1 + random.nextInt(8))
                    .toList();
            String sql = "SELECT t0.a || t0.b AS id FROM t0, t1, t2, t3, json_each(auth.parameter('list')) e WHERE "
                    + String.join(
                            " AND ",
                            Lists.transform(
                                    equalities,
                                    term -> OPERANDS.get(term.leftIndex()) + " = " + OPERANDS.get(term.rightIndex())));
            var fixture = new RulesFixture(RulesFixture.formatStream(sql));
            List<List<List<Integer>>> relations = new ArrayList<>();
            for (String table : List.of("t0", "t1", "t2", "t3")) {
                List<List<Integer>> rows = Stream.generate(() -> List.of(random.nextInt(3), random.nextInt(3)))
                        .limit(4)
                        .toList();
                rows.forEach(row -> fixture.insertDocuments(table, "{a:%d, b:%d}".formatted(row.get(0), row.get(1))));
                relations.add(rows);
            }
            relations.add(List.of(List.of(0, 1), List.of(1, 1)));
            List<String> expectedIds = Lists.cartesianProduct(relations).stream()
                    .map(rows -> rows.stream().flatMap(List::stream).toList())
                    .filter(row -> equalities.stream()
                            .allMatch(term -> row.get(term.leftIndex()).equals(row.get(term.rightIndex()))))
                    .map(row -> "" + row.get(0) + row.get(1))
                    .distinct()
                    .toList();

            List<BucketRow> rows = fixture.getVisibleRows(RulesFixture.createRequest("{'list':[0,1],'k':1}"));

            assertThat(rows.stream().map(BucketRow::id).distinct())
                    .as("seed=%d %s", seed, sql)
                    .containsExactlyInAnyOrderElementsOf(expectedIds);
            partialResultCount += expectedIds.size() == 1 ? 1 : 0;
        }
        assertThat(partialResultCount).isGreaterThan(50);
    }
}
