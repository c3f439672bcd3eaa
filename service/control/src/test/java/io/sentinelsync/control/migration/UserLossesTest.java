package io.sentinelsync.control.migration;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.rules.BucketRow;
import io.sentinelsync.rules.RequestContext;
import io.sentinelsync.rules.Subscription;
import io.sentinelsync.rules.SyncRules;
import io.sentinelsync.rules.compiler.RulesCompiler;
import io.sentinelsync.rules.runtime.CompiledRules;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.bson.RawBsonDocument;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class UserLossesTest {
    private static final int USER_COUNT = 20;
    private static final int MAX_READ_ROW_COUNT = 30;
    private static final String RULES = """
            config: {edition: 3}
            streams:
              own:
                auto_subscribe: true
                query: SELECT _id AS id FROM jobs WHERE owner = auth.parameter('employee')
              supervised:
                auto_subscribe: true
                query: SELECT _id AS id FROM jobs WHERE auth.parameter('role') = 'supervisor'
              crew:
                auto_subscribe: true
                query: SELECT _id AS id FROM sites WHERE crew IN (SELECT crew FROM members WHERE owner = auth.user_id())
              stock:
                query: SELECT _id AS id FROM parts WHERE crew = subscription.parameter('crew')
              manuals:
                auto_subscribe: true
                query: SELECT _id AS id FROM manuals WHERE crew = connection.parameter('crew')
              catalog:
                auto_subscribe: true
                query: SELECT _id AS id FROM catalog
            """;

    /** One user is a supervisor. */
    private static final List<RequestContext> USERS = IntStream.range(0, USER_COUNT)
            .mapToObj(index -> new RequestContext(
                    "{\"sub\": \"u%d\", \"employee\": \"u%d\", \"role\": \"%s\"}"
                            .formatted(index, index, index == 0 ? "supervisor" : "technician"),
                    "{\"crew\": \"a\"}",
                    true,
                    List.of(new Subscription("stock", "{\"crew\": \"a\"}", null))))
            .toList();

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            'employee'                     | 'emplyee'                     | jobs    | 20 | 19
            'employee'                     | 'role'                        | jobs    | 20 | 19
            'role'                         | 'rol'                         | jobs    | 1  | 1
            auth.user_id()                 | auth.parameter('id')          | sites   | 20 | 20
            subscription.parameter('crew') | subscription.parameter('crw') | parts   | 20 | 20
            stock:                         | stok:                         | parts   | 20 | 20
            connection.parameter('crew')   | connection.parameter('crw')   | manuals | 20 | 20
            """)
    void reportsTableThatUsersLose(String original, String replacement, String table, int userCount, int lossCount) {
        assertThat(describeLosses(RULES.replace(original, replacement)))
                .singleElement()
                .asString()
                .startsWith("Of %d sampled users with rows of the table %s ".formatted(userCount, table))
                .contains(" %d would lose".formatted(lossCount));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            auth.parameter('employee') | auth.user_id()
            own:                       | renamed:
            FROM catalog               | FROM catalog AS products
            FROM jobs WHERE owner      | FROM jobs WHERE owner != 'u7' AND owner
            id FROM catalog            | id FROM catalog WHERE owner IN ROW('u0', 'u1', 'u2', 'u3', 'u4', 'u5', 'u6', 'u7')
            """)
    void acceptsChangeThatKeepsMostRowsOfMostUsersOrRemovesTable(String original, String replacement) {
        assertThat(describeLosses(RULES.replace(original, replacement))).isEmpty();
    }

    @Test
    void reportsMistypedKeyOfFunctionResultWithoutUsers() {
        String rules =
                RULES.replace("auth.parameter('employee')", "ifnull(auth.parameter('employee'), '{}') ->> 'name'");

        assertThat(UserLosses.describeLosses(
                        List.of(), createVersion(rules), createVersion(rules.replace("'name'", "'nmae'"))))
                .hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "owner IN (SELECT value ->> 'name' FROM json_each(auth.parameter('teams')))",
                "owner IN (SELECT json_extract(value, '$.name') FROM json_each(auth.parameter('teams')))",
                "owner IN (SELECT value FROM json_each(auth.parameter('teams')) WHERE key = 'name')",
                "'name' IN json_keys(auth.parameter('teams'))"
            })
    void reportsOnlyChangedConditionOnIteratedClaimWithoutUsers(String condition) {
        String rules = RULES.replace("owner = auth.parameter('employee')", condition);
        String extendedRules = rules.replace("FROM catalog", "FROM catalog WHERE " + condition);

        assertThat(UserLosses.describeLosses(
                        List.of(), createVersion(rules), createVersion(rules.replace("name'", "nmae'"))))
                .singleElement()
                .asString()
                .contains("nmae", "teams");
        assertThat(UserLosses.describeLosses(List.of(), createVersion(rules), createVersion(extendedRules)))
                .as("a known claim can be the wrong one for another table")
                .hasSize(1);
        assertThat(UserLosses.describeLosses(
                        List.of(),
                        createVersion(rules),
                        createVersion(rules.replace("id FROM jobs", "id, title FROM jobs"))))
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"false, 0", "true, 0", "false, 1"})
    void reportsMistypedStreamNameWithoutSubscribers(boolean isAutoSubscribed, int userCount) {
        String rules = RULES.replace("stock:", "stock:\n    auto_subscribe: " + isAutoSubscribed);
        var user = new RequestContext("{\"sub\": \"u1\"}", "{}", true, List.of());

        assertThat(UserLosses.describeLosses(
                        Collections.nCopies(userCount, user),
                        createVersion(rules),
                        createVersion(rules.replace("stock:", "stok:"))))
                .singleElement()
                .asString()
                .contains("[stock]", "[stok]");
    }

    @Test
    void reportsMistypedKeyThatIsComparedThroughFunctionWithoutUsers() {
        String rules = RULES.replace(
                "owner = auth.parameter('employee')",
                "owner IN (SELECT value FROM json_each(auth.parameter('teams')) WHERE lower(key) = 'region')");

        assertThat(UserLosses.describeLosses(
                        List.of(), createVersion(rules), createVersion(rules.replace("'region'", "'regoin'"))))
                .isNotEmpty();
    }

    @Test
    void reportsRemovedAutoSubscribeWithoutUsers() {
        String rules = RULES.replace("own:\n    auto_subscribe: true", "own:");

        assertThat(UserLosses.describeLosses(List.of(), createVersion(RULES), createVersion(rules)))
                .isNotEmpty();
    }

    @Test
    void acceptsAddedOrRemovedStreamWithoutUsers() {
        UserLosses.Version extended = createVersion(RULES + "  all_parts: {query: SELECT _id AS id FROM parts}");

        assertThat(UserLosses.describeLosses(List.of(), createVersion(RULES), extended))
                .isEmpty();
        assertThat(UserLosses.describeLosses(List.of(), extended, createVersion(RULES)))
                .isEmpty();
    }

    @Test
    void doesNotMistakeUnreadRowsOfSharedBucketForLoss() {
        String merged = RULES.replace(
                "query: SELECT _id AS id FROM catalog",
                "queries: [SELECT _id AS id FROM catalog, SELECT _id AS id FROM manuals]");

        assertThat(describeLosses(merged.replace("connection.parameter('crew')", "connection.parameter('unused')")))
                .isEmpty();
    }

    @Test
    void reportsUserWhoWouldExceedBucketLimit() {
        String crews = IntStream.rangeClosed(0, SyncRules.MAX_BUCKETS_PER_CONNECTION)
                .boxed()
                .toList()
                .toString();
        var user = new RequestContext("{\"sub\": \"u1\", \"crews\": %s}".formatted(crews), "{}", true, List.of());
        String candidate = RULES.replace("= connection.parameter('crew')", "IN auth.parameter('crews')");

        assertThat(UserLosses.describeLosses(List.of(user), createVersion(RULES), createVersion(candidate)))
                .singleElement()
                .asString()
                .startsWith("Of 1 sampled users, 1 could no longer sync");
    }

    @Test
    void reportsLossOfMinorityWhoseQuerySharesBuckets() {
        String rules = """
                config: {edition: 3}
                streams:
                  work:
                    auto_subscribe: true
                    queries:
                      - SELECT _id AS id FROM jobs WHERE owner = auth.parameter('employee')
                      - SELECT _id AS id FROM jobs WHERE owner IN auth.parameter('supervised')
                """;
        List<RequestContext> users = new ArrayList<>(USERS);
        users.add(new RequestContext("{\"supervised\": [\"u1\", \"u2\"]}", "{}", true, List.of()));

        assertThat(UserLosses.describeLosses(
                        users, createVersion(rules), createVersion(rules.replace("'supervised'", "'supervisd'"))))
                .singleElement()
                .asString()
                .startsWith("Of 1 sampled users with rows of the table jobs ");
    }

    @ParameterizedTest
    @CsvSource({"connection.parameter('crw'), 1", "lower(connection.parameter('crew')), 0"})
    void reportsLossOfTableBeyondTheRowsThatWereRead(String parameter, int reasonCount) {
        String rules = """
                config: {edition: 3}
                streams:
                  work:
                    auto_subscribe: true
                    queries:
                      - SELECT _id AS id FROM jobs WHERE crew = connection.parameter('crew')
                      - SELECT _id AS id FROM parts WHERE crew = %s
                """;

        assertThat(UserLosses.describeLosses(
                        USERS,
                        createVersion(rules.formatted("connection.parameter('crew')")),
                        createVersion(rules.formatted(parameter))))
                .hasSize(reasonCount)
                .allMatch(reason -> reason.contains("the table parts"));
    }

    @Test
    void acceptsUnchangedQueryOfEmptyTableInLargeBucket() {
        String rules = """
                config: {edition: 3}
                streams:
                  work:
                    auto_subscribe: true
                    queries:
                      - SELECT _id AS id FROM jobs WHERE %s
                      - SELECT _id AS id FROM warnings WHERE crew = connection.parameter('crew')
                """;

        assertThat(UserLosses.describeLosses(
                        USERS,
                        createVersion(rules.formatted("crew = connection.parameter('crew')")),
                        createVersion(rules.formatted("crew = 'a'"))))
                .isEmpty();
    }

    @Test
    void reportsMistypedClaimIfNoGatewayKnowsAUser() {
        assertThat(UserLosses.describeLosses(
                        List.of(), createVersion(RULES), createVersion(RULES.replace("'employee'", "'emplyee'"))))
                .isNotEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            auth.user_id()                 | auth.parameter('id')                                   | 1
            subscription.parameter('crew') | subscription.parameter('crw')                          | 1
            connection.parameter('crew')   | connection.parameter('crw')                            | 1
            FROM catalog                   | FROM catalog WHERE crew = auth.parameter('crw')        | 1
            FROM catalog                   | FROM catalog WHERE owner = auth.parameter('employee')  | 1
            supervisor                     | superviser                                             | 1
            auth.parameter('employee')     | auth.parameter('role')                                 | 1
            id FROM jobs                   | id, title FROM jobs                                    | 0
            FROM catalog                   | FROM products WHERE crew = auth.parameter('crew')      | 0
            auth.parameter('employee')     | auth.user_id()                                         | 0
            auth.parameter('employee')     | auth.parameter('employee') ->> 'nmae'                  | 1
            own:                           | renamed:                                               | 0
            """)
    void reportsOnlyNewConditionOfExistingTableWithoutUsers(String original, String replacement, int reasonCount) {
        assertThat(UserLosses.describeLosses(
                        List.of(), createVersion(RULES), createVersion(RULES.replace(original, replacement))))
                .hasSize(reasonCount);
    }

    @ParameterizedTest
    @CsvSource(
            quoteCharacter = '"',
            value = {
                "request.user_id(), 0",
                "token_parameters.user_id, 0",
                "token_parameters.emplyee, 1",
                "request.jwt() ->> 'emplyee', 1"
            })
    void reportsNewClaimOfBucketDefinitionWithoutUsers(String parameter, int reasonCount) {
        String rules = """
                bucket_definitions:
                  own:
                    parameters: SELECT %s AS owner
                    data: [SELECT _id AS id FROM jobs WHERE owner = bucket.owner]
                """;

        assertThat(UserLosses.describeLosses(
                        List.of(),
                        createVersion(rules.formatted("request.jwt() ->> 'employee'")),
                        createVersion(rules.formatted(parameter))))
                .hasSize(reasonCount);
    }

    private static List<String> describeLosses(String candidateRules) {
        return UserLosses.describeLosses(USERS, createVersion(RULES), createVersion(candidateRules));
    }

    private static UserLosses.Version createVersion(String text) {
        CompiledRules rules = RulesCompiler.compileRules(text, "rules.yaml", "app");
        ListMultimap<String, BucketRow> rows = ArrayListMultimap.create();
        for (String collection : List.of("catalog", "jobs", "sites", "members", "parts", "manuals")) {
            for (int index = 0; index < 3 * USER_COUNT; index++) {
                var bson = RawBsonDocument.parse(
                                "{_id: 'd%d', owner: 'u%d', crew: 'a'}".formatted(index, index % USER_COUNT))
                        .getByteBuffer();
                rules.evaluateDocument(collection, Bytes.wrap(Arrays.copyOf(bson.array(), bson.limit())))
                        .forEach(row -> rows.put(row.bucket(), row));
            }
        }
        return new UserLosses.Version(rules, new MemoryBucketContents(rows));
    }

    private record MemoryBucketContents(ListMultimap<String, BucketRow> rows) implements BucketContents {
        @Override
        public Map<String, List<Bytes>> readLookups(List<String> lookupBuckets) {
            return Maps.toMap(lookupBuckets, bucket -> Lists.transform(rows.get(bucket), BucketRow::data));
        }

        @Override
        public List<RowSample> sampleRows(List<String> buckets) {
            return buckets.stream()
                    .map(rows::get)
                    .map(bucketRows -> new RowSample(
                            bucketRows.stream()
                                    .limit(MAX_READ_ROW_COUNT)
                                    .collect(groupingBy(BucketRow::table, counting())),
                            Math.max(0, bucketRows.size() - MAX_READ_ROW_COUNT)))
                    .toList();
        }
    }
}
