package io.sentinelsync.rules.differential;

import io.sentinelsync.core.Json;
import io.sentinelsync.rules.RequestContext;
import io.sentinelsync.rules.Subscription;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Generates a rules file, documents and a request from a seed. Keys come from a small domain, so joins often match. */
public final class CaseGenerator {
    /** A document in relaxed Extended JSON. */
    public record Document(String collection, String json) {}

    /** The input of one comparison. */
    public record TestCase(String rules, List<Document> documents, RequestContext request) {}

    private final SplittableRandom random;
    private final int edition;

    private CaseGenerator(long seed) {
        random = new SplittableRandom(seed);
        edition = Math.min(3, 1 + random.nextInt(4));
    }

    public static TestCase generateCase(long seed) {
        var generator = new CaseGenerator(seed);
        return new TestCase(generator.generateRules(), generator.generateDocuments(), generator.generateRequest());
    }

    private String generateRules() {

        var sql = new SqlGenerator(random, edition);
        String config = "config: {edition: %d%s}\n"
                .formatted(
                        edition,
                        chooseRandomly(
                                "",
                                "",
                                ", fixed_booleans_in_json: true",
                                edition == 3 ? "" : ", fixed_json_extract: " + (edition == 1)));
        if (edition == 1 || (edition == 2 && random.nextBoolean())) {
            int parameterCount = random.nextInt(3);
            return config + "bucket_definitions:\n  d:\n    parameters: "
                    + generateQueries(() -> sql.generateParameterQuery(parameterCount)) + "\n    data: "
                    + generateQueries(() -> sql.generateDataQuery(parameterCount));
        }
        boolean hasCommonTable = edition == 3 && random.nextInt(4) == 0;
        var rules = new StringBuilder(config);
        if (hasCommonTable) {
            rules.append("with:\n  shared: ")
                    .append(Json.encode(sql.generateCommonTable()).toUtf8())
                    .append('\n');
        }
        rules.append("streams:");
        for (int i = random.nextInt(4) == 0 ? 1 : 0; i >= 0; i--) {
            rules.append("\n  s%d:\n    auto_subscribe: %b\n    ".formatted(i, random.nextBoolean()));
            rules.append(
                    edition == 3
                            ? "queries: " + generateQueries(() -> sql.generateStreamQuery(hasCommonTable))
                            : "query: "
                                    + Json.encode(sql.generateStreamQuery(false))
                                            .toUtf8());
        }
        return rules.toString();
    }

    private String generateQueries(Supplier<String> query) {
        return Json.encode(Stream.generate(query)
                        .limit(random.nextInt(4) == 0 ? 2 : 1)
                        .toList())
                .toUtf8();
    }

    private List<Document> generateDocuments() {
        List<Document> documents = new ArrayList<>();
        for (String collection : List.of("jobs", "members", "crews")) {
            for (int i = 0; i < 5; i++) {
                var fields = new StringJoiner(",", "{", "}")
                        .add("'_id':" + chooseRandomly("'d" + i + "'", String.valueOf(i)));
                List<String> optionalFields = List.of(
                        "'a':" + generateKey(),
                        "'b':" + generateKey(),
                        "'tags':" + generateArray(),
                        "'x':" + generateScalar(),
                        "'mixedCase':" + generateScalar(),
                        "'y':"
                                + (random.nextInt(10) == 0
                                        ? "{'$binary':{'base64':'MTJw','subType':'00'}}"
                                        : generateScalar()),
                        "'doc':{'k':%s,'n':{'k':%s},'n.k':%s,'list':%s}"
                                .formatted(generateKey(), generateScalar(), generateScalar(), generateArray()),
                        "'stamp':"
                                + chooseRandomly(
                                        "'2024-01-02 03:04:05.678Z'",
                                        "'1969-12-31T23:59:59.5'",
                                        "'2024-02-29'",
                                        "'2024-01-02T03:04+05:30'",
                                        "'now'",
                                        "'2460000.25'",
                                        "1700000000",
                                        "2460311.127",
                                        "-5.5",
                                        "0",
                                        "null"),
                        "'uuid':'550f8400-e29b-41d4-A716-446655440000'",
                        chooseRandomly("'id':'own" + i + "'", "'_private':1"));
                optionalFields.stream().filter(field -> random.nextInt(12) != 0).forEach(fields::add);
                documents.add(new Document(collection, fields.toString().replace('\'', '"')));
            }
        }
        return documents;
    }

    private RequestContext generateRequest() {
        List<Subscription> subscriptions = Stream.generate(() -> new Subscription("s0", generateParameters(), null))
                .limit(1 + random.nextInt(2))
                .toList();
        // In edition 2, PowerSync ignores include_defaults for a stream that also has an explicit subscription.
        boolean includeDefaults = edition == 2 || random.nextInt(10) != 0;
        return new RequestContext(generateParameters(), generateParameters(), includeDefaults, subscriptions);
    }

    private String generateParameters() {
        // In edition 3, PowerSync loses the integers of a request array when it intersects them with a lookup.
        String list = edition == 3 ? generateArray().replaceAll("(?<!')1", "1.5") : generateArray();
        return "{'sub':%s,'k':%s,'list':%s,'parameters':{'k':%s}}"
                .formatted(chooseRandomly("'p'", "'p'", "'p'", "'P'", "'1'"), generateKey(), list, generateKey())
                .replace('\'', '"');
    }

    private String generateArray() {
        return Stream.generate(() -> chooseRandomly("'p'", "'p'", "'P'", "'1'", "1", "2.5"))
                .limit(random.nextInt(4))
                .toList()
                .toString();
    }

    private String generateKey() {
        return chooseRandomly("'p'", "'p'", "'p'", "'P'", "'1'", "1", "1", "true", "2.5", "null");
    }

    private String generateScalar() {
        return chooseRandomly(
                generateKey(),
                generateKey(),
                "0",
                "-2",
                "3",
                "64",
                "false",
                "-2.5",
                "0.1",
                "1.5e-7",
                "9223372036854775807",
                "-9223372036854775808",
                String.valueOf(random.nextDouble() * 1000),
                "''",
                "'0.5'",
                "' 12abc'",
                "'-1e3'",
                "'0x1f'",
                "'Stra\u00dfe \\ud83d\\ude00'",
                "'a\\'b\\\\c\\n\\u0001'",
                "[1,'p',[true]]",
                "{'k':null}");
    }

    private String chooseRandomly(String... options) {
        return options[random.nextInt(options.length)];
    }
}
