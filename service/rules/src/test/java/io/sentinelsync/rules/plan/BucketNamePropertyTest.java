package io.sentinelsync.rules.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sentinelsync.core.Buckets;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Json;
import io.sentinelsync.rules.BucketRow;
import io.sentinelsync.rules.SyncRules;
import io.sentinelsync.rules.compiler.RulesCompiler;
import io.sentinelsync.rules.explain.JsonDocuments;
import io.sentinelsync.rules.runtime.CompiledRules;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Edits random rules several times, and evaluates each revision on random documents. Every row that any earlier revision has put
 * into a bucket which the current one names must still be in that bucket, with all its values (I11).
 */
class BucketNamePropertyTest {
    private static final int SEED_COUNT = Integer.getInteger("rules.seedCount", 400);
    private static final int REVISION_COUNT = 6;
    private static final List<String> COLLECTIONS = List.of("staff", "stock", "sites");

    /** Each query is a list of one choice from each of these lists. An empty choice is omitted. */
    private static final List<List<String>> QUERY_PARTS = List.of(
            List.of("_id AS id", "_id AS id", "_id AS id", "a AS id", "b", "b, a AS id"),
            List.of("", "", "*", "name"),
            List.of("", "salary", "salary", "NULL AS salary", "a AS salary"),
            List.of("", "stamp", "flags", "_private"),
            List.of("staff", "staff", "staff", "stock", "sites", "\"st%\"", "stock AS staff", "staff AS people"),
            List.of("", "", "a = 1", "b = 1"),
            List.of("", "", "", "a", "b"));

    private static final List<String> GRANTS = List.of(
            "%s = auth.user_id()",
            "%s = auth.parameter('team')", "%s IN (SELECT a FROM sites WHERE b = auth.user_id())");
    private static final List<String> CONFIGS = List.of(
            "",
            "",
            "",
            "",
            ", timestamps_iso8601: true, timestamp_max_precision: seconds",
            ", fixed_booleans_in_json: true");

    private record Document(String collection, Bytes bson) {}

    private record RowLocation(int documentIndex, String bucket, String table, String id) {}

    private int keptRowCount;
    private int extendedRowCount;
    private int renamedRowCount;

    @Test
    void keptNameLosesAndHidesNoRowOrValue() {
        for (int seed = 1; seed <= SEED_COUNT; seed++) {
            checkRevisions(seed);
        }

        // A matcher that renames every bucket would satisfy the property too.
        assertThat(List.of(keptRowCount, extendedRowCount, renamedRowCount)).allMatch(count -> count > SEED_COUNT);
    }

    private void checkRevisions(int seed) {
        var random = new Random(seed);
        List<Document> documents =
                Stream.generate(() -> generateDocument(random)).limit(15).toList();
        var file = new RulesModel(random);
        List<Map<RowLocation, JsonNode>> earlierRows = new ArrayList<>();
        var history = new StringJoiner("\n");
        CompiledRules rules = null;
        for (int revision = 0; revision < REVISION_COUNT; revision++) {
            history.add(file.formatRules());
            CompiledRules compiled = RulesCompiler.compileRules(file.formatRules(), "rules", "app");
            rules = rules == null
                    ? compiled
                    : compiled.renamePrefixes(
                            PrefixMatcher.matchPrefixes(rules.getPlan(), compiled.getPlan(), revision, true));
            Map<RowLocation, JsonNode> rows = evaluateDocuments(rules, documents);
            Set<String> grantedPrefixes = rules.getPlan().definitions().stream()
                    .flatMap(definition -> definition.grants().stream())
                    .map(Plan.Grant::prefix)
                    .collect(Collectors.toSet());
            earlierRows.forEach(earlier -> earlier.forEach((location, row) -> {
                if (grantedPrefixes.contains(SyncRules.getBucketPrefix(location.bucket()))) {
                    assertThat(rows).as("seed=%d, rules:%n%s", seed, history).containsKey(location);
                    assertThat(rows.get(location).properties())
                            .as("seed=%d, %s, rules:%n%s", seed, location, history)
                            .containsAll(row.properties());
                    keptRowCount++;
                    extendedRowCount += row.equals(rows.get(location)) ? 0 : 1;
                } else {
                    renamedRowCount++;
                }
            }));
            earlierRows.add(rows);
            file.editRules();
        }
    }

    private static Map<RowLocation, JsonNode> evaluateDocuments(SyncRules rules, List<Document> documents) {
        Map<RowLocation, JsonNode> rows = new HashMap<>();
        for (int index = 0; index < documents.size(); index++) {
            Document document = documents.get(index);
            for (BucketRow row : rules.evaluateDocument(document.collection(), document.bson())) {
                if (!Buckets.isLookup(row.bucket())) {
                    rows.put(
                            new RowLocation(index, row.bucket(), row.table(), row.id()),
                            Json.decode(row.data(), JsonNode.class));
                }
            }
        }
        return rows;
    }

