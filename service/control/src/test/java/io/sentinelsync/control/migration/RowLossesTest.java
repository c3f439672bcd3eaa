package io.sentinelsync.control.migration;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.rules.OutputTable;
import io.sentinelsync.rules.compiler.RulesCompiler;
import io.sentinelsync.rules.runtime.CompiledRules;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import org.bson.RawBsonDocument;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class RowLossesTest {
    /** {@code rowCounts} lists {@code table=count}, with a tilde before a lookup. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            jobs            | members | jobs=50 ~members=10     | ''
            jobs            | members | jobs=49 ~members=10     | The rows of the table jobs would fall from 100 to 49.
            job AS jobs     | members | ~members=10             | The rows of the table jobs would fall from 100 to 0.
            "jo%"           | members | ~members=10             | The rows of the table jobs would fall from 100 to 0.
            job             | members | ~members=10             | The rows of the table jobs would fall from 100 to 0, and the table job is new and has none.
            "jbo%"          | members | ~members=10             | The rows of the table jobs would fall from 100 to 0, and the wildcard jbo% is new and has none.
            jobs            | members | jobs=100                | The rows of the lookup of members would fall from 10 to 0.
            jobs            | member  | jobs=100                | The rows of the lookup of members would fall from 10 to 0, and the lookup of member is new and has none.
            jobs AS tasks   | members | tasks=100 ~members=10   | The rows of the table jobs would fall from 100 to 0, because the new rules omit it.
            archive AS jobs | teams   | jobs=100 ~teams=1       | ''
            unused          | members | ~members=10             | The rows of the table jobs would fall from 100 to 0, because the new rules omit it.
            """)
    void reportsLossesThatSuggestMisspelledNames(String from, String lookup, String rowCounts, String expected) {
        RowLosses.Version serving = createVersion("jobs", "members", "jobs=100 ~members=10");

        assertThat(String.join(" ", RowLosses.describeLosses(serving, createVersion(from, lookup, rowCounts))))
                .isEqualTo(expected);
    }

    @Test
    @ExpectedToFail(value = "The counts equal those of an intended revocation.", withExceptions = AssertionError.class)
    void reportsAFaultThatRemovesHalfOfATable() {
        assertThat(RowLosses.describeLosses(
                        createVersion("jobs", "members", "jobs=100 ~members=10"),
                        createVersion("jobs", "members", "jobs=50 ~members=10")))
                .isNotEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            crews WHERE supervisor                     | crews WHERE supervisr                    | 1
            crews WHERE supervisor                     | crws WHERE supervisor                    | 1
            crews WHERE supervisor                     | crews WHERE deputy                       | 0
            crews WHERE supervisor, crews WHERE absent | crews WHERE supervisr                    | 1
            crews WHERE supervisor                     | crews WHERE supervisr, crews WHERE deputy | 1
            crews WHERE supervisor                     | crews WHERE deputy, crews WHERE auditor  | 0
            """)
    void reportsEmptiedLookupBesideAnotherOfItsCollection(String before, String after, int reasonCount) {
        assertThat(RowLosses.describeLosses(evaluateLookups(before), evaluateLookups(after)))
                .hasSize(reasonCount);
    }

    @ParameterizedTest
    @CsvSource({"jobs, notes, 0", "jobs, jobs, 1", "tasks, notes, 1"})
    void pairsEmptyLookupOfAnotherCollectionByClientTable(String firstTable, String secondTable, int reasonCount) {
        RowLosses.Version serving = evaluateQueries(formatQuery("jobs", "crews WHERE supervisor"));
        RowLosses.Version candidate = evaluateQueries(
                formatQuery(firstTable, "crews WHERE deputy") + ", " + formatQuery(secondTable, "guests WHERE guest"));

        assertThat(RowLosses.describeLosses(serving, candidate)).hasSize(reasonCount);
    }

    @Test
    void comparesNoSingleLookupsIfAnEarlierReleaseHasCounted() {
        var candidate = new RowLosses.Version(
                evaluateLookups("crews WHERE deputy").rules(), Map.of(new OutputTable("crews", true), 10L));

        assertThat(RowLosses.describeLosses(evaluateLookups("crews WHERE supervisor"), candidate))
                .isEmpty();
    }

    /** Every one of ten crews has a technician, a supervisor and a deputy, and one has an auditor. */
    private static RowLosses.Version evaluateLookups(String lookups) {
        return evaluateQueries(Splitter.on(", ")
                .splitToStream(lookups + ", crews WHERE technician")
                .map(lookup -> formatQuery("jobs", lookup))
                .collect(Collectors.joining(", ")));
    }

    private static String formatQuery(String table, String lookup) {
        return "'SELECT _id AS id FROM %s WHERE crew IN (SELECT _id FROM %s = auth.user_id())'"
                .formatted(table, lookup);
    }

    private static RowLosses.Version evaluateQueries(String queries) {
        CompiledRules rules = RulesCompiler.compileRules(
                "{config: {edition: 3}, streams: {s: {queries: [%s]}}}".formatted(queries), "rules.yaml", "app");
        Map<OutputTable, Long> counts = new HashMap<>();
        for (int index = 0; index < 10; index++) {
            var bson = RawBsonDocument.parse(
                            "{_id: %d, technician: 'ann', supervisor: 'sue', deputy: 'bob', auditor: %s}"
                                    .formatted(index, index == 0 ? "'eve'" : "null"))
                    .getByteBuffer();
            rules.evaluateDocument("crews", Bytes.wrap(Arrays.copyOf(bson.array(), bson.limit()))).stream()
                    .flatMap(row -> OutputTable.streamCounted(row.bucket(), row.table()))
                    .distinct()
                    .forEach(table -> counts.merge(table, 1L, Long::sum));
        }
        return new RowLosses.Version(rules, counts);
    }

    private static RowLosses.Version createVersion(String from, String lookup, String rowCounts) {
        String rules = """
                config: {edition: 3}
                streams:
                  s:
                    queries:
                      - SELECT _id AS id FROM %s WHERE crew IN (SELECT crew FROM %s WHERE user = auth.user_id())
                      - SELECT _id AS id FROM unused
                """.formatted(from, lookup);
        Map<OutputTable, Long> counts = new HashMap<>();
        Splitter.on(' ')
                .withKeyValueSeparator('=')
                .split(rowCounts)
                .forEach((name, count) ->
                        counts.put(new OutputTable(name.replace("~", ""), name.startsWith("~")), Long.valueOf(count)));
        return new RowLosses.Version(RulesCompiler.compileRules(rules, "rules.yaml", "app"), counts);
    }
}
