package io.sentinelsync.rules.plan;

import static io.sentinelsync.rules.RulesFixture.formatStream;
import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.rules.compiler.RulesCompiler;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which changes of the rules keep a bucket's name. Semicolons separate the queries of one sync stream. */
class PrefixMatcherTest {
    private static final String STAFF = "SELECT _id AS id, name FROM staff";

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT _id AS id, name FROM staff | SELECT _id AS id, salary, name FROM staff
            SELECT _id AS id FROM staff | SELECT _id AS id FROM sites; SELECT _id AS id FROM staff
            SELECT * FROM staff WHERE auth.parameter('role') = 'hr' | SELECT * FROM staff
            SELECT * FROM staff WHERE boss = auth.user_id() | SELECT * FROM staff WHERE boss = auth.parameter('team')
            SELECT * FROM staff | SELECT _id AS id FROM staff WHERE active; SELECT * FROM staff
            SELECT * FROM staff | SELECT * FROM staff; SELECT _id AS id FROM staff AS names
            SELECT * FROM staff WHERE active | SELECT * FROM staff WHERE active; SELECT * FROM staff WHERE retired
            SELECT * FROM staff; SELECT _id AS id FROM staff WHERE secret | SELECT * FROM staff; SELECT _id AS id, name FROM staff WHERE secret
            SELECT _id AS id, name FROM staff; SELECT _id AS id FROM staff | SELECT _id AS id, name FROM staff; SELECT _id AS id FROM staff
            SELECT * FROM "log%" | SELECT * FROM "log%"; SELECT _id AS id FROM staff
            """)
    void keepsNameIfNothingIsLost(String before, String after) {
        assertThat(listPrefixes(change(compile(before), compile(after), 7))).containsExactly("s|0");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT _id AS id, salary FROM staff | SELECT _id AS id FROM staff
            SELECT _id AS id, salary FROM staff | SELECT _id AS id, 0 AS salary FROM staff
            SELECT _id AS id FROM staff | SELECT _id AS id FROM staff WHERE secret = 0
            SELECT _id AS id FROM staff | SELECT badge AS id FROM staff
            SELECT name FROM staff | SELECT name, badge AS id FROM staff
            SELECT _id AS id FROM staff | SELECT _id AS id FROM staff AS people
            SELECT * FROM staff WHERE auth.parameter('role') = 'hr' | SELECT *, NULL AS salary FROM staff
            SELECT * FROM staff WHERE boss = auth.user_id() | SELECT * FROM staff WHERE peer = auth.user_id()
            SELECT * FROM staff; SELECT * FROM sites | SELECT * FROM staff
            SELECT * FROM staff | SELECT * FROM staff; SELECT _id AS id FROM staff WHERE secret
            SELECT * FROM staff | SELECT * FROM staff; SELECT _id AS id FROM "sta%"
            SELECT * FROM "sta%" | SELECT * FROM "sta%"; SELECT _id AS id FROM staff
            SELECT * FROM "sta%" | SELECT * FROM "staf%"
            SELECT _id AS id FROM staff; SELECT * FROM staff | SELECT * FROM staff; SELECT _id AS id FROM staff
            """)
    void renamesBucketThatLosesOrHidesValues(String before, String after) {
        assertThat(listPrefixes(change(compile(before), compile(after), 7))).containsExactly("s|0|r7");
    }

    @Test
    void reusesNoEarlierNameInRollback() {
        Plan first = compile(STAFF);
        Plan widened = change(first, compile(STAFF.replace("name", "name, salary")), 1);
        Plan rolledBack = change(widened, first, 2);
        Plan narrowed = change(rolledBack, compile(STAFF + " WHERE active"), 3);

        assertThat(List.of(widened, rolledBack, narrowed, change(narrowed, first, 4)))
                .flatMap(PrefixMatcherTest::listPrefixes)
                .containsExactly("s|0", "s|0|r2", "s|0|r3", "s|0|r4");
    }

    @Test
    void keepsOnlyLookupsIfValueEncodingChangesOrHistoryIsUnchecked() {
        String rules = formatStream(STAFF + " WHERE crew IN (SELECT crew FROM members WHERE person = auth.user_id())");
        Plan first = compileFile(rules);
        Plan seconds = compileFile(rules.replace("edition: 3", "edition: 3, timestamp_max_precision: seconds"));

        assertThat(listPrefixes(change(first, seconds, 7))).containsExactly("s|0|r7", "~members|0");
        assertThat(PrefixMatcher.matchPrefixes(first, first, 7, false)).containsOnlyKeys("s|0");
    }

    @Test
    void givesEachOfTwoEqualBucketDefinitionsItsOwnName() {
        String definition =
                "%s: {parameters: 'SELECT request.jwt() ->> ''%s'' AS boss', data: ['%s WHERE boss = bucket.boss']}";
        String wider = STAFF.replace("name", "name, phone");
        Plan first = compileFile("bucket_definitions: {%s, %s}"
                .formatted(definition.formatted("a", "x", STAFF), definition.formatted("b", "y", STAFF)));
        Plan next = compileFile("bucket_definitions: {%s, %s}"
                .formatted(definition.formatted("c", "y", wider), definition.formatted("d", "x", wider)));

        assertThat(PrefixMatcher.matchPrefixes(first, next, 7, true))
                .containsEntry("c", "b")
                .containsEntry("d", "a");
    }

    @Test
    void givesDefinitionWithoutDataNoBucketsOfRenamedDefinition() {
        Plan first = compileFile("bucket_definitions: {old: {data: ['%s']}}".formatted(STAFF));
        Plan next = compileFile("bucket_definitions: {old: {data: []}, renamed: {data: ['%s']}}".formatted(STAFF));

        assertThat(PrefixMatcher.matchPrefixes(first, next, 7, true))
                .hasSize(2)
                .containsEntry("renamed", "old")
                .containsEntry("old", "old|r7");
    }

    @Test
    void keepsNameOfBucketWithThousandsOfQueries() {
        List<String> queries = IntStream.range(0, 3000)
                .mapToObj(index -> "SELECT _id AS id, c%d FROM t%d WHERE kind = %d".formatted(index, index % 30, index))
                .toList();
        String before = String.join(";", queries);

        assertThat(listPrefixes(change(compile(before), compile(before + ";" + STAFF), 7)))
                .containsExactly("s|0");
    }

    private static Plan compile(String queries) {
        return compileFile(formatStream(queries.split(";", -1)));
    }

    private static Plan compileFile(String rules) {
        return RulesCompiler.compileRules(rules, "rules", "app").getPlan();
    }

    private static Plan change(Plan previous, Plan next, int revision) {
        return next.renamePrefixes(PrefixMatcher.matchPrefixes(previous, next, revision, true));
    }

    private static List<String> listPrefixes(Plan plan) {
        return plan.sources().stream()
                .map(Plan.BucketSource::prefix)
                .distinct()
                .sorted()
                .toList();
    }
}
