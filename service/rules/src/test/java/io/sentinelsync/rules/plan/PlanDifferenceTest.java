package io.sentinelsync.rules.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Collections2;
import io.sentinelsync.rules.OutputTable;
import io.sentinelsync.rules.compiler.RulesCompiler;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The collections that a change of rules scans. */
class PlanDifferenceTest {
    private static final List<String> COLLECTIONS = List.of("crews", "members", "orders", "parts", "sites");
    private static final String ORDERS = "SELECT _id AS id, title FROM orders WHERE owner = auth.user_id()";
    private static final String PARTS = "SELECT _id AS id, name FROM parts WHERE owner = auth.user_id()";
    private static final String SITES =
            "SELECT _id AS id FROM sites WHERE crew IN (SELECT crew FROM members WHERE person = auth.user_id())";
    private static final String CREW_PARTS =
            "SELECT _id AS id FROM parts WHERE crew IN (SELECT _id FROM crews WHERE boss = auth.user_id())";

    private int revision;

    @Test
    void scansTableThatSharesBucketsWithAnotherOnlyIfThoseLoseRowsOrColumns() {
        Plan first = compile(formatStream("work", ORDERS));
        Plan added = change(first, formatStream("work", PARTS, ORDERS));
        Plan widened = change(added, formatStream("work", PARTS.replace("name", "name, stock"), ORDERS));
        Plan narrowed = change(widened, formatStream("work", PARTS, ORDERS));

        assertThat(List.of(listScope(first, added), listScope(added, widened))).containsOnly(List.of("parts"));
        assertThat(listScope(widened, narrowed)).containsExactly("orders", "parts");
        var difference = new PlanDifference(widened, narrowed);
        assertThat(COLLECTIONS.stream().flatMap(collection -> difference.listChangedTables(collection).stream()))
                .containsExactly(new OutputTable("parts", false));
    }

    @Test
    void scansOnlyTheTableThatIsAddedToBucketDefinition() {
        String rules = "bucket_definitions: {own: {parameters: 'SELECT request.user_id() AS owner', data: [%s]}}";
        String orders = "'SELECT _id AS id FROM orders WHERE owner = bucket.owner'";
        Plan first = RulesCompiler.compileRules(rules.formatted(orders), "rules", "app")
                .getPlan();
        Plan next = RulesCompiler.compileRules(
                        rules.formatted(orders.replace("orders", "parts") + ", " + orders), "rules", "app")
                .getPlan();

        assertThat(PrefixMatcher.matchPrefixes(first, next, 1, true)).isEmpty();
        assertThat(listScope(first, next)).containsExactly("parts");
    }

    @Test
    void keepsNamesWhenLookupAndBucketAreAddedBeforeThem() {
        Plan first = compile(formatStream("work", SITES, ORDERS));
        assertThat(listPrefixes(first)).containsExactly("work|0", "work|1", "~members|0");

        Plan next = change(first, formatStream("work", CREW_PARTS, SITES, ORDERS));

        assertThat(listScope(first, next)).containsExactly("crews", "parts");
        assertThat(listPrefixes(next)).containsExactly("work|0", "work|0|r1", "work|1", "~crews|0|r1", "~members|0");
        assertThat(next.definitions().get(0).grants().subList(1, 3))
                .isEqualTo(first.definitions().get(0).grants());
    }

    @Test
    void scansNothingForAnyOrderOfStreamsAndQueries() {
        String shared = ORDERS.replace("auth.user_id()", "auth.parameter('team')");
        String crewParts = CREW_PARTS.replace("id FROM parts", "id, name FROM parts");
        Plan plan = compile(formatStream("a", ORDERS, PARTS, SITES, crewParts)
                + formatStream("b", shared)
                + formatStream("c", ORDERS));
        for (List<String> queries : Collections2.permutations(List.of(ORDERS, PARTS, SITES, crewParts))) {
            for (List<String> streams : Collections2.permutations(List.of(
                    formatStream("a", queries.toArray(String[]::new)),
                    formatStream("b", shared),
                    formatStream("c", ORDERS)))) {
                Plan next = change(plan, String.join("", streams));
                assertThat(listScope(plan, next)).as(streams.toString()).isEmpty();
                plan = next;
            }
        }
    }

    @Test
    void scansCollectionIfOrderDecidesWhichRowIsKept() {
        String otherColumns = ORDERS.replace("title", "notes");
        Plan first = compile(formatStream("work", ORDERS, otherColumns));

        assertThat(listScope(first, change(first, formatStream("work", otherColumns, ORDERS))))
                .containsExactly("orders");
    }

    @Test
    void scansCollectionIfOrderDecidesWhichBucketHasTheLatestVersion() {
        Plan first = compile(formatStream("own", ORDERS, PARTS) + formatStream("crew", CREW_PARTS));
        Plan reordered = change(first, formatStream("crew", CREW_PARTS) + formatStream("own", ORDERS, PARTS));

        assertThat(listScope(first, reordered)).containsExactly("parts");
    }

    @Test
    void scansEveryCollectionOfChangedWildcard() {
        Plan first = compile(formatStream("work", ORDERS, "SELECT _id AS id FROM \"par%\""));

        assertThat(listScope(
                        first, change(first, formatStream("work", ORDERS, "SELECT _id AS id, name FROM \"par%\""))))
                .containsExactly("parts");
    }

    private static String formatStream(String name, String... queries) {
        return "  %s:\n    auto_subscribe: true\n    queries:\n".formatted(name)
                + Stream.of(queries).map("      - %s\n"::formatted).collect(Collectors.joining());
    }

    private static Plan compile(String streams) {
        return RulesCompiler.compileRules("config: {edition: 3}\nstreams:\n" + streams, "rules", "app")
                .getPlan();
    }

    private Plan change(Plan previous, String streams) {
        Plan next = compile(streams);
        return next.renamePrefixes(PrefixMatcher.matchPrefixes(previous, next, ++revision, true));
    }

    private static List<String> listScope(Plan before, Plan after) {
        return COLLECTIONS.stream()
                .filter(new PlanDifference(before, after)::affectsCollection)
                .toList();
    }

    private static List<String> listPrefixes(Plan plan) {
        return plan.sources().stream()
                .map(Plan.BucketSource::prefix)
                .distinct()
                .sorted()
                .toList();
    }
}
