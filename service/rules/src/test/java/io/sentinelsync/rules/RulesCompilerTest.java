package io.sentinelsync.rules;

import static io.sentinelsync.rules.RulesFixture.compileRules;
import static io.sentinelsync.rules.RulesFixture.formatStream;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import io.sentinelsync.rules.differential.CaseGenerator;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RulesCompilerTest {
    private static final String RULES = """
            config:
              edition: 3
            streams:
              jobs:
                query: |
                  SELECT _id AS id, hours / 2 AS half
                  FROM jobs
                  WHERE owner = auth.user_id() AND state IN ('open', 'late')
            """;

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '`', textBlock = """
            SELECT upper(DISTINCT id) AS id FROM t => DISTINCT is not supported
            SELECT id FROM t ORDER BY id => ORDER BY is not supported
            SELECT id FROM t GROUP BY id => GROUP BY is not supported
            SELECT id FROM t LIMIT 1 => LIMIT is not supported
            SELECT id FROM t FOR UPDATE => syntax error
            SELECT TOP 1 id FROM t => syntax error
            SELECT id FROM t UNION SELECT id FROM u => UNION is not supported
            SELECT t.id FROM t LEFT JOIN u ON t.a = u.a => LEFT JOIN is not supported
            SELECT id FROM t WHERE a LIKE 'x%' => LIKE is not supported
            SELECT id FROM t WHERE EXISTS (SELECT 1 FROM u) => EXISTS
            SELECT count(*) AS id FROM t => count() is not supported
            SELECT st_x(p) AS id FROM t => st_x() is not supported
            SELECT id FROM t WHERE a > CURRENT_TIMESTAMP => CURRENT_TIMESTAMP is not supported
            SELECT id FROM t WHERE a > datetime('now') => cannot read the current time
            SELECT id FROM t; SELECT id FROM u => single SELECT
            SELECT id FROM t WHERE a // 2 => comment must start with
            DELETE FROM t => must start with SELECT
            SELECT id FROM t WHERE a = 'x => unterminated
            SELECT id FROM t WHERE ownerId = 1 => Write "ownerId" in double quotes
            SELECT id FROM workOrders => Write "workOrders" in double quotes
            SELECT id FROM other.t => which is now 'app'
            SELECT id FROM t WHERE a > auth.parameter('a') => only be compared with =
            SELECT id FROM t WHERE a != auth.user_id() => cannot be negated
            SELECT id FROM t WHERE a NOT IN (SELECT a FROM u) => NOT IN
            SELECT id FROM t WHERE a = (SELECT a FROM u) => not supported here: (SELECT a FROM u)
            SELECT id FROM t WHERE a IN (SELECT a, b FROM u) => must select one column
            SELECT id FROM t WHERE a IN (SELECT * FROM u) => cannot select *
            SELECT id FROM t WHERE a = request.user_id() => not available here
            SELECT id, auth.user_id() AS u FROM t => cannot select parameters
            SELECT t.id, u.a FROM t, u => exactly one collection
            SELECT id FROM t, u => needs a table name
            SELECT id, a + 1 FROM t => needs an alias
            SELECT a::uuid AS id FROM t => cast to uuid
            SELECT upper(a, b) AS id FROM t => found 2
            SELECT json_extract(a, 'b') AS id FROM t => must start with $
            SELECT a & b + 1 AS id FROM t => Add parentheses
            """)
    void rejectsUnsupportedQuery(String sql, String expectedCause) {
        assertThatThrownBy(() -> compileRules(formatStream(sql)))
                .isInstanceOf(RulesException.class)
                .hasMessageStartingWith("rules.yaml:3: ")
                .hasMessageContaining(expectedCause);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '`', textBlock = """
            `` => empty
            [1] => Expected a mapping
            {streams: => Invalid YAML
            {streams: {}} => later edition
            {config: {edition: 4}} => from 1 to 3
            {config: {edition: 3}, bucket_definitions: {}} => not supported in edition 3
            {config: {source_table_options: {}}} => 'source_table_options' is not supported
            {config: {unstable_sqlite_expression_engine: true}} => not supported
            {config: {timestamp_max_precision: seconds}} => requires timestamps_iso8601
            {event_definitions: {}} => 'event_definitions' is not supported
            {config: {edition: 3}, streams: {s: {query: SELECT id FROM t, auto_subscribe: yes}}} => true or false
            {config: {edition: 3}, streams: {s: {priority: 1}}} => exactly one of query and queries
            {config: {edition: 3}, streams: {}, with: {a: SELECT k FROM t WHERE k IN b, b: SELECT k FROM u}} => cannot reference another
            {bucket_definitions: {b: {data: []}, b: {data: []}}} => Duplicate key 'b'
            {bucket_definitions: {b: {data: [SELECT a FROM t]}}} => must select an id
            {bucket_definitions: {b: {parameters: SELECT 1 AS p, data: [SELECT id FROM t]}}} => constrain exactly
            {bucket_definitions: {b: {parameters: SELECT 1 AS p, data: [SELECT id FROM t WHERE a = bucket.p OR b]}}} => constrain exactly
            {bucket_definitions: {b: {parameters: SELECT 1 AS p, data: [SELECT id FROM t WHERE a IN bucket.p]}}} => right operand of IN
            {bucket_definitions: {b: {parameters: [SELECT 1 AS p, SELECT 1 AS q], data: []}}} => same columns
            """)
    void rejectsInvalidFile(String yaml, String expectedCause) {
        assertThatThrownBy(() -> compileRules(yaml))
                .isInstanceOf(RulesException.class)
                .hasMessageContaining(expectedCause);
    }

    @ParameterizedTest
    @ValueSource(strings = {"|", ">-", ""})
    void reportsLineWithinMultilineQuery(String scalarStyle) {
        String rules = RULES.replace("|", scalarStyle);

        assertThatThrownBy(() -> compileRules(rules.replace("owner", "ownerId")))
                .hasMessageStartingWith("rules.yaml:8: ");
        assertThatThrownBy(() -> compileRules(rules.replace("FROM jobs", "FROM Jobs")))
                .hasMessageStartingWith("rules.yaml:7: ");
        assertThatThrownBy(() -> compileRules(rules.replace("'late')", "'late'))")))
                .hasMessageStartingWith("rules.yaml:8: ");
    }

    @Test
    void keepsFingerprintAcrossLayoutAndChangesItWithLogic() {
        String expectedFingerprint = compileRules(RULES).getFingerprint();
        List<String> equivalentFiles = List.of(
                RULES.replace("\n", "\r\n"),
                "\uFEFF" + RULES,
                "# comment\n\n" + RULES,
                RULES.replace("SELECT", "select").replace("AND", "And").replace("auth.user_id", "AUTH.USER_ID"),
                RULES.replace("FROM jobs", "FROM \"jobs\" /* it's */ -- comment\n\n\n\n"),
                RULES.replace(" / ", "\n      /\n      "),
                RULES.stripTrailing() + ";");
        List<String> differentFiles = List.of(
                RULES.replace("/ 2", "/ 2.0"),
                RULES.replace("/ 2", "/ '2'"),
                RULES.replace("'open'", "'Open'"),
                RULES + "    priority: 1");

        assertThat(equivalentFiles)
                .map(text -> compileRules(text).getFingerprint())
                .containsOnly(expectedFingerprint);
        assertThat(differentFiles)
                .map(text -> compileRules(text).getFingerprint())
                .doesNotContain(expectedFingerprint);
    }

    @Test
    void warnsAboutUnauthenticatedParametersUnlessAccepted() {
        String rules = RULES.replace("auth.user_id()", "connection.parameter('u')");

        assertThat(compileRules(RULES).getWarnings()).isEmpty();
        assertThat(compileRules(rules).getWarnings())
                .singleElement()
                .asString()
                .contains("rules.yaml:6", "unauthenticated");
        assertThat(compileRules(rules + "    accept_potentially_dangerous_queries: true")
                        .getWarnings())
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            owner ->> '$id'                  | '$id' is ignored. Write a key that starts with $ as '$.$id'
            owner -> '$ref.name'             | '$ref' is ignored
            json_extract(tags, '$[0]')       | Write an array element as '$.0'
            json_array_length(a, '$.b[1].c') | 'b[1]' is read as one literal key
            a ->> 'b[1]'                     | 'b[1]' is read as one literal key
            a ->> '$."b.c"'                  | '"b' is read as one literal key
            a ->> '$.*'                      | '*' is read as one literal key
            a ->> '$..b'                     | it has an empty key
            auth.parameter('$id')            | '$id' is ignored
            auth.parameters() ->> '$.a[0]'   | 'a[0]' is read as one literal key
            owner ->> '$.$id'                |
            a ->> '$'                        |
            a ->> '$.b.0'                    |
            a ->> 'size [mm]'                |
            auth.parameter('https://a.b/c')  |
            """)
    void warnsAboutJsonPathThatCannotMeanWhatItSays(String expression, String expectedWarning) {
        List<Diagnostic> warnings = compileRules(formatStream("SELECT _id AS id FROM t WHERE v = " + expression))
                .getWarnings();

        assertThat(warnings).hasSize(expectedWarning == null ? 0 : 1);
        assertThat(warnings)
                .allSatisfy(warning -> assertThat(warning.toString()).contains("JSON path", expectedWarning));
    }

    @ParameterizedTest
    @CsvSource({"streams:", "streams: {}", "bucket_definitions:"})
    void warnsAboutFileWithoutRules(String section) {
        assertThat(compileRules("config: {edition: 2}\n" + section).getWarnings())
                .singleElement()
                .asString()
                .contains("clients get no rows");
    }

    @Test
    void warnsAboutMisspelledCommonTable() {
        assertThat(compileRules(formatStream("SELECT _id AS id FROM t WHERE crew IN my_crews"))
                        .getWarnings())
                .singleElement()
                .asString()
                .contains("my_crews is not a common table expression");
        assertThat(compileRules(formatStream("SELECT _id AS id FROM t WHERE crew IN t.crews"))
                        .getWarnings())
                .isEmpty();
    }

    @Test
    void refusesInputPastLimits() {
        String select = "SELECT _id AS id FROM t WHERE ";
        List<String> files = List.of(
                RULES + "#".repeat(SyncRules.MAX_FILE_LENGTH),
                "[".repeat(100_000),
                formatStream(select + "upper(" + "NOT ".repeat(499) + "a)"),
                formatStream(select + "(".repeat(5000) + "a" + ")".repeat(5000)),
                formatStream(select + "NOT ".repeat(20_000) + "a"),
                formatStream(select + "- ".repeat(20_000) + "a"),
                formatStream(select + "a + ".repeat(20_000) + "a"),
                formatStream(select + "upper(" + "a + ".repeat(20_000) + "a)"),
                formatStream(select + "a" + " -> 'b'".repeat(20_000)),
                formatStream(select + "a BETWEEN ".repeat(5000) + "a" + " AND b".repeat(5000)),
                formatStream(select + "(a OR b = auth.user_id()) AND ".repeat(40) + "a"),
                formatStream("SELECT a AS id FROM " + "(SELECT a||a||a||a||a||a AS a FROM ".repeat(10) + "t"
                        + ") q".repeat(10)));

        for (String file : files) {
            assertThatThrownBy(() -> compileRules(file))
                    .as("fileIndex=%d", files.indexOf(file))
                    .isInstanceOf(RulesException.class)
                    .hasMessageContaining("limit");
        }
    }

    /** The timeout detects exponential backtracking, which would take hours at this depth. */
    @ParameterizedTest
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    @ValueSource(
            strings = {
                "(?)",
                "(? + 1)",
                "(a OR ?)",
                "(? = 1)",
                "upper(?)",
                "iif(? > 1, 1, 2)",
                "CASE WHEN ? THEN 1 END",
                "CASE WHEN a THEN ? > 1 END",
                "a IN (SELECT a FROM t WHERE ?)",
                "(a BETWEEN ? AND 2)",
                "a IN (?, 1)",
                "(NOT ?)"
            })
    void parsesDeepNestingWithAndWithoutSyntaxError(String template) {
        String condition = "?";
        for (int depth = 0; depth < 24; depth++) {
            condition = template.replace("?", condition);
        }
        String rules = formatStream("SELECT _id AS id FROM t WHERE " + condition);

        assertThat(compileRules(rules.replace("?", "a")).getCollectionNames()).containsExactly("t");
        assertThatThrownBy(() -> compileRules(rules.replace("?", "a + * b"))).isInstanceOf(RulesException.class);
    }

    @Test
    void compilesLongListsAndDisjunctions() {
        var fixture = new RulesFixture(formatStream("SELECT _id AS id FROM t WHERE a IN (" + "0, ".repeat(10_000)
                + "7) AND (" + "a = 0 OR ".repeat(400) + "a = 7)"));
        fixture.insertDocuments("t", "{_id:1, a:7}", "{_id:2, a:8}");

        assertThat(fixture.getVisibleRows(RulesFixture.createRequest("{}")))
                .extracting(BucketRow::id)
                .containsExactly("1");
    }

    @Test
    void compilesOrRejectsMutatedFiles() {
        List<String> insertions = Splitter.on(' ')
                .splitToList(
                        "( ) , . * ; ' \\\" [ ] :: -> ->> && - NOT IN IS AS ON JOIN CROSS FROM SELECT WHERE CASE END NULL ARRAY ROW CAST () 1e999 _1 : # & ! { \n \t "
                                + "bucket.p0 auth.user_id() json_each(a) shared t.* a.b.c 'x' 1");
        int compiledCount = 0;
        int caseCount = Integer.getInteger("fuzz.caseCount", 3000);
        for (int seed = 0; seed < caseCount; seed++) {
            var random = new SplittableRandom(seed);
            CaseGenerator.TestCase testCase = CaseGenerator.generateCase(seed);
            List<String> tokens =
                    new ArrayList<>(Splitter.onPattern("(?<=[ (])|(?=[),])").splitToList(testCase.rules()));
            for (int i = random.nextInt(3); i >= 0; i--) {
                int index = random.nextInt(tokens.size());
                String insertion = insertions.get(random.nextInt(insertions.size())) + " ";
                switch (random.nextInt(3)) {
                    case 0 -> tokens.remove(index);
                    case 1 -> tokens.add(index, insertion);
                    default -> tokens.set(index, insertion);
                }
            }
            String rules = String.join("", tokens);
            try {
                var fixture = new RulesFixture(rules);
                compiledCount++;
                fixture.getRules().getScanFilter("jobs");
                testCase.documents()
                        .forEach(document -> fixture.insertDocuments(document.collection(), document.json()));
                fixture.resolveBuckets(testCase.request());
            } catch (RulesException | DocumentRejectedException e) {
                assertThat(e.getMessage()).containsPattern("rules.yaml:\\d+: |line \\d+");
            } catch (RuntimeException e) {
                throw new AssertionError("seed=" + seed + "\n" + rules, e);
            }
        }
        assertThat(compiledCount).isBetween(caseCount / 200, caseCount / 2);
    }
}