    private static Document generateDocument(Random random) {
        var fields = new StringJoiner(",", "{", "}").add("'_id':" + random.nextInt(3));
        Stream.of(
                        "'a':" + random.nextInt(2),
                        "'b':" + random.nextInt(2),
                        "'name':'ana'",
                        "'salary':" + (1000 + random.nextInt(1000)),
                        "'stamp':{'$date':'2024-01-02T03:04:05.678Z'}",
                        "'flags':[true]",
                        "'_private':1")
                .filter(field -> random.nextInt(10) != 0)
                .forEach(fields::add);
        return new Document(
                drawElement(random, COLLECTIONS),
                JsonDocuments.encodeDocument(fields.toString().replace('\'', '"')));
    }

    private static <T> T drawElement(Random random, List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    /** Two rules with up to a few queries each, as sync streams or as bucket definitions. */
    private static final class RulesModel {
        private final Random random;
        private final List<List<List<String>>> queriesByRule = List.of(new ArrayList<>(), new ArrayList<>());
        private final List<String> grantsByRule = new ArrayList<>(GRANTS.subList(0, 2));
        private boolean isLegacy;
        private String config = "";

        RulesModel(Random random) {
            this.random = random;
            isLegacy = random.nextInt(3) == 0;
            for (List<List<String>> queries : queriesByRule) {
                Stream.generate(this::generateQuery)
                        .limit(1 + random.nextInt(3))
                        .forEach(queries::add);
            }
        }

        void editRules() {
            int ruleIndex = random.nextInt(queriesByRule.size());
            List<List<String>> queries = queriesByRule.get(ruleIndex);
            List<String> query = drawElement(random, queries);
            switch (random.nextInt(12)) {
                case 0 -> queries.add(random.nextInt(queries.size() + 1), generateQuery());
                case 1, 2 -> queries.add(random.nextInt(queries.size() + 1), editQuery(new ArrayList<>(query)));
                case 3 -> queries.subList(1, Math.min(2, queries.size())).clear();
                case 4, 5 -> Collections.shuffle(queries, random);
                case 6 -> grantsByRule.set(ruleIndex, drawElement(random, GRANTS));
                case 7 -> {
                    config = drawElement(random, CONFIGS);
                    isLegacy ^= random.nextInt(3) == 0;
                }
                default -> editQuery(query);
            }
        }

        String formatRules() {
            Map<String, Object> rules = new HashMap<>();
            for (int index = 0; index < queriesByRule.size(); index++) {
                // All data queries of a bucket definition have the same parameters.
                String parameter = index == 0 ? "a = bucket.owner" : "";
                String grant = grantsByRule.get(index);
                List<String> queries = queriesByRule.get(index).stream()
                        .map(query -> formatQuery(
                                query,
                                isLegacy ? parameter : query.get(6).isEmpty() ? "" : grant.formatted(query.get(6))))
                        .toList();
                rules.put(
                        "rule" + index,
                        !isLegacy
                                ? Map.of("queries", queries)
                                : index == 0
                                        ? Map.of("parameters", "SELECT request.user_id() AS owner", "data", queries)
                                        : Map.of("data", queries));
            }
            return "{config: {edition: %d%s}, %s: %s}"
                    .formatted(
                            isLegacy ? 2 : 3,
                            config,
                            isLegacy ? "bucket_definitions" : "streams",
                            Json.encode(rules).toUtf8());
        }

        private String formatQuery(List<String> query, String grant) {
            // A bucket definition requires an ID column.
            String first = isLegacy && !query.get(0).endsWith("id") ? "b AS id" : query.get(0);
            String conditions = joinParts(" AND ", List.of(query.get(5), grant));
            return "SELECT %s FROM %s%s"
                    .formatted(
                            joinParts(", ", List.of(query.get(1), first, query.get(2), query.get(3))),
                            query.get(4),
                            conditions.isEmpty() ? "" : " WHERE " + conditions);
        }

        private static String joinParts(String separator, List<String> parts) {
            return parts.stream().filter(part -> !part.isEmpty()).collect(Collectors.joining(separator));
        }

        private List<String> generateQuery() {
            return QUERY_PARTS.stream()
                    .map(choices -> drawElement(random, choices))
                    .collect(Collectors.toCollection(ArrayList::new));
        }

        private List<String> editQuery(List<String> query) {
            int partIndex = random.nextInt(QUERY_PARTS.size());
            query.set(partIndex, drawElement(random, QUERY_PARTS.get(partIndex)));
            return query;
        }
    }
}
